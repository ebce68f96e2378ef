package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuccessorRequestIsBoundedAndOutlastsOnePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.Error(t, runSuccessorRequest(t.Context(), func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }))
		require.Equal(t, 20*time.Second, time.Since(startTime))

		pauseEndTime := time.Now().Add(time.Hour)
		require.NoError(t, runSuccessorRequest(t.Context(), func(ctx context.Context) error { time.Sleep(time.Until(pauseEndTime)); return ctx.Err() }))
	})
}
