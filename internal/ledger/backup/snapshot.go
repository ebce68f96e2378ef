package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// errRecordsLost means that a source has no copy of a segment with records that it was to export.
var errRecordsLost = errors.New("a segment of records is lost")

// Snapshot is the ledger's state at Position. A backup has one only if its source had lost earlier records, so that no replay can reach that state.
type Snapshot struct {
	Position uint64 `json:"position"`
	// StateHash names the output of statemachine.Ledger.ExportCheckpoint, and IndexHash a snapshotIndex.
	StateHash string `json:"state_sha256"`
	IndexHash string `json:"index_sha256"`
	// LostSegments are those of the state that no source had.
	LostSegments []segment.Reference `json:"lost_segments,omitempty"`
	// UnlistedModelCount is the number of the state's versions whose model hashes the backup lacks. Manifest.scanRecords sets it.
	UnlistedModelCount int `json:"unlisted_model_count,omitempty"`
	// Previous is the snapshot before the gap, if any. Its state may have rows of LostSegments.
	Previous *Snapshot `json:"previous,omitempty"`
}

// snapshotIndex has what a scan of the missing records would have found.
type snapshotIndex struct {
	Segments       []segment.Reference         `json:"segments"`
	Models         []indexedModel              `json:"models"`
	RevokedNames   []string                    `json:"revoked_nodes"`
	CheckpointKeys []*fedfencev1.CheckpointKey `json:"checkpoint_keys"`
	ArchiveKeys    []*fedfencev1.ArchiveKey    `json:"archive_keys"`
	// VersionCount includes the versions that Models omits.
	VersionCount int `json:"version_count"`
}

type indexedModel struct {
	StudyID       uint32 `json:"study_id"`
	Version       uint64 `json:"version"`
	Hash          []byte `json:"hash"`
	PublishTimeMs int64  `json:"time_ms"`
}

// segmentSource returns a verified segment of the state. Its error wraps fs.ErrNotExist if it has no intact copy.
type segmentSource func(context.Context, segment.Reference) ([]byte, error)

func getSnapshotPath(directory, name string) string {
	return filepath.Join(directory, "snapshot", name)
}

func writeSnapshotFile(directory string, data []byte) (hash string, err error) {
	hash = fmt.Sprintf("%x", sha256.Sum256(data))
	return hash, durable.WriteFile(getSnapshotPath(directory, hash), data, fileMode)
}

func readSnapshotFile(directory, hash string) ([]byte, error) {
	path := getSnapshotPath(directory, hash)
	data, err := os.ReadFile(path)
	if err == nil && fmt.Sprintf("%x", sha256.Sum256(data)) != hash {
		return nil, fmt.Errorf("%w: %s does not match its hash", errDamaged, path)
	}
	return data, err
}

func hashFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return hex.EncodeToString(digest.Sum(nil)), err
}

// CountLostSegments returns the number of segments of records, manifests, versions and rounds that the backup lacks.
func (m *Manifest) CountLostSegments() int {
	if m.Snapshot == nil {
		return 0
	}
	return len(m.Snapshot.LostSegments)
}

// CountLostModels returns the number of published models that the backup lacks, including those whose hashes are lost.
func (m *Manifest) CountLostModels() int {
	if m.Snapshot == nil {
		return len(m.LostModels)
	}
	return len(m.LostModels) + m.Snapshot.UnlistedModelCount
}

// readPrefix returns the part of the backup that precedes the gap before m.Snapshot, which must not be nil.
func (m *Manifest) readPrefix(directory string) (*Manifest, error) {
	prefix := &Manifest{Cluster: m.Cluster, Snapshot: m.Snapshot.Previous}
	prefix.Segments = slices.DeleteFunc(slices.Clone(m.Segments), func(s Segment) bool { return s.FirstPosition >= m.Snapshot.Position })
	if len(prefix.Segments) == 0 {
		return prefix, nil
	}
	last := prefix.Segments[len(prefix.Segments)-1]
	prefix.Position = last.FirstPosition - 1
	return prefix, scanSegment(last.getPath(directory), last.Hash, func(batch []*fedfencev1.Record) error {
		prefix.Position += uint64(len(batch))
		return nil
	})
}

// getPosition returns 0 for nil.
func (s *Snapshot) getPosition() uint64 {
	if s == nil {
		return 0
	}
	return s.Position
}

// selectLaterRecords returns handle for only the records after the snapshot, which may be nil.
func (s *Snapshot) selectLaterRecords(handle func([]*fedfencev1.Record) error) func([]*fedfencev1.Record) error {
	return func(records []*fedfencev1.Record) error {
		return handle(slices.DeleteFunc(records, func(record *fedfencev1.Record) bool { return record.GetPosition() <= s.getPosition() }))
	}
}

// loadIndex returns an empty index for nil.
func (s *Snapshot) loadIndex(directory string) (index snapshotIndex, err error) {
	if s == nil {
		return index, nil
	}
	data, err := readSnapshotFile(directory, s.IndexHash)
	if err == nil {
		err = json.Unmarshal(data, &index)
	}
	return index, err
}

func (s *Snapshot) verifyState(directory string) (path string, err error) {
	path = getSnapshotPath(directory, s.StateHash)
	hash, err := hashFile(path)
	if err == nil && hash != s.StateHash {
		return "", fmt.Errorf("%w: %s does not match its hash", errDamaged, path)
	}
	return path, err
}

// forEachSegment passes each segment that is not lost to handle, verified.
func (s *Snapshot) forEachSegment(ctx context.Context, directory string, handle func(segment.Reference, []byte) error) error {
	index, err := s.loadIndex(directory)
	for _, reference := range index.Segments {
		if err = cmp.Or(err, context.Cause(ctx)); err != nil || slices.Contains(s.LostSegments, reference) {
			continue
		}
		var data []byte
		if data, err = readSnapshotFile(directory, reference.Hash.String()); err == nil {
			err = handle(reference, data)
		}
	}
	return err
}

// verifyFiles accepts nil.
func (s *Snapshot) verifyFiles(ctx context.Context, directory string) error {
	if s == nil {
		return nil
	}
	_, err := s.verifyState(directory)
	return cmp.Or(err, s.forEachSegment(ctx, directory, func(segment.Reference, []byte) error { return nil }), s.Previous.verifyFiles(ctx, directory))
}

func (s *Snapshot) importState(directory string, state *statemachine.Ledger) error {
	path, err := s.verifyState(directory)
	if err != nil {
		return err
	}
	return state.ImportCheckpoint(path)
}

// runWithState calls run with an empty, temporary ledger in the locked backup directory.
func runWithState(directory string, cluster *protocol.Cluster, run func(*statemachine.Ledger) error) error {
	stateDirectory := filepath.Join(directory, replicaCopyName, "rebuilt")
	state, err := openState(stateDirectory, cluster)
	if err == nil {
		err = errors.Join(run(state), state.Close())
	}
	err = errors.Join(err, os.RemoveAll(stateDirectory))
	_ = os.Remove(filepath.Dir(stateDirectory)) // It stays while mergeReplica uses it.
	return err
}
