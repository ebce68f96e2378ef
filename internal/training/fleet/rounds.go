package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// maxPendingResultCount bounds the ended rounds that wait for evaluation.
const maxPendingResultCount = 1024

// studyCheckInterval is the time within which a fleet notices an amendment or a closure that ends a study between two rounds.
const studyCheckInterval = time.Second

// ErrTooFewDevices ends the training of a fleet that can no longer publish a version.
var ErrTooFewDevices = errors.New("too few devices have a mandate and privacy budget left")

// openRound counts the failures from a round's opening until its end.
type openRound struct {
	number       uint64
	failureCount atomic.Int64
	firstFailure atomic.Pointer[error]
}

func (r *openRound) recordFailure(err error) {
	r.firstFailure.CompareAndSwap(nil, &err)
	r.failureCount.Add(1)
}

// RunTraining trains until the fleet has left every study, ctx ends, or
// handleResult fails. It passes each ended round to handleResult, in ledger
// order. When it returns, all devices have stopped.
func (f *Fleet) RunTraining(ctx context.Context, handleResult func(*RoundResult) error) error {
	// Evaluation has its own goroutine, so that it never delays the notice of a round.
	results := make(chan *RoundResult, maxPendingResultCount)
	group, ctx := errgroup.WithContext(ctx)
	var followErr error
	group.Go(func() error {
		defer close(results)
		// The rounds that ended before an error are still evaluated.
		followErr = f.followRounds(ctx, results)
		return nil
	})
	group.Go(func() error {
		for result := range results {
			if err := f.readVersion(ctx, result); err != nil {
				return err
			}
			if err := handleResult(result); err != nil {
				return err
			}
			if err := f.studies[result.Study.GetId()].checkMemberCount(); err != nil && result.Version == nil {
				return err
			}
		}
		return nil
	})
	err := group.Wait()
	return cmp.Or(err, followErr)
}

// followRounds runs a study's devices from the first round that their mandates cover, and sends each round that ends to results.
func (f *Fleet) followRounds(ctx context.Context, results chan<- *RoundResult) error {
	var members sync.WaitGroup
	defer members.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unfinished, afterPosition := maps.Clone(f.studies), uint64(math.MaxUint64)
	for _, study := range f.studies {
		afterPosition = min(afterPosition, study.grantPosition)
	}
	notices, watchErrors := make(chan *fedfencev1.Round), make(chan error, 1)
	go func() {
		watchErrors <- f.config.Reader.WatchRounds(ctx, afterPosition, func(notice *fedfencev1.Round) error { return sendValue(ctx, notices, notice) })
	}()
	// endedRounds has the last round of each unfinished study that is between two rounds. Before the fleet's first round, it has only the study's ID.
	endedRounds, ticker := make(map[uint32]*fedfencev1.Round), time.NewTicker(studyCheckInterval)
	defer ticker.Stop()
	for id := range unfinished {
		endedRounds[id] = &fedfencev1.Round{StudyId: id}
	}
	var budgetErr error
	for len(unfinished) > 0 {
		var checkedRounds []*fedfencev1.Round
		select {
		case err := <-watchErrors:
			return err
		case <-ticker.C:
			checkedRounds = slices.Collect(maps.Values(endedRounds))
		case notice := <-notices:
			study := unfinished[notice.GetStudyId()]
			if study == nil || notice.GetOpenPosition() <= study.grantPosition {
				continue
			}
			if notice.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
				if delete(endedRounds, study.GetId()); study.latestRound.Swap(&openRound{number: notice.GetNumber()}) == nil {
					f.startMembers(ctx, &members, study)
				}
				continue
			}
			if err := sendValue(ctx, results, newRoundResult(study.Study, notice, study.latestRound.Load())); err != nil {
				return err
			}
			if notice.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
				study.publishedCount++
			}
			endedRounds[study.GetId()], checkedRounds = notice, []*fedfencev1.Round{notice}
		}
		for _, ended := range checkedRounds {
			study := unfinished[ended.GetStudyId()]
			isFinished, err := f.isStudyFinished(ctx, study, ended)
			if isFinished {
				budgetErr = cmp.Or(err, budgetErr)
				study.isFinished.Store(true)
				delete(unfinished, study.GetId())
				delete(endedRounds, study.GetId())
			} else if err != nil {
				return err
			}
		}
	}
	return budgetErr
}

func sendValue[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// isStudyFinished reports whether the fleet leaves a study after an ended round. It reads the study again,
// because an amendment or a rollback can move its end. An exhausted budget is also an error.
// Before the fleet's first round only a closure counts, because its grants may still resume the study.
func (f *Fleet) isStudyFinished(ctx context.Context, study *studyState, ended *fedfencev1.Round) (bool, error) {
	if study.VersionCount > 0 && study.publishedCount == study.VersionCount {
		return true, nil
	}
	current, err := f.config.Reader.GetStudy(ctx, study.GetId())
	// The notice of a later round is still to come, unless that round precedes the fleet's grants.
	if last := current.GetLastRound(); err != nil || last.GetNumber() > ended.GetNumber() && last.GetOpenPosition() > study.grantPosition {
		return false, err
	}
	cause := consent.CheckOpensRounds(current, ended.GetEndTimeMs())
	if isClosed := errors.Is(cause, consent.ErrStudyClosed); isClosed || ended.GetNumber() == 0 {
		return isClosed, nil
	}
	if errors.Is(cause, consent.ErrCompensationBudget) && (!study.AwaitsQueries || !CanPayQuery(current)) {
		return true, fmt.Errorf("study %s: %w", study.GetName(), cause)
	}
	if errors.Is(cause, consent.ErrPrivacyBudgets) {
		return true, fmt.Errorf("%w: a version of study %s needs %d", ErrTooFewDevices, study.GetName(), current.GetConfig().GetMinContributorCount())
	}
	return errors.Is(cause, consent.ErrVersionLimit) && !study.AwaitsQueries, nil
}

func (f *Fleet) startMembers(ctx context.Context, members *sync.WaitGroup, study *studyState) {
	for _, d := range study.members {
		if d.studyStarts == nil {
			d.studyStarts = make(chan time.Duration, len(f.studies))
			members.Go(func() { f.runDevice(ctx, d) })
		}
		d.studyStarts <- time.Duration(study.GetConfig().GetDurationMs()) * time.Millisecond
	}
}

// checkMemberCount returns ErrTooFewDevices once devices have stopped, and fewer than the minimum of contributors remain.
func (s *studyState) checkMemberCount() error {
	stoppedCount := int(s.stoppedCount.Load())
	if count, minimum := len(s.members)-stoppedCount, int(s.GetConfig().GetMinContributorCount()); stoppedCount > 0 && count < minimum {
		return fmt.Errorf("%w: %d of %d, and a version of study %s needs %d", ErrTooFewDevices, count, len(s.members), s.GetName(), minimum)
	}
	return nil
}

// CanPayQuery reports whether the compensation budget has one round left, which training reserves for an evaluation.
func CanPayQuery(study *fedfencev1.Study) bool {
	return consent.CanPay(study, study.GetTerms(), consent.ComputeMaxRoundCost(study.GetConfig(), study.GetTerms()))
}
