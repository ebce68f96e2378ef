package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// defaultMinContributorCount is what a study record means by a minimum of 0.
const defaultMinContributorCount = 20

type studyState struct {
	id                  uint32
	name, title, owner  string
	state               fedfencev1.StudyState
	minContributorCount uint32
	termsVersion        uint32
	scope               protocol.Scope
	epoch               uint64
	coordinator         string
	headVersion         uint64
	roundNumber         uint64
	// round is nil unless a round is open.
	round *consent.Round
	// mandates is indexed by mandate index.
	mandates []mandateState
	active   consent.Index
}

type mandateState struct {
	patient protocol.PatientID
	// endPosition is 0 while the mandate is active.
	endPosition uint64
	// lastVersion is 0 if no version includes the mandate.
	lastVersion uint64
}

// createStudy returns the new study's ID.
func (s *state) createStudy(owner string, create *fedfencev1.CreateStudy) (uint32, error) {
	if slices.ContainsFunc(s.studies, func(study *studyState) bool { return study.name == create.GetName() }) {
		return 0, fmt.Errorf("a study named %q already exists", create.GetName())
	}
	study := &studyState{
		id: uint32(len(s.studies) + 1), name: create.GetName(), title: create.GetTitle(), owner: owner, state: fedfencev1.StudyState_STUDY_STATE_ACTIVE,
		minContributorCount: cmp.Or(create.GetConfig().GetMinContributorCount(), defaultMinContributorCount),
		termsVersion:        1, scope: consent.ConvertScopeFromProto(create.GetTerms().GetScope()),
	}
	if create.GetPaused() {
		study.state = fedfencev1.StudyState_STUDY_STATE_PAUSED
	}
	s.studies = append(s.studies, study)
	return study.id, nil
}

// changeStudy applies a command that names an existing study.
func (s *state) changeStudy(record *fedfencev1.Record) error {
	command, actor := record.GetCommand(), record.GetCommand().GetActor()
	switch kind := command.GetKind().(type) {
	case *fedfencev1.Command_RevokeCredential:
		return nil
	case *fedfencev1.Command_AmendTerms:
		return s.updateStudy(kind.AmendTerms.GetStudyId(), func(study *studyState) error {
			terms := kind.AmendTerms.GetTerms()
			study.termsVersion, study.scope = study.termsVersion+1, consent.ConvertScopeFromProto(terms.GetScope())
			return cmp.Or(study.checkOwner(actor), compareField("terms.version", terms.GetVersion(), study.termsVersion))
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
			return study.openRound(actor, kind.OpenRound, record.GetPosition())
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
	study.roundNumber++
	study.round = &consent.Round{Scope: study.scope, OpenPosition: position}
	return cmp.Or(study.checkRound(actor, open.GetEpoch(), open.GetRound()), compareField("state", study.state, fedfencev1.StudyState_STUDY_STATE_ACTIVE))
}

// endRound returns the round that was open.
func (study *studyState) endRound(actor string, epoch, number uint64) (consent.Round, error) {
	if study.round == nil {
		return consent.Round{}, errors.New("no round is open")
	}
	round := *study.round
	study.round = nil
	return round, study.checkRound(actor, epoch, number)
}

// publishVersion checks the chain link, and the manifest at the position that the version pins.
func (s *state) publishVersion(study *studyState, actor string, publish *fedfencev1.Publish) error {
	round, roundErr := study.endRound(actor, publish.GetEpoch(), publish.GetRound())
	manifest, manifestErr := consent.ParseBitmap(publish.GetManifest())
	if err := cmp.Or(roundErr, manifestErr, compareField("parent_version", publish.GetParentVersion(), study.headVersion)); err != nil {
		return err
	}
	study.headVersion++
	if err := study.checkManifest(manifest, round, s.timeMs); err != nil {
		return fmt.Errorf("manifest of version %d %w", study.headVersion, err)
	}
	for index := range roaring.Values(manifest) {
		study.mandates[index].lastVersion = study.headVersion
	}
	s.summary.VersionCount++
	s.summary.ContributionCount += manifest.GetCardinality()
	if s.statement != nil {
		s.statement.AddManifest(study.id, manifest, s.timeMs, round.Scope)
	}
	return nil
}

func (study *studyState) checkManifest(manifest *roaring.Bitmap, round consent.Round, timeMs int64) error {
	if count := manifest.GetCardinality(); count < uint64(study.minContributorCount) {
		return fmt.Errorf("has %d contributors, below the study's minimum of %d", count, study.minContributorCount)
	}
	uncovered := study.active.FindUncovered(manifest, round, timeMs)
	if uncovered.IsEmpty() {
		return nil
	}
	index, cause := uncovered.Minimum(), "has expired, was granted after the round opened, or does not permit its terms"
	if uint64(index) >= uint64(len(study.mandates)) {
		cause = "was never granted"
	} else if endPosition := study.mandates[index].endPosition; endPosition != 0 {
		cause = fmt.Sprintf("was revoked or superseded at position %d", endPosition)
	}
	return fmt.Errorf("includes mandate %d, which %s (mandates without consent: %d)", index, cause, uncovered.GetCardinality())
}

// completeStatement names the patients and studies of the statement's lines.
func (s *state) completeStatement(position uint64) {
	if s.statement == nil {
		return
	}
	s.statement.Position = position
	for key, line := range s.statement.lines {
		study := s.studies[key.study-1]
		line.PatientID, line.StudyName, line.StudyTitle = study.mandates[key.index].patient.String(), study.name, study.title
	}
}
