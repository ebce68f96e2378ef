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
			require.ErrorAs(t, r.ScrubSegments(testReferences), new(*MissingError))
			require.Equal(t, CopyCounts{Total: 1, Missing: 1}, r.CountCopies(testReferences))
			for _, entry := range testEntries {
				if value, err := r.store.ReadValue(testReference, entry.Key); !bytes.Equal(value, entry.Value) {
					require.ErrorAs(t, err, new(*MissingError))
				}
			}
			require.NoError(t, r.RepairSegments(t.Context(), testReferences, nil))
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
	require.ErrorIs(t, r.UploadSegments(t.Context(), testReferences, evictionTime), objectstore.ErrUnreachable)
	requireValues(t, r.store)

	objects.IsUnreachable = false
	require.NoError(t, r.UploadSegments(t.Context(), testReferences, evictionTime))
	require.Equal(t, CopyCounts{Total: 1, Uploaded: 1}, openReplicator(t, fileSystem, objects).CountCopies(testReferences))
	require.Equal(t, CopyCounts{Total: 1, Missing: 1}, openReplicator(t, fileSystem, nil).CountCopies(testReferences))
	require.NoError(t, r.RepairSegment(t.Context(), testReference))
	requireValues(t, r.store)

	wiped := openReplicator(t, vfs.NewMem(), objects)
	require.NoError(t, wiped.RepairSegments(t.Context(), testReferences, nil))
	require.Equal(t, CopyCounts{Total: 1, Uploaded: 1}, wiped.CountCopies(testReferences))
	objects.Objects.Clear()
	require.Error(t, wiped.ScrubObjects(t.Context(), testReferences, time.Second))
	require.Equal(t, CopyCounts{Total: 1, Missing: 1}, wiped.CountCopies(testReferences))
}

func encodeSegments(count int) (references []Reference, contents map[Hash][]byte) {
	contents = make(map[Hash][]byte)
	for key := range uint64(count) {
		reference, data := EncodeSegment([]Entry{{Key: key}}, 1)
		references, contents[reference.Hash] = append(references, reference), data
	}
	return references, contents
}

func TestLeastReplicatedSegmentsAreFetchedFirst(t *testing.T) {
	references, contents := encodeSegments(100)
	lackingCounts := make(map[Hash]int)
	for _, reference := range references[50:][:maxParallelFetches] {
		lackingCounts[reference.Hash] = 1
	}
	r, requested, released := openReplicator(t, vfs.NewMem(), nil), make(chan Hash, len(references)), make(chan struct{})
	r.listPeers = func() []Source {
		return []Source{func(_ context.Context, reference Reference) ([]byte, error) {
			requested <- reference.Hash
			<-released
			return contents[reference.Hash], nil
		}}
	}
	repairErr := make(chan error)
	go func() {
		repairErr <- r.RepairSegments(t.Context(), references, func() func(Hash) int { return func(hash Hash) int { return lackingCounts[hash] } })
	}()
	for range maxParallelFetches {
		require.Contains(t, lackingCounts, <-requested)
	}
	close(released)
	require.NoError(t, <-repairErr)
	require.Equal(t, CopyCounts{Total: 100, Local: 100}, r.CountCopies(references))
}

func TestSegmentIsLostOnlyIfEverySourceAnswers(t *testing.T) {
	objects := &objectstoretest.MemoryStore{IsUnreachable: true}
	r := openReplicator(t, vfs.NewMem(), objects, []byte("corrupt"))
	require.ErrorIs(t, r.RepairSegment(t.Context(), testReference), objectstore.ErrUnreachable)
	require.Equal(t, CopyCounts{Total: 1, Missing: 1}, r.CountCopies(testReferences))
	objects.IsUnreachable = false
	require.ErrorIs(t, r.RepairSegment(t.Context(), testReference), ErrLost)
	require.Equal(t, CopyCounts{Total: 1, Missing: 1, Lost: 1}, r.CountCopies(testReferences))
	objects.Objects.Store([32]byte(testReference.Hash), testData)
	require.NoError(t, r.RepairSegments(t.Context(), testReferences, nil))
	require.Equal(t, CopyCounts{Total: 1, Uploaded: 1}, r.CountCopies(testReferences))
}

func TestOneFailingObjectBlocksNoOtherUpload(t *testing.T) {
	references, contents := encodeSegments(3)
	r := openReplicator(t, vfs.NewMem(), &objectstoretest.MemoryStore{ArchivedHash: references[0].Hash})
	for _, reference := range references {
		require.NoError(t, r.store.WriteSegment(reference, contents[reference.Hash]))
	}
	require.ErrorIs(t, r.UploadSegments(t.Context(), references, time.Now().Add(2*minLocalDuration)), objectstore.ErrArchived)
	require.Equal(t, CopyCounts{Total: 3, Local: 1, Uploaded: 2}, r.CountCopies(references))
}

func TestEncryptedObjectInAnArchiveTierPassesTheScrub(t *testing.T) {
	objects := new(objectstoretest.MemoryStore)
	r := openReplicator(t, vfs.NewMem(), objects)
	require.NoError(t, r.store.WriteSegment(testReference, testData))
	require.NoError(t, r.UploadSegments(t.Context(), testReferences, time.Now().Add(2*minLocalDuration)))
	objects.ArchivedHash = testReference.Hash
	require.NoError(t, r.ScrubObjects(t.Context(), testReferences, time.Second))
	require.Equal(t, CopyCounts{Total: 1, Uploaded: 1}, r.CountCopies(testReferences))
}

func TestScrubFindsEachDeletedObjectWithinAnHour(t *testing.T) {
	const passCount = 4
	references, contents := encodeSegments(100)
	objects := new(objectstoretest.MemoryStore)
	for hash, data := range contents {
		objects.Objects.Store([32]byte(hash), data)
	}
	r := openReplicator(t, vfs.NewMem(), objects)
	require.NoError(t, r.RepairSegments(t.Context(), references, func() func(Hash) int { return func(Hash) int { return 0 } }))
	for index := 0; index < len(references); index += 10 {
		objects.Objects.Delete([32]byte(references[index].Hash))
	}
	for range passCount {
		_ = r.ScrubObjects(t.Context(), references, time.Hour/passCount)
	}
	require.Equal(t, CopyCounts{Total: 100, Uploaded: 90, Missing: 10}, r.CountCopies(references))
}
