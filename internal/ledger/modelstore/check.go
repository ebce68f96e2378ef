package modelstore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// storedModel is a model that has a file.
type storedModel struct {
	committedModel
	sizeBytes int64
}

// CheckFiles confirms that each model that counts as stored has a file. Unless maxReadBytes is 0, it verifies the content of each head model, and of
// the newest maxReadBytes of the others. Those that fail count as missing again. It returns the first error, after it has checked every study.
func (s *Store) CheckFiles(ctx context.Context, maxReadBytes int64) (firstErr error) {
	var candidates []storedModel
	for _, study := range s.config.Ledger.ListStudies() {
		remainingBytes := maxReadBytes
		firstErr = cmp.Or(firstErr, s.checkStudy(ctx, study, func(model storedModel) {
			if maxReadBytes > 0 && model.version.GetNumber() == study.GetHeadVersion() {
				s.checkContent(model)
			} else if model.sizeBytes <= remainingBytes {
				candidates, remainingBytes = append(candidates, model), remainingBytes-model.sizeBytes
			}
		}))
	}
	slices.SortStableFunc(candidates, func(a, b storedModel) int {
		return cmp.Compare(b.version.GetPublishTimeMs(), a.version.GetPublishTimeMs())
	})
	for _, model := range candidates {
		if model.sizeBytes <= maxReadBytes && ctx.Err() == nil {
			maxReadBytes -= model.sizeBytes
			s.checkContent(model)
		}
	}
	return cmp.Or(firstErr, ctx.Err())
}

// checkStudy passes the models that have a file to visit, newest first.
func (s *Store) checkStudy(ctx context.Context, study *fedfencev1.Study, visit func(storedModel)) (err error) {
	checkPage := func(first, count uint64) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		models, err := s.listKnownModels(study, first, int(count))
		for _, model := range slices.Backward(models) {
			if info, err := s.config.FS.Stat(model.path); err != nil {
				s.repeatRepair(model)
			} else {
				visit(storedModel{model, info.Size()})
			}
		}
		return err
	}
	cursor := s.getProgress(study.GetId())
	first := max(cursor.EvictedVersion, 1)
	var pages []versionPage
	for number := cursor.skipEvicted(1); number < first; number = cursor.skipEvicted(number + 1) {
		pages = append(pages, versionPage{number, 1})
	}
	for _, page := range slices.Backward(append(pages, s.listFilePages(study.GetId(), first, study.GetHeadVersion()+1)...)) {
		if err = checkPage(page.first, page.count); err != nil {
			break
		}
	}
	return cmp.Or(err, checkPage(0, 1))
}

func (s *Store) checkContent(model storedModel) {
	if _, err := s.readStoredModel(model.committedModel); err != nil && s.needsFile(model.committedModel) {
		s.setMissing(model.committedModel, true)
	}
}

// needsFile is false for a model that has moved to a segment or to the object store.
func (s *Store) needsFile(model committedModel) bool {
	cursor, number := s.getProgress(model.version.GetStudyId()), model.version.GetNumber()
	return !s.isArchived(model) && (s.needsLocalCopy(model) || number >= cursor.UploadedVersion || cursor.RetriedUploads.hasVersion(number))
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
		if model, err := s.getReadableModel(lost[index].GetStudyId(), lost[index].GetVersion()); err == nil {
			_, _ = s.verifyModel(ctx, model, 0) // After an error, the last complete answer stands.
		}
	}
}
