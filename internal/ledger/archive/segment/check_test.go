package segment

import (
	"context"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
)

func TestCheckFindsDeletedTruncatedAndCorruptFiles(t *testing.T) {
	references, contents := encodeSegments(4)
	r := openReplicator(t, vfs.NewMem(), nil)
	for _, reference := range references {
		require.NoError(t, r.store.WriteSegment(reference, contents[reference.Hash]))
	}
	require.NoError(t, r.store.fs.Remove(r.store.getPath(references[1].Hash)))
	require.NoError(t, r.store.files.WriteFile(r.store.getPath(references[2].Hash), nil))
	require.NoError(t, r.store.files.WriteFile(r.store.getPath(references[3].Hash), make([]byte, references[3].SizeBytes)))
	r.CheckFiles(references, references[3].SizeBytes)
	require.ElementsMatch(t, references[1:], r.ListMissing(references))
}

func TestPromotionWaitsOnlyForSegmentsThatAPeerMayHold(t *testing.T) {
	r := openReplicator(t, vfs.NewMem(), &objectstoretest.MemoryStore{IsUnreachable: true})
	peerErr := context.DeadlineExceeded
	r.listPeers = func() []Source {
		return []Source{func(context.Context, Reference) ([]byte, error) { return nil, peerErr }}
	}
	require.Error(t, r.RepairSegments(t.Context(), testReferences, nil))
	require.False(t, r.HasPeerSegments(testReferences))

	peerErr = fs.ErrNotExist
	require.Error(t, r.RepairSegments(t.Context(), testReferences, nil))
	require.True(t, r.HasPeerSegments(testReferences))
	require.False(t, r.IsLost(testReference), "the object store has not answered")
}

// stalledObjectStore answers no read, and replicas retain all history.
type stalledObjectStore struct{ objectstoretest.MemoryStore }

func (*stalledObjectStore) IsRetainedLocally(int64) bool { return true }

func (*stalledObjectStore) ReadObject(ctx context.Context, _ [32]byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRepairRetriesAPeerWhileTheObjectStoreIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		references, contents := encodeSegments(1)
		r, startTime := openReplicator(t, vfs.NewMem(), new(stalledObjectStore)), time.Now()
		r.listPeers = func() []Source {
			return []Source{func(_ context.Context, reference Reference) ([]byte, error) {
				if time.Since(startTime) < 5*time.Second {
					return nil, context.DeadlineExceeded
				}
				return contents[reference.Hash], nil
			}}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, r.RepairSegment(ctx, references[0]))
		require.Empty(t, r.ListMissing(references))
	})
}

func TestAcceptedLossNeedsTheAnswersOfHalfOfThePeers(t *testing.T) {
	for _, test := range []struct {
		isAccepted bool
		secondErr  error
		expected   bool
	}{{false, fs.ErrNotExist, false}, {true, context.DeadlineExceeded, false}, {true, fs.ErrNotExist, true}} {
		r := openReplicator(t, vfs.NewMem(), nil)
		r.IsLossAccepted = func(Hash) bool { return test.isAccepted }
		r.listPeers = func() []Source {
			return []Source{
				func(context.Context, Reference) ([]byte, error) { return nil, context.DeadlineExceeded },
				func(context.Context, Reference) ([]byte, error) { return nil, test.secondErr },
			}
		}
		require.Error(t, r.RepairSegment(t.Context(), testReference))
		require.Equal(t, test.expected, r.IsLost(testReference), test)
		require.Equal(t, test.expected, r.HasPeerSegments(testReferences), test)
		test.isAccepted = false // A later record reports a copy.
		require.False(t, r.IsLost(testReference))
		require.False(t, r.HasPeerSegments(testReferences))
	}
}
