package cli

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// cancelingWriter ends a command once it writes expectedText.
type cancelingWriter struct {
	expectedText string
	cancel       context.CancelFunc
}

func (w cancelingWriter) Write(data []byte) (int, error) {
	if strings.Contains(string(data), w.expectedText) {
		w.cancel()
	}
	return len(data), nil
}

func TestWaitingQueryNamesTheStudysStartTime(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	require.NoError(t, os.WriteFile(cli.getPath("heart.yaml"), []byte(`name: heart
title: Test
terms: {purpose: research, currency: USD, description: Test, privacy: none}
schedule: {round_duration: 3s}
cohort_size: 5
min_contributors: 1
clip_norm: 1
paused: true
model: {architecture: logistic, preset: ecg_beats}
`), 0o600))
	cli.requireSuccess("study", "create", cli.getPath("heart.yaml"))
	cli.requireSuccess("study", "resume", "heart", "--at=2100-01-01")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	root := newRootCommand()
	root.SetArgs([]string{"--cluster", cli.clusterDirectory, "--timeout=1m", "study", "statistics", "heart"})
	root.SetOut(io.Discard)
	root.SetErr(cancelingWriter{"No round opens before 2100-01-01T00:00:00Z", cancel})
	require.Error(t, root.ExecuteContext(ctx))
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}
