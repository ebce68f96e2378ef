package client

import (
	"context"
	"fmt"

	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// OfflineRound lets simulated participants compute the uploads of one round, without a mandate or a
// server. It parses the task once for all of them. It is safe for concurrent use.
type OfflineRound[F any] struct {
	assignment *protocol.Assignment
	terms      *protocol.Terms
	task       *TrainingTask[F]
	model      *tensor.Model
	// definition is nil in a training round.
	definition query.Definition
	isCompact  bool
}

// NewOfflineRound returns the round for devices that have every encoding.
func NewOfflineRound[F any](study uint32, task *protocol.Task, terms *protocol.Terms) (_ *OfflineRound[F], err error) {
	r := &OfflineRound[F]{assignment: &protocol.Assignment{Task: *task}, terms: terms}
	selection := &Selection{Assignment: r.assignment, Study: study, Encodings: protocol.AllEncodings}
	if r.task, r.model, err = newTrainingTask[F](selection, terms); err != nil {
		return nil, err
	}
	r.definition, err = selection.parseQuery()
	r.isCompact = selection.allowsCompactPayload()
	return r, err
}

// GetTask returns what all participants get. It has no Data, so they load their own. None may modify it or its Parameters.
func (r *OfflineRound[F]) GetTask() *TrainingTask[F] { return r.task }

// ComputeUpload returns the payload, weight and scale exponent that p would upload. As on a
// device, an error of the computation comes with zeros in a private study, and otherwise with nil.
func (r *OfflineRound[F]) ComputeUpload(ctx context.Context, p *Participant[F]) (*protocol.Upload, error) {
	selection := &Selection{Assignment: r.assignment, Study: r.task.Study, roundingSeed: p.RoundingSeed}
	compute, err := p.newComputation(selection, r.definition, r.terms)
	if err != nil {
		return nil, fmt.Errorf("round %d: %w", r.task.Round, err)
	}
	upload, err := compute(ctx, r.task, r.model)
	if err != nil && r.terms.Privacy.IsPrivate() {
		upload = selection.newZeroUpload()
	}
	if upload != nil && r.isCompact {
		upload.Payload = selection.encodeCompactPayload(upload.Payload, upload.ScaleExponent)
	}
	return upload, err
}
