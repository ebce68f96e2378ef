package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Release 1f132b5 stored a deposed leader's uncommitted records as a segment without LastEntry.
func TestKnownBugUnmarkedTailOfAnEarlierReleaseRefusesASurvivor(t *testing.T) {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	survivors, directory := nodetest.NewCluster(t, 3, 1).Ledgers, t.TempDir()
	testLog{"abc", []uint64{2, 2, 2}, 1}.writeReplica(t, survivors[0], key.PublicKey())
	testLog{"ax", []uint64{2, 3}, 2}.writeReplica(t, survivors[1], key.PublicKey())
	manifest, err := mergeReplica(t.Context(), directory, survivors[0], ignoreStage)
	require.NoError(t, err)
	tail := &manifest.Segments[len(manifest.Segments)-1]
	require.NotNil(t, tail.LastEntry)
	markedPath := tail.getPath(directory)
	tail.LastEntry = nil
	require.NoError(t, os.Rename(markedPath, tail.getPath(directory)))
	require.NoError(t, manifest.writeManifest(directory))

	_, err = mergeReplica(t.Context(), directory, survivors[1], ignoreStage)
	require.ErrorContains(t, err, "back up to another directory", "if the survivor is now accepted, update backup-extend-stale-tail.md")
}
