package backup

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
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

// racingBackend records competitorID along with each other successor.
type racingBackend struct {
	objectstore.Backend
	competitorID protocol.ClusterID
}

func (b racingBackend) PutObject(ctx context.Context, name string, data []byte) error {
	if directory := path.Dir(name); path.Base(directory) == successorDirectory {
		if err := b.Backend.PutObject(ctx, path.Join(directory, b.competitorID.String()), data); err != nil {
			return err
		}
	}
	return b.Backend.PutObject(ctx, name, data)
}

func TestFailedSimultaneousRestoreDeletesItsRecordUnlessItHasPublishedAFile(t *testing.T) {
	key, err := archivekey.LoadPrivateKey(provision.GetRootPath(nodetest.NewCluster(t, 1, 1).Directory))
	require.NoError(t, err)
	previous, built, competitorID := &protocol.Cluster{ID: protocol.ClusterID{1}}, &protocol.Cluster{ID: protocol.ClusterID{2}}, protocol.ClusterID{3}
	for _, hasPublishedFile := range []bool{false, true} {
		workDirectory, expectedNames := filepath.Join(t.TempDir(), workDirectoryName), []string{competitorID.String()}
		require.NoError(t, os.Mkdir(workDirectory, 0o700))
		if hasPublishedFile {
			require.NoError(t, os.Mkdir(filepath.Join(workDirectory, "..", "nodes"), 0o700))
			expectedNames = append(expectedNames, built.ID.String())
		}
		backend, err := openRetryingBackend(t.TempDir())
		require.NoError(t, err)
		sources := &Sources{SourceOptions: SourceOptions{ClusterID: previous.ID}, Cluster: previous, key: key, linkedArchives: []*linkedArchive{
			{archiveLink: archiveLink{ClusterID: previous.ID}, backend: racingBackend{backend, competitorID}},
		}}

		require.ErrorIs(t, sources.recordSuccessor(t.Context(), workDirectory, &RestoreResult{Cluster: built}), errRestoredMeanwhile)
		names, err := backend.ListNames(t.Context(), previous.ID.String()+"/"+successorDirectory, "")
		require.NoError(t, err)
		require.ElementsMatch(t, expectedNames, names)
	}
}
