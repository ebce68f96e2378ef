package modelstore

import (
	"context"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// newCopyFixture returns a store that has fetched versions 0 to 2 from source.
func newCopyFixture(t *testing.T) (f, source *fixture) {
	source = newStudyFixture(t)
	source.publishModel([]byte("first"))
	source.publishModel([]byte("head"))
	f = newFixture(t, source.ledger)
	f.peers = []Peer{source.fetchModel}
	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.Zero(t, f.CountMissingModels())
	return f, source
}

func TestMissingHeadModelIsCounted(t *testing.T) {
	f, source := newCopyFixture(t)
	source.publishModel([]byte("next"))
	require.EqualValues(t, 1, f.CountMissingModels())
	require.NoError(t, f.RepairHeadModels(t.Context()))
	require.Zero(t, f.CountMissingModels())
}

func TestCheckFindsFilesThatTheProgressCountsAsStored(t *testing.T) {
	f, _ := newCopyFixture(t)
	require.NoError(t, f.fs.RemoveAll("/models/studies"))
	f.overwriteFile(f.getModelPath(0), "corrupt")
	require.NoError(t, f.CheckFiles(t.Context(), 1<<20))
	require.EqualValues(t, 3, f.CountMissingModels())

	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.NoError(t, f.RetryMissingModels(t.Context()))
	require.Zero(t, f.CountMissingModels())
	f.requireFiles(string(initialModel), "first", "head")
}

func TestOneMissOfTheScrubChecksAllFiles(t *testing.T) {
	f, _ := newCopyFixture(t)
	require.NoError(t, f.fs.RemoveAll("/models/studies"))
	require.NoError(t, f.fs.Remove(f.getModelPath(0)))
	_, _, err := f.ScrubNextModel(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, f.CountMissingModels())
}

func TestUnreadableModelIsNotLost(t *testing.T) {
	f, source := newCopyFixture(t)
	require.NoError(t, f.fs.Remove(f.getModelPath(1)))
	source.intercept = func(operation errorfs.Op) error {
		return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.EMFILE}
	}
	for _, replica := range []*fixture{f, source} {
		_, _, err := replica.ReadModel(t.Context(), studyID, 1)
		require.ErrorIs(t, err, syscall.EMFILE)
		require.Empty(t, replica.ListLostModels())
	}
}

func TestDiskSpaceCheckCountsWritesInProgress(t *testing.T) {
	f := newFixture(t, new(fakeLedger))
	var checkedSizes []int64
	f.config.CheckDiskSpace = func(sizeBytes int64) error {
		checkedSizes = append(checkedSizes, sizeBytes)
		return nil
	}
	f.intercept = func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate {
			return nil
		}
		f.intercept = nil
		return f.StageInitialModel("concurrent", make([]byte, 20))
	}
	require.NoError(t, f.StageInitialModel("first", make([]byte, 10)))
	require.NoError(t, f.StageInitialModel("later", make([]byte, 5)))
	require.Equal(t, []int64{10, 30, 5}, checkedSizes)
}

func TestGatewayStoresNoFetchedModel(t *testing.T) {
	source := newStudyFixture(t)
	gateway := newFixture(t, source.ledger)
	gateway.peers, gateway.config.KeepsNoCopies = []Peer{source.fetchModel}, true
	model, _, err := gateway.ReadModel(t.Context(), studyID, 0)
	require.NoError(t, err)
	require.Equal(t, initialModel, model)
	gateway.requireFiles()
}

// gapLedger has lost the segment that has version 1.
type gapLedger struct{ *fakeLedger }

func (l gapLedger) ListVersions(studyID uint32, firstNumber uint64, limit int) ([]*fedfencev1.Version, error) {
	if firstNumber <= 1 && firstNumber+uint64(limit) > 1 {
		return nil, new(segment.MissingError)
	}
	return l.fakeLedger.ListVersions(studyID, firstNumber, limit)
}

func TestRepairPassesASegmentOfVersionsOnlyIfItIsLost(t *testing.T) {
	_, source := newCopyFixture(t)
	f, isLost := newFixture(t, source.ledger), false
	f.peers, f.config.Ledger = []Peer{source.fetchModel}, gapLedger{source.ledger}
	f.config.IsSegmentLost = func(segment.Reference) bool { return isLost }
	require.ErrorAs(t, f.RepairNewVersions(t.Context()), new(*segment.MissingError))
	isLost = true
	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.NoError(t, f.CheckFiles(t.Context(), 0))
	require.Zero(t, f.CountMissingModels())
	f.requireFiles(string(initialModel), "head")
}

// sharedBudgetLedger also lists studies whose models use none of the bytes of a check.
type sharedBudgetLedger struct{ *fakeLedger }

func (l sharedBudgetLedger) ListStudies() []*fedfencev1.Study {
	return append(l.fakeLedger.ListStudies(), &fedfencev1.Study{Id: studyID + 1}, &fedfencev1.Study{Id: studyID + 2})
}

func (l sharedBudgetLedger) ListVersions(id uint32, firstNumber uint64, limit int) ([]*fedfencev1.Version, error) {
	if id != studyID {
		return nil, nil
	}
	return l.fakeLedger.ListVersions(id, firstNumber, limit)
}

func TestCheckHashesEveryHeadModelAndTheNewestBytesOfAllStudies(t *testing.T) {
	for maxReadBytes, expected := range map[int]versionSet{0: nil, 1: {2}, len("first"): {1, 2}, 1 << 20: {0, 1, 2}} {
		f, _ := newCopyFixture(t)
		for version := range uint64(3) {
			f.overwriteFile(f.getModelPath(version), "wrong")
		}
		f.config.Ledger = sharedBudgetLedger{f.ledger}
		require.NoError(t, f.CheckFiles(t.Context(), int64(maxReadBytes)))
		require.Equal(t, expected, f.getProgress(studyID).MissingVersions, maxReadBytes)
	}
}

func TestAcceptedLossNeedsTheAnswersOfHalfOfThePeers(t *testing.T) {
	for _, test := range []struct {
		isAccepted bool
		secondErr  error
		expected   bool
	}{{false, ErrMissing, false}, {true, syscall.ECONNREFUSED, false}, {true, ErrMissing, true}} {
		f := newFixture(t, newStudyFixture(t).ledger)
		f.config.IsLossAccepted = func(uint32, uint64) bool { return test.isAccepted }
		f.peers = []Peer{
			func(context.Context, uint32, uint64) ([]byte, error) { return nil, syscall.ECONNREFUSED },
			func(context.Context, uint32, uint64) ([]byte, error) { return nil, test.secondErr },
		}
		require.Equal(t, test.expected, f.RepairHeadModels(t.Context()) == nil, test)
		require.Equal(t, test.expected, f.IsLost(studyID, 0), test)
		test.isAccepted = false // A later record reports a copy.
		require.False(t, f.IsLost(studyID, 0))
		require.Empty(t, f.ListLostModels())
	}
}
