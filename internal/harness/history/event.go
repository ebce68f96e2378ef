// Package history records what clients sent and received during a run, together
// with the exported ledger and the published models, so that the run can be
// checked offline. Each generator process writes one shard; the shards of a run
// are merged by reading them together. The package also derives the seeded
// updates that a checker regenerates.
package history

import (
	"encoding/json"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Header describes a shard. The shards of one run differ only in ShardIndex,
// ClockUncertainty and FollowsClockSteps.
type Header struct {
	Cluster protocol.ClusterID `json:"cluster"`
	Seed    uint64             `json:"seed"`
	// ShardIndex is in [0, ShardCount).
	ShardIndex int `json:"shard_index"`
	ShardCount int `json:"shard_count"`
	// ClockUncertainty bounds the difference between this shard's clock and
	// ledger time. It is 0 if the generator and the servers share a machine.
	ClockUncertainty time.Duration `json:"clock_uncertainty_ns"`
	// FollowsClockSteps is set if the shard's clock was set to ledger time after the run's ClockSteps.
	FollowsClockSteps bool `json:"follows_clock_steps,omitempty"`
	LedgerCount       int  `json:"ledger_count"`
	// AggregatorCount is 0 in the history of a release without mirrors.
	AggregatorCount int `json:"aggregator_count,omitempty"`
	// RecoveryBound is the workload's max_recovery_seconds.
	RecoveryBound time.Duration `json:"recovery_bound_ns"`
	// MaxSiteRoundTrip is the longest round trip of the workload's site_links.
	MaxSiteRoundTrip time.Duration `json:"max_site_round_trip_ns,omitempty"`
	// RecordedUpdates is set if uploads carry their values (Upload.AttachPayload).
	// Otherwise every valid upload is a SeededUpdate.
	RecordedUpdates bool `json:"recorded_updates"`
	// CohortRule is set if every enrolled device follows its appointments for the whole
	// timed phase. Otherwise a round is compared with the devices that checked in.
	CohortRule *CohortRule `json:"cohort_rule,omitempty"`
	// WakePatterns are those of the workload.
	WakePatterns []workload.WakePattern `json:"wake_patterns,omitempty"`
	// Workload is the workload document. A run without one has no report.
	Workload       json.RawMessage `json:"workload,omitempty"`
	ConnectionMode string          `json:"connection_mode,omitempty"`
	Scale          float64         `json:"scale,omitempty"`
}

// CohortRule holds the workload's values on which the minimum selection of a round depends.
type CohortRule struct {
	MinFraction          float64 `json:"min_cohort_fraction"`
	AvailabilityFraction float64 `json:"availability_fraction"`
}

// Event is a pointer to one of the event types of this package.
type Event interface {
	getKind() kind
	// codeFields encodes or decodes the event's fields, depending on the codec.
	codeFields(c *codec)
}

// Study declares a study that the run created. Only declared studies are checked.
type Study struct {
	ID uint32
	// Group is the name of the workload's study group, and GroupIndex the
	// study's index in that group, from 0.
	Group      string
	GroupIndex uint32
	// MaxContributions is the number of versions that may include one patient, or 0 for any number.
	MaxContributions uint32
}

// TimedPhase is the interval from time 0 of the workload to its duration.
type TimedPhase struct {
	Start, End Time
}

// ConsentWrite is one grant or revocation with all its attempts.
type ConsentWrite struct {
	Request
	// ID is protocol.ComputeWriteID of the payload.
	ID           protocol.Hash
	IsRevocation bool
	// IsResend marks a duplicate or a replay of a write that has its own event.
	IsResend bool
	// Position is the position in the receipt, or 0 without a receipt.
	Position uint64
}

// CheckIn is one device's request for selection, with all its attempts.
// The device was selected if an attempt was accepted.
type CheckIn struct {
	Request
	Study uint32
	// Round is the round of the assignment, or else the round that the device aimed at.
	Round   uint64
	Mandate uint32
}

// Validity says whether, and how, the generator made an upload invalid.
type Validity uint8

// The kinds of upload.
const (
	Valid Validity = iota
	CorruptSignature
	IncorrectBaseVersion
	IncorrectLength
	NormAboveBound
)

// Upload is one update with all its attempts. An upload that was scheduled and
// never sent has no attempts.
type Upload struct {
	Request
	Study         uint32
	Round         uint64
	Mandate       uint32
	Weight        uint32
	ScaleExponent uint8
	Validity      Validity
	// IsResend marks a duplicate of an upload that has its own event.
	IsResend bool
	// Values holds little-endian int16 values in a run with RecordedUpdates:
	// all coordinates if HasAllValues, otherwise those of SampleCoordinates.
	Values       []byte
	HasAllValues bool
}

// VersionRead is one GetVersion call.
type VersionRead struct {
	Request
	Study uint32
	// IsHead is set if the call asked for the head, and otherwise it asked for Number.
	IsHead bool
	Number uint64
	// Version is the reply, manifest included. It is nil if the call failed;
	// an attempt refused with CodeNotFound shows that Number did not exist.
	Version *fedfencev1.Version
}

// Audit is one read of a patient's audit.
type Audit struct {
	Request
	Patient protocol.PatientID
	// Response is the first page, or all pages merged. It is nil if the read failed.
	Response *fedfencev1.GetAuditResponse
}

// RoundNotice is one round of a WatchRounds stream.
type RoundNotice struct {
	Received Time
	Round    *fedfencev1.Round
}

// Fault actions.
const (
	ActionCrash     = "crash"
	ActionPause     = "pause"
	ActionPartition = "partition"
	ActionWipe      = "wipe"
	ActionRollback  = "rollback"
	ActionTerminate = "terminate"
)

// Fault is one injected fault.
type Fault struct {
	Action string
	// Ledgers and Aggregators are the names of the affected servers. Ledgers includes gateways.
	// The partition of a site that has a majority of the replicas affects the servers of the other sites.
	Ledgers, Aggregators []string
	// Site is the name of the targeted site, if the target is a site.
	Site string
	// Scheduled is the workload's time for the fault, or 0. Only the recovery window begins then, so that
	// the delay of the injection does not decide whether it covers a round that closes at that time.
	Scheduled Time
	// Start precedes the injection, and Applied follows it.
	Start, Applied Time
	// End is the time immediately before the fault's removal, or 0 if it was never removed.
	End Time
}

// ServerUsage is what one server process used in the timed phase. A restarted
// server has one event per process.
type ServerUsage struct {
	Server string
	// CPUTime is user plus system time.
	CPUTime      time.Duration
	PeakRSSBytes uint64
}

// LinkUsage is the traffic between servers in one direction of a site link in the timed phase, TLS included.
type LinkUsage struct {
	SenderSite, ReceiverSite string
	ByteCount                uint64
}

// GeneratorCounts are the totals of one generator.
type GeneratorCounts struct {
	// SkippedArrivalCount counts arrivals of consent events that had no candidate.
	SkippedArrivalCount uint64
	// DeviceConnectionCount counts the connections that devices opened to aggregators.
	DeviceConnectionCount uint64
	// DeviceByteCount counts the bytes that devices sent to and received from any server, TLS included.
	DeviceByteCount uint64
	// DeviceLedgerCallCount counts the requests of devices to replicas and gateways, retries included.
	DeviceLedgerCallCount uint64
	// ExhaustedDialCount counts the dials for which the generator had no free port or file descriptor.
	ExhaustedDialCount uint64
	// MaxSchedulerLag is the longest delay of a task that was due in the timed phase, sent or not.
	MaxSchedulerLag time.Duration
}

// NoiseSeed is a seed that a coordinator drew for a round. After a failover, a round has several.
type NoiseSeed struct {
	Study uint32
	Round uint64
	Seed  [32]byte
}

// LedgerRecord is one exported record. One shard holds all records, in position order.
type LedgerRecord struct {
	Record *fedfencev1.Record
}

// ModelRead is one GetModel reply. One shard holds all of them, in version
// order within each study.
type ModelRead struct {
	Server  string
	Study   uint32
	Version uint64
	// Hash is the SHA-256 digest that the client computed from the reply.
	Hash protocol.Hash
	// Model is set in one read of each version, and empty in the others.
	Model []byte
}
