package modelstore

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// retriesPerStudy bounds the requests of one RetryMissingModels.
const retriesPerStudy = 4

// ErrWrongModel means that a file does not have the hash of its version.
var ErrWrongModel = errors.New("data does not match the hash of the version")

func (s *Store) setMissing(model committedModel, isMissing bool) {
	s.updateProgress(model.version.GetStudyId(), func(p *studyProgress) {
		if p.MissingVersions = p.MissingVersions.setVersion(model.version.GetNumber(), isMissing); !isMissing {
			p.LostVersions = p.LostVersions.setVersion(model.version.GetNumber(), false)
			p.AcceptedVersions = p.AcceptedVersions.setVersion(model.version.GetNumber(), false)
		}
	})
}

func (s *Store) setLost(model committedModel) {
	studyID, number := model.version.GetStudyId(), model.version.GetNumber()
	if !s.IsLost(studyID, number) {
		s.config.Logger.Error("no replica has an intact copy of a model: run 'fedfence backup repair'", "path", model.path)
	}
	s.updateProgress(studyID, func(p *studyProgress) {
		p.MissingVersions, p.LostVersions = p.MissingVersions.setVersion(number, true), p.LostVersions.setVersion(number, true)
	})
}

// IsLost reports whether ListLostModels has a version.
func (s *Store) IsLost(studyID uint32, version uint64) bool {
	return s.isLostIn(s.getProgress(studyID), studyID, version)
}

// isLostIn ignores the answers from the time of an acceptance that has ended, because a peer has had a copy since.
func (s *Store) isLostIn(cursor studyProgress, studyID uint32, version uint64) bool {
	return cursor.LostVersions.hasVersion(version) && (!cursor.AcceptedVersions.hasVersion(version) || s.isLossAccepted(studyID, version))
}

func (s *Store) isLossAccepted(studyID uint32, version uint64) bool {
	return s.config.IsLossAccepted != nil && s.config.IsLossAccepted(studyID, version)
}

// ListLostModels returns the models that no source had at the last attempt that all answered.
func (s *Store) ListLostModels() (models []*fedfencev1.LostModel) {
	_, models = s.DescribeMissingModels(s.config.Ledger.ListStudies())
	return models
}

// ListBacklogs maps the ID of each study whose older models RepairNewVersions has yet to cover to the first such version.
func (s *Store) ListBacklogs() map[uint32]uint64 {
	firstVersions := make(map[uint32]uint64)
	for _, study := range s.config.Ledger.ListStudies() {
		if next := s.getProgress(study.GetId()).NextVersion; next < study.GetHeadVersion() {
			firstVersions[study.GetId()] = next
		}
	}
	return firstVersions
}

// CountMissingModels returns an upper bound of the models that need a file and have none, lost ones included.
// It is exact for a backlog of at most repairPageSize versions.
func (s *Store) CountMissingModels() (missingCount uint64) {
	missingCount, _ = s.DescribeMissingModels(s.config.Ledger.ListStudies())
	return missingCount
}

// DescribeMissingModels is CountMissingModels and ListLostModels, through the heads of studies.
func (s *Store) DescribeMissingModels(studies []*fedfencev1.Study) (missingCount uint64, lost []*fedfencev1.LostModel) {
	for _, study := range studies {
		cursor, end := s.getProgress(study.GetId()), study.GetHeadVersion()+1
		next := min(s.skipArchived(study.GetId(), cursor.NextVersion), end)
		for _, number := range cursor.MissingVersions {
			if number < next {
				missingCount++
			}
			if number < end && s.isLostIn(cursor, study.GetId(), number) {
				lost = append(lost, &fedfencev1.LostModel{StudyId: study.GetId(), Version: number})
			}
		}
		pages := s.listFilePages(study.GetId(), next, end)
		var backlogCount uint64
		for _, page := range pages {
			backlogCount += page.count
		}
		if missingCount += backlogCount; backlogCount > repairPageSize {
			continue
		}
		var models []committedModel
		for _, page := range pages {
			pageModels, _ := s.listCommittedModels(study, page.first, int(page.count)) // After an error, all count as missing.
			models = append(models, pageModels...)
		}
		for _, model := range models {
			if _, err := s.config.FS.Stat(model.path); err == nil && !cursor.MissingVersions.hasVersion(model.version.GetNumber()) {
				missingCount--
			}
		}
	}
	return missingCount, lost
}

// RetryMissingModels tries again to fetch some of the models that a repair or the scrub found missing.
func (s *Store) RetryMissingModels(ctx context.Context) (firstErr error) {
	for _, study := range s.config.Ledger.ListStudies() {
		numbers := s.getProgress(study.GetId()).MissingVersions
		for _, index := range rand.Perm(len(numbers))[:min(len(numbers), retriesPerStudy)] {
			model, err := s.getReadableModel(study.GetId(), numbers[index])
			if err == nil {
				_, err = s.verifyModel(ctx, model, 0)
			}
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// StoreCommittedModel makes data the local copy of a version's model.
func (s *Store) StoreCommittedModel(studyID uint32, number uint64, data []byte) error {
	model, err := s.getReadableModel(studyID, number)
	if err != nil {
		return err
	}
	if !model.matchesHash(data) {
		return ErrWrongModel
	}
	return s.storeFetchedModel(model, data)
}
