// Package mirror keeps each acknowledged update in two aggregator processes.
//
// The aggregator that verifies an update is its origin. It acknowledges the upload once
// a second aggregator, the mirror, retains a copy. The copy enters the mirror's sum only by
// adoption: when the ledger leader stops hearing the origin, when the origin drains, or when a
// coordinator asks for it. An adopted update is mirrored again, and so is one whose mirror is gone.
//
// Safety does not depend on this package's timing. A needless adoption puts an update
// into two sums, and the coordinator removes that overlap as it does for a retried upload.
//
// Each aggregator also sends its tally of each round to two others, so that a round's
// counts include a failed aggregator, and the updates that two failures have lost.
//
// A coordinator likewise uses a block of its own quota only once its mirror knows of it, so that
// its successor never grants that block again.
//
// The package starts no goroutines and opens no connections. It calls its Environment
// without holding a lock, so a simulation can suspend it there.
package mirror

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// StepInterval is the time between two calls of RunAdoptionStep, and between two of RunRepairStep.
const StepInterval = view.HeartbeatInterval

// Copy is a verified update.
type Copy struct {
	Header       *fedfencev1.UpdateHeader
	PayloadParts [][]byte
}

// Batch is one request to a mirror. PayloadParts are those of all its copies, in order.
type Batch struct {
	Message      *fedfencev1.MirrorBatch
	PayloadParts [][]byte
}

// RoundKey identifies a round.
type RoundKey struct {
	StudyID uint32
	Number  uint64
}

// GetRoundKey returns the round of an UpdateHeader, a ShareTally or a request.
func GetRoundKey(message interface {
	GetStudyId() uint32
	GetRound() uint64
},
) RoundKey {
	return RoundKey{message.GetStudyId(), message.GetRound()}
}

func compareRoundKeys(a, b RoundKey) int {
	return cmp.Or(cmp.Compare(a.StudyID, b.StudyID), cmp.Compare(a.Number, b.Number))
}

// Environment is the access to time and to other nodes. Every call returns within a timeout.
type Environment interface {
	// ReadClock reads a monotonic clock.
	ReadClock() time.Time
	// WaitForSignal reports whether signal, which may be nil, is closed within timeout.
	WaitForSignal(signal <-chan struct{}, timeout time.Duration) bool
	// RequestQuorumRead starts a heartbeat ahead of its interval.
	RequestQuorumRead()
	// SendBatch reports its progress to call, and fails after silenceTimeout without any. It does not use batch after it returns.
	SendBatch(peer view.Peer, batch Batch, call *node.LinkCall, silenceTimeout time.Duration) (*fedfencev1.MirrorReply, error)
}

// Share is the aggregator's own share of the open rounds.
type Share interface {
	// AdoptCopy adds an update to the share, unless that has one of the mandate. It reports false if it cannot do so now.
	AdoptCopy(update Copy) bool
	// AdoptTally merges tally into the share's. It reports false if it cannot do so now.
	AdoptTally(tally *fedfencev1.ShareTally) bool
	// CloneUpdate returns false if the mandate is no contributor.
	CloneUpdate(key RoundKey, mandate uint32) (Copy, bool)
	// GetTallyEntries is roundcount.Journal.GetEntries for the tally of an open round. The result for offset 0 is never empty.
	GetTallyEntries(key RoundKey, offset int) []byte
	// GetGrantedQuota returns nil unless this aggregator has coordinated the round.
	GetGrantedQuota(key RoundKey) *fedfencev1.SavedQuota
	// RecordQuota adds to the known limits. It reports false if a coordinator of a later epoch has already asked for them.
	RecordQuota(quota *fedfencev1.SavedQuota) bool
}

// Config holds the parameters of New.
type Config struct {
	// Name and ProcessID identify this aggregator.
	Name        string
	ProcessID   uint64
	View        *view.View
	Retention   *retention.Store
	Links       *node.LinkHealth
	Environment Environment
	Share       Share
}

// Replicator is one aggregator's role as an origin and as a mirror. It is safe for concurrent use.
type Replicator struct {
	config     Config
	isDraining atomic.Bool
	candidates atomic.Pointer[candidateList]
	// adoptionStepCount belongs to RunAdoptionStep.
	adoptionStepCount int
	sender
	store
	// absences belongs to isGone.
	absences struct {
		sync.Mutex
		startTimes map[string]time.Time
	}
}

// New returns a replicator without copies.
func New(config Config) *Replicator {
	r := &Replicator{config: config}
	r.placements, r.slotFreed = make(map[RoundKey]*placement), make(chan struct{})
	r.rounds, r.absences.startTimes = make(map[RoundKey]*mirroredRound), make(map[string]time.Time)
	return r
}

// hasEnded reports whether the view shows the end of a round. A round that it has not reached has not ended.
func (r *Replicator) hasEnded(key RoundKey) bool {
	last := r.config.View.GetStudy(key.StudyID).GetLastRound()
	return key.Number < last.GetNumber() || key.Number == last.GetNumber() && last.GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN
}

// StartDrain makes the next heartbeats ask the other aggregators to adopt this one's updates, and to choose other mirrors.
func (r *Replicator) StartDrain() { r.isDraining.Store(true) }

// FillPresence sets the fields of a heartbeat that mirrors read.
func (r *Replicator) FillPresence(presence *fedfencev1.AggregatorPresence) {
	presence.ProcessId, presence.IsDraining = r.config.ProcessID, r.isDraining.Load()
}
