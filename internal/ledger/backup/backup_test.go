package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func ignoreStage(string, int) func(int) { return func(int) {} }

// testLog has one entry for each letter of actors, which enrolls a patient. A hyphen is a new leader's empty entry.
type testLog struct {
	actors         string
	terms          []uint64
	committedCount uint64
}

func (l testLog) writeReplica(t *testing.T, config *node.Config, key protocol.PublicKey) {
	config.Logger = slog.New(slog.DiscardHandler)
	options := storage.Options{
		FS: vfs.Default, Directory: config.DataDirectory, Name: config.Name, Cluster: config.Cluster.ID,
		SegmentBytes: 64 << 10, GetFileID: raftlog.GetSystemFileID, Logger: config.Logger,
	}
	require.NoError(t, storage.BootstrapMember(options, config.ListLedgerMembers(), statemachine.MaxClusterVersion))
	opened, content, err := storage.Open(options)
	require.NoError(t, err)
	record := &peerv1.LogRecord{HardState: &peerv1.HardState{Term: slices.Max(l.terms), Commit: content.GetLastIndex() + l.committedCount}}
	for i, actor := range l.actors {
		entry, patient := &peerv1.LogEntry{Term: l.terms[i], Index: content.GetLastIndex() + uint64(i) + 1}, protocol.PatientID{byte(actor)}
		if record.Entries = append(record.Entries, entry); actor == '-' {
			continue
		}
		command, err := proto.Marshal(&fedfencev1.Command{Actor: string(actor), Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: patient[:], PublicKey: key}}})
		require.NoError(t, err)
		entry.Data, err = proto.Marshal(&peerv1.Batch{TimeMs: 1, Commands: [][]byte{command}})
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(opened.RunWriteTask(&core.WriteTask{Record: record}), opened.Close()))
}

func readActors(t *testing.T, directory string) (actors string) {
	manifest, err := LoadManifest(directory)
	require.NoError(t, err)
	_, err = manifest.scanRecords(t.Context(), directory, ignoreStage, func(records []*fedfencev1.Record) error {
		for _, record := range records {
			actors += record.GetCommand().GetActor()
		}
		return nil
	})
	require.NoError(t, err)
	return actors
}

func TestExtensionIsIndependentOfTheOrderOfSurvivors(t *testing.T) {
	for name, test := range map[string]struct {
		logs     [2]testLog
		expected string
	}{
		"longer stale tail":         {[2]testLog{{"axyz", []uint64{2, 2, 2, 2}, 1}, {"ab", []uint64{2, 3}, 1}}, "ab"},
		"shorter stale tail":        {[2]testLog{{"ax", []uint64{2, 2}, 1}, {"abcd", []uint64{2, 3, 3, 3}, 3}}, "abcd"},
		"later term without record": {[2]testLog{{"ax", []uint64{2, 2}, 1}, {"a-", []uint64{2, 3}, 2}}, "a"},
		"replica that is behind":    {[2]testLog{{"a", []uint64{2}, 0}, {"abc", []uint64{2, 2, 2}, 2}}, "abc"},
		"lower commit index":        {[2]testLog{{"ab", []uint64{2, 2}, 2}, {"abc", []uint64{2, 2, 2}, 0}}, "abc"},
		"commit overrides a term":   {[2]testLog{{"axy", []uint64{2, 3, 3}, 1}, {"abc", []uint64{2, 2, 2}, 2}}, "abc"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key, err := protocol.GenerateKey(protocol.Ed25519)
			require.NoError(t, err)
			survivors := nodetest.NewCluster(t, 3, 1).Ledgers
			for index, log := range test.logs {
				log.writeReplica(t, survivors[index], key.PublicKey())
			}
			for _, order := range [][]int{{0, 1, 0}, {1, 0, 1}} {
				directory := t.TempDir()
				for runIndex, index := range order {
					_, err := mergeReplica(t.Context(), directory, survivors[index], ignoreStage)
					if require.NoError(t, err, order); runIndex > 0 {
						require.Equal(t, test.expected, readActors(t, directory), order)
					}
				}
			}
		})
	}
}

func TestSurvivorWithOtherCommittedRecordsIsRefused(t *testing.T) {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	survivors, directory := nodetest.NewCluster(t, 3, 1).Ledgers, t.TempDir()
	testLog{"abc", []uint64{2, 2, 2}, 3}.writeReplica(t, survivors[0], key.PublicKey())
	testLog{"ax", []uint64{2, 3}, 2}.writeReplica(t, survivors[1], key.PublicKey())
	_, err = mergeReplica(t.Context(), directory, survivors[0], ignoreStage)
	require.NoError(t, err)
	_, err = mergeReplica(t.Context(), directory, survivors[1], ignoreStage)
	require.ErrorContains(t, err, "back up to another directory")
	require.Equal(t, "abc", readActors(t, directory))
}

// memorySource is a running cluster.
type memorySource struct {
	// source is nil, because no record is lost.
	source
	records []*fedfencev1.Record
	// models maps a version of study 1 to its model.
	models map[uint64]string
}

func (s *memorySource) exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error {
	return (&logTail{records: s.records}).exportRecords(ctx, afterPosition, handle)
}

func (s *memorySource) fetchModel(_ context.Context, model modelReference) ([]byte, error) {
	if content, found := s.models[model.version]; found {
		return []byte(content), nil
	}
	return nil, modelstore.ErrMissing
}

func (s *memorySource) addCommand(command *fedfencev1.Command) {
	s.records = append(s.records, &fedfencev1.Record{Position: uint64(len(s.records) + 1), Command: command})
}

func (s *memorySource) addVersion(version uint64, model string) protocol.Hash {
	hash := sha256.Sum256([]byte(model))
	s.addCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{StudyId: 1, ParentVersion: version - 1, ModelHash: hash[:]}}})
	return hash
}

func (s *memorySource) updateBackup(t *testing.T, directory string, cluster *protocol.Cluster) *Manifest {
	manifest, err := updateManifest(t.Context(), directory, cluster, func(m *Manifest) error { return m.addContent(t.Context(), directory, cluster, s, ignoreStage) })
	require.NoError(t, err)
	return manifest
}

func TestBackupContinuesOneOfABuildWithAnotherEncoding(t *testing.T) {
	cluster, directory, origin := nodetest.NewCluster(t, 1, 1).Description, t.TempDir(), new(memorySource)
	origin.addCommand(&fedfencev1.Command{Actor: "a"})
	manifest := origin.updateBackup(t, directory, cluster)
	manifest.LastRecordHash, manifest.ModelFileCount = fmt.Sprintf("%x", sha256.Sum256([]byte("another field order"))), nil
	require.NoError(t, manifest.writeManifest(directory))
	origin.addCommand(&fedfencev1.Command{Actor: "b"})
	origin.updateBackup(t, directory, cluster)
	require.Equal(t, "ab", readActors(t, directory))
}

func TestBackupListsOnlyModelsThatItLacksAndReplacesDeletedOnes(t *testing.T) {
	cluster, directory, origin := nodetest.NewCluster(t, 1, 1).Description, t.TempDir(), &memorySource{models: map[uint64]string{9: "shared"}}
	for version := range uint64(8) {
		origin.addVersion(version+1, "shared")
	}
	path := getModelPath(directory, origin.addVersion(9, "shared"))
	for range 2 {
		require.Empty(t, origin.updateBackup(t, directory, cluster).LostModels)
		require.NoError(t, os.Remove(path))
	}
}

func TestUnencryptedBackupReadsTheFilesOfEarlierRuns(t *testing.T) {
	cluster, directory, origin := nodetest.NewCluster(t, 1, 1).Description, t.TempDir(), &memorySource{models: map[uint64]string{1: "model"}}
	modelPath := getModelPath(directory, origin.addVersion(1, "model"))
	origin.updateBackup(t, directory, cluster)
	origin.addCommand(&fedfencev1.Command{Actor: "a"})
	require.NoError(t, errors.Join(os.WriteFile(modelPath, []byte("m0del"), fileMode), os.WriteFile(modelPath+".tmp-1", nil, fileMode)))
	manifest := origin.updateBackup(t, directory, cluster)
	_, err := verifyFiles(t.Context(), directory, ignoreStage)
	require.NoError(t, err)
	require.NoFileExists(t, modelPath+".tmp-1")

	require.NoError(t, os.WriteFile(manifest.Segments[0].getPath(directory), []byte("corrupt"), fileMode))
	require.ErrorIs(t, manifest.addContent(t.Context(), directory, cluster, origin, ignoreStage), errDamaged)
}

func TestVerificationRefusesRecordsThatARestoreCannotReplay(t *testing.T) {
	directory, origin := t.TempDir(), &memorySource{models: map[uint64]string{1: "model"}}
	origin.addVersion(1, "model") // No record creates its study.
	origin.updateBackup(t, directory, nodetest.NewCluster(t, 1, 1).Description)
	_, isReplayed, err := VerifyBackup(t.Context(), directory, "", ignoreStage)
	require.True(t, isReplayed)
	require.ErrorContains(t, err, "position 1")
}

func TestCompleteLogEndsBeforeAnUnacknowledgedVersionWithoutAModel(t *testing.T) {
	for acknowledgedPosition, expected := range map[uint64]Summary{1: {Position: 3, LostModelCount: 1}, 3: {Position: 3, LostModelCount: 1}, 4: {Position: 5, LostModelCount: 2}} {
		cluster, directory, origin := nodetest.NewCluster(t, 1, 1).Description, t.TempDir(), &memorySource{models: map[uint64]string{2: "stored"}}
		origin.addVersion(1, "lost earlier")
		origin.addVersion(2, "stored")
		origin.addCommand(&fedfencev1.Command{Actor: "a"})
		if acknowledgedPosition == 3 {
			origin.updateBackup(t, directory, cluster) // The next record begins a file.
		}
		origin.addVersion(3, "lost")
		origin.addCommand(&fedfencev1.Command{Actor: "b"})
		merged := origin.updateBackup(t, directory, cluster)
		require.NoError(t, merged.truncateAtLostModel(t.Context(), directory, cluster, acknowledgedPosition, ignoreStage))
		expected.ClusterID = cluster.ID
		require.Equal(t, expected, merged.GetSummary())
	}
}

func TestExportWithRecordsThatAnEarlierRestoreLeftOutIsAnError(t *testing.T) {
	directory, origin, previousID := t.TempDir(), new(memorySource), protocol.NewID()
	origin.addCommand(&fedfencev1.Command{Actor: "a"})
	origin.addCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_Restore{Restore: &fedfencev1.Restore{PreviousClusterId: previousID[:]}}})
	merged := origin.updateBackup(t, directory, nodetest.NewCluster(t, 1, 1).Description)
	checkExport := func(position uint64) error {
		sources := &Sources{earlierExports: []earlierExport{{"export", previousID, position}}}
		return sources.checkEarlierExports(t.Context(), merged, directory, ignoreStage)
	}
	require.NoError(t, checkExport(1))
	require.ErrorContains(t, checkExport(2), "--cluster-id "+previousID.String())
}

func TestStaleClusterFileRestoresNoTrust(t *testing.T) {
	cluster, directory, origin := nodetest.NewCluster(t, 3, 1), t.TempDir(), new(memorySource)
	stolenKey := cluster.Description.CheckpointKey
	origin.addCommand(&fedfencev1.Command{Actor: "a"})
	origin.updateBackup(t, directory, cluster.Description)
	rotation, err := provision.PrepareRotation(cluster.Directory, nil, pki.RoleLedger, "ledger-1")
	require.NoError(t, err)
	origin.addCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_RotateSecret{RotateSecret: rotation.Command}})
	manifests := []*Manifest{origin.updateBackup(t, directory, cluster.Description), origin.updateBackup(t, directory, cluster.Description)}
	testLog{"-", []uint64{2}, 0}.writeReplica(t, cluster.Ledgers[0], nil)
	extended, err := mergeReplica(t.Context(), directory, cluster.Ledgers[0], ignoreStage)
	require.NoError(t, err)
	for _, manifest := range append(manifests, extended) {
		require.Equal(t, []string{"ledger-1"}, manifest.Cluster.RevokedNodes)
		require.Equal(t, []protocol.RetiredKey{{Key: stolenKey, MaxTreeSize: 1}}, manifest.Cluster.RetiredCheckpointKeys)
		require.NotEqual(t, stolenKey, manifest.Cluster.CheckpointKey)
	}
}

func TestModelIndexFollowsSymbolicLinks(t *testing.T) {
	models, volume, studies := filepath.Join(t.TempDir(), "models"), t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(
		os.Symlink(volume, models), os.Symlink(studies, filepath.Join(volume, "studies")), os.WriteFile(filepath.Join(studies, "1-ab"), nil, fileMode)))
	paths := make(map[string][]string)
	require.NoError(t, indexModelFiles(models, paths))
	require.Equal(t, map[string][]string{"ab": {filepath.Join(models, "studies", "1-ab")}}, paths)
	require.NoError(t, os.RemoveAll(studies))
	require.ErrorContains(t, indexModelFiles(models, paths), "studies")
}

func TestObjectStoreErrorIsNotALostModel(t *testing.T) {
	stateDirectory := t.TempDir()
	state, err := statemachine.Open(statemachine.Options{Directory: stateDirectory, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer state.Close()
	models := [auditindex.BlockSize][]byte{[]byte("first")}
	require.NoError(t, state.ArchiveModels(1, 1, &models, 1))
	reference, objects := state.ListAllSegments()[0], &objectstoretest.MemoryStore{IsUnreachable: true}
	object, err := state.GetSegmentStore().ReadSegment(reference)
	require.NoError(t, errors.Join(err, os.Remove(filepath.Join(stateDirectory, "segments", reference.Hash.String()))))

	origin, model := replicaSource{state: state, objects: objects}, modelReference{studyID: 1, version: 1, hash: sha256.Sum256(models[0])}
	_, err = origin.fetchModel(t.Context(), model)
	require.Equal(t, objectstore.ErrUnreachable, err)
	objects.IsUnreachable = false
	_, err = origin.fetchModel(t.Context(), model)
	require.Equal(t, modelstore.ErrMissing, err)
	objects.Objects.Store([sha256.Size]byte(reference.Hash), object)
	data, err := origin.fetchModel(t.Context(), model)
	require.NoError(t, err)
	require.Equal(t, models[0], data)

	objects.ArchivedHash = reference.Hash
	missing := map[string]bool{fmt.Sprintf("%x", model.hash[:]): true}
	require.ErrorIs(t, copyBucketModels(t.Context(), t.TempDir(), listedStore{objects}, missing, ignoreStage), objectstore.ErrArchived)
}

// listedStore lists only its archived object.
type listedStore struct{ *objectstoretest.MemoryStore }

func (s listedStore) ListObjects(context.Context) ([][sha256.Size]byte, error) {
	return [][sha256.Size]byte{s.ArchivedHash}, nil
}

func TestSegmentDirectoryWithoutItsVolumeIsAnError(t *testing.T) {
	survivor := nodetest.NewCluster(t, 1, 1).Ledgers[0]
	testLog{"-", []uint64{2}, 0}.writeReplica(t, survivor, nil)
	path, volume := filepath.Join(survivor.DataDirectory, storage.StateDirectoryName, "segments"), filepath.Join(t.TempDir(), "volume")
	require.NoError(t, errors.Join(os.RemoveAll(path), os.Symlink(volume, path)))
	_, err := mergeReplica(t.Context(), t.TempDir(), survivor, ignoreStage)
	require.ErrorContains(t, err, path)
	require.NoError(t, os.Mkdir(volume, directoryMode))
	_, err = mergeReplica(t.Context(), t.TempDir(), survivor, ignoreStage)
	require.NoError(t, err)
}

func TestSurvivorThatEndsInAGapNarrowsIt(t *testing.T) {
	directory, origin := t.TempDir(), new(memorySource)
	for _, actor := range "abcde" {
		origin.addCommand(&fedfencev1.Command{Actor: string(actor)})
	}
	manifest := new(memorySource).updateBackup(t, directory, nodetest.NewCluster(t, 1, 1).Description)
	require.NoError(t, os.Mkdir(getSnapshotPath(directory, ""), directoryMode))
	indexHash, err := writeSnapshotFile(directory, []byte("{}"))
	require.NoError(t, err)
	manifest.Snapshot = &Snapshot{Position: 5, IndexHash: indexHash}
	require.NoError(t, manifest.writeSegment(directory, Segment{FirstPosition: 5, FollowsGap: true}, func(write func(*fedfencev1.Record) error) error { return write(origin.records[4]) }))
	for index, position := range []uint64{2, 1, 4, 4} {
		require.NoError(t, manifest.addCommittedRecords(t.Context(), directory, &memorySource{records: origin.records[:position]}, position, func(*fedfencev1.Record) {}))
		require.NoError(t, manifest.writeManifest(directory))
		require.Equal(t, []string{"abe", "abcde"}[index/2], readActors(t, directory))
	}
}

func TestSurvivorNarrowsAGapBeforeAdjacentSnapshots(t *testing.T) {
	directory, origin := t.TempDir(), new(memorySource)
	for _, actor := range "abcdefg" {
		origin.addCommand(&fedfencev1.Command{Actor: string(actor)})
	}
	manifest := new(memorySource).updateBackup(t, directory, nodetest.NewCluster(t, 1, 1).Description)
	require.NoError(t, os.Mkdir(getSnapshotPath(directory, ""), directoryMode))
	indexHash, err := writeSnapshotFile(directory, []byte("{}"))
	require.NoError(t, err)
	for _, record := range origin.records[4:] {
		manifest.Snapshot = &Snapshot{Position: record.GetPosition(), IndexHash: indexHash, Previous: manifest.Snapshot}
		require.NoError(t, manifest.writeSegment(directory, Segment{FirstPosition: record.GetPosition(), FollowsGap: true}, func(write func(*fedfencev1.Record) error) error { return write(record) }))
	}
	// The last four survivors add nothing, and must leave the record of each snapshot intact.
	for index, position := range []uint64{2, 1, 4, 4, 5, 6, 3} {
		require.NoError(t, manifest.addCommittedRecords(t.Context(), directory, &memorySource{records: origin.records[:position]}, position, func(*fedfencev1.Record) {}))
		require.NoError(t, manifest.writeManifest(directory))
		require.Equal(t, []string{"abefg", "abcdefg"}[min(index/2, 1)], readActors(t, directory))
	}
}
