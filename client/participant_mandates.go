package client

import (
	"cmp"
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
	// isReady is set from a successful checkReadiness until the end of the session, or an ErrNotReady.
	isReady bool
}

func (s *studyState) awaitsReadiness() bool { return errors.Is(s.stopErr, ErrNotReady) }

// adoptMandates updates the session's memberships, and returns the earliest retryTime of a study, if any.
// A participant in one study gets the reason for which it must stop.
func (s *participantSession[F]) adoptMandates(state PatientState) (retryTime time.Time, err error) {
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
			if studies[id] = study; !membership.IsSkipped && !study.retryTime.IsZero() && (retryTime.IsZero() || study.retryTime.Before(retryTime)) {
				retryTime = study.retryTime
			}
			membership.IsSkipped, membership.IsFinished = membership.IsSkipped || study.awaitsReadiness(), study.stopErr != nil && !study.awaitsReadiness()
			membership.TermsHash = s.copyStudyState(study).terms.currentHash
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
	case s.AllStudies || study != nil && study.awaitsReadiness() && s.mode != untilOutcome:
		return retryTime, nil
	case study == nil:
		return time.Time{}, ErrNoMandate
	default:
		return time.Time{}, study.stopErr
	}
}

func (s *participantSession[F]) getStudyState(mandate Mandate) *studyState {
	if previous := s.studies[mandate.Grant.Study]; previous != nil && previous.mandate.Position == mandate.Position {
		return previous
	}
	if s.OnMandate != nil {
		s.reportMutex.Lock()
		defer s.reportMutex.Unlock()
		s.OnMandate(mandate)
	}
	return &studyState{mandate: mandate}
}

// copyStudyState is for the fields that a turn changes: terms, expiryTime and isReady.
func (s *participantSession[F]) copyStudyState(study *studyState) studyState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *study
}

// updateStudyState does nothing if another mandate has superseded this one.
func (s *participantSession[F]) updateStudyState(mandate Mandate, update func(*studyState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if study := s.studies[mandate.Grant.Study]; study != nil && study.mandate.Position == mandate.Position {
		update(study)
	}
}

func (s *participantSession[F]) checkMandate(study *studyState, isExhausted bool) error {
	now, known := time.Now(), s.copyStudyState(study)
	study.retryTime = time.Time{}
	switch {
	case isExhausted:
		return ErrBudgetExhausted
	case !known.expiryTime.IsZero() && !now.Before(known.expiryTime):
		return ErrMandateExpired
	case known.isReady:
		return nil
	case (s.AllStudies || known.awaitsReadiness()) && now.Before(known.retryTime):
		study.retryTime = known.retryTime
		return study.stopErr
	}
	var err error
	if !known.terms.isAdopted {
		known.terms, err = s.adoptTerms(study.mandate)
	}
	if err == nil {
		err = s.checkReadiness(study.mandate, known.terms)
	}
	// A model could select whose trainer blocks, and so who reports.
	if !errors.Is(err, errTrainerBlocked) {
		s.recordStatus(study.mandate, err, false)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if study.isReady = err == nil; !study.terms.isAdopted {
		study.terms = known.terms
	}
	if errors.Is(err, ErrNotReady) {
		study.retryTime = time.Now().Add(min(localRetryInterval, cmp.Or(convertMilliseconds(study.mandate.roundMs), defaultRoundDuration)))
	} else if err != nil {
		study.retryTime = time.Now().Add(localRetryInterval)
	}
	return err
}

// setStopError reports each new reason once.
func (s *participantSession[F]) setStopError(study *studyState, err error) {
	isNew := err != nil && (study.stopErr == nil || !errors.Is(err, ErrNoMandate) && err.Error() != study.stopErr.Error())
	if study.stopErr = err; isNew && (s.AllStudies || study.awaitsReadiness()) {
		s.reportOutcome(Outcome{Study: study.mandate.Grant.Study, Mandate: study.mandate.Index, IsStopped: true}, err)
	}
}
