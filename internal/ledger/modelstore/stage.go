package modelstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// StageModel makes a candidate of an open round durable. For an ended round it
// accepts only the published model, which a replica outside the first majority
// may receive late.
func (s *Store) StageModel(studyID uint32, round uint64, model []byte) error {
	return s.StageModelWithManifest(studyID, round, model, nil)
}

// StageModelWithManifest is StageModel for a candidate that DeleteObsoleteCandidates may delete.
func (s *Store) StageModelWithManifest(studyID uint32, round uint64, model, manifest []byte) error {
	hash := sha256.Sum256(model)
	path := s.getRoundPath(studyID, round, hash[:])
	s.registerCandidate(roundKey{studyID, round}, path, manifest)
	err := s.storeModel(path, model, func() error {
		if err := s.admitCandidate(studyID, round); !errors.Is(err, ErrRoundEnded) || round == 0 || round > getLastEndedRound(s.findStudy(studyID)) {
			return err
		}
		published, err := s.getPublishedModel(studyID, round)
		if err == nil && published.path != path {
			return ErrRoundEnded
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("stage model for study %d, round %d: %w", studyID, round, err)
	}
	return nil
}

func checkRoundIsOpen(study *fedfencev1.Study, round uint64) error {
	switch {
	case round > study.GetLastRound().GetNumber():
		return ErrRoundNotOpened
	case round <= getLastEndedRound(study):
		return ErrRoundEnded
	}
	return nil
}

// admitCandidate requires s.mutex.
func (s *Store) admitCandidate(studyID uint32, round uint64) error {
	err := checkRoundIsOpen(s.findStudy(studyID), round)
	// After a crash the ledger may replay rounds that were already cleaned.
	if err == nil && round <= s.progress.Studies[studyID].CleanedRound {
		return ErrRoundEnded
	}
	return err
}

// PrepareDirectories creates the directories of open rounds. StageModel would
// otherwise do so, with up to four more fsyncs while the publication waits.
func (s *Store) PrepareDirectories() error {
	if s.config.CheckDiskSpace(0) != nil {
		return nil //nolint:nilerr // StageModel reports a full disk.
	}
	for _, study := range s.config.Ledger.ListStudies() {
		if round := study.GetLastRound().GetNumber(); round > getLastEndedRound(study) {
			if err := s.files.CreateDirectory(s.getRoundDirectory(study.GetId(), round)); err != nil {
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

// ReadCandidate returns a staged model for the log archive, which must keep it unreadable until its record commits.
func (s *Store) ReadCandidate(ctx context.Context, request *fedfencev1.UploadCandidateRequest) ([]byte, error) {
	version := &fedfencev1.Version{StudyId: request.GetStudyId(), Round: request.GetRound(), ModelHash: request.GetModelHash()}
	if name := request.GetStudyName(); name != "" {
		return s.readStoredModel(committedModel{version, s.config.FS.PathJoin(s.getInitialDirectory(), formatInitialName(name, request.GetModelHash()))})
	}
	study := s.findStudy(request.GetStudyId())
	if err := checkRoundIsOpen(study, request.GetRound()); err != nil {
		return nil, err
	}
	version.Number, version.Charge = study.GetLastRound().GetParentVersion()+1, tensor.NewRoundFormat(study).Charge
	model, err := s.readStoredModel(s.locateModel(study, version))
	if !errors.Is(err, ErrMissing) {
		return model, err
	}
	return DeriveModel(s.config.FS, s.config.Directory, study, version, func() ([]byte, error) {
		parent, _, err := s.ReadModel(ctx, study.GetId(), version.GetNumber()-1)
		return parent, err
	})
}
