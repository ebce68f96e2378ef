package modelstore

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
)

// DeleteEndedCandidates deletes the candidates that applied entries have made
// uncommittable. It reads only the directories of rounds that ended since the
// previous call.
func (s *Store) DeleteEndedCandidates() error {
	var errs []error
	for _, study := range s.config.Ledger.ListStudies() {
		if err := s.cleanStudy(study); err != nil {
			errs = append(errs, fmt.Errorf("delete candidates of study %d: %w", study.GetId(), err))
		}
	}
	return errors.Join(errs...)
}

func (s *Store) cleanStudy(study *fedfencev1.Study) error {
	// getProgress takes the mutex, so every rename that was admitted in a state
	// before study has completed.
	cursor := s.getProgress(study.GetId())
	if !cursor.InitialCleaned {
		if err := s.cleanInitialModels(study); err != nil {
			return err
		}
		s.updateProgress(study.GetId(), func(p *studyProgress) { p.InitialCleaned = true })
	}
	canAdvance := true
	for first, end := cursor.CleanedRound+1, getLastEndedRound(study); first <= end; {
		last := min(end, first|(roundsPerDirectory-1))
		isComplete, err := s.cleanRounds(study.GetId(), first, last)
		if err != nil {
			return err
		}
		if canAdvance = canAdvance && isComplete; canAdvance {
			s.updateProgress(study.GetId(), func(p *studyProgress) { p.CleanedRound = max(p.CleanedRound, last) })
		}
		first = last + 1
	}
	return nil
}

func (s *Store) cleanInitialModels(study *fedfencev1.Study) error {
	committed, err := s.getCommittedModel(study.GetId(), 0)
	if err != nil {
		return err
	}
	prefix, committedName := formatInitialPrefix(study.GetName()), s.config.FS.PathBase(committed.path)
	return s.deleteFiles(s.getInitialDirectory(), func(name string) (bool, error) {
		return strings.HasPrefix(name, prefix) && name != committedName, nil
	})
}

// cleanRounds cleans the ended rounds first to last, which share a directory.
// It is incomplete if it keeps derivations, because they define a published model that is not stored.
func (s *Store) cleanRounds(studyID uint32, first, last uint64) (isComplete bool, err error) {
	isComplete = true
	err = s.deleteFiles(s.getRoundDirectory(studyID, first), func(name string) (bool, error) {
		round, ok := parseRound(name)
		if !ok || round < first || round > last {
			return false, nil
		}
		published, err := s.getPublishedModel(studyID, round)
		if s.isLostSegmentError(err) {
			return false, nil // The file may be a published model, and later rounds must be cleaned.
		}
		if published.version != nil && strings.HasSuffix(name, derivationSuffix) {
			if isStored, err := s.ensureStored(published); !isStored && (err != nil || s.hasDerivation(published)) {
				if isComplete = false; err == nil {
					s.setMissing(published, true) // RetryMissingModels fetches it, even if the object store has it.
				}
				return false, err
			}
		}
		return name != s.config.FS.PathBase(published.path), err
	})
	return isComplete, err
}

// deleteFiles durably deletes the files in directory that isObsolete selects.
func (s *Store) deleteFiles(directory string, isObsolete func(name string) (bool, error)) error {
	names, err := listFiles(s.config.FS, directory)
	if err != nil {
		return err
	}
	deletedCount := 0
	for _, name := range names {
		obsolete, err := isObsolete(name)
		if err != nil {
			return err
		}
		if obsolete {
			if err := s.removeFile(directory, name); err != nil {
				return err
			}
			deletedCount++
		}
	}
	if deletedCount == 0 {
		return nil
	}
	return durablevfs.SyncDirectory(s.config.FS, directory)
}

func (s *Store) removeFile(directory, name string) error {
	if err := s.config.FS.Remove(s.config.FS.PathJoin(directory, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// DeleteAbandonedInitialModels deletes the initial models that an earlier
// process staged for studies that were never created. Call it only after the
// ledger has applied this replica's current incarnation: from that entry on, no
// CreateStudy can count an earlier incarnation as a holder.
func (s *Store) DeleteAbandonedInitialModels() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	createdPrefixes := make(map[string]bool)
	for _, study := range s.config.Ledger.ListStudies() {
		createdPrefixes[formatInitialPrefix(study.GetName())] = true
	}
	for name := range s.inheritedInitial {
		if !createdPrefixes[name[:strings.IndexByte(name, '-')+1]] {
			if err := s.removeFile(s.getInitialDirectory(), name); err != nil {
				return fmt.Errorf("delete abandoned initial model: %w", err)
			}
		}
		delete(s.inheritedInitial, name)
	}
	return nil
}
