package coordinator

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

func TestKnownBugBlockedLogWriterBlocksTheEndOfARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logReader, logWriter := io.Pipe()
		defer logReader.Close()
		e, v := &abortEnvironment{stormEnvironment: &stormEnvironment{t: t}}, view.New()
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{ClockConfirmed: true, TimeMs: 2 * minPublicationWindowMs}, e.ReadClock(), e.ReadClock())
		driver := New(Config{Name: "only", View: v, Environment: e, Logger: slog.New(slog.NewTextHandler(logWriter, nil))}).NewDriver(1)
		result := make(chan error, 1)
		go func() {
			result <- driver.finishRound(t.Context(), &fedfencev1.Study{Id: 1, LastRound: &fedfencev1.Round{Number: 1}})
		}()
		time.Sleep(time.Hour)
		synctest.Wait()
		require.Nil(t, e.abort, "if the overdue round now ends, update blocked-log-pipe-stops-study.md")

		go func() { _, _ = io.Copy(io.Discard, logReader) }()
		require.NoError(t, <-result)
		require.NotNil(t, e.abort)
	})
}
