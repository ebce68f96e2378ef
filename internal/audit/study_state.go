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
	reviewState
	id          uint32
	name, owner string
	state       fedfencev1.StudyState
	epoch       uint64
	coordinator string
	headVersion uint64
	roundNumber uint64
	// round is nil unless a round is open.
	round *roundState
	// mandates is indexed by mandate index.
	mandates []mandateState
	active   consent.Index
}

// roundState keeps the terms that were in effect when the round opened.
type roundState struct {
	terms                         *protocol.Terms
	consentPosition, openPosition uint64
}

type mandateState struct {
	patient       protocol.PatientID
	grantPosition uint64
	// endPosition is 0 while the mandate is active.
	endPosition uint64
	// lastVersion is 0 if no version includes the mandate.
	lastVersion uint64
	// firstIndex is that of the patient's first mandate in the study, whose spent sums the charges of all of them.
	firstIndex uint32
	spent      uint64
}

// createStudy returns the new study's ID.
func (s *state) createStudy(owner string, create *fedfencev1.CreateStudy) (uint32, error) {
	if slices.ContainsFunc(s.studies, func(study *studyState) bool { return study.name == create.GetName() }) {
		return 0, fmt.Errorf("a study named %q already exists", create.GetName())
	}
	study := &studyState{id: uint32(len(s.studies) + 1), name: create.GetName(), owner: owner, state: fedfencev1.StudyState_STUDY_STATE_ACTIVE}
	if create.GetPaused() {
		study.state = fedfencev1.StudyState_STUDY_STATE_PAUSED
	}
	s.studies = append(s.studies, study)
	if s.formatVersion < reviewFormatVersion {
		return study.id, study.setScopeTerms(create.GetTerms(), 1, create.GetTitle(), create.GetConfig().GetMinContributorCount())
	}
	return study.id, study.submitTerms(create.GetTerms().GetDocument(), 1)
}

// changeStudy applies a command that names an existing study.
func (s *state) changeStudy(record *fedfencev1.Record) error {
	command, actor := record.GetCommand(), record.GetCommand().GetActor()
	switch kind := command.GetKind().(type) {
	case *fedfencev1.Command_AmendTerms:
		return s.updateStudy(kind.AmendTerms.GetStudyId(), func(study *studyState) error {
			return cmp.Or(study.checkOwner(actor), study.amendTerms(kind.AmendTerms.GetTerms(), s.formatVersion))
		})
	case *fedfencev1.Command_Review:
		return s.updateStudy(kind.Review.GetStudyId(), func(study *studyState) error {
			if kind.Review.GetDecision() == fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND {
				study.round = nil
			}
			return study.applyReview(kind.Review, record.GetPosition())
		})
	case *fedfencev1.Command_SetStudyState:
		return s.updateStudy(kind.SetStudyState.GetStudyId(), func(study *studyState) error {
			err := study.checkOwner(actor)
			study.state = kind.SetStudyState.GetState()
			return err
		})
	case *fedfencev1.Command_AcquireEpoch:
		return s.updateStudy(kind.AcquireEpoch.GetStudyId(), func(study *studyState) error {
			study.epoch, study.coordinator = study.epoch+1, actor
			return compareField("current_epoch", kind.AcquireEpoch.GetCurrentEpoch(), study.epoch-1)
		})
	case *fedfencev1.Command_OpenRound:
		return s.updateStudy(kind.OpenRound.GetStudyId(), func(study *studyState) error {
			return cmp.Or(study.openRound(actor, kind.OpenRound, record.GetPosition()), s.credentials.checkOwner(study.owner, s.timeMs))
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
	if id == 0 || uint64(id) > uint64(len(s.studies)) {
		return fmt.Errorf("study %d does not exist", id)
	}
	if err := update(s.studies[id-1]); err != nil {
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
	if study.state == fedfencev1.StudyState_STUDY_STATE_CLOSED {
		return errors.New("study is closed")
	}
	return compareField("actor", actor, study.owner)
}

func (study *studyState) checkRound(actor string, epoch, round uint64) error {
	return cmp.Or(compareField("epoch", epoch, study.epoch), compareField("actor", actor, study.coordinator), compareField("round", round, study.roundNumber))
}

func (study *studyState) openRound(actor string, open *fedfencev1.OpenRound, position uint64) error {
	if study.round != nil {
		return fmt.Errorf("round %d is still open", study.roundNumber)
	}
	if err := study.checkApproval(); err != nil {
		return err
	}
	study.roundNumber++
	study.round = &roundState{study.terms.Terms, study.consentPosition, position}
	return cmp.Or(study.checkRound(actor, open.GetEpoch(), open.GetRound()), compareField("state", study.state, fedfencev1.StudyState_STUDY_STATE_ACTIVE))
}

// endRound returns the round that was open.
func (study *studyState) endRound(actor string, epoch, number uint64) (*roundState, error) {
	if study.round == nil {
		return nil, errors.New("no round is open")
	}
	round := study.round
	study.round = nil
	return round, study.checkRound(actor, epoch, number)
}

// completeStatement names the patients and studies of the statement's lines.
func (s *state) completeStatement(position uint64) {
	if s.statement == nil {
		return
	}
	s.statement.Position, s.statement.CompleteBeforeMs = position, s.timeMs
	for key, line := range s.statement.lines {
		study := s.studies[key.study-1]
		line.PatientID, line.StudyName, line.StudyTitle = study.mandates[key.index].patient.String(), study.name, study.terms.Texts[0].Title
	}
}
