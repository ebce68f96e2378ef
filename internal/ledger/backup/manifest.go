// Package backup copies a running cluster to a directory, and builds a new cluster from whatever remains of a lost one.
//
// A backup is encrypted, in the format of package logarchive. A restore first merges its sources into a temporary
// directory of the unencrypted format below. That is also the format of the backups of a cluster without a root key.
//
//	manifest.json            what the backup holds, with the hash of each segment
//	records/FIRST-POSITION   a segment: length-delimited fedfence.v1.Record messages
//	records/FIRST-TERM-INDEX a tail: a segment of records that a stopped replica did not know to be committed
//	models/HH/HASH           a safetensors file, named after its SHA-256
//	candidates/              models of survivors that no record names yet
//	snapshot/HASH            the files of a Snapshot, if the source had lost records
//
// Records never change, so any prefix of them is a consistent state, and a later
// run only adds files. It replaces the manifest last: a run that is interrupted
// leaves the previous backup intact.
package backup

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// Version 2 added tails, snapshots and ModelFileCount to version 1.
	formatVersion       = 2
	manifestName        = "manifest.json"
	recordDirectoryName = "records"
	// Records link patients to studies, so only the owner may read a backup.
	fileMode      = 0o600
	directoryMode = 0o700
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// Cluster is the public description of the source. It verifies that cluster's receipts.
	Cluster *protocol.Cluster `json:"cluster"`
	// Position, TimeMs and LastRecordHash are those of the last record. Only version 1 used the hash.
	Position       uint64    `json:"position"`
	TimeMs         int64     `json:"time_ms"`
	LastRecordHash string    `json:"last_record_sha256"`
	Segments       []Segment `json:"segments"`
	// LostModels are the hashes of published models of which no replica had an intact copy.
	LostModels []string  `json:"lost_models,omitempty"`
	Snapshot   *Snapshot `json:"snapshot,omitempty"`
	// ModelFileCount is ignored. Earlier releases write it, and would trust an outdated one.
	ModelFileCount *int `json:"model_file_count,omitempty"`
	// DetachmentPosition is that of the last record that detached the log archive, as of rescanRecords.
	DetachmentPosition uint64 `json:"detachment_position,omitempty"`
}

// Segment is a file with the records from FirstPosition.
type Segment struct {
	FirstPosition uint64 `json:"first_position"`
	Hash          string `json:"sha256"`
	// FollowsGap is set for the record at the position of a snapshot, before which records are absent.
	FollowsGap bool `json:"follows_gap,omitempty"`
	// LastEntry is set for a tail, which is the last segment. It ends the Raft log that had the records.
	LastEntry *EntryID `json:"last_entry,omitempty"`
}

// StartStage announces a stage of totalCount steps, or of an unknown number if
// that is -1. Its result receives completed steps, and is safe for concurrent use.
type StartStage func(description string, totalCount int) (advance func(count int))

func (s Segment) getPath(directory string) string {
	name := fmt.Sprintf("%020d", s.FirstPosition)
	if s.LastEntry != nil {
		name += fmt.Sprintf("-%d-%d", s.LastEntry.Term, s.LastEntry.Index)
	}
	return filepath.Join(directory, recordDirectoryName, name)
}

func getModelPath(directory string, hash protocol.Hash) string {
	name := hex.EncodeToString(hash[:])
	return filepath.Join(directory, "models", name[:2], name)
}

// LoadManifest reads the manifest of a backup directory.
func LoadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestName)
	manifest := new(Manifest)
	if err := jsonfile.ReadValue(path, formatVersion, manifest, 1); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no complete backup: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	if manifest.Cluster == nil {
		return nil, fmt.Errorf("%s names no cluster", path)
	}
	return manifest, nil
}

func (m *Manifest) writeManifest(directory string) error {
	m.FormatVersion, m.ModelFileCount = formatVersion, nil
	return jsonfile.WriteValue(filepath.Join(directory, manifestName), m, fileMode)
}

// GetSummary describes the backup.
func (m *Manifest) GetSummary() Summary {
	return Summary{ClusterID: m.Cluster.ID, Position: m.Position, TimeMs: m.TimeMs, LostModelCount: m.CountLostModels(), LostSegmentCount: m.CountLostSegments()}
}
