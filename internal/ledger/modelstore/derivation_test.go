package modelstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func buildScalarModel(t *testing.T, value float32) []byte {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{value}, nil)
	require.NoError(t, err)
	return model
}

// newDerivation extends base, which may be nil, by one term.
func newDerivation(t *testing.T, base *fedfencev1.ModelDerivation, term int64, totalWeight uint64, expected float32) *fedfencev1.ModelDerivation {
	packed := tensor.Sum{term}.PackValues()
	modelHash, termHash := sha256.Sum256(buildScalarModel(t, expected)), sha256.Sum256(packed)
	return &fedfencev1.ModelDerivation{
		ModelHash: modelHash[:], TotalWeight: totalWeight, TermHashes: append(slices.Clip(base.GetTermHashes()), termHash[:]), LastTerm: packed,
	}
}

// newDerivationFixture has staged the mean of the updates 10, 20 and 60 for the parent 1, and then that without the last.
func newDerivationFixture(t *testing.T) *fixture {
	f := newFixture(t, new(fakeLedger))
	require.NoError(t, f.StageInitialModel(studyName, buildScalarModel(t, 1)))
	f.ledger.createStudy(buildScalarModel(t, 1))
	f.ledger.study.ParameterCount, f.ledger.study.Config = 1, &fedfencev1.RoundConfig{ClipNorm: tensor.MaxQuantized}
	round, first := f.ledger.openRound(), newDerivation(t, nil, 90, 3, 31)
	require.NoError(t, f.StageDerivation(t.Context(), studyID, round, first, nil))
	require.NoError(t, f.StageDerivation(t.Context(), studyID, round, newDerivation(t, first, -60, 2, 16), nil))
	return f
}

func TestPublishedDerivationSurvivesACrashAndLeavesOnlyItsModel(t *testing.T) {
	for name, useStore := range map[string]func(*fixture){
		"read":    func(f *fixture) { f.requireLocalModel(1, buildScalarModel(f.t, 16)) },
		"repair":  func(f *fixture) { require.NoError(f.t, f.RepairNewVersions(f.t.Context())) },
		"cleanup": func(*fixture) {},
		"corrupt parent": func(f *fixture) {
			f.overwriteFile(f.getModelPath(0), "corrupt")
			require.NoError(f.t, f.DeleteEndedCandidates())
			f.peers = []Peer{func(context.Context, uint32, uint64) ([]byte, error) { return buildScalarModel(f.t, 1), nil }}
			require.NoError(f.t, f.RepairHeadModels(f.t.Context()))
		},
		"full disk": func(f *fixture) {
			f.diskErr = errors.New("disk is full")
			require.ErrorIs(f.t, f.DeleteEndedCandidates(), f.diskErr)
			f.requireLocalModel(1, buildScalarModel(f.t, 16))
			f.diskErr = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDerivationFixture(t)
			f.ledger.endRound(buildScalarModel(t, 16))
			f.crashAndReopen()
			useStore(f)
			require.NoError(t, f.DeleteEndedCandidates())
			f.crashAndReopen()
			f.requireFiles(string(buildScalarModel(t, 1)), string(buildScalarModel(t, 16)))
		})
	}
}

func TestDerivationIsRefusedUnlessItDefinesACandidate(t *testing.T) {
	f := newDerivationFixture(t)
	valid := newDerivation(t, nil, 4, 1, 5)
	require.ErrorContains(t, f.StageDerivation(t.Context(), studyID, 1, newDerivation(t, nil, 4, 1, 6), nil), "derived model has the hash")
	require.ErrorContains(t, f.StageDerivation(t.Context(), studyID, 1, newDerivation(t, valid, 1, 1, 6), nil), "is not staged")
	require.ErrorContains(t, f.StageDerivation(t.Context(), studyID, 1, new(fedfencev1.ModelDerivation), nil), "has no term")
	require.ErrorIs(t, f.StageDerivation(t.Context(), studyID, 2, valid, nil), ErrRoundNotOpened)
	f.ledger.endRound(nil)
	require.ErrorIs(t, f.StageDerivation(t.Context(), studyID, 1, valid, nil), ErrRoundEnded)
	require.NoError(t, f.DeleteEndedCandidates())
	f.requireFiles(string(buildScalarModel(t, 1)))
}

func TestDerivationsAreDeletedOnceNoRetryExtendsThem(t *testing.T) {
	f, coveringManifest := newDerivationFixture(t), "second"
	countFilesAt := func(timeMs int64) int {
		require.NoError(t, f.DeleteObsoleteCandidates(timeMs, func(_ uint32, _ uint64, manifest []byte) bool { return string(manifest) != coveringManifest }))
		names, err := listFiles(f.config.FS, f.getRoundDirectory(studyID, 1))
		require.NoError(t, err)
		return len(names)
	}
	require.Equal(t, 2, countFilesAt(0))
	require.Equal(t, 2, countFilesAt(derivationRetentionMs-1), "a retry may follow")
	require.NoError(t, f.StageDerivation(t.Context(), studyID, 1, newDerivation(t, newDerivation(t, nil, 90, 3, 31), -10, 2, 41), []byte("second")))
	require.Equal(t, 3, countFilesAt(derivationRetentionMs))
	require.Equal(t, 3, countFilesAt(3*derivationRetentionMs), "the publishable derivation needs the earlier terms")
	coveringManifest = "third"
	require.Zero(t, countFilesAt(4*derivationRetentionMs))
}

func TestReadCandidateComputesADerivationAndStoresNothing(t *testing.T) {
	f, expected := newDerivationFixture(t), buildScalarModel(t, 16)
	request := &fedfencev1.UploadCandidateRequest{StudyId: studyID, Round: 1, ModelHash: new(sha256.Sum256(expected))[:]}
	actual, err := f.ReadCandidate(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NotContains(t, f.listContents("/models"), string(expected))
	request.ModelHash[0]++
	_, err = f.ReadCandidate(t.Context(), request)
	require.Error(t, err)
}
