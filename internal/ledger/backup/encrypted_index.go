package backup

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"path/filepath"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	indexName          = "backup.json"
	indexFormatVersion = 1
	stateChunkBytes    = 64 << 20
)

// Summary describes what a backup, or the sources of a restore, hold.
type Summary struct {
	ClusterID protocol.ClusterID `json:"cluster_id"`
	// Position and TimeMs are those of the last record.
	Position uint64 `json:"position"`
	TimeMs   int64  `json:"time_ms"`
	// LostModelCount includes the models whose hashes are lost.
	LostModelCount   int `json:"lost_model_count"`
	LostSegmentCount int `json:"lost_segment_count"`
	// DamagedFileCount is the number of corrupt files that a run of an encrypted backup has set aside.
	DamagedFileCount int `json:"damaged_file_count,omitempty"`
}

// backupIndex is the unencrypted file from which a run without the private key continues an encrypted backup. It names no patient.
type backupIndex struct {
	FormatVersion int `json:"format_version"`
	Summary
	// LastRecordID is the result of identifyRecord for the record at Position.
	LastRecordID     string `json:"last_record_id"`
	ModelObjectCount int    `json:"model_object_count"`
	// ModelSetID is the result of identifyModelSet. The objects of an interrupted run can hide a deletion from the count.
	ModelSetID string              `json:"model_set_id"`
	LostModels []indexedModel      `json:"lost_models,omitempty"`
	Snapshots  []encryptedSnapshot `json:"snapshots,omitempty"`
	// ClusterDirectory is that of the last run. A restore looks for the root file there.
	ClusterDirectory string `json:"cluster_directory"`
}

// encryptedSnapshot names the objects of a Snapshot.
type encryptedSnapshot struct {
	Position           uint64              `json:"position"`
	StateChunks        []string            `json:"state_chunks"`
	Segments           []segment.Reference `json:"segments"`
	LostSegments       []segment.Reference `json:"lost_segments"`
	UnlistedModelCount int                 `json:"unlisted_model_count"`
}

func getSnapshotObjectName(hash string) string { return "snapshots/" + hash }

func getIndexPath(directory string, cluster protocol.ClusterID) string {
	return filepath.Join(directory, cluster.String(), indexName)
}

func loadBackupIndex(directory string, cluster protocol.ClusterID) (*backupIndex, error) {
	index := &backupIndex{FormatVersion: indexFormatVersion, Summary: Summary{ClusterID: cluster}}
	return index, jsonfile.ReadValue(getIndexPath(directory, cluster), indexFormatVersion, index)
}

// identifyRecord hashes only fields that every build knows, because the encoding of a record depends on the build.
func identifyRecord(record *fedfencev1.Record) string {
	command := record.GetCommand()
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendln(nil, record.GetPosition(), record.GetTimeMs(), command.GetRequestId(), command.GetEnroll().GetPublicKey(),
		command.GetGrant().GetSignature(), command.GetRevocation().GetSignature(), command.GetKeyAuthorization().GetSignature())))
}

// identifyModelSet returns the XOR of the hashes, which detects accidents and needs no order.
func identifyModelSet(models map[protocol.Hash]bool) string {
	var sum protocol.Hash
	for hash := range models {
		subtle.XORBytes(sum[:], sum[:], hash[:])
	}
	return fmt.Sprintf("%x", sum[:])
}

func (index *backupIndex) getLastSnapshot() encryptedSnapshot {
	if len(index.Snapshots) == 0 {
		return encryptedSnapshot{}
	}
	return index.Snapshots[len(index.Snapshots)-1]
}

// findEnd returns the last position that the packs in ranges reach from the last snapshot.
func (index *backupIndex) findEnd(ranges []logarchive.Range) uint64 {
	return logarchive.FindEnd(ranges, index.getLastSnapshot().Position)
}

func (s encryptedSnapshot) listHashes() []string {
	hashes := append([]string(nil), s.StateChunks...)
	for _, reference := range s.Segments {
		hashes = append(hashes, reference.Hash.String())
	}
	return hashes
}
