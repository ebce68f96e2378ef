package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// encryptedRun adds a running cluster's content to a backup in the format of the log archive.
type encryptedRun struct {
	*backupIndex
	directory    string
	writer       *logarchive.Writer
	origin       clusterSource
	startStage   StartStage
	damagedCount atomic.Int64

	// modelMutex guards storedModels and LostModels.
	modelMutex   sync.Mutex
	storedModels map[protocol.Hash]bool
}

// UpdateEncryptedBackup brings the backup in directory, which may be missing or empty, to a
// position at or after every write acknowledged before the call. auditor must have that role.
func UpdateEncryptedBackup(ctx context.Context, directory, clusterDirectory string, auditor *client.Client, startStage StartStage) (Summary, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	r, cluster := &encryptedRun{directory: directory, startStage: startStage}, auditor.Cluster()
	if r.backupIndex, err = loadBackupIndex(directory, cluster.ID); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Summary{}, err
	}
	r.origin = clusterSource{auditor: auditor, lostSegments: r.getLastSnapshot().LostSegments}
	for _, model := range r.LostModels {
		r.origin.lostModels = append(r.origin.lostModels, hex.EncodeToString(model.Hash))
	}
	if r.writer, err = openWriter(ctx, directory, auditor); err != nil {
		return Summary{}, err
	}
	info, err := auditor.GetClusterInfo(ctx)
	if err == nil {
		err = cmp.Or(r.writer.WriteCluster(ctx, cluster), r.addContent(ctx))
	}
	if err == nil {
		err = r.writer.WriteHeartbeat(ctx, logarchive.Heartbeat{Position: r.Position, TimeMs: max(info.GetTimeMs(), r.TimeMs), WallTimeMs: time.Now().UnixMilli()})
	}
	if err != nil {
		return Summary{}, err
	}
	snapshot := r.getLastSnapshot()
	r.LostModelCount, r.LostSegmentCount = len(r.LostModels)+snapshot.UnlistedModelCount, len(snapshot.LostSegments)
	r.ModelObjectCount, r.ModelSetID, r.ClusterDirectory = len(r.storedModels), identifyModelSet(r.storedModels), clusterDirectory
	summary := r.Summary
	summary.DamagedFileCount = int(r.damagedCount.Load())
	return summary, jsonfile.WriteValue(getIndexPath(directory, cluster.ID), r.backupIndex, fileMode)
}

// openWriter admits the backups of other clusters in directory only if they have the same root, as a predecessor's has.
func openWriter(ctx context.Context, directory string, auditor *client.Client) (*logarchive.Writer, error) {
	encodedKey, err := auditor.GetArchiveKey(ctx)
	if err != nil {
		return nil, err
	}
	backend := objectstore.NewDirectory(directory)
	key, keyErr := archivekey.ParsePublicKey(encodedKey)
	clusters, listErr := logarchive.ListClusters(ctx, backend)
	if err := cmp.Or(keyErr, listErr); err != nil {
		return nil, err
	}
	for _, cluster := range clusters {
		if _, err := logarchive.New(backend, cluster).OpenBackupWriter(ctx, key); errors.Is(err, logarchive.ErrWrongKind) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%s is a backup of cluster %v: name another directory: %w", directory, cluster, err)
		}
	}
	return logarchive.New(backend, auditor.Cluster().ID).OpenBackupWriter(ctx, key)
}

func (r *encryptedRun) addContent(ctx context.Context) error {
	if err := cmp.Or(removeTemporaryFiles(r.getClusterPath()), checkObjects(ctx, r.writer.Archive, r.startStage, r.quarantineObject)); err != nil {
		return err
	}
	ranges, err := r.writer.ListRanges(ctx)
	if err == nil {
		r.storedModels, err = r.writer.ListModels(ctx)
	}
	if err != nil {
		return err
	}
	isOutdated, err := r.isSnapshotOutdated(ctx)
	if err != nil {
		return err
	}
	// The export begins with the backup's last record, which shows that both have one ledger.
	afterPosition := max(r.Position, 1) - 1
	if afterPosition > 0 && (isOutdated || r.findEnd(ranges) < r.Position || identifyModelSet(r.storedModels) != r.ModelSetID) {
		if err := r.checkLastRecord(ctx); err != nil {
			return err
		}
		afterPosition = 0
	}
	var lostModels []modelReference
	for _, model := range r.LostModels {
		lostModels = append(lostModels, modelReference{studyID: model.StudyID, version: model.Version, hash: protocol.Hash(model.Hash)})
	}
	switch err = r.addRecords(ctx, afterPosition, ranges); {
	case errors.Is(err, errRecordsLost):
		err = r.addSnapshot(ctx)
	case err == nil && afterPosition == 0:
		r.Snapshots = nil
	}
	if err != nil {
		return err
	}
	return r.addModels(ctx, lostModels)
}

// addRecords exports the records after afterPosition. It writes their models, and those records that are in none of ranges.
func (r *encryptedRun) addRecords(ctx context.Context, afterPosition uint64, ranges []logarchive.Range) error {
	var pack logarchive.Batch
	var packBytes int
	var models []modelReference
	var last *fedfencev1.Record
	flushPack := func() error {
		err := r.addModels(ctx, models)
		if err == nil && len(pack.Records) > 0 {
			err = r.writer.WritePack(ctx, pack)
		}
		pack, packBytes, models = logarchive.Batch{}, 0, nil
		return err
	}
	advance, errDiverged := r.startStage("records", -1), newDivergenceError(r.directory, r.Position)
	err := r.origin.exportRecords(ctx, afterPosition, func(record *fedfencev1.Record) error {
		position := record.GetPosition()
		if advance(1); position == r.Position && identifyRecord(record) != r.LastRecordID {
			return errDiverged
		}
		models, last = appendModelReference(models, record), record
		for len(ranges) > 0 && ranges[0].Last < position {
			ranges = ranges[1:]
		}
		isStored := len(ranges) > 0 && ranges[0].First <= position
		if !isStored {
			data, err := proto.Marshal(record)
			if err != nil {
				return err
			}
			pack.First, pack.Records, packBytes = cmp.Or(pack.First, position), append(pack.Records, data), packBytes+len(data)
		}
		if packBytes >= logarchive.PackBytes || isStored && packBytes > 0 {
			return flushPack()
		}
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errRecordsLost):
		return err
	case last.GetPosition() > r.Position:
		r.setLastRecord(last)
	case last.GetPosition() < r.Position && err == nil:
		return errDiverged
	}
	return cmp.Or(flushPack(), err)
}

func (r *encryptedRun) setLastRecord(record *fedfencev1.Record) {
	r.Position, r.TimeMs, r.LastRecordID = record.GetPosition(), record.GetTimeMs(), identifyRecord(record)
}

// addModels copies those of models that have no object, and lists as lost those that the cluster lacks.
func (r *encryptedRun) addModels(ctx context.Context, models []modelReference) error {
	models = slices.DeleteFunc(models, func(model modelReference) bool { return r.storedModels[model.hash] || model.isSkipped() })
	err := forEachModel(ctx, models, func(int) {}, func(ctx context.Context, model modelReference) error {
		data, err := r.origin.fetchModel(ctx, model)
		isLost := errors.Is(err, modelstore.ErrMissing)
		switch {
		case isLost:
			err = r.writer.MarkModelLost(ctx, model.hash)
		case err != nil:
			return fmt.Errorf("fetch %v: %w", model, err)
		case sha256.Sum256(data) != model.hash:
			return fmt.Errorf("fetched %v does not match the hash in its record", model)
		default:
			err = r.writer.WriteModel(ctx, data)
		}
		r.modelMutex.Lock()
		defer r.modelMutex.Unlock()
		if !isLost {
			r.storedModels[model.hash] = true
		} else if !slices.ContainsFunc(r.LostModels, func(lost indexedModel) bool { return protocol.Hash(lost.Hash) == model.hash }) {
			r.LostModels = append(r.LostModels, indexedModel{model.studyID, model.version, model.hash[:], model.publishTimeMs})
		}
		return err
	})
	r.LostModels = slices.DeleteFunc(r.LostModels, func(lost indexedModel) bool { return r.storedModels[protocol.Hash(lost.Hash)] })
	return err
}
