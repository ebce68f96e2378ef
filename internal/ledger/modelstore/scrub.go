package modelstore

import (
	"context"
	"errors"
)

// ScrubNextModel verifies one model and repairs it if necessary. Successive
// calls cycle through all committed models. It returns the bytes that it read,
// by which the caller paces it, and whether it completed a cycle.
func (s *Store) ScrubNextModel(ctx context.Context) (sizeBytes int, cycleComplete bool, err error) {
	cursor, cycleComplete := s.advanceScrubCursor()
	model, err := s.getCommittedModel(cursor.StudyID, cursor.Version)
	if errors.Is(err, ErrNotCommitted) {
		return 0, cycleComplete, nil
	}
	if err != nil {
		return 0, cycleComplete, err
	}
	data, err := s.readVerifiedModel(model)
	if err != nil {
		return getModelSize(s.findStudy(cursor.StudyID)), cycleComplete, s.repairModel(ctx, model)
	}
	return len(data), cycleComplete, nil
}

// advanceScrubCursor returns the model to verify, and whether it is the last of a cycle.
func (s *Store) advanceScrubCursor() (current scrubCursor, isLast bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current = s.progress.Scrub
	current.StudyID = max(current.StudyID, 1)
	switch {
	case current.Version < s.findStudy(current.StudyID).GetHeadVersion():
		s.progress.Scrub = scrubCursor{current.StudyID, s.skipArchived(current.StudyID, current.Version+1)}
	case s.findStudy(current.StudyID+1) != nil:
		s.progress.Scrub = scrubCursor{current.StudyID + 1, 0}
	default:
		s.progress.Scrub, isLast = scrubCursor{}, true
	}
	return current, isLast
}
