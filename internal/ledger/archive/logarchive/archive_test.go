package logarchive

import (
	"bytes"
	"crypto/sha256"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const detachPosition = 31

var testPatientID = []byte("patient-id-12345")

// fixture has the packs 1-10 and 11-20, the tail objects 21-24, 21-27 and 25-30, and a heartbeat at position 27.
type fixture struct {
	t       *testing.T
	backend objectstore.Backend
	key     *archivekey.PrivateKey
	writer  *Writer
	reader  *Reader
	ranges  []Range
}

func newBatch(t *testing.T, first, last uint64) Batch {
	batch := Batch{First: first}
	for position := first; position <= last; position++ {
		command := &fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: testPatientID}}}
		if position == detachPosition {
			command.Kind = &fedfencev1.Command_LogArchiveEvent{LogArchiveEvent: &fedfencev1.LogArchiveEvent{Kind: fedfencev1.LogArchiveEvent_KIND_DETACHED}}
		}
		leaf, err := proto.Marshal(&fedfencev1.Record{Position: position, Command: command})
		require.NoError(t, err)
		batch.Records = append(batch.Records, leaf)
	}
	return batch
}

func newFixture(t *testing.T, backend objectstore.Backend) *fixture {
	f, archive := &fixture{t: t, backend: backend}, New(backend, protocol.NewID())
	var err error
	f.key, err = archivekey.GenerateKey()
	require.NoError(t, err)
	f.writer, err = archive.OpenWriter(t.Context(), f.key.DeriveWriterKey(archive.cluster))
	require.NoError(t, err)
	require.NoError(t, f.writer.WriteCluster(t.Context(), new(protocol.Cluster)))
	require.NoError(t, f.writer.WritePack(t.Context(), newBatch(t, 1, 10)))
	require.NoError(t, f.writer.WritePack(t.Context(), newBatch(t, 11, 20)))
	for _, bounds := range [][2]uint64{{21, 24}, {21, 27}, {25, 30}} {
		require.NoError(t, f.writer.WriteTail(t.Context(), newBatch(t, bounds[0], bounds[1])))
	}
	require.NoError(t, f.writer.WriteHeartbeat(t.Context(), Heartbeat{Term: 3, Position: 27, TimeMs: 5000, IsAttached: true}))
	f.reader, err = archive.OpenReader(t.Context(), f.key)
	require.NoError(t, err)
	f.ranges, err = archive.ListRanges(t.Context())
	require.NoError(t, err)
	return f
}

func (f *fixture) requireScan(afterPosition, expectedEnd uint64, expectedErr error) End {
	f.t.Helper()
	position := afterPosition
	end, err := f.reader.ScanRecords(f.t.Context(), afterPosition, func(records []*fedfencev1.Record) error {
		for _, record := range records {
			position++
			require.Equal(f.t, position, record.GetPosition())
		}
		return nil
	})
	require.ErrorIs(f.t, err, expectedErr)
	require.Equal(f.t, []uint64{expectedEnd, expectedEnd}, []uint64{position, end.Position})
	require.False(f.t, err != nil && end.IsAttached)
	return end
}

// changeRange deletes the object that ends at last if change is nil.
func (f *fixture) changeRange(last uint64, change func([]byte) []byte) {
	for _, object := range f.ranges {
		if object.Last == last {
			f.changeObject(object.Name, change)
		}
	}
}

func (f *fixture) changeObject(name string, change func([]byte) []byte) {
	data, err := f.backend.GetObject(f.t.Context(), f.writer.prefix+name)
	require.NoError(f.t, err)
	require.NoError(f.t, f.writer.DeleteObject(f.t.Context(), name))
	if change != nil {
		require.NoError(f.t, f.backend.PutObject(f.t.Context(), f.writer.prefix+name, change(data)))
	}
}

func truncateObject(data []byte) []byte { return data[:len(data)/2] }

var archiveTests = map[string]func(*testing.T, *fixture){
	"intact archive": func(t *testing.T, f *fixture) {
		for _, afterPosition := range []uint64{0, 15, 29, 30} {
			end := f.requireScan(afterPosition, 30, nil)
			require.True(t, end.IsAttached)
			require.EqualValues(t, 5000, end.TimeMs)
		}
		f.changeRange(10, func(data []byte) []byte {
			require.False(t, bytes.Contains(data, testPatientID))
			return data
		})
		clusters, err := ListClusters(t.Context(), f.backend)
		require.NoError(t, err)
		require.NotEmpty(t, clusters)
	},
	"detachment after the heartbeat": func(t *testing.T, f *fixture) {
		require.NoError(t, f.writer.WriteTail(t.Context(), newBatch(t, detachPosition, 33)))
		require.False(t, f.requireScan(0, 33, nil).IsAttached)
		require.False(t, f.requireScan(32, 33, nil).IsAttached)
	},
	"late writes of a deposed leader": func(t *testing.T, f *fixture) {
		require.NoError(t, f.writer.WriteTail(t.Context(), newBatch(t, 21, 22)))
		require.NoError(t, f.writer.WriteHeartbeat(t.Context(), Heartbeat{Term: 2, Position: 22}))
		require.EqualValues(t, 27, f.requireScan(0, 30, nil).Heartbeat.Position)
	},
	"deleted pack": func(_ *testing.T, f *fixture) {
		f.changeRange(20, nil)
		f.requireScan(0, 10, ErrDamaged)
		f.requireScan(20, 30, nil)
	},
	"truncated pack": func(_ *testing.T, f *fixture) { f.changeRange(20, truncateObject); f.requireScan(0, 10, ErrDamaged) },
	"empty last object": func(_ *testing.T, f *fixture) {
		f.changeRange(30, func([]byte) []byte { return nil })
		f.requireScan(0, 27, ErrDamaged)
	},
	"end before the heartbeat": func(_ *testing.T, f *fixture) {
		f.changeRange(27, nil)
		f.changeRange(30, nil)
		f.requireScan(0, 24, ErrDamaged)
	},
	"damaged object that others cover": func(_ *testing.T, f *fixture) { f.changeRange(27, truncateObject); f.requireScan(0, 30, nil) },
	"object under another name": func(_ *testing.T, f *fixture) {
		f.changeRange(10, func(first []byte) []byte {
			f.changeRange(20, func([]byte) []byte { return first })
			return first
		})
		f.requireScan(0, 10, ErrDamaged)
	},
	"damaged or absent heartbeat": func(_ *testing.T, f *fixture) {
		for _, change := range []func([]byte) []byte{truncateObject, nil} {
			f.changeObject("heartbeats/00000000000000000003", change)
			f.requireScan(0, 30, ErrDamaged)
		}
	},
	"pack replaces the tail after the listing": func(t *testing.T, f *fixture) {
		require.NoError(t, f.writer.WritePack(t.Context(), newBatch(t, 1, prefetchRecordCount)))
		require.NoError(t, f.writer.WriteTail(t.Context(), newBatch(t, prefetchRecordCount+1, prefetchRecordCount+1)))
		end, err := f.reader.ScanRecords(t.Context(), 0, func([]*fedfencev1.Record) (err error) {
			f.ranges, err = f.reader.ListTail(t.Context(), 0)
			require.NoError(t, f.writer.WritePack(t.Context(), newBatch(t, prefetchRecordCount+1, prefetchRecordCount+2)))
			f.changeRange(prefetchRecordCount+1, nil)
			return err
		})
		require.NoError(t, err)
		require.EqualValues(t, prefetchRecordCount+2, end.Position)
	},
	"another key or cluster": func(t *testing.T, f *fixture) {
		otherKey, err := archivekey.GenerateKey()
		require.NoError(t, err)
		_, err = f.writer.OpenReader(t.Context(), otherKey)
		require.ErrorIs(t, err, ErrWrongKey)
		_, err = f.writer.OpenWriter(t.Context(), otherKey.DeriveWriterKey(f.writer.cluster))
		require.ErrorIs(t, err, ErrWrongKey)
		_, err = New(f.backend, protocol.NewID()).OpenReader(t.Context(), f.key)
		require.ErrorIs(t, err, ErrAbsent)
	},
	"objects without the writer key": func(t *testing.T, f *fixture) {
		for _, writerKey := range []*archivekey.WriterKey{nil, f.key.DeriveWriterKey(protocol.NewID())} {
			outsider := &Writer{f.writer.Archive, f.key.GetPublicKey(), writerKey}
			require.NoError(t, outsider.WriteTail(t.Context(), newBatch(t, 25, 30)))
			end, err := f.reader.ScanRecords(t.Context(), 0, func([]*fedfencev1.Record) error { return nil })
			require.ErrorIs(t, err, ErrDamaged)
			require.EqualValues(t, 27, end.Position)
			require.NoError(t, outsider.WriteHeartbeat(t.Context(), Heartbeat{Term: 4, Position: 27, TimeMs: 9000, IsAttached: true}))
			_, err = f.reader.ReadHeartbeat(t.Context())
			require.ErrorContains(t, err, "no ledger of the cluster has written it")
			require.NoError(t, f.writer.DeleteObject(t.Context(), "heartbeats/00000000000000000004"))
		}
	},
	"a backup is never attached": func(t *testing.T, f *fixture) {
		_, err := f.writer.OpenBackupWriter(t.Context(), f.key.GetPublicKey())
		require.ErrorIs(t, err, ErrWrongKind)
		require.NoError(t, f.writer.DeleteObject(t.Context(), formatName))
		writer, err := f.writer.OpenBackupWriter(t.Context(), f.key.GetPublicKey())
		require.NoError(t, err)
		require.NoError(t, writer.WriteCluster(t.Context(), new(protocol.Cluster)))
		require.NoError(t, writer.WriteHeartbeat(t.Context(), Heartbeat{Term: 4, Position: 27, TimeMs: 9000, IsAttached: true}))
		requireBackup := func() {
			reader, err := f.writer.OpenReader(t.Context(), f.key)
			require.NoError(t, err)
			end, err := reader.ScanRecords(t.Context(), 0, func([]*fedfencev1.Record) error { return nil })
			require.NoError(t, err)
			require.Equal(t, []any{true, false, uint64(30)}, []any{reader.IsBackup(), end.IsAttached, end.Position})
		}
		requireBackup()
		require.NoError(t, f.writer.DeleteObject(t.Context(), formatName))
		requireBackup()
	},
	"models": func(t *testing.T, f *fixture) {
		model := []byte("model")
		hash := sha256.Sum256(model)
		requireRead := func(expectedErr error) {
			_, err := f.reader.ReadModel(t.Context(), hash)
			require.ErrorIs(t, err, expectedErr)
		}
		requireRead(ErrAbsent)
		require.NoError(t, f.writer.WriteModel(t.Context(), model))
		f.changeObject(getModelName(hash), truncateObject)
		requireRead(ErrDamaged)
		require.NoError(t, f.writer.MarkModelLost(t.Context(), hash))
		requireRead(ErrLost)
		require.NoError(t, f.writer.WriteModel(t.Context(), model))
		requireRead(nil)
		hashes, err := f.reader.ListModels(t.Context())
		require.NoError(t, err)
		require.Equal(t, map[protocol.Hash]bool{hash: true}, hashes)
	},
	"fence": func(t *testing.T, f *fixture) {
		_, err := f.reader.ReadFence(t.Context())
		require.ErrorIs(t, err, ErrAbsent)
		require.NoError(t, f.writer.WriteFence(t.Context(), []byte("statement")))
		fence, err := f.reader.ReadFence(t.Context())
		require.NoError(t, err)
		require.Equal(t, "statement", string(fence))
	},
	"access log": func(t *testing.T, f *fixture) {
		for offset, lines := range map[uint64]string{0: "a\nb\n", 2: "b\nc\n", 8: "e\n"} {
			require.NoError(t, f.writer.WriteAccessLog(t.Context(), AccessFile{"ledger-0", "auditor", "1"}, offset, []byte(lines)))
		}
		var text string
		require.ErrorContains(t, f.reader.ScanAccessLog(t.Context(), func(node, role string, lines []byte) error {
			require.Equal(t, "ledger-0 auditor", node+" "+role)
			text += string(lines)
			return nil
		}), "2 bytes are missing")
		require.Equal(t, "a\nb\nc\ne\n", text)
	},
}

func runArchiveTests(t *testing.T, backend objectstore.Backend) {
	for name, test := range archiveTests {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, backend)) })
	}
}

func (f *fixture) requireUnreachable() {
	f.t.Helper()
	ctx := f.t.Context()
	_, scanErr := f.reader.ScanRecords(ctx, 0, func([]*fedfencev1.Record) error { return nil })
	_, modelErr := f.reader.ReadModel(ctx, protocol.Hash{})
	_, fenceErr := f.reader.ReadFence(ctx)
	_, listErr := f.reader.ListRanges(ctx)
	_, openErr := f.reader.OpenReader(ctx, f.key)
	for _, err := range []error{scanErr, modelErr, fenceErr, listErr, openErr, f.writer.WriteTail(ctx, newBatch(f.t, 31, 32))} {
		require.ErrorIs(f.t, err, ErrUnreachable)
		require.False(f.t, IsAbsentOrDamaged(err), err)
	}
}

func TestDirectory(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	runArchiveTests(t, objectstore.NewDirectory(directory))

	f := newFixture(t, objectstore.NewDirectory(directory))
	require.NoError(t, os.RemoveAll(directory))
	f.requireUnreachable()
}

func TestSeaweedFS(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	bucket := objectstoretest.StartSeaweedFS(t)
	backend, err := objectstore.Location{Settings: bucket.Settings}.NewBackend()
	require.NoError(t, err)
	runArchiveTests(t, backend)

	f := newFixture(t, backend)
	for _, status := range []int32{http.StatusNotFound, http.StatusOK, http.StatusForbidden, http.StatusInsufficientStorage} {
		bucket.ProxyStatus.Store(status)
		f.requireUnreachable()
	}
	bucket.ProxyStatus.Store(0)
	f.requireScan(0, 30, nil)

	bucket.Settings.Bucket = "misspelled"
	f.reader.backend, err = objectstore.Location{Settings: bucket.Settings}.NewBackend()
	require.NoError(t, err)
	_, err = f.reader.ReadModel(t.Context(), protocol.Hash{})
	require.ErrorIs(t, err, ErrUnreachable)
}
