package fleet

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/timeutil"
)

const (
	// invitationsPerCohortMember leaves slack for devices that fail to check in.
	invitationsPerCohortMember = 1.25
	// maxPendingResultCount bounds the ended rounds that wait for evaluation.
	maxPendingResultCount = 1024
)

var errFinished = errors.New("every study has reached its last version")

// openRound is a round to which the fleet invites devices.
type openRound struct {
	study        *studyState
	number, seed uint64
	// lastCheckInTime leaves a device a quarter of the round to train and upload.
	lastCheckInTime, closeTime time.Time

	hasEnded     atomic.Bool
	failureCount atomic.Int64
	firstFailure atomic.Pointer[error]
}

func (r *openRound) acceptsCheckIn() bool {
	return !r.hasEnded.Load() && time.Now().Before(r.lastCheckInTime)
}

func (r *openRound) recordFailure(err error) {
	r.firstFailure.CompareAndSwap(nil, &err)
	r.failureCount.Add(1)
}

// RunTraining trains until the fleet has left every study, ctx ends, or
// handleResult fails. It passes each ended round to handleResult, in ledger
// order. When it returns, all devices have stopped.
func (f *Fleet) RunTraining(ctx context.Context, handleResult func(*RoundResult) error) error {
	deviceCtx, stopDevices := context.WithCancel(ctx)
	var devices sync.WaitGroup
	defer devices.Wait()
	defer stopDevices()
	for _, d := range f.devices {
		d.invitations = make(chan *openRound, len(f.studies))
		devices.Go(func() { f.runDevice(deviceCtx, d) })
	}

	// Evaluation has its own goroutine, so that it never delays an invitation.
	results := make(chan *RoundResult, maxPendingResultCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(results)
		return f.followRounds(ctx, results)
	})
	group.Go(func() error {
		for result := range results {
			if err := f.readVersion(ctx, result); err != nil {
				return err
			}
			if err := handleResult(result); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// followRounds invites devices to each round that opens, and sends each round that ends to results.
func (f *Fleet) followRounds(ctx context.Context, results chan<- *RoundResult) error {
	var inviters sync.WaitGroup
	defer inviters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// rounds has the latest round of each unfinished study, or nil before the first.
	rounds := map[uint32]*openRound{}
	afterPosition := uint64(math.MaxUint64)
	for id, study := range f.studies {
		rounds[id], afterPosition = nil, min(afterPosition, study.grantPosition)
	}
	err := f.config.Reader.WatchRounds(ctx, afterPosition, func(notice *fedfencev1.Round) error {
		id := notice.GetStudyId()
		round, isServed := rounds[id]
		study := f.studies[id]
		if !isServed || notice.GetOpenPosition() <= study.grantPosition {
			return nil
		}
		if notice.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
			round = f.newOpenRound(study, notice)
			rounds[id] = round
			inviters.Go(func() { round.inviteDevices(ctx) })
			return nil
		}
		round.hasEnded.Store(true)
		select {
		case results <- newRoundResult(study.Study, notice, round):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if notice.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
			study.publishedCount++
			if study.publishedCount == study.VersionCount || notice.GetParentVersion()+1 == study.GetConfig().GetVersionLimit() {
				delete(rounds, id)
			}
		}
		if len(rounds) == 0 {
			return errFinished
		}
		return nil
	})
	if errors.Is(err, errFinished) {
		return nil
	}
	return err
}

func (f *Fleet) newOpenRound(study *studyState, notice *fedfencev1.Round) *openRound {
	duration := time.Duration(notice.GetCloseTimeMs()-notice.GetOpenTimeMs()) * time.Millisecond
	// The local wall clock may be wrong, so the round is timed from its notice.
	closeTime := time.Now().Add(duration)
	return &openRound{
		study: study, number: notice.GetNumber(),
		seed:            rand.NewPCG(f.config.Seed, uint64(study.GetId())<<32+notice.GetNumber()).Uint64(),
		lastCheckInTime: closeTime.Add(-duration / 4), closeTime: closeTime,
	}
}

func countInvitations(config *fedfencev1.RoundConfig) int {
	return int(math.Ceil(invitationsPerCohortMember * float64(config.GetCohortSize())))
}

// inviteDevices wakes a uniform sample of the study's members, evenly over the
// first quarter of the round. Left to poll, the fastest
// devices would fill every cohort, and bias the model toward their data.
func (r *openRound) inviteDevices(ctx context.Context) {
	members := r.study.members
	count := min(len(members), countInvitations(r.study.GetConfig()))
	start := time.Now()
	interval := r.closeTime.Sub(start) / 4 / time.Duration(count)
	for i, index := range rand.New(rand.NewPCG(r.seed, math.MaxUint64)).Perm(len(members))[:count] {
		if delay := time.Until(start.Add(time.Duration(i) * interval)); delay > time.Millisecond && timeutil.Sleep(ctx, delay) != nil {
			return
		}
		select {
		case members[index].invitations <- r:
		default: // The device is still busy with earlier rounds.
		}
	}
}
