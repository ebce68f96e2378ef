package modelstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

func TestModelIsDeletedOnlyAfterVerification(t *testing.T) {
	f, objects := newStudyFixture(t), &objectstoretest.MemoryStore{IsUnreachable: true}
	f.config.Objects = objects
	f.resetObjectProgress()
	f.publishModel([]byte("first"))
	f.publishModel([]byte("head"))
	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.ErrorIs(t, f.UploadModels(t.Context()), objectstore.ErrUnreachable)
	f.requireFiles(string(initialModel), "first", "head")

	objects.IsUnreachable = false
	require.NoError(t, f.UploadModels(t.Context()))
	wiped := newFixture(t, f.ledger)
	wiped.config.Objects, wiped.peers = objects, []Peer{f.fetchModel}
	require.NoError(t, wiped.RepairHeadModels(t.Context()))
	require.EqualValues(t, 2, wiped.CountMissingModels())
	require.NoError(t, wiped.RepairNewVersions(t.Context()))
	for _, replica := range []*fixture{f, wiped} {
		model, _, err := replica.ReadModel(t.Context(), studyID, 1)
		require.NoError(t, err)
		require.Equal(t, "first", string(model))
		require.Zero(t, replica.CountMissingModels())
		replica.requireFiles("head")
	}

	objects.IsUnreachable = true
	_, _, err := f.ReadModel(t.Context(), studyID, 1)
	require.ErrorIs(t, err, objectstore.ErrUnreachable)

	// The fixture reopens without an object store.
	require.NoError(t, f.SaveProgress())
	f.crashAndReopen()
	require.EqualValues(t, 2, f.CountMissingModels())
}

func TestOneFailingObjectBlocksNoOtherModel(t *testing.T) {
	f, objects := newStudyFixture(t), &objectstoretest.MemoryStore{ArchivedHash: sha256.Sum256(initialModel)}
	f.config.Objects = objects
	f.publishModel([]byte("first"))
	f.publishModel([]byte("head"))
	require.NoError(t, f.RepairNewVersions(t.Context()))
	for range 2 {
		require.ErrorIs(t, f.UploadModels(t.Context()), objectstore.ErrArchived)
		f.requireFiles(string(initialModel), "head")
	}
	clear(objects.ArchivedHash[:])
	require.NoError(t, f.UploadModels(t.Context()))
	f.requireFiles("head")

	objects.Objects.Clear()
	require.NoError(t, f.ScrubObjects(t.Context(), time.Second))
	require.Len(t, f.ListLostModels(), 1)
	require.NoError(t, f.ScrubObjects(t.Context(), time.Hour))
	require.Len(t, f.ListLostModels(), 2)
	// The head still has its file, so it is uploaded again.
	require.NoError(t, f.UploadModels(t.Context()))
	_, err := objects.ReadObject(t.Context(), sha256.Sum256([]byte("head")))
	require.NoError(t, err)
}

func TestUploadAndScrubPassALostSegmentOfVersions(t *testing.T) {
	f, _ := newCopyFixture(t)
	objects := new(objectstoretest.MemoryStore)
	f.config.Objects, f.config.Ledger = objects, gapLedger{f.ledger}
	require.ErrorAs(t, f.UploadModels(t.Context()), new(*segment.MissingError))
	f.config.IsSegmentLost = func(segment.Reference) bool { return true }
	require.NoError(t, f.UploadModels(t.Context()))
	_, err := objects.ReadObject(t.Context(), sha256.Sum256([]byte("head")))
	require.NoError(t, err)
	for range 3 {
		require.NoError(t, f.ScrubObjects(t.Context(), time.Hour))
	}
	f.requireFiles("first", "head")
}

func TestCheckAndScrubCoverModelsThatTheUploadPassed(t *testing.T) {
	for _, isSegmentLost := range []bool{false, true} {
		f, _ := newCopyFixture(t)
		f.config.Objects = &objectstoretest.MemoryStore{ArchivedHash: sha256.Sum256([]byte("first"))}
		if isSegmentLost {
			f.config.Ledger, f.config.IsSegmentLost = gapLedger{f.ledger}, func(segment.Reference) bool { return true }
		}
		require.Equal(t, isSegmentLost, f.UploadModels(t.Context()) == nil)
		f.config.Ledger = f.ledger
		f.requireFiles("first", "head")
		require.NoError(t, f.fs.Remove(f.getModelPath(1)))
		require.NoError(t, f.CheckFiles(t.Context(), 0))
		require.EqualValues(t, 1, f.CountMissingModels())
		for expected := range uint64(3) {
			cursor, _ := f.advanceScrubCursor()
			require.Equal(t, expected, cursor.Version)
		}
		f.config.Objects = new(objectstoretest.MemoryStore)
		require.NoError(t, f.RepairNewVersions(t.Context()))
		f.requireFiles("first", "head")
		require.NoError(t, f.UploadModels(t.Context()))
		f.requireFiles("head")
		require.Zero(t, f.CountMissingModels())
	}
}

func TestScrubRepairsAnUnuploadedModelWhileTheObjectStoreFails(t *testing.T) {
	for _, damage := range []string{"absent", "corrupt"} {
		t.Run(damage, func(t *testing.T) {
			f, source := newCopyFixture(t)
			f.config.Objects, f.peers = &objectstoretest.MemoryStore{IsUnreachable: true}, nil
			if damage == "absent" {
				require.NoError(t, f.fs.Remove(f.getModelPath(1)))
			} else {
				f.overwriteFile(f.getModelPath(1), damage)
			}
			require.ErrorIs(t, f.runScrubCycle(t.Context()), objectstore.ErrUnreachable)
			require.EqualValues(t, 1, f.CountMissingModels())
			require.Empty(t, f.ListLostModels())

			f.peers = []Peer{source.fetchModel}
			require.NoError(t, f.runScrubCycle(t.Context()))
			require.Zero(t, f.CountMissingModels())
			f.requireFiles(string(initialModel), "first", "head")
		})
	}
}

type stalledObjectStore struct {
	objectstoretest.MemoryStore
}

func (*stalledObjectStore) ReadObject(ctx context.Context, _ [32]byte) ([]byte, error) {
	<-ctx.Done()
	return nil, objectstore.ErrUnreachable
}

func (s *stalledObjectStore) CheckObject(ctx context.Context, hash [32]byte, _ time.Duration) (bool, error) {
	_, err := s.ReadObject(ctx, hash)
	return false, err
}

func TestScrubCoversAnUnuploadedModelWhileTheObjectStoreIsStalled(t *testing.T) {
	for _, damage := range []string{"absent", "corrupt", "absent without a peer"} {
		t.Run(damage, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, _ := newCopyFixture(t)
				f.config.Objects = new(stalledObjectStore)
				// Each cycle begins with version 0, even after its eviction.
				require.NoError(t, f.fs.Remove(f.getModelPath(0)))
				f.updateProgress(studyID, func(p *studyProgress) { p.UploadedVersion, p.EvictedVersion = 1, 1 })
				if damage == "corrupt" {
					f.overwriteFile(f.getModelPath(1), damage)
				} else {
					require.NoError(t, f.fs.Remove(f.getModelPath(1)))
				}
				if damage == "absent without a peer" {
					f.peers = nil
				}
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				require.ErrorIs(t, f.runScrubCycle(ctx), objectstore.ErrUnreachable)
				require.NoError(t, ctx.Err())
				if f.peers == nil {
					require.EqualValues(t, 1, f.CountMissingModels())
					require.Empty(t, f.ListLostModels())
				} else {
					require.Zero(t, f.CountMissingModels())
					f.requireFiles("first", "head")
				}
			})
		})
	}
}

func TestRepairRetriesAPeerWhileTheObjectStoreIsStalled(t *testing.T) {
	f, source := newCopyFixture(t)
	require.NoError(t, f.fs.Remove(f.getModelPath(2)))
	callCount := 0
	f.config.Objects = new(stalledObjectStore)
	f.peers = []Peer{func(ctx context.Context, studyID uint32, version uint64) ([]byte, error) {
		if callCount++; callCount == 1 {
			return nil, errUnreachable
		}
		return source.fetchModel(ctx, studyID, version)
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, _, err := f.ReadModel(ctx, studyID, 2)
	require.NoError(t, err)
	f.requireLocalModel(2, []byte("head"))
}

func TestScrubCountsNoEvictedModelWhileTheObjectStoreFails(t *testing.T) {
	f, _ := newCopyFixture(t)
	objects := new(objectstoretest.MemoryStore)
	f.config.Objects = objects
	require.NoError(t, f.UploadModels(t.Context()))
	objects.IsUnreachable = true
	require.ErrorIs(t, f.runScrubCycle(t.Context()), objectstore.ErrUnreachable)
	require.Zero(t, f.CountMissingModels())
	f.requireFiles("head")
}

func (f *fixture) runScrubCycle(ctx context.Context) (joinedErr error) {
	for range f.findStudy(studyID).GetHeadVersion() + 1 {
		_, _, err := f.ScrubNextModel(ctx)
		joinedErr = errors.Join(joinedErr, err)
	}
	return joinedErr
}

// retainingObjectStore makes replicas keep all history.
type retainingObjectStore struct{ *objectstoretest.MemoryStore }

func (retainingObjectStore) IsRetainedLocally(int64) bool { return true }

func TestRepairPassesALostModelWhileTheObjectStoreFails(t *testing.T) {
	source := newStudyFixture(t)
	for index := range repairPageSize {
		source.publishModel([]byte{byte(index)})
	}
	require.NoError(t, source.fs.Remove(source.getModelPath(1)))
	f, objects := newFixture(t, source.ledger), &objectstoretest.MemoryStore{IsUnreachable: true}
	f.peers, f.config.Objects = []Peer{source.fetchModel}, retainingObjectStore{objects}
	f.config.IsLossAccepted = func(_ uint32, version uint64) bool { return version == 1 }
	require.ErrorIs(t, f.RepairNewVersions(t.Context()), objectstore.ErrUnreachable)
	f.requireLocalModel(repairPageSize, []byte{repairPageSize - 1})
	require.False(t, f.IsLost(studyID, 1))
	require.Positive(t, f.CountMissingModels())

	objects.IsUnreachable = false
	require.NoError(t, f.RepairNewVersions(t.Context()))
	f.requireLocalModel(repairPageSize, []byte{repairPageSize - 1})
}
