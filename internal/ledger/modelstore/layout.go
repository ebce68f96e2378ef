package modelstore

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// roundsPerDirectory bounds both the rounds in a directory and the
// subdirectories of its parent.
const roundsPerDirectory = 256

func (s *Store) getRoundDirectory(studyID uint32, round uint64) string {
	shard := round / roundsPerDirectory
	return s.config.FS.PathJoin(s.config.Directory, "studies", strconv.FormatUint(uint64(studyID), 10),
		strconv.FormatUint(shard/roundsPerDirectory, 10), strconv.FormatUint(shard%roundsPerDirectory, 10))
}

func (s *Store) getRoundPath(studyID uint32, round uint64, hash []byte) string {
	return s.config.FS.PathJoin(s.getRoundDirectory(studyID, round), formatRoundName(round, hash))
}

func formatRoundName(round uint64, hash []byte) string { return fmt.Sprintf("%d-%x", round, hash) }

// parseRound returns the round in a name from formatRoundName.
func parseRound(name string) (uint64, bool) {
	prefix, _, _ := strings.Cut(name, "-")
	round, err := strconv.ParseUint(prefix, 10, 64)
	return round, err == nil
}

// isSkipped reports whether a restore has skipped the version, which then has a model of no bytes.
func isSkipped(version *fedfencev1.Version) bool {
	emptyHash := sha256.Sum256(nil)
	return string(version.GetModelHash()) == string(emptyHash[:])
}

// getRollbackPath names a copy of the source's file, because that file may be evicted while the rollback is the head.
func (s *Store) getRollbackPath(version *fedfencev1.Version) string {
	number := version.GetNumber()
	if isSkipped(version) {
		number = 0 // They can be many, so they share one empty file.
	}
	return s.config.FS.PathJoin(s.config.Directory, "studies", strconv.FormatUint(uint64(version.GetStudyId()), 10),
		"rollbacks", fmt.Sprintf("%d-%x", number, version.GetModelHash()))
}

func (s *Store) getInitialDirectory() string {
	return s.config.FS.PathJoin(s.config.Directory, "initial")
}

// formatInitialPrefix hashes the study name, so that no input can name a path.
func formatInitialPrefix(studyName string) string {
	digest := sha256.Sum256([]byte(studyName))
	return fmt.Sprintf("%x-", digest[:16])
}

func formatInitialName(studyName string, hash []byte) string {
	return fmt.Sprintf("%s%x", formatInitialPrefix(studyName), hash)
}

// findStudy returns nil for a study that the local ledger does not have.
func (s *Store) findStudy(id uint32) *fedfencev1.Study {
	if studies := s.config.Ledger.ListStudies(); id >= 1 && int(id) <= len(studies) {
		return studies[id-1]
	}
	return nil
}

// committedModel is a model that an applied version references.
type committedModel struct {
	version *fedfencev1.Version
	path    string
}

// listCommittedModels returns the models of up to limit versions, from firstNumber.
func (s *Store) listCommittedModels(study *fedfencev1.Study, firstNumber uint64, limit int) ([]committedModel, error) {
	versions, err := s.config.Ledger.ListVersions(study.GetId(), firstNumber, limit)
	if err != nil {
		return nil, fmt.Errorf("list versions of study %d from %d: %w", study.GetId(), firstNumber, err)
	}
	models := make([]committedModel, len(versions))
	for i, version := range versions {
		models[i] = s.locateModel(study, version)
	}
	return models, nil
}

func (s *Store) locateModel(study *fedfencev1.Study, version *fedfencev1.Version) committedModel {
	path := s.getRoundPath(study.GetId(), version.GetRound(), version.GetModelHash())
	if version.GetNumber() == 0 {
		path = s.config.FS.PathJoin(s.getInitialDirectory(), formatInitialName(study.GetName(), version.GetModelHash()))
	} else if version.SourceVersion != nil {
		path = s.getRollbackPath(version)
	}
	return committedModel{version, path}
}

// getReadableModel is getCommittedModel that uses the version's record if its row is in a lost segment.
func (s *Store) getReadableModel(studyID uint32, number uint64) (committedModel, error) {
	model, err := s.getCommittedModel(studyID, number)
	if !s.isLostSegmentError(err) || s.config.Archive == nil {
		return model, err
	}
	models, err := s.listRecordedModels(s.findStudy(studyID), number, 1)
	if err != nil {
		return model, err
	}
	return models[0], nil
}

// getUploadableModel is getReadableModel that keeps the error of the lost row if the version's record has no local copy.
func (s *Store) getUploadableModel(studyID uint32, number uint64) (committedModel, error) {
	model, err := s.getCommittedModel(studyID, number)
	if s.isLostSegmentError(err) {
		if recorded, recordErr := s.getReadableModel(studyID, number); recordErr == nil {
			return recorded, nil
		}
	}
	return model, err
}

// listRecordedModels returns the models of count versions of one archived block, from their records or rounds instead of their rows.
func (s *Store) listRecordedModels(study *fedfencev1.Study, firstNumber uint64, count int) (models []committedModel, _ error) {
	records, err := s.config.Archive.ReadVersionRecords(study.GetId(), firstNumber)
	var missing []*segment.MissingError
	if s.isLostSegmentError(err) {
		records, missing, err = s.config.Archive.SearchVersionStubs(study.GetId(), firstNumber)
	}
	if err != nil {
		return nil, err
	}
	for offset, record := range records[(firstNumber-1)%auditindex.BlockSize:][:count] {
		if record == nil {
			// The record is lost only if each segment that may have it is.
			index := slices.IndexFunc(missing, func(err *segment.MissingError) bool { return !s.isLostSegmentError(err) })
			if index >= 0 {
				return nil, missing[index]
			}
			version, err := FindVersionInRounds(s.config.Ledger, study, firstNumber+uint64(offset))
			if version == nil {
				return nil, cmp.Or(err, error(missing[0]))
			}
			models = append(models, s.locateModel(study, version))
			continue
		}
		publish := record.GetCommand().GetPublish()
		version := &fedfencev1.Version{
			StudyId: study.GetId(), Number: firstNumber + uint64(offset), Round: publish.GetRound(), ModelHash: publish.GetModelHash(), PublishTimeMs: record.GetTimeMs(),
		}
		if rollback := record.GetCommand().GetRollback(); rollback != nil {
			version.SourceVersion, version.ModelHash = &rollback.SourceVersion, rollback.GetModelHash()
		}
		models = append(models, s.locateModel(study, version))
	}
	return models, nil
}

// FindVersionInRounds returns a version's round, model hash and time from the rows of the round that published it and of the next round.
// It returns nil for a rollback, and for a version that is no round's parent.
func FindVersionInRounds(ledger Ledger, study *fedfencev1.Study, number uint64) (*fedfencev1.Version, error) {
	// The binary search ends with child as the first round whose ParentVersion is at least number, and publisher as its predecessor.
	var publisher, child *fedfencev1.Round
	for low, high := uint64(1), study.GetLastRound().GetNumber()+1; low < high; {
		middle := (low + high) / 2
		rounds, err := ledger.ListRounds(study.GetId(), middle, 1)
		if err != nil || len(rounds) == 0 {
			return nil, err
		}
		if rounds[0].GetParentVersion() < number {
			publisher, low = rounds[0], middle+1
		} else {
			child, high = rounds[0], middle
		}
	}
	if child.GetParentVersion() != number || publisher.GetState() != fedfencev1.RoundState_ROUND_STATE_PUBLISHED || publisher.GetParentVersion()+1 != number {
		return nil, nil
	}
	return &fedfencev1.Version{
		StudyId: study.GetId(), Number: number, Round: publisher.GetNumber(), ModelHash: child.GetParentModelHash(), PublishTimeMs: publisher.GetEndTimeMs(),
	}, nil
}

func (s *Store) isLostSegmentError(err error) bool {
	missing, isMissing := errors.AsType[*segment.MissingError](err)
	return isMissing && s.config.IsSegmentLost != nil && s.config.IsSegmentLost(missing.Reference)
}

// listKnownModels is listCommittedModels that uses the records of versions whose rows are in a lost segment.
// It omits the versions whose records and rounds are lost too. Their hashes are unknown, so no repair can fetch them.
func (s *Store) listKnownModels(study *fedfencev1.Study, firstNumber uint64, limit int) ([]committedModel, error) {
	models, err := s.listCommittedModels(study, firstNumber, limit)
	if !s.isLostSegmentError(err) {
		return models, err
	}
	firstCount := int(getNextBlockStart(firstNumber) - firstNumber)
	if limit <= firstCount {
		if s.config.Archive != nil {
			if models, err = s.listRecordedModels(study, firstNumber, limit); !s.isLostSegmentError(err) {
				return models, err
			}
		}
		// A restore may have salvaged some rows of the block.
		if firstCount = limit / 2; firstCount == 0 {
			return nil, nil
		}
	}
	first, firstErr := s.listKnownModels(study, firstNumber, firstCount)
	second, secondErr := s.listKnownModels(study, firstNumber+uint64(firstCount), limit-firstCount)
	return append(first, second...), cmp.Or(firstErr, secondErr)
}

// getNextBlockStart returns the first version of the block after that of number. Version 0 precedes the first block.
func getNextBlockStart(number uint64) uint64 {
	return (number+auditindex.BlockSize-1)/auditindex.BlockSize*auditindex.BlockSize + 1
}

func (s *Store) getCommittedModel(studyID uint32, number uint64) (committedModel, error) {
	if study := s.findStudy(studyID); study != nil && number <= study.GetHeadVersion() {
		models, err := s.listCommittedModels(study, number, 1)
		if err != nil {
			return committedModel{}, err
		}
		if len(models) == 1 {
			return models[0], nil
		}
	}
	return committedModel{}, fmt.Errorf("study %d, version %d: %w", studyID, number, ErrNotCommitted)
}

// getPublishedModel returns the model that an ended round published, or the zero value if the round was aborted.
func (s *Store) getPublishedModel(studyID uint32, number uint64) (committedModel, error) {
	rounds, err := s.config.Ledger.ListRounds(studyID, number, 1)
	if err != nil {
		return committedModel{}, fmt.Errorf("read round %d of study %d: %w", number, studyID, err)
	}
	if len(rounds) == 0 || rounds[0].GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
		return committedModel{}, fmt.Errorf("round %d of study %d has not ended on this replica", number, studyID)
	}
	round := rounds[0]
	if round.GetState() == fedfencev1.RoundState_ROUND_STATE_ABORTED {
		return committedModel{}, nil
	}
	return s.getCommittedModel(studyID, round.GetParentVersion()+1)
}

// getLastEndedRound returns the highest number of an ended round, or 0.
func getLastEndedRound(study *fedfencev1.Study) uint64 {
	round := study.GetLastRound()
	if round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
		return round.GetNumber() - 1
	}
	return round.GetNumber()
}
