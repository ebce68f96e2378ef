// Package round selects devices, verifies their updates, and keeps for each
// open round an exact integer sum from which any update can be subtracted again.
//
// The invariant of a round is that its sum and total weight are those of exactly
// its contributors. Everything that changes one of the three changes all of them
// under the round's lock, or queues the change of the sum until that is read. A
// round in which a subtraction fails answers no collection.
//
// The package starts no goroutines and performs no network I/O. It calls its
// Environment without holding a lock, so a simulation can suspend it there.
package round

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Environment is the aggregator's access to time and to other nodes. Every call
// returns within a timeout of its own.
type Environment interface {
	mirror.Environment
	// VerifySignature reports whether a signature is valid. It may wait to fill a batch.
	VerifySignature(message protocol.SignedMessage) bool
	// FetchParentModel returns the model whose hash is round.ParentModelHash.
	FetchParentModel(ctx context.Context, round *fedfencev1.Round) ([]byte, error)
	// StartTask runs task concurrently with its caller.
	StartTask(task func(context.Context))
	// RequestQuota calls the study's coordinator.
	RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error)
}

// Config holds the parameters of New.
type Config struct {
	// Name is the name of this aggregator.
	Name    string
	Cluster protocol.ClusterID
	// MACKey authenticates tickets and tokens, and ScheduleKey derives and protects appointments. All aggregators have the same.
	MACKey, ScheduleKey [32]byte
	// ProcessID is random for each start.
	ProcessID uint64
	// HasSavedState is set if the caller passes to RecordQuota all that earlier processes received.
	HasSavedState bool
	View          *view.View
	Retention     *retention.Store
	Links         *node.LinkHealth
	Environment   Environment
	// GetGrantedQuota, unless nil, is that method of this process's coordinator.
	GetGrantedQuota func(studyID uint32, round uint64) *fedfencev1.SavedQuota
	// RunInBackground, unless nil, starts the subtractions of ApplyChanges, so that they do not delay the consent stream.
	RunInBackground func(func())
}

// Aggregator is safe for concurrent use.
type Aggregator struct {
	config     Config
	macs       *authenticator
	replicator *mirror.Replicator
	// aloneCount is the number of uploads that were acknowledged without a mirror.
	aloneCount atomic.Uint64
	draining   atomic.Bool
	// drainPosition, if not 0, is the last open position of a round that selects here.
	drainPosition atomic.Uint64

	scheduleKey  atomic.Pointer[schedule.Key]
	benchmarkKey schedule.Key
	usedTokens   usedTokens
	meter        schedule.Meter
	// hasChangedStudies belongs to ApplyChanges.
	hasChangedStudies bool

	mu sync.RWMutex
	// rounds holds the open round of each study.
	rounds      map[uint32]*round
	schedules   map[uint32]*studySchedule
	knownQuotas map[uint32]knownQuota
	// publishedRounds has those of at least the last resendRetentionTime.
	publishedRounds map[mirror.RoundKey]*publishedRound
	// startPosition is the first position of the view.
	startPosition uint64
}

// New returns an aggregator without rounds.
func New(config Config) *Aggregator {
	a := &Aggregator{
		config: config, macs: newAuthenticator(config.MACKey, config.Cluster),
		benchmarkKey: schedule.NewBenchmarkKey(config.Cluster),
		rounds:       make(map[uint32]*round), schedules: make(map[uint32]*studySchedule), knownQuotas: make(map[uint32]knownQuota),
		publishedRounds: make(map[mirror.RoundKey]*publishedRound),
	}
	a.replicator = mirror.New(mirror.Config{
		Name: config.Name, ProcessID: config.ProcessID, View: config.View, Retention: config.Retention,
		Links: config.Links, Environment: config.Environment, Share: a,
	})
	a.scheduleKey.Store(new(schedule.NewKey(config.ScheduleKey)))
	return a
}

// ApplyChanges applies the next message of the consent stream to the view, subtracts
// the updates of mandates that ended, and discards rounds that ended. Calls must
// not overlap.
func (a *Aggregator) ApplyChanges(message *fedfencev1.FollowResponse) error {
	if err := a.config.View.ApplyMessage(message); err != nil {
		return err
	}
	for _, mandate := range message.GetEnded() {
		// A version retires the mandates whose budgets it spends, which excludes none of them.
		if r := a.getRound(mandate.GetStudyId()); r != nil && !r.hasEndedIn(a.config.View.GetStudy(mandate.GetStudyId())) {
			a.excludeUpdate(r, mandate.GetIndex())
		}
		a.replicator.EraseCopies(mandate.GetStudyId(), mandate.GetIndex())
	}
	a.hasChangedStudies = a.hasChangedStudies || message.GetSnapshotStart() || len(message.GetStudies()) > 0
	if message.Position != nil && (a.hasChangedStudies || a.startPosition == 0) {
		a.hasChangedStudies = false
		a.discardEndedRounds()
	}
	return nil
}

func (a *Aggregator) discardEndedRounds() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.startPosition = cmp.Or(a.startPosition, a.config.View.GetPosition(), 1)
	for studyID, r := range a.rounds {
		if study := a.config.View.GetStudy(studyID); r.hasEndedIn(study) {
			a.endRoundLocked(studyID, study, r)
		}
	}
}

func (a *Aggregator) getRound(studyID uint32) *round {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.rounds[studyID]
}

// getOpenRound returns the study in the view, and its open round. Either may be nil.
func (a *Aggregator) getOpenRound(studyID uint32) (*fedfencev1.Study, *round) {
	study := a.config.View.GetStudy(studyID)
	if study.GetLastRound().GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN {
		return study, nil
	}
	if r := a.getRound(studyID); r != nil && r.info.GetNumber() == study.GetLastRound().GetNumber() {
		return study, r
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	// Read the view again under the lock, so that a round is never created
	// after discardEndedRounds has seen it end.
	study = a.config.View.GetStudy(studyID)
	if study.GetLastRound().GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN {
		return study, nil
	}
	r := a.rounds[studyID]
	if r == nil || r.info.GetNumber() != study.GetLastRound().GetNumber() {
		if r != nil {
			a.endRoundLocked(studyID, study, r)
		}
		r = newRound(study, a.config.Name, a.config.Retention.NewLog())
		a.rounds[studyID] = r
		if r.info.GetQuery() != nil {
			a.meter.ReleaseStaleLinkLimit() // The limit rises over several rounds, and a query has only one.
		}
	}
	return study, r
}

// StartDrain makes the aggregator refuse check-ins and uploads with a retryable error. It keeps answering collections.
// Without a successor that devices could use instead, it still serves the rounds that were open at the first call.
func (a *Aggregator) StartDrain(hasSuccessor bool) {
	a.drainPosition.CompareAndSwap(0, a.config.View.GetPosition())
	a.draining.Store(hasSuccessor)
	a.replicator.StartDrain()
}

// HoldsUpdates reports whether an open round has an accepted update here, or awaits that of a device that was selected here.
func (a *Aggregator) HoldsUpdates() bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	for _, r := range a.rounds {
		if r.hasOrAwaitsUpdates() {
			return true
		}
	}
	return false
}

// Close discards all rounds.
func (a *Aggregator) Close() {
	a.StartDrain(true)
	a.replicator.Close()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.rounds {
		r.discardUpdates()
	}
	clear(a.rounds)
}

// isCutOff reports whether the study's coordinator could not give this aggregator quota, or not collect from it.
func (a *Aggregator) isCutOff(study *fedfencev1.Study) bool {
	return a.config.View.GetPresence().AreCutOff(a.config.Name, study.GetCoordinator())
}

// CheckAdmission returns ledger time, or the refusal that every check-in and
// upload gets at this moment.
func (a *Aggregator) CheckAdmission() (timeMs int64, refusal *protocol.Refusal) {
	timeMs, fresh := a.config.View.GetTime(a.config.Environment.ReadClock())
	switch {
	case !fresh:
		return 0, newTemporaryRefusal(protocol.CodeStaleView, "this aggregator has no recent confirmation from a ledger majority")
	case a.draining.Load():
		return 0, newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator is shutting down")
	}
	return timeMs, nil
}
