package modelstore

// A model is unlisted if every segment that has its hash is lost. Its file's name still has the hash, so
// replicas copy the file by that name. No client can read it until a repaired segment names it again.

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// ListUnlistedRanges returns a range for each block of versions that has an unlisted model. The caller repairs a missing segment.
func (s *Store) ListUnlistedRanges() (ranges []*fedfencev1.ModelFileRange, _ error) {
	for _, study := range s.config.Ledger.ListStudies() {
		for first := s.skipArchived(study.GetId(), 1); first <= study.GetHeadVersion(); first = s.skipArchived(study.GetId(), first+auditindex.BlockSize) {
			if _, err := s.listCommittedModels(study, first, auditindex.BlockSize); !s.isLostSegmentError(err) {
				continue
			}
			models, err := s.listKnownModels(study, first, auditindex.BlockSize)
			if err == nil && len(models) == auditindex.BlockSize {
				continue
			}
			earlierRound, earlierErr := s.findNearestRound(study, first-1, -1)
			laterRound, laterErr := s.findNearestRound(study, first+auditindex.BlockSize, 1)
			if err := cmp.Or(err, earlierErr, laterErr); err != nil {
				return nil, err
			}
			ranges = append(ranges, &fedfencev1.ModelFileRange{
				StudyId: study.GetId(), FirstRound: earlierRound + 1, LastRound: cmp.Or(laterRound, getLastEndedRound(study)+1) - 1,
				FirstVersion: first, LastVersion: first + auditindex.BlockSize - 1,
			})
		}
	}
	return ranges, nil
}

// findNearestRound returns the first known round of a version from number in the direction of step, or 0.
func (s *Store) findNearestRound(study *fedfencev1.Study, number uint64, step int) (uint64, error) {
	for ; number > 0 && number <= study.GetHeadVersion(); number += uint64(step) {
		if model, err := s.getReadableModel(study.GetId(), number); err != nil && !s.isLostSegmentError(err) || model.version.GetRound() > 0 {
			return model.version.GetRound(), err
		}
	}
	return 0, nil
}

// ListModelFiles returns this replica's files in selected.
func (s *Store) ListModelFiles(selected *fedfencev1.ModelFileRange) (*fedfencev1.ModelFileList, error) {
	studyID, list := selected.GetStudyId(), new(fedfencev1.ModelFileList)
	if getLastEndedRound(s.findStudy(studyID)) < selected.GetLastRound() {
		return nil, fmt.Errorf("study %d, round %d: %w", studyID, selected.GetLastRound(), ErrNotCommitted)
	}
	addFiles := func(directory string, first, last uint64, isRollback bool) error {
		names, err := listFiles(s.config.FS, directory)
		for _, name := range names {
			number, _ := parseRound(name)
			hash, hashErr := hex.DecodeString(name[strings.IndexByte(name, '-')+1:])
			if hashErr != nil || len(hash) != sha256.Size || number < first || number > last {
				continue
			}
			file := &fedfencev1.ModelFile{Round: number, Hash: hash}
			if isRollback {
				file.Round, file.RollbackVersion = 0, number
			}
			list.Files = append(list.Files, file)
		}
		return err
	}
	err := addFiles(s.config.FS.PathDir(s.getRollbackPath(&fedfencev1.Version{StudyId: studyID})), selected.GetFirstVersion(), selected.GetLastVersion(), true)
	for round := selected.GetFirstRound(); round <= selected.GetLastRound() && err == nil; round += roundsPerDirectory - round%roundsPerDirectory {
		err = addFiles(s.getRoundDirectory(studyID, round), round, selected.GetLastRound(), false)
	}
	return list, err
}

func (s *Store) locateFile(studyID uint32, file *fedfencev1.ModelFile) committedModel {
	version := &fedfencev1.Version{StudyId: studyID, Number: file.GetRollbackVersion(), ModelHash: file.GetHash()}
	if file.GetRound() == 0 {
		return committedModel{version, s.getRollbackPath(version)}
	}
	return committedModel{version, s.getRoundPath(studyID, file.GetRound(), file.GetHash())}
}

// ReadModelFile returns the verified content of a file for another replica. It refuses the candidates of an open round.
func (s *Store) ReadModelFile(studyID uint32, file *fedfencev1.ModelFile) ([]byte, error) {
	if getLastEndedRound(s.findStudy(studyID)) < file.GetRound() {
		return nil, fmt.Errorf("study %d, round %d: %w", studyID, file.GetRound(), ErrNotCommitted)
	}
	return s.readStoredModel(s.locateFile(studyID, file))
}

// CopyModelFile stores the result of fetch, unless the local file is intact or that of the peer is not.
func (s *Store) CopyModelFile(studyID uint32, file *fedfencev1.ModelFile, fetch func() ([]byte, error)) error {
	model := s.locateFile(studyID, file)
	if _, err := s.readStoredModel(model); err == nil {
		return nil
	}
	data, err := fetch()
	if errors.Is(err, ErrMissing) {
		return nil
	} else if err != nil || !model.matchesHash(data) {
		return cmp.Or(err, ErrWrongModel)
	}
	return s.storeModel(model.path, data, func() error { return nil })
}
