package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// turn is a Participant's part in one round. It is not modified once its computation starts, which can outlive it in a private study.
type turn[F any] struct {
	*Participant[F]
	study                uint32
	mandate              Mandate
	terms                mandateTerms
	expiryTime, deadline time.Time
}

// runTurn trains and uploads if result has a selection that the patient's mandate permits.
func (s *participantSession[F]) runTurn(result CheckInResult, outcome *Outcome) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	selection := result.Selection
	if selection != nil {
		outcome.Round, outcome.ParentVersion, outcome.QueryKind = selection.Round, selection.ParentVersion, selection.QueryKind
	}
	mandate, stopWatching, err := s.Patient.watchMandate(result.Study, cancel)
	if err != nil {
		return err
	}
	defer stopWatching()
	t, terms, err := s.startTurn(mandate, result)
	if err != nil {
		if t.Participant == nil {
			return err
		}
		cause := t.findRefusalCause(s.ctx, mandate, result)
		if errors.Is(cause, ErrMandateExpired) {
			s.updateStudyState(mandate, func(study *studyState) { study.expiryTime = time.Now() })
		}
		if cause != nil {
			return fmt.Errorf("%w: %w", cause, err)
		}
		return err
	}
	if s.DeclinesRound != nil && s.DeclinesRound(result.Study) {
		return ErrDeclined
	}
	if err := s.checkRemovedColumns(ctx, &t, terms, selection.TermsVersion); err != nil {
		return err
	}
	if err = t.contributeUpdate(ctx, selection, terms, outcome); errors.Is(err, ErrNotReady) {
		s.updateStudyState(mandate, func(study *studyState) { study.isReady = false })
	}
	s.recordTurnStatus(mandate, outcome.Uploaded, err)
	return err
}

// findRefusalCause asks the ledger after the few refusals that need a check. It returns why the device must stop, or nil.
func (t *turn[F]) findRefusalCause(ctx context.Context, mandate Mandate, result CheckInResult) error {
	var spending Spending
	var mayBeExhausted bool
	if (result.NeedsBudgetCheck || result.needsMandateCheck) && t.terms.current != nil {
		spending, _ = t.Patient.getSpending(t.study) // The next charge reports the error.
		mayBeExhausted = !t.terms.current.Privacy.AllowsContribution(spending.Spent)
	}
	if !mayBeExhausted && !result.needsMandateCheck {
		return nil
	}
	// After an error, a later refusal leads to another check.
	response, _ := t.Patient.listDeviceMandates(ctx, t.Device.key, []CallOption{MaxAttempts(mandateReadAttemptCount)})
	switch listed := findListedMandate(response, t.study); {
	case response == nil:
	case listed == nil && consent.IsExpired(mandate.Grant.ExpiryMs, response.GetCluster().GetTimeMs()):
		return ErrMandateExpired
	case listed == nil:
		// After a storage failure, the next process asks again.
		_ = t.Patient.updateState(func(state *PatientState) { state.dropMandate(mandate.Position) })
		return ErrNoMandate
	case mayBeExhausted && !t.terms.current.Privacy.AllowsContribution(listed.GetSpent()+spending.Unrecorded):
		return ErrBudgetExhausted
	}
	return nil
}

func findListedMandate(response *fedfencev1.ListDeviceMandatesResponse, study uint32) *fedfencev1.DeviceMandate {
	for _, listed := range response.GetMandates() {
		if grant, ok := parseStoredWrite(listed.GetGrant()).(*protocol.Grant); ok && grant.Study == study {
			return listed
		}
	}
	return nil
}

// startTurn returns the round's terms, after checking the assignment against the mandate.
func (s *participantSession[F]) startTurn(mandate Mandate, result CheckInResult) (t turn[F], terms *protocol.Terms, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	study, selection := s.studies[result.Study], result.Selection
	if study == nil || study.mandate.Position != result.Position || mandate.Position != result.Position {
		return t, nil, ErrNoMandate
	}
	t = turn[F]{Participant: s.Participant, study: result.Study, mandate: mandate, terms: study.terms}
	if selection == nil {
		return t, nil, result.Err
	}
	study.expiryTime = selection.convertLedgerTime(mandate.Grant.ExpiryMs - consent.MaxClockOffsetMs)
	if consent.IsExpired(mandate.Grant.ExpiryMs, selection.TimeMs) {
		return t, nil, ErrMandateExpired
	}
	terms, err = study.terms.checkAssignment(mandate.Grant, selection)
	t.terms, t.expiryTime, t.deadline = study.terms, study.expiryTime, s.session.limitDeadline(selection.GetDeadline())
	return t, terms, err
}

// checkCancellation first reloads the state, which cancels ctx if another process has revoked the mandate.
func (t *turn[F]) checkCancellation(ctx context.Context) error {
	t.Patient.GetState()
	return context.Cause(ctx)
}

func (t *turn[F]) contributeUpdate(ctx context.Context, selection *Selection, terms *protocol.Terms, outcome *Outcome) error {
	selection.roundingSeed = t.RoundingSeed
	compute, err := t.chooseComputation(selection, terms)
	if err != nil {
		return err
	}
	if err := t.checkCapabilities(selection, terms); err != nil {
		return err
	}
	if t.DisconnectWhileTraining {
		selection.releaseConnection()
	}
	ctx, cancelAtExpiry := context.WithDeadlineCause(ctx, t.expiryTime, ErrMandateExpired)
	defer cancelAtExpiry()
	ctx, cancelAtDeadline := context.WithDeadline(ctx, t.deadline)
	defer cancelAtDeadline()
	if terms.Privacy.IsPrivate() {
		if err := t.Patient.getTrainerSlot(t.study).checkBlockingCall(); err != nil {
			return err
		}
		if err := t.chargeBudget(ctx, terms.Privacy); err != nil {
			return err
		}
	}

	upload, trainingErr := t.buildUpload(ctx, selection, terms, compute)
	if upload == nil && terms.Privacy.IsPrivate() {
		t.refundCharge(terms.Privacy)
	}
	if err := t.checkCancellation(ctx); err != nil {
		return err
	}
	if upload == nil {
		return trainingErr
	}
	upload.Payload = selection.CompactPayload(upload.Payload, upload.ScaleExponent)
	checkAttempts := func(c *transport.Call) { c.CheckAttempt = t.checkCancellation }
	err = selection.Upload(ctx, upload, append(slices.Clip(t.CallOptions), checkAttempts, collectAttempts(&outcome.UploadAttempts))...)
	outcome.Upload, outcome.Uploaded = upload, err == nil
	if err == nil && trainingErr != nil {
		err = fmt.Errorf("uploaded zeros: %w", trainingErr)
	}
	return err
}
