package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

// delayedLedger ends each commit after commitTime, with commitErr.
type delayedLedger struct {
	Environment
	commitTime time.Duration
	commitErr  error
}

func (delayedLedger) ReadClock() time.Time { return time.Now() }

func (e delayedLedger) CommitCommand(context.Context, *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	time.Sleep(e.commitTime)
	return &fedfencev1.CommitResponse{Position: 2}, e.commitErr
}

func TestStudyIsDeclinedOnlyIfItsCoordinatorMakesNoProgress(t *testing.T) {
	const faultTime = 8 * time.Second
	for name, test := range map[string]struct {
		planTime                    time.Duration
		ledger                      delayedLedger
		isLedgerStalled, isDeclined bool
	}{
		"blocked step":                      {planTime: faultTime, isDeclined: true},
		"blocked step during a stall":       {planTime: faultTime, isLedgerStalled: true},
		"failing commits":                   {ledger: delayedLedger{commitTime: time.Second, commitErr: errors.New("reset")}, isDeclined: true},
		"failing commit during a stall":     {ledger: delayedLedger{commitTime: faultTime / 2, commitErr: errors.New("reset")}, isLedgerStalled: true},
		"commit that the ledger has queued": {ledger: delayedLedger{commitTime: faultTime}},
	} {
		synctest.Test(t, func(t *testing.T) {
			v := view.New()
			require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64(1)), Studies: []*fedfencev1.Study{{
				Id: 1, Coordinator: "self", State: fedfencev1.StudyState_STUDY_STATE_ACTIVE, ReviewState: fedfencev1.ReviewState_REVIEW_STATE_APPROVED, Config: &fedfencev1.RoundConfig{DurationMs: 1000},
			}}}))
			confirmView := func() {
				v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{ClusterVersion: planClusterVersion, ClockConfirmed: true, TimeMs: time.Now().UnixMilli()}, time.Now(), time.Now())
			}
			confirmView()
			var planCount int
			c := New(Config{Name: "self", View: v, Environment: test.ledger, Logger: slog.New(slog.DiscardHandler), PlanRound: func(*fedfencev1.Study, int64) *fedfencev1.RoundPlan {
				planCount++
				time.Sleep(test.planTime)
				return new(fedfencev1.RoundPlan)
			}})
			endTime, done := time.Now().Add(faultTime+time.Second), make(chan struct{})
			go func() {
				defer close(done)
				for driver := c.NewDriver(1); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
					driver.RunStep(t.Context())
				}
			}()
			for ; time.Now().Before(endTime); time.Sleep(view.HeartbeatInterval) {
				if !test.isLedgerStalled || time.Until(endTime) < 2*time.Second {
					confirmView()
				}
				c.NewPresence()
			}
			<-done
			require.Positive(t, planCount, name)
			require.Equal(t, test.isDeclined, len(c.NewPresence().GetDeclinedStudyIds()) > 0, name)
		})
	}
}

func TestWaitForARoundsDeadlineEndsASeriesOfFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := view.New()
		study := &fedfencev1.Study{
			Id: 1, Coordinator: "self", State: fedfencev1.StudyState_STUDY_STATE_ACTIVE, ReviewState: fedfencev1.ReviewState_REVIEW_STATE_APPROVED,
			LastRound: &fedfencev1.Round{Number: 1, State: fedfencev1.RoundState_ROUND_STATE_OPEN, CloseTimeMs: time.Now().Add(time.Hour).UnixMilli()},
		}
		require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64(1)), Studies: []*fedfencev1.Study{study}}))
		c := New(Config{Name: "self", View: v, Environment: delayedLedger{}, Logger: slog.New(slog.DiscardHandler)})
		driver := c.NewDriver(1)
		// The commit that opened the round had an unknown outcome.
		driver.recordStepResult(study, time.Now(), errors.New("reset"))
		time.Sleep(2 * stepFailureTimeout)
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{ClockConfirmed: true, TimeMs: time.Now().UnixMilli()}, time.Now(), time.Now())
		driver.RunStep(t.Context())
		driver.recordStepResult(study, time.Now(), localError{errors.New("fetch failed")})
		require.Empty(t, c.NewPresence().GetDeclinedStudyIds())
	})
}
