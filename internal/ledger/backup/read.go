package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	bufferBytes = 256 << 10
	// maxRecordBytes admits a Publish record with the largest manifest.
	maxRecordBytes = 8 << 20
	batchLength    = 1000
)

// errDamaged means that a file of an unencrypted backup is wrong.
var errDamaged = errors.New("backup is damaged")

// modelReference is a version and the hash of its model.
type modelReference struct {
	studyID       uint32
	version       uint64
	hash          protocol.Hash
	publishTimeMs int64
	// position is that of the record, or 0 for a version of a snapshot.
	position uint64
}

func (r modelReference) String() string {
	return fmt.Sprintf("model of study %d, version %d", r.studyID, r.version)
}

// isSkipped reports whether a restore has skipped the version, whose model then needs no file.
func (r modelReference) isSkipped() bool { return r.hash == sha256.Sum256(nil) }

// appendModelReference appends the version that record creates, if any.
func appendModelReference(models []modelReference, record *fedfencev1.Record) []modelReference {
	model := modelReference{publishTimeMs: record.GetTimeMs(), position: record.GetPosition()}
	if create := record.GetCommand().GetCreateStudy(); create != nil {
		model.studyID = record.GetStudyId()
		copy(model.hash[:], create.GetModelHash())
	} else if publish := record.GetCommand().GetPublish(); publish != nil {
		model.studyID, model.version = publish.GetStudyId(), publish.GetParentVersion()+1
		copy(model.hash[:], publish.GetModelHash())
	} else if rollback := record.GetCommand().GetRollback(); rollback != nil {
		model.studyID, model.version = rollback.GetStudyId(), record.GetVersion()
		copy(model.hash[:], rollback.GetModelHash())
	} else {
		return models
	}
	return append(models, model)
}

func (m *Manifest) isLost(model modelReference) bool {
	return slices.Contains(m.LostModels, hex.EncodeToString(model.hash[:]))
}

func readModel(directory string, model modelReference) ([]byte, error) {
	if model.isSkipped() {
		return []byte{}, nil
	}
	path := getModelPath(directory, model.hash)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("backup lacks the %v: %w", model, err)
	}
	if sha256.Sum256(data) != model.hash {
		return nil, fmt.Errorf("%w: %s, the %v, does not match its hash", errDamaged, path, model)
	}
	return data, nil
}

// scanRecords passes all records to handle, in order and in batches, and returns
// the models that they name. A segment's hash is checked before its first record is read.
func (m *Manifest) scanRecords(ctx context.Context, directory string, startStage StartStage, handle func([]*fedfencev1.Record) error) (models []modelReference, err error) {
	advance := startStage("records", int(m.Position))
	var last *fedfencev1.Record
	for _, segment := range m.Segments {
		err := scanSegment(segment.getPath(directory), segment.Hash, func(batch []*fedfencev1.Record) error {
			for _, record := range batch {
				if record.GetPosition() != last.GetPosition()+1 && (!segment.FollowsGap || record.GetPosition() > m.Snapshot.getPosition()) {
					return fmt.Errorf("%w: position %d follows position %d", errDamaged, record.GetPosition(), last.GetPosition())
				}
				models, last = appendModelReference(models, record), record
			}
			advance(len(batch))
			return errors.Join(context.Cause(ctx), handle(batch))
		})
		if err != nil {
			return nil, err
		}
	}
	if last.GetPosition() != m.Position {
		return nil, fmt.Errorf("%w: its records end at position %d, but %s names position %d", errDamaged, last.GetPosition(), manifestName, m.Position)
	}
	if m.Snapshot == nil {
		return models, nil
	}
	versionCount := 0
	for snapshot := m.Snapshot; snapshot != nil; snapshot = snapshot.Previous {
		index, err := snapshot.loadIndex(directory)
		if err != nil {
			return nil, err
		}
		versionCount = max(versionCount, index.VersionCount)
		for _, model := range index.Models {
			models = append(models, modelReference{model.StudyID, model.Version, protocol.Hash(model.Hash), model.PublishTimeMs, 0})
		}
	}
	compareModels := func(a, b modelReference) int {
		return cmp.Or(cmp.Compare(a.studyID, b.studyID), cmp.Compare(a.version, b.version))
	}
	slices.SortFunc(models, compareModels)
	models = slices.CompactFunc(models, func(a, b modelReference) bool { return compareModels(a, b) == 0 })
	listedCount := 0
	for _, model := range models {
		if model.position <= m.Snapshot.Position {
			listedCount++
		}
	}
	m.Snapshot.UnlistedModelCount = max(versionCount-listedCount, 0)
	return models, nil
}

func (m *Manifest) listModels(ctx context.Context, directory string, startStage StartStage) ([]modelReference, error) {
	return m.scanRecords(ctx, directory, startStage, func([]*fedfencev1.Record) error { return nil })
}

// readRecord returns nil for position 0, and for one in a gap.
func (m *Manifest) readRecord(directory string, position uint64) (found *fedfencev1.Record, err error) {
	for _, segment := range slices.Backward(m.Segments) {
		if segment.FirstPosition > position {
			continue
		}
		err = scanSegment(segment.getPath(directory), segment.Hash, func(batch []*fedfencev1.Record) error {
			for _, record := range batch {
				if record.GetPosition() == position {
					found = record
				}
			}
			return nil
		})
		break
	}
	if err == nil && found.GetPosition() != position && position >= m.Snapshot.getPosition() {
		return nil, fmt.Errorf("%w: it lacks the record at position %d", errDamaged, position)
	}
	return found, err
}

func scanSegment(path, expectedHash string, handle func([]*fedfencev1.Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("backup lacks a segment: %w", err)
	}
	defer file.Close()
	digest := sha256.New()
	size, err := io.Copy(digest, file)
	if err != nil {
		return err
	}
	if hex.EncodeToString(digest.Sum(nil)) != expectedHash {
		return fmt.Errorf("%w: %s does not match its hash in %s", errDamaged, path, manifestName)
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), bufferBytes)
	for {
		var batch []*fedfencev1.Record
		for len(batch) < batchLength {
			record := new(fedfencev1.Record)
			err := protodelim.UnmarshalOptions{MaxSize: maxRecordBytes}.UnmarshalFrom(reader, record)
			if errors.Is(err, io.EOF) {
				return handle(batch)
			} else if err != nil {
				return fmt.Errorf("parse %s: %w", path, err)
			}
			batch = append(batch, record)
		}
		if err := handle(batch); err != nil {
			return err
		}
	}
}

// verifyFiles reads every file of the backup in directory, and checks it against its hash.
func verifyFiles(ctx context.Context, directory string, startStage StartStage) (*Manifest, error) {
	manifest, err := LoadManifest(directory)
	if err != nil {
		return nil, err
	}
	models, err := manifest.listModels(ctx, directory, startStage)
	if err != nil {
		return nil, err
	}
	if err := manifest.Snapshot.verifyFiles(ctx, directory); err != nil {
		return nil, err
	}
	models = slices.DeleteFunc(models, manifest.isLost)
	return manifest, forEachModel(ctx, models, startStage("models", len(models)), func(_ context.Context, model modelReference) error {
		_, err := readModel(directory, model)
		return err
	})
}
