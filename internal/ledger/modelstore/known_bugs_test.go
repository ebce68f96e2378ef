package modelstore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
)

func TestKnownBugRestartKeepsACandidateWithARevokedUpdate(t *testing.T) {
	listFilesAfterRevocation := func(isRestarted bool) []string {
		f := newStudyFixture(t)
		require.NoError(t, f.StageModelWithManifest(studyID, f.ledger.openRound(), []byte("revoked"), []byte("manifest")))
		if isRestarted {
			f.crashAndReopen()
		}
		require.NoError(t, f.DeleteObsoleteCandidates(0, func(uint32, uint64, []byte) bool { return true }))
		require.NoError(t, f.DeleteEndedCandidates())
		return f.listContents("/models")
	}
	require.NotContains(t, listFilesAfterRevocation(false), "revoked")
	require.Contains(t, listFilesAfterRevocation(true), "revoked", "if it is now deleted, update revoked-update-stays-on-replicas.md")
}

func TestKnownBugReplicaWithABucketKeepsADerivationWithARevokedUpdate(t *testing.T) {
	countDerivations := func(hasBucket bool) int {
		// The published model omits updates of both staged derivations.
		f, published, objects := newDerivationFixture(t), buildScalarModel(t, 11), new(objectstoretest.MemoryStore)
		peer := newFixture(t, f.ledger)
		peer.peers = []Peer{f.fetchModel}
		require.NoError(t, peer.StageModel(studyID, 1, published))
		f.ledger.endRound(published)
		peer.publishModel(buildScalarModel(t, 12))
		require.NoError(t, peer.RepairNewVersions(t.Context()))
		f.crashAndReopen()
		f.peers = []Peer{peer.fetchModel}
		if hasBucket {
			for _, replica := range []*fixture{peer, f} {
				replica.config.Objects = objects
				replica.resetObjectProgress()
			}
			require.NoError(t, peer.UploadModels(t.Context()))
		}
		require.NoError(t, f.RepairNewVersions(t.Context()))
		require.Zero(t, f.CountMissingModels())
		require.NoError(t, f.DeleteEndedCandidates())
		names, err := listFiles(f.config.FS, f.getRoundDirectory(studyID, 1))
		require.NoError(t, err)
		return strings.Count(strings.Join(names, " "), derivationSuffix)
	}
	require.Zero(t, countDerivations(false))
	require.Equal(t, 2, countDerivations(true), "if they are now deleted, update bucket-keeps-revoked-derivation-forever.md")
}

func TestKnownBugFlippedBitInTheProgressFileRefusesOpenRounds(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("first"))
	require.NoError(t, f.DeleteEndedCandidates())
	require.NoError(t, f.SaveProgress())
	content, err := readFile(f.fs, f.getProgressPath(), maxProgressSizeBytes)
	require.NoError(t, err)
	f.overwriteFile(f.getProgressPath(), strings.Replace(string(content), `"cleaned_round":1`, `"cleaned_round":9`, 1))
	f.crashAndReopen()
	require.ErrorIs(t, f.StageModel(studyID, f.ledger.openRound(), []byte("second")), ErrRoundEnded,
		"if the damage is now detected, update damaged-progress-file-stops-publication.md")
}
