package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrNoExamples means that a Trainer returned an Update that is empty: its Weight is 0, and it changes no parameter.
var ErrNoExamples = errors.New("trainer had no examples")

// TrainingTask is a Trainer's input. F is the type of one data field's values.
type TrainingTask[F any] struct {
	Study                uint32
	Round, ParentVersion uint64
	// Model is the parent version as a safetensors file. Its weights may be rounded, by less than a version changes them.
	Model []byte
	// Parameters are the values of all tensors of Model, in file order. The Trainer may modify them.
	Parameters []float32
	// Data has exactly the fields that the round asks for. They have only signed columns and eligible rows.
	Data map[string]F
	// Columns has the columns that the terms list for each field of Data. A study from cluster version 1 lists none.
	Columns map[string][]string
	// Terms are those of the round. The Trainer must not modify them.
	Terms *protocol.Terms
	// Criteria are those of the terms. All records of Data meet them.
	Criteria []protocol.Criterion
	// Declarations are the types of the columns. Terms of format 1 have none.
	Declarations []cells.Column
	MaxWeight    uint32
	// Metadata is that of Model. query.ParseStandardization finds any federated means and scales in it.
	Metadata map[string]string
	// LearningRate, if positive, replaces the Trainer's own.
	LearningRate float64
	// Deadline is when the result becomes too late to upload.
	Deadline time.Time
}

// Update is a Trainer's result.
type Update struct {
	// Delta is the trained parameters minus the parent's. It is clipped to the study's norm bound.
	Delta []float32
	// Parameters, unless nil, are the trained values, and replace Delta. Use them for a model with
	// statistics, because a float32 difference loses a variance that is far below its parent's.
	Parameters []float32
	// Weight is usually the number of examples. It is clamped to between 1 and MaxWeight.
	// Without examples, return the zero Update.
	Weight uint32
}

// Trainer computes an update from a patient's data.
type Trainer[F any] interface {
	// Train must return soon after ctx ends, which happens at the deadline and
	// at a local revocation. After an error, a private study gets zeros, and any other nothing.
	Train(ctx context.Context, task *TrainingTask[F]) (Update, error)
}

// TrainerFunc adapts a function to a Trainer.
type TrainerFunc[F any] func(ctx context.Context, task *TrainingTask[F]) (Update, error)

// Train implements Trainer.
func (f TrainerFunc[F]) Train(ctx context.Context, task *TrainingTask[F]) (Update, error) {
	return f(ctx, task)
}

// computation is the part of a round that depends on patient data: training, statistics or evaluation.
type computation[F any] func(context.Context, *TrainingTask[F], *tensor.Model) (*protocol.Upload, error)

// buildUpload returns the unsigned upload of a selection under terms that the mandate permits.
// In a private study any error but a readError comes with an upload of zeros: otherwise a model
// that fails only on certain records would reveal them through the manifest.
func (t *turn[F]) buildUpload(
	ctx context.Context, selection *Selection, terms *protocol.Terms, compute computation[F],
) (*protocol.Upload, error) {
	deadline := t.deadline
	run := func(ctx context.Context) (*protocol.Upload, error) {
		task, model, err := t.buildTask(ctx, selection, terms, deadline)
		if err != nil {
			return nil, err
		}
		return compute(ctx, task, model)
	}
	if !terms.Privacy.IsPrivate() {
		return run(ctx)
	}
	// An update is smaller than its model, so the time of the download suffices for the upload.
	deadline = deadline.Add(-time.Until(deadline)/10 - selection.ReceiveTime.Sub(selection.responseTime))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	upload, err := t.runInBackground(ctx, run)
	if err != nil && !errors.As(err, new(readError)) {
		upload = selection.newZeroUpload()
	}
	return upload, err
}

func (s *Selection) newZeroUpload() *protocol.Upload {
	return s.NewUpload(1, make([]byte, 2*s.CountClippedValues()))
}

// runInBackground returns when ctx ends, even if run ignores that or panics.
func (t *turn[F]) runInBackground(ctx context.Context, run func(context.Context) (*protocol.Upload, error)) (*protocol.Upload, error) {
	slot := t.Patient.getTrainerSlot(t.study)
	if err := slot.acquireSlot(ctx); err != nil {
		return nil, err
	}
	var upload *protocol.Upload
	finished := make(chan error, 1)
	go func() {
		var err error
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("trainer panicked: %v", value)
			}
			slot.releaseSlot()
			finished <- err
		}()
		upload, err = run(ctx)
	}()
	select {
	case err := <-finished:
		return upload, err
	case <-ctx.Done():
		return nil, fmt.Errorf("train: %w", context.Cause(ctx))
	}
}

// newTrainingTask returns the task without its data and its deadline.
func newTrainingTask[F any](selection *Selection, terms *protocol.Terms) (*TrainingTask[F], *tensor.Model, error) {
	file := tensor.DecodeDownload(selection.Model)
	model, err := tensor.ParseModel(file)
	if err != nil {
		return nil, nil, fmt.Errorf("parse assigned model: %w", err)
	}
	task := &TrainingTask[F]{
		Study: selection.Study, Round: selection.Round, ParentVersion: selection.ParentVersion,
		Model: file, Parameters: model.Parameters, Data: make(map[string]F), Columns: make(map[string][]string),
		Criteria: terms.Criteria, Declarations: terms.Columns, MaxWeight: selection.MaxWeight, Metadata: model.Metadata,
		LearningRate: selection.LearningRate, Terms: terms,
	}
	for _, name := range selection.Scope.Fields {
		field, _ := terms.FindField(name)
		task.Columns[name] = field.Columns
	}
	return task, model, nil
}

func (t *turn[F]) buildTask(
	ctx context.Context, selection *Selection, terms *protocol.Terms, deadline time.Time,
) (*TrainingTask[F], *tensor.Model, error) {
	task, model, err := newTrainingTask[F](selection, terms)
	if err != nil {
		return nil, nil, err
	}
	task.Deadline = deadline
	for _, name := range selection.Scope.Fields {
		if err := t.checkCancellation(ctx); err != nil {
			return nil, nil, err
		}
		field, _ := terms.FindField(name)
		if task.Data[name], err = t.readSignedField(field, terms.Criteria); err != nil {
			return nil, nil, err
		}
	}
	return task, model, nil
}

func newTraining[F any](trainer Trainer[F], selection *Selection) computation[F] {
	return func(ctx context.Context, task *TrainingTask[F], model *tensor.Model) (*protocol.Upload, error) {
		update, err := trainer.Train(ctx, task)
		if err == nil && update.Weight == 0 {
			update.Delta, err = update.computeDelta(model)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("train: %w", err)
		case update.Weight == 0 && !slices.ContainsFunc(update.Delta, func(value float32) bool { return value != 0 }):
			return nil, ErrNoExamples
		case update.Parameters == nil && len(update.Delta) != len(model.Parameters):
			return nil, fmt.Errorf("trainer returned a delta of %d values, expected %d", len(update.Delta), len(model.Parameters))
		}
		return selection.EncodeUpdate(model, update)
	}
}

func (u Update) computeDelta(model *tensor.Model) ([]float32, error) {
	switch {
	case u.Parameters == nil:
		return u.Delta, nil
	case len(u.Parameters) != len(model.Parameters):
		return nil, fmt.Errorf("trainer returned %d parameters, expected %d", len(u.Parameters), len(model.Parameters))
	}
	return model.SubtractParameters(u.Parameters), nil
}

// EncodeUpdate clips and quantizes an update of the assigned model, and returns its unsigned upload.
func (s *Selection) EncodeUpdate(model *tensor.Model, update Update) (upload *protocol.Upload, err error) {
	upload = s.NewUpload(max(1, min(update.Weight, s.MaxWeight)), nil)
	if update.Delta, err = update.computeDelta(model); err != nil {
		return nil, err
	}
	if s.HasClippingIndicator {
		upload.Payload, err = s.newRounder(encodingPass).EncodeUpdateWithIndicator(model, update.Delta, s.ClipNorm)
	} else {
		upload.Payload, upload.ScaleExponent, err = s.newRounder(encodingPass).EncodeTrainedUpdate(
			model, update.Parameters, update.Delta, s.ClipNorm, s.MaxScaleExponent, s.Charge > 0)
	}
	if err != nil {
		return nil, fmt.Errorf("quantize update: %w", err)
	}
	return upload, nil
}

// CompactPayload returns a payload of int16 values in the smallest encoding that the aggregator and the model allow.
func (s *Selection) CompactPayload(plain []byte, scaleExponent uint8) []byte {
	if !s.allowsCompactPayload() {
		return plain
	}
	return s.encodeCompactPayload(plain, scaleExponent)
}

func (s *Selection) getPayloadFormat() tensor.UpdateFormat {
	return tensor.UpdateFormat{ParameterCount: s.CountClippedValues(), Charge: s.Charge, IsQuery: s.QueryKind != ""}
}

func (s *Selection) allowsCompactPayload() bool {
	isAccepted := s.Charge == 0 || s.Encodings&protocol.EncodingCompactUpdates != 0
	return isAccepted && s.getPayloadFormat().AllowsCompact() && !tensor.RequestsExactTransfer(s.Model)
}

func (s *Selection) encodeCompactPayload(plain []byte, scaleExponent uint8) []byte {
	return s.newRounder(compactionPass).CompactPayload(s.getPayloadFormat(), plain, scaleExponent)
}

// A payload is rounded in up to two passes, which need independent random numbers.
const encodingPass, compactionPass = 1, 2

func (s *Selection) newRounder(pass uint64) tensor.Rounder {
	if s.roundingSeed == 0 {
		return tensor.Rounder{}
	}
	return tensor.Rounder{Source: rand.NewPCG(s.roundingSeed+pass, uint64(s.Study)<<32+s.Round)}
}

// checkCapabilities gives no function both the model and patient data, so a model cannot select who declines. It precedes the charge.
func (t *turn[F]) checkCapabilities(selection *Selection, terms *protocol.Terms) error {
	if err := t.checkStudy(t.study, terms); err != nil {
		return err
	}
	metadata, _ := tensor.ReadMetadata(selection.Model) // No graph runs from a file that cannot be parsed.
	if err := terms.CheckModelGraph(metadata); err != nil {
		return err
	}
	if t.CheckRound == nil {
		return nil
	}
	err := t.CheckRound(selection)
	if err != nil && selection.QueryKind == "" {
		return roundError{MarkAppTooOld(err)}
	}
	return err
}

// ParseModelMetadata returns the metadata of the assigned model.
func (s *Selection) ParseModelMetadata() (map[string]string, error) {
	model, err := tensor.ParseModel(tensor.DecodeDownload(s.Model))
	if err != nil {
		return nil, fmt.Errorf("parse assigned model: %w", err)
	}
	return model.Metadata, nil
}
