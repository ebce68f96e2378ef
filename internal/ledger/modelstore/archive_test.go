package modelstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// fakeArchive has room for one block. A crash loses the reference to it, unless that was flushed.
type fakeArchive struct {
	// Archive is nil, because no segment of versions is lost.
	Archive
	models                          *[auditindex.BlockSize][]byte
	archivedVersion, flushedVersion uint64
}

func (a *fakeArchive) GetModelArchiveRange(uint32) (archivedVersion, archivableVersion uint64) {
	return a.archivedVersion, auditindex.BlockSize
}

func (a *fakeArchive) FindUnarchivedVersion(_ uint32, version uint64) uint64 {
	if version == 0 {
		return 0
	}
	return max(version, a.archivedVersion+1)
}

func (a *fakeArchive) ArchiveModels(_ uint32, _ uint64, models *[auditindex.BlockSize][]byte, _ int64) error {
	a.models, a.archivedVersion = models, auditindex.BlockSize
	return nil
}

func (a *fakeArchive) ReadArchivedModel(_ uint32, version uint64) ([]byte, error) {
	if a.models == nil {
		return nil, errUnreachable
	}
	return a.models[version-1], nil
}

func (a *fakeArchive) FlushEntries(context.Context) (uint64, error) {
	a.flushedVersion = a.archivedVersion
	return 0, nil
}

// newArchiveFixture has one block of versions and a head. Each model is its version number.
func newArchiveFixture(t *testing.T, archive *fakeArchive) *fixture {
	f := newStudyFixture(t)
	for version := range auditindex.BlockSize + 1 {
		f.publishModel(fmt.Append(nil, version+1))
	}
	require.NoError(t, f.RepairNewVersions(t.Context()))
	f.config.Archive = archive
	return f
}

func (f *fixture) finishArchiving() {
	require.NoError(f.t, errors.Join(f.RepairNewVersions(f.t.Context()), f.ArchiveModels(f.t.Context())))
	f.requireFiles(string(initialModel), "65")
	for version := range uint64(auditindex.BlockSize + 1) {
		f.requireLocalModel(version+1, fmt.Append(nil, version+1))
	}
}

func TestArchivingLosesNoModelInACrashAtAnyWrite(t *testing.T) {
	archive := new(fakeArchive)
	f := newArchiveFixture(t, archive)
	survivors := make(map[*vfs.MemFS]*fakeArchive)
	f.intercept = func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			files := f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))})
			if operation.Kind == errorfs.OpRemove { // A clone never has an unsynced removal.
				require.NoError(t, files.Remove(operation.Path))
			}
			survivors[files] = &fakeArchive{models: archive.models, archivedVersion: archive.flushedVersion}
		}
		return nil
	}
	f.finishArchiving()
	require.GreaterOrEqual(t, len(survivors), auditindex.BlockSize)
	f.intercept = nil
	for f.fs, archive = range survivors {
		f.openStore()
		f.config.Archive = archive
		f.finishArchiving()
	}
}

func TestFilesOutliveAReferenceToAMissingSegment(t *testing.T) {
	f := newArchiveFixture(t, &fakeArchive{archivedVersion: auditindex.BlockSize})
	f.overwriteFile(f.getModelPath(9), "corrupt")
	require.ErrorIs(t, f.ArchiveModels(t.Context()), errUnreachable)
	f.requireLocalModel(1, []byte("1"))
	f.overwriteFile(f.getModelPath(9), "9")
	f.finishArchiving()
}

func TestRepairFetchesFilesOnlyForModelsWithoutASegment(t *testing.T) {
	archive := new(fakeArchive)
	peer := newArchiveFixture(t, archive)
	peer.finishArchiving()
	f := newFixture(t, peer.ledger)
	f.config.Archive, f.peers = archive, []Peer{peer.fetchModel}
	f.finishArchiving()
	require.EqualValues(t, 2, f.GetRepairCount())

	f.config.Archive = new(fakeArchive)
	require.NoError(t, f.ArchiveModels(t.Context()))
	f.finishArchiving()
	require.EqualValues(t, 2+auditindex.BlockSize, f.GetRepairCount())
}
