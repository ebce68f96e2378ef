package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type studyState struct {
	ReviewState
	ConfigState
	ID          uint32
	Name, Owner string
	State       fedfencev1.StudyState
	Epoch       uint64
	Coordinator string
	HeadVersion uint64
	RoundNumber uint64
	// LastRoundPrivacy and LastRoundDurationMs are those of the round RoundNumber.
	LastRoundPrivacy    protocol.Privacy
	LastRoundDurationMs uint32
	// LostCharge and ResumeVersion follow from restores of incomplete logs, as in fedfencev1.Study.
	LostCharge, ResumeVersion uint64
	// ModelHashes is indexed by version.
	ModelHashes []protocol.Hash
	// QueryPosition is that of the query that the next round answers, or 0.
	QueryPosition uint64
	// IsQueryPersistent describes the latest requested query.
	IsQueryPersistent bool
	// InitialQueryPositions has the position of the initial query, and then those of later persistent
	// queries. Publishing any of them empties it, and so lets training begin.
	InitialQueryPositions []uint64
	// Round is nil unless a round is open.
	Round *roundState
	// Mandates is indexed by mandate index.
	Mandates []mandateState
	Active   activeMandates
}

// roundState keeps the terms that were in effect when the round opened.
type roundState struct {
	Terms                         *protocol.Terms
	ConsentPosition, OpenPosition uint64
	// CompensationBudget is 0 for no limit.
	CompensationBudget uint64
	// QueryPosition is 0 in a training round.
	QueryPosition uint64
}

type mandateState struct {
	Patient       protocol.PatientID
	GrantPosition uint64
	// EndPosition is 0 while the mandate is active.
	EndPosition uint64
	// LastVersion is 0 if no version includes the mandate.
	LastVersion uint64
	// FirstIndex is that of the patient's first mandate in the study, whose spent sums the charges of all of them.
	FirstIndex uint32
	Spent      uint64
	// ExclusionPosition is set in the first mandate of an excluded patient.
	ExclusionPosition uint64
}

// createStudy returns the new study's ID.
func (s *state) createStudy(owner string, create *fedfencev1.CreateStudy, position uint64) (uint32, error) {
	if slices.ContainsFunc(s.Studies, func(study *studyState) bool { return study.Name == create.GetName() }) {
		return 0, fmt.Errorf("a study named %q already exists", create.GetName())
	}
	study := &studyState{ID: uint32(len(s.Studies) + 1), Name: create.GetName(), Owner: owner, State: fedfencev1.StudyState_STUDY_STATE_ACTIVE}
	if create.GetPaused() {
		study.State = fedfencev1.StudyState_STUDY_STATE_PAUSED
	}
	if create.GetInitialQuery() != nil {
		study.InitialQueryPositions = []uint64{position}
	}
	s.Studies = append(s.Studies, study)
	study.Config = summarizeConfig(create.GetConfig(), consent.DefaultCompensationBudget)
	study.ModelHashes = []protocol.Hash{protocol.Hash(create.GetModelHash())}
	if s.FormatVersion < reviewFormatVersion {
		study.Config.CompensationBudget = 0
		return study.ID, study.setScopeTerms(create.GetTerms(), 1, create.GetTitle(), create.GetConfig().GetMinContributorCount())
	}
	return study.ID, study.submitTerms(create.GetTerms().GetDocument(), 1)
}

// changeStudy applies a command that names an existing study.
func (s *state) changeStudy(record *fedfencev1.Record) error {
	command, actor := record.GetCommand(), record.GetCommand().GetActor()
	switch kind := command.GetKind().(type) {
	case *fedfencev1.Command_AmendTerms:
		return s.updateStudy(kind.AmendTerms.GetStudyId(), func(study *studyState) error {
			if s.FormatVersion >= reviewFormatVersion {
				study.PendingConfig = summarizeConfig(kind.AmendTerms.GetConfig(), study.Config.CompensationBudget)
			}
			return cmp.Or(study.checkOwner(actor), study.amendTerms(kind.AmendTerms.GetTerms(), s.FormatVersion))
		})
	case *fedfencev1.Command_Review:
		return s.updateStudy(kind.Review.GetStudyId(), func(study *studyState) error { return study.applyReview(kind.Review, record.GetPosition()) })
	case *fedfencev1.Command_Rollback:
		return s.updateStudy(kind.Rollback.GetStudyId(), func(study *studyState) error {
			if kind.Rollback.GetFollowsRestore() {
				return study.skipVersion(kind.Rollback, record.GetVersion())
			}
			s.Summary.VersionCount++
			if record.GetFormatVersion() >= quotaFormatVersion && study.IsQueryPersistent && kind.Rollback.GetSourceVersion() > 0 {
				study.QueryPosition = 0
			}
			return cmp.Or(study.checkOwner(actor), study.checkUnusedNumber(), study.rollBackStudy(kind.Rollback, record.GetVersion()))
		})
	case *fedfencev1.Command_ExcludeMandates:
		return s.updateStudy(kind.ExcludeMandates.GetStudyId(), func(study *studyState) error {
			return cmp.Or(study.checkExcluder(record), study.excludePatients(kind.ExcludeMandates.GetIndexes(), record.GetPosition()))
		})
	case *fedfencev1.Command_RequestQuery:
		return s.updateStudy(kind.RequestQuery.GetStudyId(), func(study *studyState) error {
			study.QueryPosition, study.IsQueryPersistent = record.GetPosition(), kind.RequestQuery.GetQuery().GetPersistent()
			if len(study.InitialQueryPositions) > 0 && study.IsQueryPersistent {
				study.InitialQueryPositions = append(study.InitialQueryPositions, study.QueryPosition)
			}
			return study.checkOwner(actor)
		})
	case *fedfencev1.Command_SetStudyState:
		return s.updateStudy(kind.SetStudyState.GetStudyId(), func(study *studyState) error {
			err := study.checkOwner(actor)
			study.State = kind.SetStudyState.GetState()
			return err
		})
	case *fedfencev1.Command_AcquireEpoch:
		return s.updateStudy(kind.AcquireEpoch.GetStudyId(), func(study *studyState) error {
			study.Epoch, study.Coordinator = study.Epoch+1, actor
			return compareField("current_epoch", kind.AcquireEpoch.GetCurrentEpoch(), study.Epoch-1)
		})
	case *fedfencev1.Command_OpenRound:
		return s.updateStudy(kind.OpenRound.GetStudyId(), func(study *studyState) error {
			return cmp.Or(study.openRound(actor, kind.OpenRound, record.GetPosition()), s.Credentials.checkOwner(study.Owner, s.TimeMs))
		})
	case *fedfencev1.Command_AbortRound:
		return s.updateStudy(kind.AbortRound.GetStudyId(), func(study *studyState) error {
			_, err := study.endRound(actor, kind.AbortRound.GetEpoch(), kind.AbortRound.GetRound())
			return err
		})
	case *fedfencev1.Command_Publish:
		return s.updateStudy(kind.Publish.GetStudyId(), func(study *studyState) error { return s.publishVersion(study, actor, kind.Publish) })
	}
	return fmt.Errorf("this build cannot replay a command of type %T", command.GetKind())
}

func (s *state) updateStudy(id uint32, update func(*studyState) error) error {
	if id == 0 || uint64(id) > uint64(len(s.Studies)) {
		return fmt.Errorf("study %d does not exist", id)
	}
	if err := update(s.Studies[id-1]); err != nil {
		return fmt.Errorf("study %d: %w", id, err)
	}
	return nil
}

func compareField[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
	}
	return nil
}

func (study *studyState) checkOwner(actor string) error {
	return cmp.Or(study.checkNotClosed(), compareField("actor", actor, study.Owner))
}

func (study *studyState) checkNotClosed() error {
	if study.State == fedfencev1.StudyState_STUDY_STATE_CLOSED {
		return errors.New("study is closed")
	}
	return nil
}

func (study *studyState) checkRound(actor string, epoch, round uint64) error {
	return cmp.Or(compareField("epoch", epoch, study.Epoch), compareField("actor", actor, study.Coordinator), compareField("round", round, study.RoundNumber))
}

func (study *studyState) openRound(actor string, open *fedfencev1.OpenRound, position uint64) error {
	if study.Round != nil {
		return fmt.Errorf("round %d is still open", study.RoundNumber)
	}
	if err := study.checkApproval(); err != nil {
		return err
	}
	study.RoundNumber++
	study.LastRoundPrivacy, study.LastRoundDurationMs = study.Terms.Privacy, study.Config.DurationMs
	study.Round = &roundState{study.Terms.Terms, study.ConsentPosition, position, study.Config.CompensationBudget, study.QueryPosition}
	study.QueryPosition = 0
	if err := study.checkPayment(study.Round, study.Config.MaxContributorCount); err != nil {
		return fmt.Errorf("round %d opens although its %w", study.RoundNumber, err)
	}
	expectedState := fedfencev1.StudyState_STUDY_STATE_ACTIVE
	if study.Round.QueryPosition != 0 && study.State == fedfencev1.StudyState_STUDY_STATE_PAUSED {
		expectedState = study.State
	}
	if study.Round.QueryPosition == 0 && len(study.InitialQueryPositions) > 0 {
		study.Round.QueryPosition = study.InitialQueryPositions[0]
	}
	return cmp.Or(study.checkRound(actor, open.GetEpoch(), open.GetRound()), compareField("state", study.State, expectedState))
}

// endRound returns the round that was open.
func (study *studyState) endRound(actor string, epoch, number uint64) (*roundState, error) {
	if study.Round == nil {
		return nil, errors.New("no round is open")
	}
	round := study.Round
	study.Round = nil
	return round, study.checkRound(actor, epoch, number)
}

// completeStatement names the patients and studies of the statement's lines.
func (s *state) completeStatement(position uint64) {
	if s.statement == nil {
		return
	}
	s.statement.Position, s.statement.CompleteBeforeMs = position, s.TimeMs
	for key, line := range s.statement.lines {
		study := s.Studies[key.study-1]
		line.PatientID, line.StudyName, line.StudyTitle = study.Mandates[key.index].Patient.String(), study.Name, study.Terms.Texts[0].Title
	}
}
