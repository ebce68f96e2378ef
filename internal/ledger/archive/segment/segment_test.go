package segment

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
)

var (
	testEntries             = []Entry{{9, []byte("second")}, {2, []byte("first")}}
	testReference, testData = EncodeSegment(testEntries, 1)
	testReferences          = []Reference{testReference}
)

func openReplicator(t *testing.T, fileSystem vfs.FS, objects objectstore.Store, peerCopies ...[]byte) *Replicator {
	store, err := OpenStore(fileSystem, "/segments", nil)
	require.NoError(t, err)
	replicator, err := NewReplicator(store, func() (peers []Source) {
		for _, data := range peerCopies {
			peers = append(peers, func(context.Context, Reference) ([]byte, error) { return data, nil })
		}
		return peers
	}, objects)
	require.NoError(t, err)
	return replicator
}

func requireValues(t *testing.T, store *Store) {
	for _, entry := range testEntries {
		value, err := store.ReadValue(testReference, entry.Key)
		require.NoError(t, err)
		require.Equal(t, entry.Value, value)
	}
	_, err := store.ReadValue(testReference, 3)
	require.ErrorIs(t, err, ErrNoEntry)
}

func TestFormatIsStable(t *testing.T) {
	require.Equal(t, "20d8167f26fb26844db568984105cffd05335e718aa7a7859e2d0c7171d15cb1", testReference.Hash.String())
}

func TestEveryCorruptionIsDetectedAndRepaired(t *testing.T) {
	for offset := range testData {
		flipped := bytes.Clone(testData)
		flipped[offset] ^= 1
		for _, corrupt := range [][]byte{flipped, testData[:offset]} {
			r := openReplicator(t, vfs.NewMem(), nil, corrupt, testData)
			require.Error(t, r.store.WriteSegment(testReference, corrupt))
			require.NoError(t, r.store.WriteSegment(testReference, testData))
			require.NoError(t, r.store.files.WriteFile(r.store.getPath(testReference.Hash), corrupt))
			require.ErrorAs(t, r.ScrubSegments(t.Context(), testReferences), new(*MissingError))
			require.Equal(t, CopyCounts{Total: 1, Missing: 1}, r.CountCopies(testReferences))
			for _, entry := range testEntries {
				if value, err := r.store.ReadValue(testReference, entry.Key); !bytes.Equal(value, entry.Value) {
					require.ErrorAs(t, err, new(*MissingError))
				}
			}
			require.NoError(t, r.RepairSegments(t.Context(), testReferences))
			require.Equal(t, CopyCounts{Total: 1, Local: 1}, r.CountCopies(testReferences))
			requireValues(t, r.store)
		}
	}
}

func TestLocalCopyIsDeletedOnlyAfterVerification(t *testing.T) {
	fileSystem, objects := vfs.NewMem(), new(objectstoretest.MemoryStore)
	r, evictionTime := openReplicator(t, fileSystem, objects), time.Now().Add(2*minLocalDuration)
	require.NoError(t, r.store.WriteSegment(testReference, testData))
	require.NoError(t, r.UploadSegments(t.Context(), testReferences, time.Now()))
	objects.Objects.Clear()
	objects.IsUnreachable = true
	require.ErrorIs(t, r.UploadSegments(t.Context(), testReferences, evictionTime), objectstoretest.ErrUnreachable)
	requireValues(t, r.store)

	objects.IsUnreachable = false
	require.NoError(t, r.UploadSegments(t.Context(), testReferences, evictionTime))
	require.Equal(t, CopyCounts{Total: 1, Uploaded: 1}, openReplicator(t, fileSystem, objects).CountCopies(testReferences))
	require.Equal(t, CopyCounts{Total: 1, Missing: 1}, openReplicator(t, fileSystem, nil).CountCopies(testReferences))
	require.NoError(t, r.RepairSegment(t.Context(), testReference))
	requireValues(t, r.store)

	wiped := openReplicator(t, vfs.NewMem(), objects)
	require.NoError(t, wiped.RepairSegments(t.Context(), testReferences))
	require.Equal(t, CopyCounts{Total: 1, Uploaded: 1}, wiped.CountCopies(testReferences))
	objects.Objects.Clear()
	require.Error(t, wiped.ScrubSegments(t.Context(), testReferences))
	require.Equal(t, CopyCounts{Total: 1, Missing: 1}, wiped.CountCopies(testReferences))
}
