package modelstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStagedModelsSurvivePowerLoss(t *testing.T) {
	f := newStudyFixture(t)
	require.NoError(t, f.StageModel(studyID, f.ledger.openRound(), []byte("candidate")))
	f.crashAndReopen()
	f.ledger.endRound([]byte("candidate"))
	f.requireLocalModel(0, initialModel)
	f.requireLocalModel(1, []byte("candidate"))
}

func TestStageUsesTwoFsyncs(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("first"))
	require.NoError(t, f.DeleteEndedCandidates())
	syncCount := f.countSyncs()
	f.publishModel([]byte("second"))
	require.NoError(t, f.DeleteEndedCandidates())
	require.Equal(t, 2, *syncCount)
}

func TestFirstStageUsesTwoFsyncsInAPreparedDirectory(t *testing.T) {
	f := newStudyFixture(t)
	round := f.ledger.openRound()
	require.NoError(t, f.PrepareDirectories())
	syncCount := f.countSyncs()
	require.NoError(t, f.PrepareDirectories())
	require.NoError(t, f.StageModel(studyID, round, []byte("first")))
	require.Equal(t, 2, *syncCount)
	f.crashAndReopen()
	f.requireFiles(string(initialModel), "first")
}

func TestStageReportsEveryWriteFailure(t *testing.T) {
	for failingIndex := 0; ; failingIndex++ {
		f := newStudyFixture(t)
		round, writeIndex := f.ledger.openRound(), -1
		f.intercept = func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
				if writeIndex++; writeIndex == failingIndex {
					return errorfs.ErrInjected
				}
			}
			return nil
		}
		err := f.StageModel(studyID, round, []byte("candidate"))
		if writeIndex < failingIndex {
			require.NoError(t, err)
			require.Greater(t, failingIndex, 4)
			return
		}
		require.ErrorIs(t, err, errorfs.ErrInjected)
		require.NoError(t, f.StageModel(studyID, round, []byte("candidate")))
		f.crashAndReopen()
		f.requireFiles(string(initialModel), "candidate")
	}
}

func TestCandidatesAreUnreadableAndDeletedWhenTheirRoundEnds(t *testing.T) {
	f := newStudyFixture(t)
	round := f.ledger.openRound()
	require.NoError(t, f.StageModel(studyID, round, []byte("rejected")))
	require.NoError(t, f.StageModel(studyID, round, []byte("published")))
	_, _, err := f.ReadModel(t.Context(), studyID, 1)
	require.ErrorIs(t, err, ErrNotCommitted)
	_, err = f.ReadLocal(studyID, 1)
	require.ErrorIs(t, err, ErrNotCommitted)
	require.NoError(t, f.DeleteEndedCandidates())
	f.requireFiles(string(initialModel), "rejected", "published")

	f.ledger.endRound([]byte("published"))
	require.NoError(t, f.StageModel(studyID, f.ledger.openRound(), []byte("aborted")))
	f.ledger.endRound(nil)
	require.NoError(t, f.StageModel(studyID, f.ledger.openRound(), []byte("open")))
	require.NoError(t, f.DeleteEndedCandidates())
	f.crashAndReopen()
	f.requireFiles(string(initialModel), "published", "open")
}

func TestStageRefusals(t *testing.T) {
	f := newStudyFixture(t)
	model := []byte("published")
	require.ErrorIs(t, f.StageModel(studyID, 0, model), ErrRoundEnded)
	require.ErrorIs(t, f.StageModel(studyID, 1, model), ErrRoundNotOpened)
	require.ErrorIs(t, f.StageModel(studyID+1, 1, model), ErrRoundNotOpened)
	require.ErrorIs(t, f.StageInitialModel(studyName, model), ErrStudyExists)
	f.ledger.openRound()
	f.diskErr = errors.New("disk space is reserved")
	require.ErrorIs(t, f.StageModel(studyID, 1, model), f.diskErr)
	f.diskErr = nil
	f.ledger.endRound(nil)
	require.ErrorIs(t, f.StageModel(studyID, 1, model), ErrRoundEnded)
	f.ledger.openRound()
	f.ledger.endRound(model)
	require.ErrorIs(t, f.StageModel(studyID, 2, []byte("other")), ErrRoundEnded)
	f.requireFiles(string(initialModel))

	require.NoError(t, f.StageModel(studyID, 2, model), "the published model may arrive late")
	f.requireLocalModel(1, model)
}

func TestRoundThatEndsDuringStagingLeavesNoCandidate(t *testing.T) {
	f := newStudyFixture(t)
	round := f.ledger.openRound()
	f.intercept = func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite {
			return nil
		}
		f.ledger.endRound(nil)
		return f.DeleteEndedCandidates()
	}
	require.ErrorIs(t, f.StageModel(studyID, round, []byte("late")), ErrRoundEnded)
	f.requireFiles(string(initialModel))
}

func TestConcurrentStagingAndCleanupKeepExactlyThePublishedModels(t *testing.T) {
	f := newStudyFixture(t)
	expected := []string{string(initialModel)}
	var group sync.WaitGroup
	for range 100 {
		round := f.ledger.openRound()
		for index := range 3 {
			group.Go(func() { _ = f.StageModel(studyID, round, fmt.Appendf(nil, "candidate %d", index)) })
		}
		model := fmt.Sprintf("model %d", round)
		require.NoError(t, f.StageModel(studyID, round, []byte(model)))
		f.ledger.endRound([]byte(model))
		require.NoError(t, f.DeleteEndedCandidates())
		expected = append(expected, model)
	}
	group.Wait()
	f.requireFiles(expected...)
}

func TestInitialCandidatesAreDeletedOnlyWhenUncommittable(t *testing.T) {
	f := newFixture(t, new(fakeLedger))
	require.NoError(t, f.StageInitialModel(studyName, initialModel))
	require.NoError(t, f.StageInitialModel(studyName, []byte("competing")))
	require.NoError(t, f.StageInitialModel("../abandoned", []byte("abandoned")))
	require.NoError(t, f.StageInitialModel("retried", []byte("retried")))
	f.ledger.createStudy(initialModel)
	require.NoError(t, f.DeleteEndedCandidates())
	require.NoError(t, f.DeleteAbandonedInitialModels())
	f.requireFiles(string(initialModel), "abandoned", "retried")

	f.crashAndReopen()
	require.NoError(t, f.StageInitialModel("retried", []byte("retried")))
	require.NoError(t, f.DeleteAbandonedInitialModels())
	f.requireFiles(string(initialModel), "retried")
}

func failFetch(context.Context, uint32, uint64) ([]byte, error) { return nil, errUnreachable }

func TestReadRepairsFromThePeerWithAnIntactCopy(t *testing.T) {
	source := newStudyFixture(t)
	source.publishModel([]byte("model"))
	f := newFixture(t, source.ledger)
	fetchWrongModel := func(context.Context, uint32, uint64) ([]byte, error) { return []byte("wrong"), nil }
	f.peers = []Peer{failFetch, fetchWrongModel, source.fetchModel}
	for _, damage := range []func(){
		func() {},
		func() { f.overwriteFile(f.getModelPath(1), "modem") },
		func() { f.overwriteFile(f.getModelPath(1), "") },
		func() { require.NoError(t, f.fs.RemoveAll("/models")) },
	} {
		damage()
		_, err := f.ReadLocal(studyID, 1)
		require.ErrorIs(t, err, ErrMissing)
		model, _, err := f.ReadModel(t.Context(), studyID, 1)
		require.NoError(t, err)
		require.Equal(t, "model", string(model))
		f.requireLocalModel(1, model)
	}
}

func TestRepairDistinguishesUnreachablePeersFromLoss(t *testing.T) {
	ledger := newStudyFixture(t).ledger
	f := newFixture(t, ledger)
	f.peers = []Peer{newFixture(t, ledger).fetchModel, failFetch}
	require.ErrorIs(t, f.RepairNewVersions(t.Context()), errUnreachable)
	_, _, err := f.ReadModel(t.Context(), studyID, 0)
	require.ErrorIs(t, err, errUnreachable)

	f.peers = f.peers[:1]
	require.NoError(t, f.RepairNewVersions(t.Context()))
	_, _, err = f.ReadModel(t.Context(), studyID, 0)
	require.ErrorIs(t, err, ErrMissing)
}

func TestScrubRepairsOldModels(t *testing.T) {
	source := newStudyFixture(t)
	source.publishModel([]byte("first"))
	source.publishModel([]byte("second"))
	f := newFixture(t, source.ledger)
	f.peers = []Peer{source.fetchModel}
	require.NoError(t, f.RepairNewVersions(t.Context()))
	f.overwriteFile(f.getModelPath(0), "corrupt")
	require.NoError(t, f.fs.Remove(f.getModelPath(2)))
	for version := range 3 {
		_, cycleComplete, err := f.ScrubNextModel(t.Context())
		require.NoError(t, err)
		require.Equal(t, version == 2, cycleComplete)
	}
	f.requireFiles(string(initialModel), "first", "second")
}

func TestMaintenanceCostIsIndependentOfAge(t *testing.T) {
	source := newStudyFixture(t)
	f := newFixture(t, source.ledger)
	f.peers = []Peer{source.fetchModel}
	countOperations := func() int64 {
		f.operationCount.Store(0)
		require.NoError(t, f.DeleteEndedCandidates())
		require.NoError(t, f.RepairNewVersions(t.Context()))
		return f.operationCount.Load()
	}
	var counts []int64
	for _, roundCount := range []int{2, 2 * roundsPerDirectory} {
		for index := range roundCount {
			source.publishModel(fmt.Appendf(nil, "model %d", index))
		}
		countOperations()
		require.NoError(t, f.SaveProgress())
		f.crashAndReopen()
		source.publishModel([]byte("newest"))
		counts = append(counts, countOperations())
	}
	require.Equal(t, counts[0], counts[1])
	require.ElementsMatch(t, source.listContents("/models"), f.listContents("/models"))
	require.Len(t, f.listContents(f.getRoundDirectory(studyID, roundsPerDirectory)), roundsPerDirectory)

	require.NoError(t, f.fs.Remove(f.getModelPath(1)))
	f.overwriteFile(f.getProgressPath(), "{")
	f.openStore()
	countOperations()
	f.requireLocalModel(1, []byte("model 0"))
}

// FuzzLoadProgress requires that no content of the progress file costs a committed model.
func FuzzLoadProgress(f *testing.F) {
	f.Add(`{"format_version":1,"studies":{"1":{"initial_cleaned":true,"cleaned_round":1,"next_version":2}},"scrub":{"study_id":1,"version":1}}`)
	f.Add(`{"format_version":1,"studies":null}`)
	f.Add(`{"format_version":1,"studies":{"1":{"cleaned_round":18446744073709551615}}}`)
	f.Fuzz(func(t *testing.T, content string) {
		s := newStudyFixture(t)
		s.publishModel([]byte("model"))
		s.overwriteFile(s.getProgressPath(), content)
		s.openStore()
		_, _, scrubErr := s.ScrubNextModel(t.Context())
		require.NoError(t, errors.Join(s.DeleteEndedCandidates(), s.RepairNewVersions(t.Context()), scrubErr))
		s.requireLocalModel(0, initialModel)
		s.requireLocalModel(1, []byte("model"))
	})
}
