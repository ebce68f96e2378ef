package modelstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
)

const (
	progressFormatVersion = 1
	maxProgressSizeBytes  = 64 << 20
)

// progress keeps the cost of a restart independent of the store's age. It only
// ever describes durable files, so losing it costs a rescan and nothing else.
type progress struct {
	FormatVersion int                      `json:"format_version"`
	Studies       map[uint32]studyProgress `json:"studies"`
	Scrub         scrubCursor              `json:"scrub"`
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
	// UploadedVersion and EvictedVersion are the first versions that UploadModels has yet to upload and to delete.
	UploadedVersion uint64 `json:"uploaded_version,omitempty"`
	EvictedVersion  uint64 `json:"evicted_version,omitempty"`
}

// scrubCursor is the next model to verify.
type scrubCursor struct {
	StudyID uint32 `json:"study_id"`
	Version uint64 `json:"version"`
}

func (s *Store) getProgressPath() string {
	return s.config.FS.PathJoin(s.config.Directory, "progress.json")
}

func (s *Store) loadProgress() {
	data, err := readFile(s.config.FS, s.getProgressPath(), maxProgressSizeBytes)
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
		err = s.files.WriteFile(s.getProgressPath(), data)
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
