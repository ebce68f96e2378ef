package generator

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// roundWatcher follows the ledger's rounds. Every shard follows
// every study, but only the shard that owns a study's index starts the study and
// reads its versions, so the number of reads does not grow with the shard count.
type roundWatcher struct {
	*generator
	researcher, auditor *client.Client
	studiesByID         map[uint32]*study
	reads               sync.WaitGroup

	mutex sync.Mutex
	// awaited holds the owned studies whose open round closes in the timed phase.
	awaited map[*study]bool
	// changed is signaled when a study leaves awaited.
	changed chan struct{}
}

func newRoundWatcher(g *generator, researcher, auditor *client.Client) *roundWatcher {
	w := &roundWatcher{
		generator: g, researcher: researcher, auditor: auditor,
		studiesByID: make(map[uint32]*study), awaited: make(map[*study]bool), changed: make(chan struct{}, 1),
	}
	for _, s := range g.population.studies {
		w.studiesByID[s.created.ID] = s
	}
	return w
}

// startStudies activates the owned studies, each from its first open time.
func (w *roundWatcher) startStudies(ctx context.Context) error {
	var calls errgroup.Group
	calls.SetLimit(setup.MaxStudyCallCount)
	for _, s := range w.population.studies {
		if !w.plan.Shard.OwnsIndex(s.Index) {
			continue
		}
		startTimeMs := w.run.StartTimeMs + s.FirstOpenSeconds.ConvertToDuration().Milliseconds()
		calls.Go(func() error {
			if _, err := w.researcher.SetStudyState(ctx, s.created.ID, fedfencev1.StudyState_STUDY_STATE_ACTIVE, startTimeMs); err != nil {
				return fmt.Errorf("start study %d: %w", s.created.ID, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// watchRounds returns after the timed phase, once every owned round that closed
// in it has ended and its version has been read.
func (w *roundWatcher) watchRounds(afterPosition uint64) {
	ctx, cancel := context.WithCancel(w.drainContext)
	var stream sync.WaitGroup
	stream.Go(func() {
		if err := w.researcher.WatchRounds(ctx, afterPosition, w.handleRound); ctx.Err() == nil {
			w.failRun(fmt.Errorf("watch rounds: %w", err))
		}
	})
	<-w.phaseContext.Done()
	for w.countAwaited() > 0 && ctx.Err() == nil {
		select {
		case <-w.changed:
		case <-ctx.Done():
			slog.Warn("stopped waiting for closed rounds to end", "round_count", w.countAwaited())
		}
	}
	cancel()
	stream.Wait()
	w.reads.Wait()
}

func (w *roundWatcher) countAwaited() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.awaited)
}

func (w *roundWatcher) handleRound(round *fedfencev1.Round) error {
	s := w.studiesByID[round.GetStudyId()]
	if s == nil {
		return nil
	}
	now, closeTime := time.Now(), w.clock.ConvertToLocalTime(round.GetCloseTimeMs())
	isOpen := round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN
	if w.plan.Shard.OwnsIndex(s.Index) {
		w.recorder.RecordEvent(&history.RoundNotice{Received: w.clock.ConvertToRunTime(now), Round: round})
		if round.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
			w.reads.Go(func() { w.readVersion(s, round.GetParentVersion()+1, now) })
		}
		w.setStudyAwaited(s, isOpen && !closeTime.After(w.endTime))
		if isOpen {
			w.scheduleHeadReads(s, closeTime)
		}
	}
	if isOpen {
		s.lastOpened.Store(&openedRound{round.GetNumber(), closeTime})
	} else {
		s.endedRound.Store(round.GetNumber())
	}
	return nil
}

func (w *roundWatcher) setStudyAwaited(s *study, isAwaited bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isAwaited {
		w.awaited[s] = true
		return
	}
	delete(w.awaited, s)
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

// scheduleHeadReads reads the head in the middle of a round, where a stale
// replica would show, and right after its close, in a race with the publication.
func (w *roundWatcher) scheduleHeadReads(s *study, closeTime time.Time) {
	const delayAfterClose = 3 * time.Millisecond
	for _, scheduled := range []time.Time{closeTime.Add(-s.RoundSeconds.ConvertToDuration() / 2), closeTime.Add(delayAfterClose)} {
		w.controlTasks.addTask(task{time: scheduled, run: func() { w.readVersion(s, client.HeadVersion, scheduled) }})
	}
}

func (w *roundWatcher) readVersion(s *study, number uint64, scheduled time.Time) {
	event := history.VersionRead{Request: w.newRequest(scheduled), Study: s.created.ID, IsHead: number == client.HeadVersion}
	reader := w.researcher
	if !event.IsHead {
		// Only an auditor gets the manifest.
		event.Number, reader = number, w.auditor
	}
	// A failure is recorded as attempts without a version.
	event.Version, _ = reader.GetVersion(w.drainContext, s.created.ID, number, w.clock.ObserveRequest(&event.Request))
	w.recorder.RecordEvent(&event)
}
