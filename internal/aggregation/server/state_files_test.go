package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestClosedStudyLosesItsFileAfterItsLastRound(t *testing.T) {
	config := &node.Config{DataDirectory: t.TempDir(), Cluster: new(protocol.Cluster), Logger: slog.New(slog.DiscardHandler)}
	files, err := openStateFiles(config)
	require.NoError(t, err)
	s := &server{config: config, files: files, view: view.New()}
	s.environment = &environment{server: s}
	s.aggregator = round.New(round.Config{View: s.view, Environment: s.environment})
	require.NoError(t, files.saveQuota(1, &fedfencev1.SavedQuota{Round: 1}))
	for expectedCount, state := range slices.Backward([]fedfencev1.RoundState{
		fedfencev1.RoundState_ROUND_STATE_PUBLISHED, fedfencev1.RoundState_ROUND_STATE_OPEN,
	}) {
		require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{Position: new(uint64(9)), Studies: []*fedfencev1.Study{{
			Id: 1, State: fedfencev1.StudyState_STUDY_STATE_CLOSED,
			Config: &fedfencev1.RoundConfig{DurationMs: 1000}, LastRound: &fedfencev1.Round{Number: 1, State: state},
		}}}))
		s.discardClosedStudy(1)
		entries, err := os.ReadDir(files.directory)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
}

func TestBookingFilesOfEarlierReleasesAreRemoved(t *testing.T) {
	s := &server{files: &stateFiles{directory: t.TempDir()}}
	for _, name := range []string{"7.turns", "7.bookings", "bookings.tmp"} {
		require.NoError(t, os.WriteFile(filepath.Join(s.files.directory, name), []byte("records"), 0o600))
	}
	s.restoreState()
	entries, err := os.ReadDir(s.files.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestRetiredKeysSurviveARestart(t *testing.T) {
	config, files := nodetest.NewCluster(t, 1, 1).Aggregators[0], &stateFiles{directory: t.TempDir()}
	saved := round.RetiredKey{Key: [32]byte{7}, EndTimeMs: 1000}
	require.NoError(t, files.saveRetiredKeys([]round.RetiredKey{saved}))
	s := newServer(config, nil, files)
	s.restoreState()
	require.Contains(t, s.aggregator.RotateKeys([32]byte{1}, [32]byte{2}, 2000), saved)
}
