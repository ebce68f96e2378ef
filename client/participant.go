package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/internal/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Errors of a device that declines to train.
var (
	ErrNoMandate      = errors.New("patient has no mandate for the study that names this device, or has revoked it")
	ErrMandateExpired = errors.New("patient's mandate for the study has expired")
	ErrNotPermitted   = errors.New("round asks for a purpose, field or compensation that the patient's mandate does not permit")
)

// TrainingTask is a Trainer's input. F is the type of one data field's values.
type TrainingTask[F any] struct {
	Study                uint32
	Round, ParentVersion uint64
	// Model is the parent version as a safetensors file.
	Model []byte
	// Parameters are the values of all tensors of Model, in file order. The Trainer may modify them.
	Parameters []float32
	// Data has exactly the fields that the round asks for. The mandate permits all of them.
	Data      map[string]F
	MaxWeight uint32
	// Deadline is when the round closes. The upload must arrive before it.
	Deadline time.Time
}

// Update is a Trainer's result.
type Update struct {
	// Delta is the trained parameters minus the parent's. It is clipped to the study's norm bound.
	Delta []float32
	// Weight is usually the number of examples. It is clamped to between 1 and MaxWeight.
	Weight uint32
}

// Trainer computes an update from a patient's data.
type Trainer[F any] interface {
	// Train must return soon after ctx ends, which happens at the deadline and
	// at a local revocation. After an error, nothing is uploaded.
	Train(ctx context.Context, task *TrainingTask[F]) (Update, error)
}

// TrainerFunc adapts a function to a Trainer.
type TrainerFunc[F any] func(ctx context.Context, task *TrainingTask[F]) (Update, error)

// Train implements Trainer.
func (f TrainerFunc[F]) Train(ctx context.Context, task *TrainingTask[F]) (Update, error) {
	return f(ctx, task)
}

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
	Trainer   Trainer[F]
	// DisconnectWhileTraining closes the check-in's connection before training.
	// That frees a socket, and costs the server another TLS handshake.
	DisconnectWhileTraining bool
	// CallOptions apply to every check-in and upload.
	CallOptions []CallOption
	// OnOutcome, if set, receives the result of each participation of Run.
	OnOutcome func(Outcome, error)

	pacer Pacer
	// expiryTime is the local time at which the mandate at expiryPosition
	// expires. It derives from an assignment, because the wall clock may be wrong.
	expiryTime     time.Time
	expiryPosition uint64
}

// Outcome describes one participation, also after an error.
type Outcome struct {
	// Round is 0 unless the device was selected.
	Round uint64
	// Upload is the signed update, or nil if none was sent.
	Upload *protocol.Upload
	// Uploaded reports that an aggregator accepted the update.
	Uploaded bool
	// NextCheckIn is the earliest time to participate again.
	NextCheckIn time.Time
}

// Run participates in round after round. It returns the cause of ctx's end,
// ErrNoMandate or ErrMandateExpired. Any other error only skips a round. If the
// patient replaces the mandate, Run continues under the new one.
func (p *Participant[F]) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		err := p.runWithMandate(ctx, func(ctx context.Context, mandate Mandate) error {
			outcome, err := p.participateInRound(ctx, mandate)
			if p.OnOutcome != nil {
				p.OnOutcome(outcome, err)
			}
			if errors.Is(err, ErrMandateExpired) {
				return err
			}
			_ = timeutil.Sleep(ctx, time.Until(outcome.NextCheckIn))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// Participate checks in, waiting for an open round if necessary. If the device
// is selected, it trains and uploads. If not, it returns a *protocol.Refusal.
func (p *Participant[F]) Participate(ctx context.Context) (outcome Outcome, err error) {
	err = p.runWithMandate(ctx, func(ctx context.Context, mandate Mandate) (err error) {
		outcome, err = p.participateInRound(ctx, mandate)
		return err
	})
	return outcome, err
}

// runWithMandate passes run a context that also ends with the mandate.
func (p *Participant[F]) runWithMandate(ctx context.Context, run func(context.Context, Mandate) error) error {
	if p.Patient == nil || p.Device == nil || p.ReadField == nil || p.Trainer == nil {
		return errors.New("participant needs Patient, Device, ReadField and Trainer")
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
	return run(ctx, mandate)
}

func (p *Participant[F]) participateInRound(ctx context.Context, mandate Mandate) (Outcome, error) {
	selection, err := p.pacer.CheckIn(ctx, p.Device, p.Study, mandate.Index, p.CallOptions...)
	if err != nil {
		return Outcome{NextCheckIn: p.pacer.checkInTime}, err
	}
	defer selection.Disconnect()
	deadline := selection.GetDeadline()
	outcome := Outcome{Round: selection.Round, NextCheckIn: p.pacer.checkInTime}

	expiryMs := mandate.Grant.ExpiryMs
	p.expiryTime, p.expiryPosition = selection.convertLedgerTime(expiryMs-consent.MaxClockOffsetMs), mandate.Position
	if consent.IsExpired(expiryMs, selection.TimeMs) {
		return outcome, ErrMandateExpired
	}
	if !consent.PermitsTerms(mandate.Grant.Scope, selection.Scope) {
		return outcome, ErrNotPermitted
	}
	if p.DisconnectWhileTraining {
		selection.Disconnect()
	}
	ctx, cancelAtExpiry := context.WithDeadlineCause(ctx, p.expiryTime, ErrMandateExpired)
	defer cancelAtExpiry()
	ctx, cancelAtDeadline := context.WithDeadline(ctx, deadline)
	defer cancelAtDeadline()

	upload, err := p.trainUpdate(ctx, selection)
	if ctx.Err() != nil {
		return outcome, context.Cause(ctx)
	}
	if err != nil {
		return outcome, err
	}
	err = selection.Upload(ctx, upload, p.CallOptions...)
	outcome.Upload, outcome.Uploaded = upload, err == nil
	return outcome, err
}

// trainUpdate returns the signed upload of a selection that the mandate permits.
func (p *Participant[F]) trainUpdate(ctx context.Context, selection *Selection) (*protocol.Upload, error) {
	model, err := tensor.ParseModel(selection.Model)
	if err != nil {
		return nil, fmt.Errorf("parse assigned model: %w", err)
	}
	task := &TrainingTask[F]{
		Study: p.Study, Round: selection.Round, ParentVersion: selection.ParentVersion,
		Model: selection.Model, Parameters: model.Parameters, Data: make(map[string]F, len(selection.Scope.Fields)),
		MaxWeight: selection.MaxWeight, Deadline: selection.GetDeadline(),
	}
	for _, field := range selection.Scope.Fields {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if task.Data[field], err = p.ReadField(field); err != nil {
			return nil, fmt.Errorf("read field %s: %w", field, err)
		}
	}
	update, err := p.Trainer.Train(ctx, task)
	if err != nil {
		return nil, fmt.Errorf("train: %w", err)
	}
	if len(update.Delta) != int(selection.ParameterCount) {
		return nil, fmt.Errorf("trainer returned a delta of %d values, expected %d", len(update.Delta), selection.ParameterCount)
	}
	payload, err := tensor.QuantizeDelta(update.Delta, selection.ClipNorm)
	if err != nil {
		return nil, fmt.Errorf("quantize update: %w", err)
	}
	upload := selection.NewUpload(max(1, min(update.Weight, selection.MaxWeight)), payload)
	return upload, p.Device.SignUpload(upload)
}
