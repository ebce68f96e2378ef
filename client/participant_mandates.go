package client

import (
	"errors"
	"slices"
	"time"
)

// studyState is what a Participant knows of its mandate for one study.
type studyState struct {
	mandate Mandate
	terms   mandateTerms
	// expiryTime derives from an assignment, because the wall clock may be wrong. It is zero before the first.
	expiryTime time.Time
	// stopErr is the reason why the device does not serve the study. If retryTime is set, it holds only until then.
	stopErr   error
	retryTime time.Time
	// trainerSlot has an element while the Trainer runs for a private study.
	trainerSlot chan struct{}
}

// adoptMandates updates the session's memberships, and reports whether a study waits for its retryTime.
// A participant in one study gets the reason for which it must stop.
func (s *participantSession[F]) adoptMandates(state PatientState) (needsRetry bool, err error) {
	var exhaustedPositions []uint64
	s.session.updateSchedule(func(schedule *scheduleState) { exhaustedPositions = schedule.ExhaustedPositions })
	var memberships []Membership
	studies, deviceKey := map[uint32]*studyState{}, s.Device.key.PublicKey()
	for _, mandate := range state.listMandates() {
		id := mandate.Grant.Study
		membership := Membership{Study: id, Mandate: mandate.Index, Position: mandate.Position, RoundMs: mandate.roundMs, IsFinished: true}
		if (s.AllStudies || id == s.Study) && mandate.Grant.NamesDevice(deviceKey) {
			study := s.getStudyState(mandate)
			if membership.IsSkipped = s.SkipsStudy != nil && s.SkipsStudy(id); !membership.IsSkipped {
				s.setStopError(study, s.checkMandate(study, slices.Contains(exhaustedPositions, mandate.Position)))
			}
			studies[id], needsRetry = study, needsRetry || !study.retryTime.IsZero()
			membership.TermsHash, membership.IsFinished = s.copyStudyState(study).terms.currentHash, study.stopErr != nil
		}
		memberships = append(memberships, membership)
	}
	for id, study := range s.studies {
		if _, hasMandate := state.getMandate(id); !hasMandate {
			s.setStopError(study, ErrNoMandate)
		}
	}
	s.mutex.Lock()
	s.studies, s.memberships = studies, memberships
	s.mutex.Unlock()
	switch study := studies[s.Study]; {
	case s.AllStudies:
		return needsRetry, nil
	case study == nil:
		return false, ErrNoMandate
	default:
		return false, study.stopErr
	}
}

func (s *participantSession[F]) getStudyState(mandate Mandate) *studyState {
	previous := s.studies[mandate.Grant.Study]
	if previous != nil && previous.mandate.Position == mandate.Position {
		return previous
	}
	if s.OnMandate != nil {
		s.reportMutex.Lock()
		defer s.reportMutex.Unlock()
		s.OnMandate(mandate)
	}
	if previous != nil {
		return &studyState{mandate: mandate, terms: mandateTerms{fieldColumns: s.copyStudyState(previous).terms.fieldColumns}, trainerSlot: previous.trainerSlot}
	}
	return &studyState{mandate: mandate, trainerSlot: make(chan struct{}, 1)}
}

// copyStudyState is for the fields that a turn changes: terms and expiryTime.
func (s *participantSession[F]) copyStudyState(study *studyState) studyState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *study
}

func (s *participantSession[F]) checkMandate(study *studyState, isExhausted bool) error {
	now, known := time.Now(), s.copyStudyState(study)
	switch {
	case isExhausted:
		return ErrBudgetExhausted
	case !known.expiryTime.IsZero() && !now.Before(known.expiryTime):
		return ErrMandateExpired
	case known.terms.isAdopted:
		return nil
	case s.AllStudies && now.Before(study.retryTime):
		return study.stopErr
	}
	terms, err := s.adoptTerms(study.mandate, known.terms.fieldColumns)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if study.terms, study.retryTime = terms, (time.Time{}); err != nil {
		study.retryTime = now.Add(localRetryInterval)
	}
	return err
}

// setStopError reports each new reason once.
func (s *participantSession[F]) setStopError(study *studyState, err error) {
	isNew := err != nil && (study.stopErr == nil || !errors.Is(err, ErrNoMandate) && err.Error() != study.stopErr.Error())
	if study.stopErr = err; isNew && s.AllStudies {
		s.reportOutcome(Outcome{Study: study.mandate.Grant.Study, Mandate: study.mandate.Index, IsStopped: true}, err)
	}
}
