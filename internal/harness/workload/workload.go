// Package workload defines the benchmark's input file: its schema, strict
// parsing, scaling, and seeded fault schedules. docs/reference/benchmarks.md describes
// every key. The package only describes load; internal/harness/bench generates it.
package workload

import (
	"math"
	"slices"
	"time"
)

// Seconds is a time in the timed phase, or a length of time.
type Seconds float64

// ConvertToDuration converts s to a time.Duration.
func (s Seconds) ConvertToDuration() time.Duration {
	return time.Duration(math.Round(float64(s) * float64(time.Second)))
}

// Workload is one benchmark. Time 0 is the end of setup.
type Workload struct {
	Seed               int64          `json:"seed"`
	DurationSeconds    Seconds        `json:"duration_seconds"`
	LedgerReplicaCount int            `json:"ledger_replica_count"`
	AggregatorCount    int            `json:"aggregator_count"`
	Population         Population     `json:"population"`
	StudyGroups        []StudyGroup   `json:"study_groups"`
	DeviceBehavior     DeviceBehavior `json:"device_behavior"`
	ConsentEvents      []ConsentEvent `json:"consent_events"`
	Faults             []Fault        `json:"faults"`
	Expectations       Expectations   `json:"expectations"`
	Topology
}

// Population describes the patients. Each has one device and one signing key.
type Population struct {
	PatientCount int `json:"patient_count"`
	// ActivitySkew is the exponent of the enrollment draw. 1 is uniform.
	ActivitySkew float64 `json:"activity_skew"`
}

// StudyGroup describes StudyCount independent studies with equal parameters.
type StudyGroup struct {
	Name           string  `json:"name"`
	StudyCount     int     `json:"study_count"`
	EnrolledCount  int     `json:"enrolled_count"`
	CohortSize     int     `json:"cohort_size"`
	RoundSeconds   Seconds `json:"round_seconds"`
	ParameterCount int     `json:"parameter_count"`
	StaggerSeconds Seconds `json:"stagger_seconds"`
	// MaxContributions is the number of a study's versions that may include one patient.
	MaxContributions int `json:"max_contributions" default:"10000000"`
}

// DeviceBehavior describes what selected devices do.
type DeviceBehavior struct {
	DropoutFraction     float64 `json:"dropout_fraction"`
	MedianDelayFraction float64 `json:"median_delay_fraction"`
	StragglerFraction   float64 `json:"straggler_fraction"`
	DuplicateFraction   float64 `json:"duplicate_fraction"`
	InvalidFraction     float64 `json:"invalid_fraction"`
	// AvailabilityFraction is the probability that a device is online for a round.
	AvailabilityFraction float64 `json:"availability_fraction" default:"1"`
	Links                []Link  `json:"links" default:"[]"`
	// WakePatterns describes the devices that are not always awake.
	WakePatterns []WakePattern `json:"wake_patterns" default:"[]"`
}

// WakePattern is the schedule of a Fraction of the devices, which run only in
// execution windows of AwakeSeconds, separated by exponential sleeps.
type WakePattern struct {
	Fraction         float64 `json:"fraction"`
	AwakeSeconds     Seconds `json:"awake_seconds"`
	MeanSleepSeconds Seconds `json:"mean_sleep_seconds"`
}

// Link is the slow network link of a Fraction of the patients.
type Link struct {
	Fraction          float64 `json:"fraction"`
	RoundTripMs       float64 `json:"round_trip_ms"`
	KilobitsPerSecond float64 `json:"kilobits_per_second"`
}

// GetRoundTrip returns RoundTripMs as a time.Duration.
func (l *Link) GetRoundTrip() time.Duration { return Seconds(l.RoundTripMs / 1000).ConvertToDuration() }

// ComputeAllowance returns the part of a call's latency that is attributed to the
// link: four round trips, and the transfer time of byteCount bytes. It is 0 if l is nil.
func (l *Link) ComputeAllowance(byteCount int) time.Duration {
	if l == nil {
		return 0
	}
	return 4*l.GetRoundTrip() + Seconds(float64(byteCount)*8/(1000*l.KilobitsPerSecond)).ConvertToDuration()
}

// EventAction is what a patient does in a ConsentEvent.
type EventAction string

// Values of ConsentEvent.Action.
const (
	ActionGrant                 EventAction = "grant"
	ActionRevoke                EventAction = "revoke"
	ActionRevokeThenRegrant     EventAction = "revoke_then_regrant"
	ActionRevokeThenReplayGrant EventAction = "revoke_then_replay_grant"
	ActionShortenExpiry         EventAction = "shorten_expiry"
	ActionChangeTerms           EventAction = "change_terms"
	ActionAudit                 EventAction = "audit"
)

// Selection is how a ConsentEvent chooses the patient of an arrival.
type Selection string

// Values of ConsentEvent.Selection.
const (
	SelectionRandom     Selection = "random"
	SelectionMostActive Selection = "most_active"
	SelectionUploaded   Selection = "uploaded"
)

// Arrival is the distribution of a ConsentEvent's arrival times.
type Arrival string

// Values of ConsentEvent.Arrival.
const (
	ArrivalUniform     Arrival = "uniform"
	ArrivalFrontLoaded Arrival = "front_loaded"
)

// TargetAll is the ConsentEvent.Target that contains every study.
const TargetAll = "all"

// ConsentEvent makes PatientCount distinct patients take one action.
type ConsentEvent struct {
	Action EventAction `json:"action"`
	// Target is the name of a StudyGroup, or TargetAll.
	Target               string    `json:"target"`
	StartSeconds         Seconds   `json:"start_seconds"`
	DurationSeconds      Seconds   `json:"duration_seconds"`
	PatientCount         int       `json:"patient_count"`
	Selection            Selection `json:"selection"`
	Arrival              Arrival   `json:"arrival"`
	FollowupDelaySeconds Seconds   `json:"followup_delay_seconds"`
}

// FaultAction is what a Fault does to its servers.
type FaultAction string

// Values of Fault.Action.
const (
	FaultCrash     FaultAction = "crash"
	FaultPause     FaultAction = "pause"
	FaultPartition FaultAction = "partition"
	FaultWipe      FaultAction = "wipe"
	FaultRollback  FaultAction = "rollback"
	FaultTerminate FaultAction = "terminate"
)

// FaultTarget names servers by their state when the Fault starts.
type FaultTarget string

// Values of Fault.Target.
const (
	TargetLedgerLeader      FaultTarget = "ledger:leader"
	TargetLedgerFollower    FaultTarget = "ledger:follower"
	TargetLedgerMajority    FaultTarget = "ledger:majority"
	TargetLedgerAll         FaultTarget = "ledger:all"
	TargetAggregatorBusiest FaultTarget = "aggregator:busiest"
	TargetAggregatorAll     FaultTarget = "aggregator:all"
)

// Fault is a failure that is removed at StartSeconds + DurationSeconds.
type Fault struct {
	Action          FaultAction `json:"action"`
	Target          FaultTarget `json:"target"`
	StartSeconds    Seconds     `json:"start_seconds"`
	DurationSeconds Seconds     `json:"duration_seconds"`
}

// Expectations are the limits that a passing run meets.
type Expectations struct {
	MinOnTimeRoundFraction    float64 `json:"min_on_time_round_fraction"`
	MinIncludedUpdateFraction float64 `json:"min_included_update_fraction"`
	MaxPublishP99Ms           float64 `json:"max_publish_p99_ms"`
	MaxRevocationP99Ms        float64 `json:"max_revocation_p99_ms"`
	MaxRecoverySeconds        Seconds `json:"max_recovery_seconds"`
	MaxAuditP99Ms             float64 `json:"max_audit_p99_ms" default:"1000"`
	MinCohortFraction         float64 `json:"min_cohort_fraction" default:"0.99"`
	MinFairShareFraction      float64 `json:"min_fair_share_fraction" default:"0"`
}

// Study is one study of a StudyGroup.
type Study struct {
	StudyGroup
	// Index counts the studies of all groups in file order, from 0.
	Index int
	// FirstOpenSeconds is when the study opens its first round.
	FirstOpenSeconds Seconds
}

// ListStudies returns the studies of all groups, in the order of Study.Index.
func (w *Workload) ListStudies() []Study {
	var studies []Study
	for _, group := range w.StudyGroups {
		for j := range group.StudyCount {
			studies = append(studies, Study{StudyGroup: group, Index: len(studies), FirstOpenSeconds: Seconds(j) * group.StaggerSeconds})
		}
	}
	return studies
}

// ScaleCounts returns a copy of w in which every patient, enrollment and cohort count
// is multiplied by factor and rounded. A positive count stays at least 1.
func (w *Workload) ScaleCounts(factor float64) (*Workload, error) {
	var v validator
	if v.checkPositive("scale", factor, maxPatientCount); v.err != nil {
		return nil, v.err
	}
	scaleCount := func(count *int) {
		*count = max(min(*count, 1), int(math.Round(float64(*count)*factor)))
	}
	scaled := *w
	scaled.StudyGroups, scaled.ConsentEvents = slices.Clone(w.StudyGroups), slices.Clone(w.ConsentEvents)
	scaleCount(&scaled.Population.PatientCount)
	for i := range scaled.StudyGroups {
		scaleCount(&scaled.StudyGroups[i].EnrolledCount)
		scaleCount(&scaled.StudyGroups[i].CohortSize)
	}
	for i := range scaled.ConsentEvents {
		scaleCount(&scaled.ConsentEvents[i].PatientCount)
	}
	if err := scaled.ValidateFields(); err != nil {
		return nil, err
	}
	return &scaled, nil
}
