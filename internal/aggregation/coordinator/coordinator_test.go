package coordinator

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

func TestRoundAfterARollbackWaitsForItsAppointments(t *testing.T) {
	for durationMs, expected := range map[uint32]time.Duration{10_000: 9900 * time.Millisecond, 2_000: 2 * time.Second} {
		e, v := &stormEnvironment{t: t}, view.New()
		require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64(1)), Studies: []*fedfencev1.Study{{
			Id: 1, State: fedfencev1.StudyState_STUDY_STATE_ACTIVE, Coordinator: "only", Config: &fedfencev1.RoundConfig{DurationMs: durationMs},
			LastRound: &fedfencev1.Round{Number: 1, State: fedfencev1.RoundState_ROUND_STATE_ABORTED, EndTimeMs: 1_000, CloseTimeMs: 10_000},
		}}}))
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{ClockConfirmed: true, TimeMs: 1_000}, e.ReadClock(), e.ReadClock())
		driver := New(Config{Name: "only", View: v, Environment: e, Logger: slog.New(slog.DiscardHandler)}).NewDriver(1)
		require.Equal(t, expected, driver.RunStep(t.Context()))
	}
}
