package workload

import (
	"fmt"
	"slices"
)

// Upper bounds. They are far above every intended workload, and keep products
// of counts and durations from overflowing.
const (
	maxPatientCount    = 1_000_000_000
	maxStudyCount      = 10_000
	maxReplicaCount    = 9
	maxAggregatorCount = 256
	maxActivitySkew    = 100
	maxDelayFraction   = 100
	maxSeconds         = 7 * 24 * 3600
	// maxParameterCount leaves room for the header in a model file of 64 MiB.
	maxParameterCount = 16_777_190
	minRoundSeconds   = 0.1
	minAwakeSeconds   = 0.01
	// maxContributions exceeds the number of rounds of the longest run.
	maxContributions     = 10_000_000
	maxRoundTripMs       = 60_000
	maxKilobitsPerSecond = 100_000_000
)

// fractionTolerance is the rounding error that a sum of fractions may have.
const fractionTolerance = 1e-9

var (
	eventActions = []EventAction{
		ActionGrant, ActionRevoke, ActionRevokeThenRegrant, ActionRevokeThenReplayGrant,
		ActionShortenExpiry, ActionChangeTerms, ActionAudit,
	}
	actionsWithFollowup = []EventAction{ActionRevokeThenRegrant, ActionRevokeThenReplayGrant, ActionShortenExpiry}
	faultActions        = []FaultAction{FaultCrash, FaultPause, FaultPartition, FaultWipe, FaultRollback, FaultTerminate}
	faultTargets        = []FaultTarget{
		TargetLedgerLeader, TargetLedgerFollower, TargetLedgerMajority, TargetLedgerAll, TargetAggregatorBusiest, TargetAggregatorAll,
	}
)

// validator keeps the first error of a sequence of checks.
type validator struct {
	// prefix is the path of the object whose keys are being checked.
	prefix string
	err    error
}

func (v *validator) rejectKey(key, format string, args ...any) {
	if v.err == nil {
		v.err = fmt.Errorf("%s%s %s", v.prefix, key, fmt.Sprintf(format, args...))
	}
}

func (v *validator) checkPositive(key string, value, high float64) {
	if inRange := value > 0 && value <= high; !inRange {
		v.rejectKey(key, "is %v, expected above 0 and at most %.0f", value, high)
	}
}

func checkRange[T ~int | ~float64](v *validator, key string, value, low, high T) {
	if inRange := value >= low && value <= high; !inRange {
		v.rejectKey(key, "is %v, expected %v to %v", value, low, high)
	}
}

func checkMember[T ~string](v *validator, key string, value T, allowed []T) {
	if !slices.Contains(allowed, value) {
		v.rejectKey(key, "has the unknown value %.80q, expected one of %q", value, allowed)
	}
}

// ValidateFields returns an error that names the first invalid value.
func (w *Workload) ValidateFields() error {
	v := new(validator)
	v.checkPositive("duration_seconds", float64(w.DurationSeconds), maxSeconds)
	checkRange(v, "ledger_replica_count", w.LedgerReplicaCount, 1, maxReplicaCount)
	checkRange(v, "aggregator_count", w.AggregatorCount, 1, maxAggregatorCount)
	w.validateSites(v)
	w.validateSiteTotals(v)

	v.prefix = "population."
	checkRange(v, "patient_count", w.Population.PatientCount, 1, maxPatientCount)
	v.checkPositive("activity_skew", w.Population.ActivitySkew, maxActivitySkew)

	targets := w.validateStudyGroups(v)

	v.prefix = "device_behavior."
	checkRange(v, "dropout_fraction", w.DeviceBehavior.DropoutFraction, 0, 1)
	checkRange(v, "median_delay_fraction", w.DeviceBehavior.MedianDelayFraction, 0, maxDelayFraction)
	checkRange(v, "straggler_fraction", w.DeviceBehavior.StragglerFraction, 0, 1)
	checkRange(v, "duplicate_fraction", w.DeviceBehavior.DuplicateFraction, 0, 1)
	checkRange(v, "invalid_fraction", w.DeviceBehavior.InvalidFraction, 0, 1)
	v.checkPositive("availability_fraction", w.DeviceBehavior.AvailabilityFraction, 1)
	w.validateLinks(v)
	w.validateWakePatterns(v)

	for i, event := range w.ConsentEvents {
		v.prefix = fmt.Sprintf("consent_events[%d].", i)
		w.validateEvent(v, event, targets)
	}
	for i, fault := range w.Faults {
		v.prefix = fmt.Sprintf("faults[%d].", i)
		w.validateFault(v, fault)
	}

	v.prefix = "expectations."
	checkRange(v, "min_on_time_round_fraction", w.Expectations.MinOnTimeRoundFraction, 0, 1)
	checkRange(v, "min_included_update_fraction", w.Expectations.MinIncludedUpdateFraction, 0, 1)
	checkRange(v, "max_publish_p99_ms", w.Expectations.MaxPublishP99Ms, 0, 1000*maxSeconds)
	checkRange(v, "max_revocation_p99_ms", w.Expectations.MaxRevocationP99Ms, 0, 1000*maxSeconds)
	checkRange(v, "max_recovery_seconds", w.Expectations.MaxRecoverySeconds, 0, maxSeconds)
	checkRange(v, "max_audit_p99_ms", w.Expectations.MaxAuditP99Ms, 0, 1000*maxSeconds)
	checkRange(v, "min_cohort_fraction", w.Expectations.MinCohortFraction, 0, 1)
	checkRange(v, "min_fair_share_fraction", w.Expectations.MinFairShareFraction, 0, 1)
	return v.err
}

func (w *Workload) validateLinks(v *validator) {
	fractionSum := 0.0
	for i, link := range w.DeviceBehavior.Links {
		v.prefix = fmt.Sprintf("device_behavior.links[%d].", i)
		checkRange(v, "fraction", link.Fraction, 0, 1)
		checkRange(v, "round_trip_ms", link.RoundTripMs, 0, maxRoundTripMs)
		checkRange(v, "kilobits_per_second", link.KilobitsPerSecond, 1, maxKilobitsPerSecond)
		fractionSum += link.Fraction
	}
	v.checkFractionSum("links", fractionSum)
}

func (w *Workload) validateWakePatterns(v *validator) {
	fractionSum := 0.0
	for i, pattern := range w.DeviceBehavior.WakePatterns {
		v.prefix = fmt.Sprintf("device_behavior.wake_patterns[%d].", i)
		checkRange(v, "fraction", pattern.Fraction, 0, 1)
		checkRange(v, "awake_seconds", pattern.AwakeSeconds, minAwakeSeconds, maxSeconds)
		checkRange(v, "mean_sleep_seconds", pattern.MeanSleepSeconds, 0, maxSeconds)
		fractionSum += pattern.Fraction
	}
	v.checkFractionSum("wake_patterns", fractionSum)
}

// checkFractionSum checks the shares of the list device_behavior.key.
func (v *validator) checkFractionSum(key string, fractionSum float64) {
	if v.prefix = "device_behavior."; fractionSum > 1+fractionTolerance {
		v.rejectKey(key, "has fractions that sum to %v, expected at most 1", fractionSum)
	}
}

// validateStudyGroups returns the valid targets of a consent event.
func (w *Workload) validateStudyGroups(v *validator) []string {
	targets := []string{TargetAll}
	studyCount := 0
	for i, group := range w.StudyGroups {
		v.prefix = fmt.Sprintf("study_groups[%d].", i)
		if group.Name == "" || slices.Contains(targets, group.Name) {
			v.rejectKey("name", "is %.80q, expected a unique, nonempty name other than %q", group.Name, TargetAll)
		}
		targets = append(targets, group.Name)
		checkRange(v, "study_count", group.StudyCount, 1, maxStudyCount)
		studyCount += group.StudyCount
		checkRange(v, "enrolled_count", group.EnrolledCount, 0, w.Population.PatientCount)
		checkRange(v, "cohort_size", group.CohortSize, 1, maxPatientCount)
		checkRange(v, "round_seconds", group.RoundSeconds, minRoundSeconds, maxSeconds)
		checkRange(v, "parameter_count", group.ParameterCount, 1, maxParameterCount)
		checkRange(v, "stagger_seconds", group.StaggerSeconds, 0, maxSeconds)
		checkRange(v, "max_contributions", group.MaxContributions, 1, maxContributions)
	}
	if v.prefix = ""; studyCount < 1 || studyCount > maxStudyCount {
		v.rejectKey("study_groups", "has %d studies in total, expected 1 to %d", studyCount, maxStudyCount)
	}
	return targets
}

func (w *Workload) validateEvent(v *validator, event ConsentEvent, targets []string) {
	checkMember(v, "action", event.Action, eventActions)
	checkMember(v, "target", event.Target, targets)
	checkRange(v, "start_seconds", event.StartSeconds, 0, w.DurationSeconds)
	checkRange(v, "duration_seconds", event.DurationSeconds, 0, maxSeconds)
	checkRange(v, "patient_count", event.PatientCount, 0, maxPatientCount)
	checkMember(v, "selection", event.Selection, []Selection{SelectionRandom, SelectionMostActive, SelectionUploaded})
	checkMember(v, "arrival", event.Arrival, []Arrival{ArrivalUniform, ArrivalFrontLoaded})
	checkRange(v, "followup_delay_seconds", event.FollowupDelaySeconds, 0, maxSeconds)
	if event.FollowupDelaySeconds != 0 && !slices.Contains(actionsWithFollowup, event.Action) {
		v.rejectKey("followup_delay_seconds", "is %v, expected 0 because action %q has no second step", event.FollowupDelaySeconds, event.Action)
	}
}

func (w *Workload) validateFault(v *validator, fault Fault) {
	checkMember(v, "action", fault.Action, faultActions)
	w.validateFaultTarget(v, fault)
	checkRange(v, "start_seconds", fault.StartSeconds, 0, w.DurationSeconds)
	checkRange(v, "duration_seconds", fault.DurationSeconds, 0, maxSeconds)
	if fault.Target == TargetLedgerFollower && w.LedgerReplicaCount < 2 {
		v.rejectKey("target", "is %q, but ledger_replica_count is %d", fault.Target, w.LedgerReplicaCount)
	}
	losesData := fault.Action == FaultWipe || fault.Action == FaultRollback
	if losesData && w.RemovesMajority(fault.Target) {
		v.rejectKey("action", "%q of target %q leaves no intact majority of the %d ledger replicas", fault.Action, fault.Target, w.LedgerReplicaCount)
	}
}

// RemovesMajority reports whether the ledger replicas outside target are not a majority.
func (w *Workload) RemovesMajority(target FaultTarget) bool {
	return 2*w.countTargetedReplicas(target) >= w.LedgerReplicaCount
}

func (w *Workload) countTargetedReplicas(target FaultTarget) int {
	switch target {
	case TargetLedgerAll:
		return w.LedgerReplicaCount
	case TargetLedgerMajority:
		return w.LedgerReplicaCount/2 + 1
	case TargetLedgerLeader, TargetLedgerFollower:
		return 1
	default:
		return w.findSite(target.GetSiteName()).LedgerReplicaCount
	}
}
