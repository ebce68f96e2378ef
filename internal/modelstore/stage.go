package modelstore

import (
	"crypto/sha256"
	"fmt"
)

// StageModel makes a candidate of an open round durable. For an ended round it
// accepts only the published model, which a replica outside the first majority
// may receive late.
func (s *Store) StageModel(studyID uint32, round uint64, model []byte) error {
	hash := sha256.Sum256(model)
	path := s.getRoundPath(studyID, round, hash[:])
	err := s.storeModel(path, model, func() error {
		study := s.findStudy(studyID)
		if round > study.GetLastRound().GetNumber() {
			return ErrRoundNotOpened
		}
		if round > getLastEndedRound(study) {
			// After a crash the ledger may replay rounds that were already cleaned.
			if round <= s.progress.Studies[studyID].CleanedRound {
				return ErrRoundEnded
			}
			return nil
		}
		if round == 0 {
			return ErrRoundEnded
		}
		publishedPath, err := s.getPublishedPath(studyID, round)
		if err == nil && publishedPath != path {
			return ErrRoundEnded
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("stage model for study %d, round %d: %w", studyID, round, err)
	}
	return nil
}

// PrepareDirectories creates the directories of open rounds. StageModel would
// otherwise do so, with up to four more fsyncs while the publication waits.
func (s *Store) PrepareDirectories() error {
	if s.config.CheckDiskSpace(0) != nil {
		return nil //nolint:nilerr // StageModel reports a full disk.
	}
	for _, study := range s.config.Ledger.ListStudies() {
		if round := study.GetLastRound().GetNumber(); round > getLastEndedRound(study) {
			if err := s.files.createDirectory(s.getRoundDirectory(study.GetId(), round)); err != nil {
				return fmt.Errorf("create directory for study %d, round %d: %w", study.GetId(), round, err)
			}
		}
	}
	return nil
}

// StageInitialModel makes a candidate for version 0 of the named study durable.
func (s *Store) StageInitialModel(studyName string, model []byte) error {
	hash := sha256.Sum256(model)
	name := formatInitialName(studyName, hash[:])
	path := s.config.FS.PathJoin(s.getInitialDirectory(), name)
	err := s.storeModel(path, model, func() error {
		delete(s.inheritedInitial, name)
		for _, study := range s.config.Ledger.ListStudies() {
			if study.GetName() != studyName {
				continue
			}
			committed, err := s.getCommittedModel(study.GetId(), 0)
			if err == nil && committed.path != path {
				return ErrStudyExists
			}
			return err
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("stage initial model for study %.80q: %w", studyName, err)
	}
	return nil
}
