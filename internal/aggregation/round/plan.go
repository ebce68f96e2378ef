package round

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// planLifetimeMs is how long a plan applies while its study does not change.
	planLifetimeMs    = 250
	maxLoadLifetimeMs = 10_000
	// minCohortFactor times a study's minimum contributor count is the least that a shortage leaves it, to allow for dropout.
	minCohortFactor = 3
	// An outage affects more than 1/outageDivisor of a round's duration or cohort. Lesser interruptions may happen in every round.
	outageDivisor = 50
)

// studySchedule is one study's appointments, with the plan that they follow.
type studySchedule struct {
	*schedule.Schedule
	plan atomic.Pointer[studyPlan]
	// meanTransferBytes is the size of a download and an upload, which depends on the model, the terms and the devices.
	meanTransferBytes atomic.Int64
	// unavailableCount counts the latest round's check-ins for which this aggregator could not get the model or quota.
	unavailableCount, outageEndMs atomic.Int64

	// pushed belongs to BookingSync.
	pushed pushedState

	// mu serializes the replacement of plan.
	mu               sync.Mutex
	predictor        schedule.Predictor
	hasFirstBookings bool
	// load outlives a plan, because computing it reads every other study.
	load         schedule.Load
	loadExpiryMs int64
	// idleQueueEndMs is the latest time that this aggregator has named while the study opens no rounds.
	idleQueueEndMs float64
}

// studyPlan is immutable.
type studyPlan struct {
	schedule.Plan
	study         *fedfencev1.Study
	allocation    schedule.Allocation
	coveredCount  int
	transferBytes int
	// serverCount is the number of ready aggregators, and at least 1.
	serverCount int
	// guaranteedCount is the number of selections per round that this aggregator makes even on a congested link.
	guaranteedCount int
	isRunning       bool
	// isFull is set once the bookings show that the latest round has its cohort.
	isFull   bool
	expiryMs int64
}

func (p *studyPlan) getDemand() schedule.Demand {
	return schedule.Demand{Timing: p.Timing, DeviceCount: min(p.CohortSize, p.coveredCount), TransferBytes: p.transferBytes}
}

// recordTransfer adds a selection to the moving average. Concurrent calls may lose a sample.
func (s *studySchedule) recordTransfer(transferBytes int) {
	const sampleCount = 16
	mean := cmp.Or(s.meanTransferBytes.Load(), int64(transferBytes))
	s.meanTransferBytes.Store(mean + (int64(transferBytes)-mean)/sampleCount)
}

// estimateTransferBytes assumes the smallest encodings until the study's first selection here.
func (s *studySchedule) estimateTransferBytes(study *fedfencev1.Study) int {
	downloadBytes, updateBytes := tensor.EstimateTransferSizes(int(study.GetParameterCount()))
	return cmp.Or(int(s.meanTransferBytes.Load()), downloadBytes+updateBytes)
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
		a.schedules[studyID] = &studySchedule{Schedule: schedule.New(a.config.View.IterateCoverage(studyID))}
	}
	return a.schedules[studyID]
}

// GetSchedule returns a study's appointments, so that the caller can save and restore them.
func (a *Aggregator) GetSchedule(studyID uint32) *schedule.Schedule {
	return a.getOrAddSchedule(studyID).Schedule
}

// DiscardSchedule frees the appointments and the quota of a closed study without an open round.
func (a *Aggregator) DiscardSchedule(study *fedfencev1.Study) {
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	// The plan stays, because it paces the devices that still check in.
	s, _ := a.getPlan(study, timeMs)
	s.Close()
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.knownQuotas, study.GetId())
}

// listSchedules returns the schedules in the order of their study IDs.
func (a *Aggregator) listSchedules() (schedules []*studySchedule) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	for _, studyID := range slices.Sorted(maps.Keys(a.schedules)) {
		schedules = append(schedules, a.schedules[studyID])
	}
	return schedules
}

// updateCoverage passes a message that the view has applied on to the schedules.
func (a *Aggregator) updateCoverage(message *fedfencev1.FollowResponse) {
	if a.isInSnapshot = a.isInSnapshot || message.GetSnapshotStart(); a.isInSnapshot {
		if a.isInSnapshot = message.Position == nil; !a.isInSnapshot {
			timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
			for _, s := range a.listSchedules() {
				s.ReloadCoverage(timeMs)
			}
		}
		return
	}
	updateMandate := func(studyID, mandate uint32) {
		if s := a.findSchedule(studyID); s != nil {
			if patient, ok := a.config.View.FindPatient(studyID, mandate, nil); ok {
				s.SetCoverage(patient.Index, patient.CoverageEndMs)
			}
		}
	}
	// A grant follows the end of the mandate that it supersedes.
	for _, mandate := range message.GetEnded() {
		updateMandate(mandate.GetStudyId(), mandate.GetIndex())
	}
	for _, mandate := range message.GetGranted() {
		updateMandate(mandate.GetStudyId(), mandate.GetIndex())
	}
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
	if isCurrent(previous) || previous != nil && uint64(previous.Round) > study.GetLastRound().GetNumber() {
		return s, previous
	}
	ready := a.config.View.GetPresence().RestrictToCoordinator(study.GetCoordinator()).ListReady()
	p := &studyPlan{
		Plan:  schedule.Plan{Timing: s.predictTiming(study, timeMs), CohortSize: int(study.GetConfig().GetCohortSize()), Capacity: schedule.Unlimited},
		study: study, coveredCount: s.GetStatus().CoveredCount, serverCount: max(len(ready), 1), transferBytes: s.estimateTransferBytes(study),
		isRunning: study.GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN ||
			consent.CheckOpensRounds(study, timeMs) == nil && !isPostponed(study, timeMs),
	}
	if !p.isRunning || study.GetStartTimeMs() > study.GetLastRound().GetCloseTimeMs() {
		s.predictor.RecordPause()
	}
	p.HasUncountedTurns = slices.ContainsFunc(ready, view.Peer.RunsEarlierRelease)
	if study.GetLastRound().GetEstimatesCount() {
		p.PublicCount = max(a.config.View.CountGrants(study.GetId()), 1)
	}
	if p.OutageEndMs = a.findOutageEnd(s, study, timeMs); previous != nil && previous.Round != p.Round {
		s.unavailableCount.Store(0)
	}
	if p.expiryMs = min(timeMs+planLifetimeMs, p.NextOpenMs); p.isRunning {
		a.allocateCapacity(s, p, ready, timeMs)
		if study.GetBenchmarkCluster() && p.Round <= 1 && !s.hasFirstBookings {
			s.hasFirstBookings = true
			a.addFirstBookings(s, study)
		}
	}
	if p.isRunning || previous == nil {
		s.SetPlan(p.Plan, timeMs)
	}
	status := s.GetStatus()
	p.coveredCount, p.isFull = status.CoveredCount, status.SelectedCount >= p.CohortSize
	s.plan.Store(p)
	return s, p
}

// findOutageEnd returns the time since which the process has been able to select for the study.
func (a *Aggregator) findOutageEnd(s *studySchedule, study *fedfencev1.Study, timeMs int64) int64 {
	if timeMs-a.freshTimeMs.Load() > max(2*maxPushIntervalMs, int64(study.GetConfig().GetDurationMs())/outageDivisor) {
		s.outageEndMs.Store(timeMs)
	}
	return s.outageEndMs.Load()
}

func (s *studySchedule) predictTiming(study *fedfencev1.Study, timeMs int64) schedule.Timing {
	round := study.GetLastRound()
	times := schedule.RoundTimes{
		Number: uint32(round.GetNumber()), OpenMs: round.GetOpenTimeMs(), CloseMs: round.GetCloseTimeMs(),
		IsOpen: round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN,
	}
	startMs := consent.GetEarliestOpenTime(study)
	if isPostponed(study, timeMs) {
		startMs = 0
	}
	return s.predictor.PredictTiming(times, startMs, int64(study.GetConfig().GetDurationMs()), timeMs)
}

// isPostponed reports whether the study starts after more than a round's duration. It is then scheduled as a paused one, because
// its owner may advance the start, and a sleeping device cannot be recalled. A benchmark's first appointments are fixed beforehand.
func isPostponed(study *fedfencev1.Study, timeMs int64) bool {
	const maxBenchmarkDelayMs = 60 * 60 * 1000
	delayMs := study.GetStartTimeMs() - timeMs
	return delayMs > int64(study.GetConfig().GetDurationMs()) && (!study.GetBenchmarkCluster() || delayMs > maxBenchmarkDelayMs)
}

func (a *Aggregator) allocateCapacity(s *studySchedule, p *studyPlan, ready []view.Peer, timeMs int64) {
	convertLimit := func(limit *fedfencev1.ResourceLimit) schedule.Limit {
		return schedule.Limit{
			Rate: limit.GetRate(), Saturated: time.Duration(limit.GetSaturatedMs()) * time.Millisecond,
			Unsaturated: time.Duration(limit.GetUnsaturatedMs()) * time.Millisecond,
		}
	}
	var servers []schedule.Server
	for _, peer := range ready {
		servers = append(servers, schedule.Server{Name: peer.Name, CPU: convertLimit(peer.CPULimit), Link: convertLimit(peer.LinkLimit)})
	}
	if p.coveredCount > 0 && (timeMs >= s.loadExpiryMs || s.load == schedule.Load{}) {
		s.load, s.loadExpiryMs = a.computeLoad(p), timeMs+min(p.DurationMs/2, maxLoadLifetimeMs)
	}
	minCount := minCohortFactor * int(p.study.GetConfig().GetMinContributorCount())
	p.allocation = schedule.AllocateCapacity(p.getDemand(), minCount, s.load, servers)
	p.Capacity, p.AssumedLoad, p.guaranteedCount = p.allocation.Capacity, p.allocation.AssumedLoad, minCount/p.serverCount+1
}

func (a *Aggregator) computeLoad(p *studyPlan) schedule.Load {
	studyIDs := a.config.View.ListLiveStudyIDs()
	demands := append(make([]schedule.Demand, 0, len(studyIDs)), p.getDemand())
	a.mu.RLock()
	for _, studyID := range studyIDs {
		if s := a.schedules[studyID]; s != nil && studyID != p.study.GetId() {
			if other := s.plan.Load(); other != nil && other.isRunning {
				demands = append(demands, other.getDemand())
			}
		}
	}
	a.mu.RUnlock()
	return schedule.ComputeLoad(demands[0], demands)
}

// addFirstBookings adds the appointments that a benchmark's devices have without a check-in.
func (a *Aggregator) addFirstBookings(s *studySchedule, study *fedfencev1.Study) {
	devices, config := a.config.View.ListFirstDevices(study.GetId()), study.GetConfig()
	first := schedule.NewFirstAppointments(&protocol.Cluster{ID: a.config.Cluster}, study.GetId(), config.GetCohortSize(), config.GetDurationMs(), len(devices), study.GetStartTimeMs())
	first.AddBookings(s.Schedule, devices)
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
	for _, s := range a.listSchedules() {
		if p := s.plan.Load(); p != nil && p.Capacity < p.getDemand().DeviceCount {
			fraction = min(fraction, float64(p.Capacity)/float64(p.getDemand().DeviceCount))
		}
	}
	return fraction
}
