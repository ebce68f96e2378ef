// Package trace defines the record of one run: what each client sent and
// received, and which faults were active. It makes no judgment.
package trace

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const formatVersion = 6

// Trace is the record of one run. Every time.Duration in it is monotonic time since Start.
type Trace struct {
	Start time.Time
	// ClockTolerance bounds the offset between the recorder's clock and correct server clocks.
	ClockTolerance time.Duration
	// HasFaultSchedule is false if another program injected the faults.
	HasFaultSchedule bool
	// HasObjectStore means that replicas upload their segments, and may delete them.
	HasObjectStore bool
	// UpgradeEnd is when all nodes ran the current build. It is 0 without an upgrade. FaultsEnd follows the last fault.
	UpgradeEnd, FaultsEnd time.Duration
	// MaxStall is the longest time for which the recorder waited for a CPU. It explains, but never excuses, a delay.
	MaxStall      time.Duration
	CheckpointKey string
	// RestoredCheckpointKey is that of the cluster that a restore created.
	RestoredCheckpointKey string
	// Witness is nil if the cluster has none.
	Witness *protocol.Witness
	// MirrorStarts has, for each aggregator, when an upgrade began to protect the updates that it accepts.
	MirrorStarts map[string]time.Duration
	Studies      []*v1.Study
	Patients     []protocol.PatientID
	// Log is the ledger from before the first call, exported after all other calls.
	Log []LogRecord
	// Models maps the SHA-256 digest of every model received to its bytes.
	Models map[protocol.Hash][]byte

	Writes   []Write
	Audits   []Audit
	Proofs   []Proof
	Reads    []Read
	CheckIns []CheckIn
	Uploads  []Upload
	Commands []Command
	Replicas []Replica
	// ForbiddenCalls lack the role, the key or the precondition that they require.
	ForbiddenCalls []Call
	// RevokedCalls began after the revocation of their credential was acknowledged.
	RevokedCalls []Call
	StopChecks   []StopCheck
	Faults       []Fault
	DiskLosses   []DiskLoss
	Outages      []Outage
	// Incidents are node crashes, recovery timeouts and patient IDs in server logs.
	Incidents []string

	mutex sync.Mutex
}

// Outcome classifies the end of a call.
type Outcome int

// Unknown covers timeouts, connection errors and retryable errors. Refused is a final error.
const (
	Unknown Outcome = iota
	Succeeded
	Refused
)

// Call is one request with all of its attempts.
type Call struct {
	Operation string
	// Server and LastSend describe the last attempt.
	Server                     string
	FirstSend, LastSend, Reply time.Duration
	// Start precedes the first attempt's wait for a pooled connection.
	Start        time.Duration
	AttemptCount int
	Outcome      Outcome
	Error        string
	Rejection    *v1.Rejection
}

// Write is a grant, a revocation, a key authorization, or a registrar's revocation, key rotation or account closure.
type Write struct {
	Call
	Patient protocol.PatientID
	// Payload is nil for a registrar's call.
	Payload []byte
	// Forged means a wrong signature, an unauthorized signer or a wrong cluster ID.
	Forged bool
	// Abandoned means that the client stopped retrying on purpose.
	Abandoned bool
	Receipt   *v1.Receipt
}

// Command is an authorized rollback, exclusion or query of a researcher.
type Command struct {
	Call
	Study    uint32
	Position uint64
}

// Replica is the state of a voter or gateway after the final reads.
type Replica struct {
	Name     string
	ReadTime time.Duration
	Status   *v1.ReplicaStatus
	// Accesses is the access log of the auditor role. OperatorAccesses is the same log as an operator gets it.
	Accesses, OperatorAccesses []*v1.Access
}

// Audit holds all pages, or some pages of the first window. Call describes the first page.
type Audit struct {
	Call
	Patient     protocol.PatientID
	Response    *v1.GetAuditResponse
	IsByAuditor bool
}

// Proof is a request for the receipt file of a revocation.
type Proof struct {
	Call
	Patient  protocol.PatientID
	Position uint64
	File     string
	// IsFinal means that the request was repeated after the last fault, until the witness had cosigned or a timeout.
	IsFinal bool
}

// Read is a read of versions, rounds, a model or log records.
type Read struct {
	Call
	Study uint32
	// Number is the requested version, the first of a list, or client.HeadVersion.
	Number   uint64
	Versions []*v1.Version
	Rounds   []*v1.Round
	// IsByOwner is false for the auditor's reads.
	IsByOwner bool
	// ModelVersion and ModelHash describe the model received.
	ModelVersion uint64
	ModelHash    protocol.Hash
	// RecordHashes are the digests of the exported records after position Number.
	RecordHashes []protocol.Hash
}

// CheckIn is a check-in and, if it succeeded, the round that it was assigned.
type CheckIn struct {
	Call
	Study, Mandate uint32
	Key            protocol.PublicKey
	// Task has no model: the client library checks the model against its hash.
	Task protocol.Task
	// LedgerTimeMs is that of a selection's reply.
	LedgerTimeMs int64
	// RefusalCode is set for a final refusal.
	RefusalCode protocol.RefusalCode
	Appointment protocol.Appointment
	IsInSession bool
}

// Upload is one update. GenerateUpdate restores its values from Seed.
type Upload struct {
	Call
	Study, Mandate, Weight uint32
	ScaleExponent          uint8
	Round, Seed            uint64
	Key                    protocol.PublicKey
	// Defect names how the upload violates the device protocol, or is empty.
	Defect string
}

// StopCheck is a verdict of `fedfence member safe-to-stop`.
type StopCheck struct {
	Reply time.Duration
	// RemainingCount is the number of running replicas that the command did not name.
	ReplicaCount, RemainingCount int
	IsSafe                       bool
}

// Fault is one stage of an injected fault. It held throughout Begin to End.
type Fault struct {
	Name       string
	Begin, End time.Duration
	// Isolated are the nodes that could not reach a ledger majority.
	Isolated []string
	// NoMajority means that no ledger majority was able to serve.
	NoMajority bool
	// NoWitnessMajority means that at most one replica of the witness could receive records.
	NoWitnessMajority bool
	// RequiresVersions means that every study must keep publishing during the fault.
	RequiresVersions bool
	// LeaderRoundTrip is added to each link of the leader. RequiresVersions exempts a study whose rounds are shorter.
	LeaderRoundTrip time.Duration
}

// Outage includes the time during which an aggregator was stopped, paused or disconnected. It begins with that event.
type Outage struct {
	Aggregator string
	Begin, End time.Duration
}

// DiskLoss is the wipe or rollback of a node's data directory.
type DiskLoss struct {
	Node string
	Time time.Duration
}

// LogRecord lets gob encode a record, whose oneof field it cannot handle.
type LogRecord struct{ *v1.Record }

// MarshalBinary implements encoding.BinaryMarshaler. Equal records have equal encodings.
func (r LogRecord) MarshalBinary() ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(r.Record)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *LogRecord) UnmarshalBinary(data []byte) error {
	r.Record = new(v1.Record)
	return proto.Unmarshal(data, r.Record)
}

// New returns an empty trace that starts now.
func New() *Trace {
	return &Trace{Start: time.Now(), Models: map[protocol.Hash][]byte{}, MirrorStarts: map[string]time.Duration{}}
}

// GetElapsedTime returns the current time of a trace that is being recorded.
func (t *Trace) GetElapsedTime() time.Duration { return time.Since(t.Start) }

// ConvertToUnixMs returns the recorder's wall clock at elapsed.
func (t *Trace) ConvertToUnixMs(elapsed time.Duration) int64 { return t.Start.Add(elapsed).UnixMilli() }

// AppendEvent adds event to events, which is a field of t. It is safe for concurrent use.
func AppendEvent[Event any](t *Trace, events *[]Event, event Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*events = append(*events, event)
}

// AddIncident is safe for concurrent use.
func (t *Trace) AddIncident(format string, arguments ...any) {
	AppendEvent(t, &t.Incidents, fmt.Sprintf("at %v: ", t.GetElapsedTime())+fmt.Sprintf(format, arguments...))
}

// SaveFile writes the trace to a file.
func (t *Trace) SaveFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := gob.NewEncoder(compressor)
	return errors.Join(encoder.Encode(formatVersion), encoder.Encode(t), compressor.Close(), file.Close())
}

// LoadFile reads a file that SaveFile wrote.
func LoadFile(path string) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read trace %s: %w", path, err)
	}
	decoder := gob.NewDecoder(decompressor)
	var version int
	if err := decoder.Decode(&version); err != nil || version != formatVersion {
		return nil, errors.Join(fmt.Errorf("trace %s has format version %d, expected %d", path, version, formatVersion), err)
	}
	t := new(Trace)
	return t, decoder.Decode(t)
}
