// Package coordinator drives a study's rounds: it acquires the study's epoch,
// opens a round, hands out cohort quota, collects the aggregators' shares at the
// deadline, and publishes their sum through the ledger's fence.
//
// A coordinator keeps no state that matters for safety. Each step starts from the
// view, so a new coordinator finishes an open round like its own, and two
// coordinators at once can only waste work: the ledger accepts the commands of
// the current epoch alone.
//
// The package starts no goroutines and performs no I/O. It calls its Environment
// without holding a lock, so a simulation can suspend it there.
package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// CollectCall is one request of Environment.CollectShares.
type CollectCall struct {
	Peer    view.Peer
	Request *fedfencev1.CollectRequest
	// Timeout bounds the time without progress, and MaxDuration the whole call.
	Timeout, MaxDuration time.Duration
}

// Environment is the coordinator's access to time and to other nodes. Every
// call returns within a timeout. After an error, a command's outcome is unknown.
type Environment interface {
	// ReadClock reads a monotonic clock.
	ReadClock() time.Time
	// CommitCommand gives the command a new request ID and proposes it.
	CommitCommand(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.CommitResponse, error)
	RequestHold(ctx context.Context, request *fedfencev1.HoldRequest) (*fedfencev1.HoldResponse, error)
	// RenewHold repeats RequestHold every HoldRenewalInterval until stop is called, and ignores the responses.
	RenewHold(ctx context.Context, request *fedfencev1.HoldRequest) (stop func())
	// FetchParentModel returns the model whose hash is round.ParentModelHash.
	FetchParentModel(ctx context.Context, round *fedfencev1.Round) ([]byte, error)
	// StageModel sends the request to every replica, and returns once a majority of voters has fsynced it.
	StageModel(ctx context.Context, request *fedfencev1.StageModelRequest) ([]*fedfencev1.ModelHolder, error)
	// DrawNoiseSeed returns a new secret seed for the study's last round.
	DrawNoiseSeed(study *fedfencev1.Study) (privacy.Seed, error)
	// CollectShares makes the calls in parallel. The response of a failed call is nil.
	CollectShares(ctx context.Context, calls []CollectCall) []*fedfencev1.CollectResponse
	// ReturnQuota calls the peers in parallel, and returns the usage of those that answered.
	ReturnQuota(ctx context.Context, peers []view.Peer, request *fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaUsage
}

// Config holds the parameters of New.
type Config struct {
	// Name is the name of this aggregator.
	Name, Site string
	View       *view.View
	// ConfiguredNames are the aggregators of the cluster file. Others may have joined, and some may have left.
	ConfiguredNames []string
	// PlanRound returns the plan of a round that opens at timeMs.
	PlanRound func(study *fedfencev1.Study, timeMs int64) *fedfencev1.RoundPlan
	// Links is the process's table. It defaults to an empty one.
	Links       *node.LinkHealth
	Environment Environment
	Logger      *slog.Logger
}

// Coordinator is one aggregator's coordinator role for all studies. It is safe for concurrent use.
type Coordinator struct {
	config                          Config
	lostUpdateCount, lostShareCount atomic.Uint64

	mu sync.Mutex
	// declineUntil is the end of a resignation.
	declineUntil time.Time
	retired      bool
	quotas       map[uint32]*quota
	// declineEndTimes has the ends of the resignations from single studies.
	declineEndTimes map[uint32]time.Time
	// stagingDeadlines has, by study, the time from which a staging in progress declines the study.
	stagingDeadlines map[uint32]time.Time
	cohortLimits     map[uint32]cohortLimit
	// segments has the studies whose steps are computing or blocked in this process.
	segments map[uint32]stepSegment
}

// New returns a coordinator that holds no epoch yet.
func New(config Config) *Coordinator {
	config.Links = cmp.Or(config.Links, new(node.LinkHealth))
	return &Coordinator{
		config: config, quotas: make(map[uint32]*quota), declineEndTimes: make(map[uint32]time.Time),
		stagingDeadlines: make(map[uint32]time.Time), cohortLimits: make(map[uint32]cohortLimit), segments: make(map[uint32]stepSegment),
	}
}

// Driver makes the decisions for one study. It is not safe for concurrent use.
type Driver struct {
	*Coordinator
	studyID uint32
	// awaitedPosition is that of the last accepted command. The view must reach
	// it before the next decision.
	awaitedPosition uint64
	// failedAt is when a step last failed. The next decision waits for a
	// quorum-confirmed read after it, which settles an unknown outcome and paces retries.
	failedAt time.Time
	// failureStartTime is the start of a series of failed steps.
	failureStartTime time.Time
	// awaitCount steps have ended by awaiting a share of awaitedRound.
	awaitedRound uint64
	awaitCount   int
	// lateStagingCount counts the consecutive stagings that exceeded their deadlines.
	lateStagingCount int
	// firstAttemptTime is the duration of the first attempt in the last round that had one, after its pass for the bitmaps.
	firstAttemptTime time.Duration
	// acquiredRound is the next round's number at the last acquisition.
	acquiredRound uint64
	// acquiredAt is the time of that acquisition. The next one waits for a later heartbeat, or two
	// aggregators whose presences differ would replace each other as fast as the ledger commits.
	acquiredAt time.Time
	isIdle     bool
	noise      roundNoise
}

// IsIdle reports whether the last RunStep can be followed up only by a change of the study or of the candidates for coordination.
func (d *Driver) IsIdle() bool { return d.isIdle }

// NewDriver returns the driver of a study.
func (c *Coordinator) NewDriver(studyID uint32) *Driver {
	return &Driver{Coordinator: c, studyID: studyID}
}

// UntilViewChanges is the result of a RunStep that only a change of the view can follow up.
const UntilViewChanges = time.Hour

// RunStep takes the study's next action, if one is due. The caller calls it again
// after the returned time, or earlier when the view changes.
func (d *Driver) RunStep(ctx context.Context) time.Duration {
	v := d.config.View
	d.isIdle = false
	startTime := d.config.Environment.ReadClock()
	timeMs, fresh := v.GetTime(startTime)
	if !fresh || v.GetPosition() < d.awaitedPosition || !v.GetConfirmedAt().After(d.failedAt) {
		return UntilViewChanges
	}
	study := v.GetStudy(d.studyID)
	round := study.GetLastRound()
	roundIsOpen := round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN
	d.setSegment(study)
	defer d.setSegment(nil)
	var err error
	switch {
	case !NeedsCoordinator(study, timeMs) && !d.isAwaitedAsSuccessor(study):
		d.isIdle = true
	case study.GetCoordinator() != d.config.Name:
		if d.isIdle = !d.shouldAcquire(study, roundIsOpen); d.isIdle || !v.GetConfirmedAt().After(d.acquiredAt) {
			break
		}
		if err = d.commitCommand(ctx, &fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{
			AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: d.studyID, CurrentEpoch: study.GetEpoch()},
		}}); err == nil {
			d.acquiredRound, d.acquiredAt = round.GetNumber()+1, d.config.Environment.ReadClock()
		}
	case !roundIsOpen && timeMs < schedule.GetNextOpenTime(study):
		d.failureStartTime = time.Time{}
		return convertWait(schedule.GetNextOpenTime(study) - timeMs)
	case !roundIsOpen:
		d.startQuota(study, round.GetNumber()+1)
		err = d.commitCommand(ctx, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{
			OpenRound: &fedfencev1.OpenRound{StudyId: d.studyID, Epoch: study.GetEpoch(), Round: round.GetNumber() + 1, Plan: d.planRound(study, timeMs)},
		}})
	case timeMs < round.GetCloseTimeMs():
		if err = d.prepareNoise(study); err == nil {
			d.failureStartTime = time.Time{}
			timeMs, _ = v.GetTime(d.config.Environment.ReadClock())
			return convertWait(max(round.GetCloseTimeMs()-timeMs, 0))
		}
	default:
		err = d.finishRound(ctx, study)
	}
	d.recordStepResult(study, startTime, err)
	if err != nil && ctx.Err() == nil {
		d.failedAt = d.config.Environment.ReadClock()
		d.config.Logger.Warn("coordination step failed", "study_id", d.studyID, "last_round", round.GetNumber(), "error", err)
	}
	return UntilViewChanges
}

func convertWait(waitMs int64) time.Duration {
	return time.Duration(min(waitMs, UntilViewChanges.Milliseconds())) * time.Millisecond
}

// NeedsCoordinator reports whether the study has an open round or will open one, as of ledger time timeMs.
func NeedsCoordinator(study *fedfencev1.Study, timeMs int64) bool {
	return study.GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN || consent.CheckOpensRounds(study, timeMs) == nil
}

// rejectionError is a command or hold that the ledger rejected.
type rejectionError struct{ *fedfencev1.Rejection }

func (e rejectionError) Error() string {
	return fmt.Sprintf("ledger rejected the request (%v): %s", e.GetReason(), e.GetMessage())
}

// commitCommand returns nil if the ledger accepted the command.
func (d *Driver) commitCommand(ctx context.Context, command *fedfencev1.Command) error {
	response, err := d.getEnvironment().CommitCommand(ctx, command)
	if err != nil {
		return fmt.Errorf("commit with unknown outcome: %w", err)
	}
	if response.GetRejection() != nil {
		return rejectionError{response.GetRejection()}
	}
	d.awaitedPosition = response.GetPosition()
	return nil
}
