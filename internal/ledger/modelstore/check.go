package modelstore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// CheckFiles confirms that each model that counts as stored has a file, and verifies the content of the newest
// maxReadBytes. The others count as missing again. It returns the first error, after it has checked every study.
func (s *Store) CheckFiles(ctx context.Context, maxReadBytes int64) (firstErr error) {
	studies := s.config.Ledger.ListStudies()
	for _, study := range studies {
		firstErr = cmp.Or(firstErr, s.checkStudy(ctx, study, maxReadBytes/int64(len(studies))))
	}
	return firstErr
}

func (s *Store) checkStudy(ctx context.Context, study *fedfencev1.Study, remainingBytes int64) error {
	checkPage := func(first, count uint64) error {
		models, err := s.listKnownModels(study, first, int(count))
		for _, model := range slices.Backward(models) {
			remainingBytes -= s.checkFile(model, remainingBytes)
		}
		return cmp.Or(err, ctx.Err())
	}
	err := checkPage(0, 1)
	first := s.skipArchived(study.GetId(), max(s.getProgress(study.GetId()).EvictedVersion, 1))
	for end := study.GetHeadVersion() + 1; end > first && err == nil; {
		count := min(end-first, repairPageSize)
		end -= count
		err = checkPage(end, count)
	}
	return err
}

// checkFile returns the number of bytes that it read.
func (s *Store) checkFile(model committedModel, maxReadBytes int64) int64 {
	info, err := s.config.FS.Stat(model.path)
	if err != nil {
		s.repeatRepair(model)
		return 0
	}
	if info.Size() > maxReadBytes {
		return 0
	}
	if _, err := s.readStoredModel(model); err != nil && s.needsFile(model) {
		s.setMissing(model, true)
	}
	return info.Size()
}

// needsFile is false for a model that has moved to a segment or to the object store.
func (s *Store) needsFile(model committedModel) bool {
	return !s.isArchived(model) && (s.needsLocalCopy(model) || model.version.GetNumber() >= s.getProgress(model.version.GetStudyId()).UploadedVersion)
}

// repeatRepair makes RepairNewVersions cover a model without a file again. It reports whether that model counted as stored.
func (s *Store) repeatRepair(model committedModel) (wasCounted bool) {
	if number := model.version.GetNumber(); s.needsFile(model) {
		s.updateProgress(model.version.GetStudyId(), func(p *studyProgress) {
			if wasCounted = number < p.NextVersion && !p.MissingVersions.hasVersion(number); wasCounted {
				p.NextVersion = number
			}
		})
	}
	return wasCounted
}

// RetryLostModels asks every source for each lost model again, in a random order, until ctx ends.
func (s *Store) RetryLostModels(ctx context.Context) {
	lost := s.ListLostModels()
	for _, index := range rand.Perm(len(lost)) {
		if ctx.Err() != nil {
			return
		}
		if model, err := s.getCommittedModel(lost[index].GetStudyId(), lost[index].GetVersion()); err == nil {
			_, _ = s.verifyModel(ctx, model, 0) // After an error, the last complete answer stands.
		}
	}
}
