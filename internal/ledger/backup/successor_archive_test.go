package backup

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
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

func TestLongerLinkedArchiveOfTheSelectedClusterMakesTheLogIncomplete(t *testing.T) {
	key, err := archivekey.LoadPrivateKey(provision.GetRootPath(nodetest.NewCluster(t, 1, 1).Directory))
	require.NoError(t, err)
	cluster := &protocol.Cluster{ID: protocol.ClusterID{1}}
	backend, err := openRetryingBackend(t.TempDir())
	require.NoError(t, err)
	_, err = logarchive.New(backend, cluster.ID).OpenWriter(t.Context(), key.DeriveWriterKey(cluster.ID))
	require.NoError(t, err)
	newLog := func(location string, position uint64) *storedLog {
		log := &storedLog{location: location, archive: new(logarchive.Reader)}
		log.end.Position, log.end.IsAttached = position, true
		return log
	}
	for position, expectedCount := range map[uint64]int{6: 0, 7: 0, 8: 1} {
		sources := &Sources{SourceOptions: SourceOptions{ClusterID: cluster.ID}, Cluster: cluster, key: key, linkedArchives: []*linkedArchive{
			{archiveLink: archiveLink{ClusterID: cluster.ID}, backend: backend, isOptional: true, log: newLog("original", position)},
		}}
		sources.logs.logs = []*storedLog{newLog("copy", 7)}
		merged := &Manifest{Cluster: cluster}
		merged.Position = 7

		findings, err := sources.collectFindings(t.Context(), merged, RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, expectedCount, strings.Count(strings.Join(findings.Verdict.Reasons, " "), "but the archive in original saw position"), findings.Verdict.Reasons)
	}
}

func TestRehearsalOfAClusterWithoutARootIsNoSuccessor(t *testing.T) {
	previous := &protocol.Cluster{ID: protocol.ClusterID{1}}
	sources := &Sources{SourceOptions: SourceOptions{ClusterID: previous.ID}, Cluster: previous}
	restored := &protocol.Cluster{ID: protocol.ClusterID{2}, PreviousIDs: []protocol.ClusterID{previous.ID}, RootKey: []byte{1}}
	directory := clusterDirectory{t.TempDir(), restored}
	require.True(t, sources.sharesHistory(directory), "successor with an external root")
	require.NoError(t, os.WriteFile(provision.GetRootPath(directory.path), nil, 0o600))
	require.False(t, sources.sharesHistory(directory), "rehearsal")
	restored.RootEndorsement = []byte{1}
	require.True(t, sources.sharesHistory(directory), "successor with an endorsed root")
}
