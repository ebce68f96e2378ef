package modelstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
)

func isManifestEmpty(_ uint32, _ uint64, manifest []byte) bool { return len(manifest) == 0 }

func (f *fixture) countDerivations() int {
	files, err := listDerivations(f.config.FS, f.getRoundDirectory(studyID, 1), 1)
	require.NoError(f.t, err)
	return len(files.paths)
}

func TestInheritedCandidateIsDeletedUnlessItIsStagedAgain(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("published"))
	round := f.ledger.openRound()
	for _, model := range []string{"inherited", "staged before the registration", "staged after the registration"} {
		require.NoError(t, f.StageModelWithManifest(studyID, round, []byte(model), []byte("manifest")))
	}
	f.crashAndReopen()
	require.NoError(t, f.StageModelWithManifest(studyID, round, []byte("staged before the registration"), []byte("manifest")))
	require.NoError(t, f.RegisterInheritedCandidates())
	require.NoError(t, f.StageModelWithManifest(studyID, round, []byte("staged after the registration"), []byte("manifest")))
	require.NoError(t, f.DeleteObsoleteCandidates(0, isManifestEmpty))
	f.requireFiles(string(initialModel), "published", "staged before the registration", "staged after the registration")
}

func TestInheritedDerivationsStayOnlyForARetryThatExtendsThem(t *testing.T) {
	for hasRetry, expectedCount := range map[bool]int{false: 0, true: 3} {
		f := newDerivationFixture(t)
		f.crashAndReopen()
		require.NoError(t, f.RegisterInheritedCandidates())
		require.NoError(t, f.DeleteObsoleteCandidates(0, isManifestEmpty))
		if hasRetry {
			require.NoError(t, f.StageDerivation(t.Context(), studyID, 1, newDerivation(t, newDerivation(t, nil, 90, 3, 31), -10, 2, 41), []byte("manifest")))
		}
		require.NoError(t, f.DeleteObsoleteCandidates(derivationRetentionMs, isManifestEmpty))
		require.Equal(t, expectedCount, f.countDerivations())
	}
}

func TestReplicaWithABucketDeletesTheDerivationsOfAnEndedRound(t *testing.T) {
	// The replica has a derivation of the model 16, but none of 11.
	for name, test := range map[string]struct {
		publishedValue              float32
		lacksParent, isEvictedFirst bool
	}{
		"other candidates":                {publishedValue: 11},
		"parent is only in the bucket":    {publishedValue: 16, lacksParent: true},
		"eviction precedes every cleanup": {publishedValue: 16, isEvictedFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, published, objects := newDerivationFixture(t), buildScalarModel(t, test.publishedValue), new(objectstoretest.MemoryStore)
			peer := newFixture(t, f.ledger)
			peer.peers = []Peer{f.fetchModel}
			require.NoError(t, peer.StageModel(studyID, 1, published))
			f.ledger.endRound(published)
			peer.publishModel(buildScalarModel(t, 12))
			require.NoError(t, peer.RepairNewVersions(t.Context()))
			f.crashAndReopen()
			f.peers = []Peer{peer.fetchModel}
			for _, replica := range []*fixture{peer, f} {
				replica.config.Objects = objects
				replica.resetObjectProgress()
			}
			require.NoError(t, peer.UploadModels(t.Context()))
			if test.lacksParent {
				require.NoError(t, f.config.FS.Remove(f.getModelPath(0)))
				// An earlier release has passed the version without fetching it.
				f.updateProgress(studyID, func(p *studyProgress) { p.NextVersion = 2 })
			}
			require.NoError(t, f.RepairNewVersions(t.Context()))
			if test.isEvictedFirst {
				require.NoError(t, f.UploadModels(t.Context()))
			} else {
				require.NoError(t, f.DeleteEndedCandidates())
				require.NoError(t, f.RetryMissingModels(t.Context()))
			}
			require.NoError(t, f.DeleteEndedCandidates())
			require.Zero(t, f.countDerivations())
			require.Zero(t, f.CountMissingModels())
			require.EqualValues(t, 2, f.getProgress(studyID).CleanedRound)
			actual, _, err := f.ReadModel(t.Context(), studyID, 1)
			require.NoError(t, err)
			require.Equal(t, published, actual)
		})
	}
}
