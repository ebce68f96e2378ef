package round

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	// planLifetimeMs is how long a studyPlan applies while its study does not change.
	planLifetimeMs    = 250
	maxLoadLifetimeMs = 10_000
	// A local plan reads every mandate, so it lasts another millisecond for each mandatesPerLifetimeMs of them.
	mandatesPerLifetimeMs = 100
	// minCohortFactor times a study's minimum contributor count is the least that a shortage leaves it, to allow for dropout.
	minCohortFactor = 3
)

// studySchedule holds this aggregator's measurements and caches for one study. No admission depends on them.
type studySchedule struct {
	plan atomic.Pointer[studyPlan]
	// meanTransferBytes is the size of a download and an upload, which depends on the model, the terms and the devices.
	meanTransferBytes atomic.Int64
	arrivals          arrivals

	// mu serializes the replacement of plan.
	mu sync.Mutex
	// load and localPlan outlive a studyPlan, because they read every study and every mandate.
	load                            schedule.Load
	localPlan                       rotation.Plan
	loadExpiryMs, localPlanExpiryMs int64
	// idleQueueEndMs is the latest time that this aggregator has named while the study opens no rounds.
	idleQueueEndMs float64
}

// studyPlan is immutable.
type studyPlan struct {
	study *fedfencev1.Study
	// latest is the study's last round. It has a local plan if the ledger has none, or if the study opens no rounds.
	latest     rotation.Round
	demand     schedule.Demand
	allocation schedule.Allocation
	grantCount uint32
	// serverCount is the number of ready aggregators, and at least 1.
	serverCount uint32
	// deviceFraction is the part of the devices that come to this aggregator.
	deviceFraction float64
	// guaranteedCount is the number of selections per round that this aggregator makes even on a congested link.
	guaranteedCount uint32
	isRunning       bool
	// hasSecretCounts is the result of the function of that name, which parses the terms.
	hasSecretCounts bool
	expiryMs        int64
}

// getPublicCount returns the number of covered patients, or an upper bound if that would show how many have spent their budgets.
func (p *studyPlan) getPublicCount() int {
	if p.study.GetLastRound().GetEstimatesCount() {
		return int(p.grantCount)
	}
	return int(p.latest.CoveredCount)
}

// hasSecretCounts reports whether appointments must not disclose exact counts of the study's patients or selections.
func hasSecretCounts(study *fedfencev1.Study) bool {
	return study.GetLastRound().GetEstimatesCount() || consent.RevealsEligibility(study.GetTerms())
}

// getDurationMs returns the duration of the next round.
func getDurationMs(study *fedfencev1.Study) int64 {
	return max(int64(consent.GetApprovedConfig(study).GetDurationMs()), 1)
}

// recordTransfer adds a selection to the moving average. Concurrent calls may lose a sample.
func (s *studySchedule) recordTransfer(transferBytes int) {
	const sampleCount = 16
	mean := cmp.Or(s.meanTransferBytes.Load(), int64(transferBytes))
	s.meanTransferBytes.Store(mean + (int64(transferBytes)-mean)/sampleCount)
}

func (a *Aggregator) findSchedule(studyID uint32) *studySchedule {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.schedules[studyID]
}

func (a *Aggregator) getOrAddSchedule(studyID uint32) *studySchedule {
	if s := a.findSchedule(studyID); s != nil {
		return s
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.schedules[studyID] == nil {
		a.schedules[studyID] = new(studySchedule)
	}
	return a.schedules[studyID]
}

// DiscardStudy frees the quota and the measurements of a closed study without an open round.
func (a *Aggregator) DiscardStudy(studyID uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.knownQuotas, studyID)
	delete(a.schedules, studyID)
}

// PlanRound returns the plan of the study's next round, which its coordinator opens at timeMs.
func (a *Aggregator) PlanRound(study *fedfencev1.Study, timeMs int64) *fedfencev1.RoundPlan {
	s := a.getOrAddSchedule(study.GetId())
	s.mu.Lock()
	p := a.newStudyPlan(s, study, timeMs)
	s.mu.Unlock()
	return schedule.ConvertPlanToProto(a.computePlan(p, timeMs), p.latest.GetNextDueMs(timeMs, getDurationMs(study)))
}

// computePlan returns the plan of the round after the study's last. p.latest must be that of the ledger.
func (a *Aggregator) computePlan(p *studyPlan, timeMs int64) rotation.Plan {
	previous, studyID := p.latest.Plan, p.study.GetId()
	previous.MinTurnCount = max(previous.MinTurnCount, a.config.View.GetMinTurnCount(studyID))
	if p.study.GetLastRound() == nil {
		previous.AllowanceMs = rotation.MinAllowanceMs
	}
	patients := rotation.NewHistogram(previous)
	a.config.View.VisitTurnCounts(studyID, previous.GetInitialTurnCount(), timeMs, patients.AddPatient)
	cohortSize := p.study.GetConfig().GetCohortSize()
	limits := rotation.Limits{
		CohortSize: cohortSize, FullCohortSize: cohortSize, FirstOverbooking: p.allocation.FirstOverbooking,
		HasSecretCounts: p.hasSecretCounts,
	}
	// The capacity is an estimate from earlier rounds, and a query cannot make up for the patients whom it omits.
	if isQuery := cmp.Or(p.study.GetPendingQuery(), p.study.GetInitialQuery()) != nil; !isQuery && p.allocation.Capacity < p.demand.DeviceCount {
		limits.CohortSize = uint32(p.allocation.Capacity)
	}
	return rotation.ComputePlan(previous, schedule.GetOutcome(p.study.GetLastRound()), patients, limits)
}

// getPlan returns the study's schedule and its current plan.
func (a *Aggregator) getPlan(study *fedfencev1.Study, timeMs int64) (*studySchedule, *studyPlan) {
	s := a.getOrAddSchedule(study.GetId())
	isCurrent := func(p *studyPlan) bool { return p != nil && p.study == study && timeMs < p.expiryMs }
	if p := s.plan.Load(); isCurrent(p) {
		return s, p
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	previous := s.plan.Load()
	if isCurrent(previous) {
		return s, previous
	}
	p := a.newStudyPlan(s, study, timeMs)
	if study.GetLastRound().GetPlan() == nil || !p.isRunning {
		if timeMs >= s.localPlanExpiryMs || previous.study != study {
			s.localPlan, s.localPlanExpiryMs = a.computePlan(p, timeMs), p.expiryMs+int64(p.grantCount/mandatesPerLifetimeMs)
		}
		// Without a plan in the ledger, nothing measures a shortage.
		p.latest.Plan, p.latest.HasShortage = s.localPlan, true
	}
	s.plan.Store(p)
	return s, p
}

// newStudyPlan requires s.mu.
func (a *Aggregator) newStudyPlan(s *studySchedule, study *fedfencev1.Study, timeMs int64) *studyPlan {
	ready := a.config.View.GetPresence().RestrictToCoordinator(study.GetCoordinator()).ListReady()
	p := &studyPlan{
		study: study, latest: schedule.ConvertRoundFromProto(study.GetLastRound()), demand: a.getDemand(study, timeMs), isRunning: isRunning(study, timeMs),
		grantCount: uint32(a.config.View.CountGrants(study.GetId())), serverCount: uint32(max(len(ready), 1)), expiryMs: timeMs + planLifetimeMs,
	}
	if previous := s.plan.Load(); previous != nil && previous.study == study {
		p.hasSecretCounts = previous.hasSecretCounts
	} else {
		p.hasSecretCounts = hasSecretCounts(study)
	}
	convertLimit := func(limit *fedfencev1.ResourceLimit) schedule.Limit {
		return schedule.Limit{
			Rate: limit.GetRate(), Saturated: time.Duration(limit.GetSaturatedMs()) * time.Millisecond,
			Unsaturated: time.Duration(limit.GetUnsaturatedMs()) * time.Millisecond,
		}
	}
	servers := make([]schedule.Server, 0, len(ready))
	for _, peer := range ready {
		servers = append(servers, schedule.Server{Name: peer.Name, CPU: convertLimit(peer.CPULimit), Link: convertLimit(peer.LinkLimit)})
	}
	if p.isRunning && p.demand.DeviceCount > 0 && timeMs >= s.loadExpiryMs {
		s.load, s.loadExpiryMs = a.computeLoad(p, timeMs), timeMs+min(getDurationMs(study)/2, maxLoadLifetimeMs)
	}
	minCount := minCohortFactor * consent.GetSufficientCount(study)
	p.allocation, p.guaranteedCount = schedule.AllocateCapacity(p.demand, int(minCount), s.load, servers), minCount/p.serverCount+1
	p.deviceFraction = p.allocation.GetFraction(a.config.Name)
	return p
}

// isRunning reports whether the study has an open round, or is about to open one.
func isRunning(study *fedfencev1.Study, timeMs int64) bool {
	return study.GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN || consent.CheckOpensRounds(study, timeMs) == nil && !isPostponed(study, timeMs)
}

// isPostponed reports whether the study starts after more than a round's duration. It is then scheduled as a paused one, because
// its owner may advance the start, and a sleeping device cannot be recalled. A benchmark's first appointments are fixed beforehand.
func isPostponed(study *fedfencev1.Study, timeMs int64) bool {
	const maxBenchmarkDelayMs = 60 * 60 * 1000
	delayMs := study.GetStartTimeMs() - timeMs
	return delayMs > int64(study.GetConfig().GetDurationMs()) && (!study.GetBenchmarkCluster() || delayMs > maxBenchmarkDelayMs)
}

// getDemand assumes the smallest encodings until the study's first selection here.
func (a *Aggregator) getDemand(study *fedfencev1.Study, timeMs int64) schedule.Demand {
	last := schedule.ConvertRoundFromProto(study.GetLastRound())
	downloadBytes, updateBytes := tensor.EstimateTransferSizes(int(study.GetParameterCount()))
	demand := schedule.Demand{
		Round:         last.PredictNextRound(consent.GetEarliestOpenTime(study), getDurationMs(study), timeMs),
		DeviceCount:   min(int(study.GetConfig().GetCohortSize()), cmp.Or(int(last.CoveredCount), a.config.View.CountGrants(study.GetId()))),
		TransferBytes: downloadBytes + updateBytes,
	}
	demand.Round.CohortSize = uint32(demand.DeviceCount) // The window must not shrink with the capacity that it determines.
	if s := a.findSchedule(study.GetId()); s != nil {
		demand.TransferBytes = cmp.Or(int(s.meanTransferBytes.Load()), demand.TransferBytes)
	}
	return demand
}

func (a *Aggregator) computeLoad(p *studyPlan, timeMs int64) schedule.Load {
	demands := []schedule.Demand{p.demand}
	for _, study := range a.config.View.ListLiveStudies() {
		if study.GetId() != p.study.GetId() && isRunning(study, timeMs) {
			demands = append(demands, a.getDemand(study, timeMs))
		}
	}
	return schedule.ComputeLoad(p.demand, demands)
}

// GetMeter returns the meter of this aggregator's capacity, which the caller supplies with samples.
func (a *Aggregator) GetMeter() *schedule.Meter { return &a.meter }

// GetResourceLimits returns the limits for this aggregator's next heartbeat.
func (a *Aggregator) GetResourceLimits() (cpu, link *fedfencev1.ResourceLimit) {
	// maxLimitAge exceeds the two rounds for which a limit affects a study with rounds of minutes.
	const maxLimitAge = time.Hour
	convertLimit := func(limit schedule.Limit) *fedfencev1.ResourceLimit {
		if limit.Rate == 0 || limit.Unsaturated > maxLimitAge {
			return nil
		}
		return &fedfencev1.ResourceLimit{
			Rate: limit.Rate, SaturatedMs: uint32(limit.Saturated.Milliseconds()), UnsaturatedMs: uint32(limit.Unsaturated.Milliseconds()),
		}
	}
	cpuLimit, linkLimit := a.meter.GetLimits()
	return convertLimit(cpuLimit), convertLimit(linkLimit)
}

// GetCohortFraction returns the smallest fraction of a running study's cohort that the aggregators have capacity for.
func (a *Aggregator) GetCohortFraction() float64 {
	fraction := 1.0
	for _, study := range a.config.View.ListLiveStudies() {
		if capacity, deviceCount := a.getReducedCapacity(study); capacity > 0 {
			fraction = min(fraction, float64(capacity)/float64(deviceCount))
		}
	}
	return fraction
}

// getReducedCapacity returns the devices per round that all aggregators can serve for a study, and its demand. Both are 0 if they can serve all.
func (a *Aggregator) getReducedCapacity(study *fedfencev1.Study) (capacity, deviceCount uint32) {
	if timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock()); isRunning(study, timeMs) {
		if _, p := a.getPlan(study, timeMs); p.allocation.Capacity < p.demand.DeviceCount {
			return uint32(max(p.allocation.Capacity, 1)), uint32(p.demand.DeviceCount)
		}
	}
	return 0, 0
}
