package modelstore

import (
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
