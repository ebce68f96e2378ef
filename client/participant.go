package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Errors of a device that declines to train.
var (
	ErrNoMandate      = errors.New("patient has no mandate for the study that names this device, or has revoked it")
	ErrMandateExpired = errors.New("patient's mandate for the study has expired")
	ErrNotPermitted   = errors.New("round has terms that the patient's mandate does not permit")
)

// Participant takes part in one study's rounds. It enforces the patient's own
// signed mandate, whatever a server asks for. Use one Participant per study,
// from one goroutine. Participants may share their Patient and Device.
type Participant[F any] struct {
	Patient *Patient
	Device  *Device
	Study   uint32
	// ReadField returns the values of one data field. It is called only for
	// fields that the round asks for and the mandate permits.
	ReadField func(name string) (F, error)
	// ReadColumns, if set, replaces ReadField. It must read only the field's listed columns.
	ReadColumns func(protocol.Field) (F, error)
	// IsEligible, if set, reports whether the device has records that meet the signed terms.
	// It is called once per grant, before any check-in. Terms with criteria require it.
	IsEligible func(*protocol.Terms) (bool, error)
	Trainer    Trainer[F]
	// ReadRecords and EvaluateModel answer rounds of statistics and of evaluation, under the same
	// conditions as the Trainer. The device skips the rounds of one that is nil.
	ReadRecords   RecordReader[F]
	EvaluateModel ModelEvaluator[F]
	// DisconnectWhileTraining closes the check-in's connection before training.
	// That frees a socket, and costs the server another TLS handshake.
	DisconnectWhileTraining bool
	// CallOptions apply to every check-in and upload.
	CallOptions []CallOption
	// OnOutcome, if set, receives the result of each participation of Run.
	OnOutcome func(Outcome, error)

	pacer Pacer
	terms mandateTerms
	// trainerSlot has an element while the Trainer runs for a private study.
	trainerSlot chan struct{}
	// expiryTime is the local time at which the mandate at expiryPosition
	// expires. It derives from an assignment, because the wall clock may be wrong.
	expiryTime     time.Time
	expiryPosition uint64
}

// Outcome describes one participation, also after an error.
type Outcome struct {
	// Round is 0 unless the device was selected. ParentVersion and QueryKind are then those of the round.
	Round, ParentVersion uint64
	QueryKind            string
	// Upload is the signed update, or nil if none was sent.
	Upload *protocol.Upload
	// Uploaded reports that an aggregator accepted the update.
	Uploaded bool
	// NextCheckIn is the earliest time to participate again.
	NextCheckIn time.Time
}

// Run participates in round after round, at the exchange's appointments. It returns the
// cause of ctx's end, ErrNoMandate, ErrMandateExpired, ErrNotEligible or ErrBudgetExhausted.
// An error within a round only skips it. If the patient replaces the mandate, Run continues under the new one.
func (p *Participant[F]) Run(ctx context.Context) error {
	p.pacer.AttachDevice(p.Device)
	defer p.pacer.Disconnect()
	for ctx.Err() == nil {
		err := p.runWithMandate(ctx, func(ctx context.Context, mandate Mandate) error {
			if !p.waitForAppointment(ctx, mandate) {
				return nil
			}
			outcome, err := p.participateInRound(ctx, mandate)
			if p.OnOutcome != nil {
				p.OnOutcome(outcome, err)
			}
			if errors.Is(err, ErrMandateExpired) || errors.Is(err, ErrBudgetExhausted) {
				return err
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// waitForAppointment returns false if ctx ends first.
func (p *Participant[F]) waitForAppointment(ctx context.Context, mandate Mandate) bool {
	if p.pacer.checkInTime.IsZero() {
		p.pacer.ScheduleStart(time.Now(), mandate.Index, convertMilliseconds(mandate.roundMs))
	}
	for ctx.Err() == nil {
		delay := time.Until(p.pacer.GetCheckInTime(time.Now()))
		if delay <= 0 {
			return true
		}
		_ = timeutil.Sleep(ctx, delay)
	}
	return false
}

// Participate checks in at once, so call it no earlier than the last Outcome's NextCheckIn.
// It waits for an open round if necessary. If the device is selected, it trains and
// uploads. If not, it returns a *protocol.Refusal.
func (p *Participant[F]) Participate(ctx context.Context) (outcome Outcome, err error) {
	defer p.pacer.Disconnect()
	err = p.runWithMandate(ctx, func(ctx context.Context, mandate Mandate) (err error) {
		for {
			if outcome, err = p.participateInRound(ctx, mandate); !isRefusal(err, protocol.CodeNoOpenRound) || !p.waitForAppointment(ctx, mandate) {
				return err
			}
		}
	})
	return outcome, err
}

// runWithMandate passes run a context that also ends with the mandate.
func (p *Participant[F]) runWithMandate(ctx context.Context, run func(context.Context, Mandate) error) error {
	if p.Patient == nil || p.Device == nil || (p.ReadField == nil && p.ReadColumns == nil) || p.Trainer == nil {
		return errors.New("participant needs Patient, Device, ReadField or ReadColumns, and Trainer")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	mandate, stopWatching, err := p.Patient.watchMandate(p.Study, cancel)
	if err != nil {
		return err
	}
	defer stopWatching()
	deviceKey := p.Device.key.PublicKey()
	if !mandate.Grant.NamesDevice(deviceKey) {
		return ErrNoMandate
	}
	if p.expiryPosition == mandate.Position && !time.Now().Before(p.expiryTime) {
		return ErrMandateExpired
	}
	if err := p.adoptMandate(mandate); err != nil {
		return err
	}
	return run(ctx, mandate)
}

func (p *Participant[F]) participateInRound(ctx context.Context, mandate Mandate) (Outcome, error) {
	p.pacer.TermsHash = &p.terms.currentHash
	selection, err := p.pacer.CheckIn(ctx, p.Device, p.Study, mandate.Index, p.CallOptions...)
	outcome := Outcome{NextCheckIn: p.pacer.checkInTime}
	if isRefusal(err, protocol.CodeNotCovered) && p.terms.current != nil && p.isBudgetExhausted(ctx, p.terms.current.Privacy) {
		return outcome, ErrBudgetExhausted
	} else if err != nil {
		return outcome, err
	}
	defer selection.Disconnect()
	outcome.Round, outcome.ParentVersion, outcome.QueryKind = selection.Round, selection.ParentVersion, selection.QueryKind

	expiryMs := mandate.Grant.ExpiryMs
	p.expiryTime, p.expiryPosition = selection.convertLedgerTime(expiryMs-consent.MaxClockOffsetMs), mandate.Position
	if consent.IsExpired(expiryMs, selection.TimeMs) {
		return outcome, ErrMandateExpired
	}
	terms, err := p.terms.checkAssignment(mandate.Grant, selection)
	if err != nil {
		return outcome, err
	}
	compute, err := p.chooseComputation(selection, terms)
	if err != nil {
		return outcome, err
	}
	if p.DisconnectWhileTraining {
		selection.Disconnect()
	}
	ctx, cancelAtExpiry := context.WithDeadlineCause(ctx, p.expiryTime, ErrMandateExpired)
	defer cancelAtExpiry()
	ctx, cancelAtDeadline := context.WithDeadline(ctx, selection.GetDeadline())
	defer cancelAtDeadline()
	if terms.Privacy.IsPrivate() {
		if err := p.chargeBudget(ctx, terms.Privacy); err != nil {
			return outcome, err
		}
	}

	upload, trainingErr := p.buildUpload(ctx, selection, terms, compute)
	if ctx.Err() != nil {
		return outcome, context.Cause(ctx)
	}
	if upload == nil {
		return outcome, trainingErr
	}
	upload.Payload = selection.CompactPayload(upload.Payload, upload.ScaleExponent)
	if err := p.Device.SignUpload(upload); err != nil {
		return outcome, err
	}
	err = selection.Upload(ctx, upload, p.CallOptions...)
	outcome.Upload, outcome.Uploaded = upload, err == nil
	if err == nil && trainingErr != nil {
		err = fmt.Errorf("uploaded zeros: %w", trainingErr)
	}
	return outcome, err
}
