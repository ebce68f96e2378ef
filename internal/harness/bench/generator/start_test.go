package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
)

func TestStartTimeInThePastIsRefusedBeforeAnyRequest(t *testing.T) {
	t.Parallel()
	run := &config.Run{StartTimeMs: time.Now().Add(-time.Hour).UnixMilli()}
	require.ErrorContains(t, RunShard(t.Context(), run, Options{}), "expected a time in the future")
}
