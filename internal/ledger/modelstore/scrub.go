package modelstore

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

// ScrubBytesPerSecond is the rate for ScrubNextModel: 45 GB a day. A request to another server costs one second.
const ScrubBytesPerSecond = 512 << 10

// objectProbeTimeout bounds the scrub's wait for a stalled object store, whose own timeout is minutes.
const objectProbeTimeout = 2 * time.Second

// ScrubNextModel verifies one model and repairs it if necessary. Successive
// calls cycle through the committed models that have their own files. It returns the bytes that it read,
// by which the caller paces it, and whether it completed a cycle.
func (s *Store) ScrubNextModel(ctx context.Context) (sizeBytes int, cycleComplete bool, err error) {
	cursor, cycleComplete := s.advanceScrubCursor()
	model, err := s.getReadableModel(cursor.StudyID, cursor.Version)
	if errors.Is(err, ErrNotCommitted) {
		return 0, cycleComplete, nil
	}
	if err != nil {
		return 0, cycleComplete, err
	}
	var checkErr error
	if _, err := s.config.FS.Stat(model.path); err != nil && s.needsLocalCopy(model) {
		checkErr = s.recordAbsentFile(ctx, model)
	}
	sizeBytes, err = s.verifyModel(ctx, model, 0)
	return sizeBytes, cycleComplete, cmp.Or(err, checkErr)
}

// recordAbsentFile checks all files if model counted as stored, because losses are correlated.
func (s *Store) recordAbsentFile(ctx context.Context, model committedModel) error {
	if !s.repeatRepair(model) {
		return nil
	}
	return s.CheckFiles(ctx, 0)
}

func (s *Store) verifyModel(ctx context.Context, model committedModel, checkInterval time.Duration) (sizeBytes int, err error) {
	data, err := s.readOrRebuildFile(model)
	if err != nil && !s.isArchived(model) { // Segments have their own scrub.
		if err = s.probeObjectStore(ctx, model); err == nil {
			err = s.repairModel(ctx, model, checkInterval)
		}
		if err != nil && !s.needsLocalCopy(model) && s.needsFile(model) {
			err = s.repairUnuploadedModel(ctx, model, err)
		}
		return ScrubBytesPerSecond, err
	}
	s.setMissing(model, false)
	return len(data), nil
}

// probeObjectStore returns an error if repairModel would wait for an unreachable object store before it counts model as missing.
func (s *Store) probeObjectStore(ctx context.Context, model committedModel) error {
	if s.needsLocalCopy(model) || s.getProgress(model.version.GetStudyId()).MissingVersions.hasVersion(model.version.GetNumber()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, objectProbeTimeout)
	defer cancel()
	if _, err := s.config.Objects.CheckObject(ctx, model.getHash(), 0); errors.Is(err, objectstore.ErrUnreachable) {
		return err
	}
	return nil
}

// repairUnuploadedModel counts a model without a verified object as missing, and fetches it. It returns repairErr if no peer supplies it.
func (s *Store) repairUnuploadedModel(ctx context.Context, model committedModel, repairErr error) (checkErr error) {
	if _, err := s.config.FS.Stat(model.path); err != nil {
		checkErr = s.recordAbsentFile(ctx, model) // After setMissing, hasObject would reject an archived object.
	} else {
		s.setMissing(model, true)
	}
	if s.config.CheckDiskSpace(0) != nil {
		return repairErr
	}
	data, err := s.fetchFromPeers(ctx, model)
	if err != nil {
		return repairErr
	}
	return cmp.Or(s.storeFetchedModel(model, data), checkErr)
}

// ScrubObjects checks the objects of the next uploaded models, in a cycle of one call per passInterval.
func (s *Store) ScrubObjects(ctx context.Context, passInterval time.Duration) error {
	cursors, checkInterval := s.selectScrubbedObjects(passInterval)
	var firstErr error
	for _, cursor := range cursors {
		err := s.scrubObject(ctx, cursor, checkInterval)
		if firstErr = cmp.Or(firstErr, err); errors.Is(err, objectstore.ErrUnreachable) {
			break
		}
	}
	return firstErr
}

func (s *Store) selectScrubbedObjects(passInterval time.Duration) (cursors []scrubCursor, checkInterval time.Duration) {
	studies := s.config.Ledger.ListStudies()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var totalCount uint64
	for _, study := range studies {
		totalCount += s.progress.Studies[study.GetId()].UploadedVersion
	}
	checkCount, checkInterval := objectstore.PlanScrub(int(totalCount), passInterval)
	for range checkCount {
		index := s.progress.ObjectScrubIndex % totalCount
		cursor := scrubCursor{1, index}
		for ; cursor.Version >= s.progress.Studies[cursor.StudyID].UploadedVersion; cursor.StudyID++ {
			cursor.Version -= s.progress.Studies[cursor.StudyID].UploadedVersion
		}
		cursors, s.progress.ObjectScrubIndex = append(cursors, cursor), (index+1)%totalCount
	}
	return cursors, checkInterval
}

func (s *Store) scrubObject(ctx context.Context, cursor scrubCursor, checkInterval time.Duration) error {
	model, err := s.getUploadableModel(cursor.StudyID, cursor.Version)
	if s.isLostSegmentError(err) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := s.config.FS.Stat(model.path); err != nil {
		return s.repairModel(ctx, model, checkInterval)
	}
	found, err := s.hasObject(ctx, model, checkInterval)
	if err == nil && !found {
		s.repeatUpload(model)
	}
	return err
}

// advanceScrubCursor returns the model to verify, and whether it is the last of a cycle.
func (s *Store) advanceScrubCursor() (current scrubCursor, isLast bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current = s.progress.Scrub
	current.StudyID = max(current.StudyID, 1)
	switch {
	case current.Version < s.findStudy(current.StudyID).GetHeadVersion():
		s.progress.Scrub = scrubCursor{current.StudyID, s.skipArchived(current.StudyID, s.progress.Studies[current.StudyID].skipEvicted(current.Version+1))}
	case s.findStudy(current.StudyID+1) != nil:
		s.progress.Scrub = scrubCursor{current.StudyID + 1, 0}
	default:
		s.progress.Scrub, isLast = scrubCursor{}, true
	}
	return current, isLast
}
