package modelstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
)

const (
	progressFormatVersion = 1
	maxProgressSizeBytes  = 64 << 20
	// checksumPrefix begins the file, except in earlier releases, which ignore that field.
	checksumPrefix = `{"checksum":"`
)

// progress keeps the cost of a restart independent of the store's age. It only
// ever describes durable files, so losing it costs a rescan and nothing else.
type progress struct {
	FormatVersion int                      `json:"format_version"`
	Studies       map[uint32]studyProgress `json:"studies"`
	Scrub         scrubCursor              `json:"scrub"`
	// ObjectScrubIndex counts through the uploaded models of all studies.
	ObjectScrubIndex uint64 `json:"object_scrub_index,omitempty"`
	// ObjectStoreID names the object store whose copies Studies counts.
	ObjectStoreID string `json:"object_store_id,omitempty"`
}

type studyProgress struct {
	// InitialCleaned is set once other candidates for version 0 are deleted.
	InitialCleaned bool `json:"initial_cleaned"`
	// CleanedRound is the round through which unpublished candidates are deleted.
	CleanedRound uint64 `json:"cleaned_round"`
	// NextVersion is the first version whose model was not yet found present.
	NextVersion uint64 `json:"next_version"`
	// ArchivedVersion is the last version whose file ArchiveModels has deleted.
	ArchivedVersion uint64 `json:"archived_version,omitempty"`
	// SkippedBlocks are the first versions of the earlier blocks that keep their files because of lost history.
	SkippedBlocks versionSet `json:"skipped_blocks,omitempty"`
	// UploadedVersion and EvictedVersion are the first versions that UploadModels has yet to upload and to delete.
	UploadedVersion uint64 `json:"encrypted_version,omitempty"`
	EvictedVersion  uint64 `json:"evicted_version,omitempty"`
	// MissingVersions were found without a copy, and LostVersions are those of them that no source had.
	MissingVersions versionSet `json:"missing_versions,omitempty"`
	LostVersions    versionSet `json:"lost_versions,omitempty"`
	// AcceptedVersions had an accepted loss when the peers last answered that they lack them.
	AcceptedVersions versionSet `json:"accepted_versions,omitempty"`
	// RetriedUploads are versions before UploadedVersion that need another upload.
	RetriedUploads versionSet `json:"retried_uploads,omitempty"`
}

// skipEvicted returns the first version from number on that UploadModels has not deleted after verifying its object.
func (p studyProgress) skipEvicted(number uint64) uint64 {
	next := max(number, p.EvictedVersion)
	if index, _ := slices.BinarySearch(p.RetriedUploads, number); index < len(p.RetriedUploads) {
		return min(next, p.RetriedUploads[index])
	}
	return next
}

// versionSet is sorted and immutable.
type versionSet []uint64

func (v versionSet) hasVersion(number uint64) bool {
	_, found := slices.BinarySearch(v, number)
	return found
}

// setVersion returns a set that has number if and only if isMember.
func (v versionSet) setVersion(number uint64, isMember bool) versionSet {
	switch index, found := slices.BinarySearch(v, number); {
	case found == isMember:
		return v
	case found:
		return slices.Concat(v[:index], v[index+1:])
	default:
		return slices.Concat(v[:index], versionSet{number}, v[index:])
	}
}

// scrubCursor is the next model to verify.
type scrubCursor struct {
	StudyID uint32 `json:"study_id"`
	Version uint64 `json:"version"`
}

func (s *Store) getProgressPath() string {
	return s.config.FS.PathJoin(s.config.Directory, "progress.json")
}

// addChecksum returns a JSON object with fields, which end with the closing brace, and their checksum.
func addChecksum(fields []byte) []byte {
	return fmt.Appendf(nil, `%s%08x",%s`, checksumPrefix, crc32.ChecksumIEEE(fields), fields)
}

func verifyChecksum(data []byte) error {
	if _, fields, _ := bytes.Cut(data, []byte(",")); bytes.HasPrefix(data, []byte(checksumPrefix)) && !bytes.Equal(data, addChecksum(fields)) {
		return errors.New("the content does not match its checksum")
	}
	return nil
}

func (s *Store) loadProgress() {
	data, err := readFile(s.config.FS, s.getProgressPath(), maxProgressSizeBytes)
	if err == nil {
		err = verifyChecksum(data)
	}
	if err == nil {
		err = json.Unmarshal(data, &s.progress)
	}
	if err == nil && s.progress.FormatVersion == progressFormatVersion && s.progress.Studies != nil {
		return
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("progress file is unusable: rescanning all models",
			"path", s.getProgressPath(), "format_version", s.progress.FormatVersion, "error", err)
	}
	s.progress = progress{FormatVersion: progressFormatVersion, Studies: make(map[uint32]studyProgress)}
}

// SaveProgress records where cleanup, repair and scrub resume after a restart.
func (s *Store) SaveProgress() error {
	s.mutex.Lock()
	data, err := json.Marshal(s.progress)
	s.mutex.Unlock()
	if err == nil {
		err = s.files.WriteFile(s.getProgressPath(), addChecksum(data[1:]))
	}
	if err != nil {
		return fmt.Errorf("save model store progress: %w", err)
	}
	return nil
}

func (s *Store) getProgress(studyID uint32) studyProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress.Studies[studyID]
}

func (s *Store) updateProgress(studyID uint32, update func(*studyProgress)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value := s.progress.Studies[studyID]
	update(&value)
	s.progress.Studies[studyID] = value
}
