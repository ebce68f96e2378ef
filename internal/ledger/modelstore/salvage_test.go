package modelstore

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// lostArchive refers to a segment of models that has no copy.
type lostArchive struct{ *fakeArchive }

func (lostArchive) ReadArchivedModel(uint32, uint64) ([]byte, error) {
	return nil, new(segment.MissingError)
}

// newSalvageFixture returns a store whose first segment is lost, and a peer that has files of its versions from 2.
func newSalvageFixture(t *testing.T) (f, peer *fixture) {
	peer = newArchiveFixture(t, new(fakeArchive))
	require.NoError(t, peer.fs.Remove(peer.getModelPath(1)))
	f = newFixture(t, peer.ledger)
	f.peers, f.config.Archive = []Peer{peer.fetchModel}, lostArchive{&fakeArchive{archivedVersion: auditindex.BlockSize}}
	f.config.IsSegmentLost = func(segment.Reference) bool { return true }
	return f, peer
}

func TestSalvageSkipsCorruptFilesAndReportsAFailedWrite(t *testing.T) {
	f, peer := newSalvageFixture(t)
	peer.overwriteFile(peer.getModelPath(2), "corrupt")
	mask, err := peer.GetFileMask(studyID, 1)
	require.NoError(t, err)
	require.Equal(t, uint64(math.MaxUint64-1), mask)
	f.diskErr = syscall.ENOSPC
	require.ErrorIs(t, f.SalvageModels(t.Context(), studyID, 1, mask), syscall.ENOSPC)
	f.diskErr = nil
	require.NoError(t, f.SalvageModels(t.Context(), studyID, 1, mask))
	require.Len(t, f.listContents("/models"), auditindex.BlockSize-2)
	f.requireLocalModel(auditindex.BlockSize, []byte("64"))
}

func TestSalvagePassesAModelThatOnlyAnUnreachablePeerMayHave(t *testing.T) {
	f, peer := newSalvageFixture(t)
	peer.overwriteFile(peer.getModelPath(2), "corrupt")
	f.peers = append(f.peers, failFetch)
	// Each pass fetches a model with probability 1/2.
	for range 64 {
		require.ErrorIs(t, f.SalvageModels(t.Context(), studyID, 1, math.MaxUint64-1), errUnreachable)
	}
	require.Len(t, f.listContents("/models"), auditindex.BlockSize-2)
}

func TestReadRepairsASalvagedFile(t *testing.T) {
	f, _ := newSalvageFixture(t)
	require.NoError(t, f.SalvageModels(t.Context(), studyID, 1, math.MaxUint64-1))
	require.NoError(t, f.fs.Remove(f.getModelPath(2)))
	f.overwriteFile(f.getModelPath(3), "corrupt")
	for version, expected := range map[uint64]string{2: "2", 3: "3"} {
		model, _, err := f.ReadModel(t.Context(), studyID, version)
		require.NoError(t, err)
		require.Equal(t, expected, string(model))
		f.requireLocalModel(version, model)
	}
	_, _, err := f.ReadModel(t.Context(), studyID, 1)
	require.ErrorAs(t, err, new(*segment.MissingError))
	require.Empty(t, f.ListLostModels())
}

func TestGatewayReadsTheFilesOfALostSegmentFromReplicas(t *testing.T) {
	gateway, _ := newSalvageFixture(t)
	gateway.config.KeepsNoCopies = true
	model, _, err := gateway.ReadModel(t.Context(), studyID, 2)
	require.NoError(t, err)
	require.Equal(t, "2", string(model))
	_, _, err = gateway.ReadModel(t.Context(), studyID, 1)
	require.ErrorIs(t, err, ErrMissing)
}

func TestCleanupPassesALostSegmentOfVersions(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("first"))
	require.NoError(t, f.StageModel(studyID, f.ledger.openRound(), []byte("aborted")))
	f.ledger.endRound(nil)
	f.config.Ledger = gapLedger{f.ledger}
	f.config.IsSegmentLost = func(segment.Reference) bool { return true }
	require.NoError(t, f.DeleteEndedCandidates())
	f.requireFiles(string(initialModel), "first")
}
