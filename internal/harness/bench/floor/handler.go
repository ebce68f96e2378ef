package floor

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/deviceapi"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// floorRound is one process's share of a round.
type floorRound struct {
	number uint64
	// task is the encoded protocol.Task, model included.
	task []byte

	mutex sync.Mutex
	sum   tensor.Sum
}

type study struct {
	workload.Study
	format    tensor.UpdateFormat
	model     []byte
	modelHash protocol.Hash

	mutex sync.Mutex
	round *floorRound
}

// handler implements deviceapi.Handler. It selects every device, and serves only version 2.
type handler struct {
	run      *config.Run
	studies  []*study
	verifier deviceapi.BatchVerifier
}

func newHandler(run *config.Run) (*handler, error) {
	h := &handler{run: run}
	for _, definition := range run.Workload.ListStudies() {
		model, err := setup.BuildInitialModel(run.Workload.Seed, definition)
		if err != nil {
			return nil, err
		}
		format := tensor.UpdateFormat{ParameterCount: definition.ParameterCount, Charge: protocol.DefaultPrivacyCharge}
		h.studies = append(h.studies, &study{Study: definition, format: format, model: model, modelHash: sha256.Sum256(model)})
	}
	return h, nil
}

func newRefusal(code protocol.RefusalCode) *protocol.Refusal {
	return &protocol.Refusal{Code: code, Message: "refused by the floor server"}
}

func (*handler) CheckIn(context.Context, []byte) (round.Selection, *protocol.Refusal) {
	return round.Selection{}, newRefusal(protocol.CodeMalformed)
}

func (*handler) RefuseExcessCheckIn([]byte) *protocol.Refusal { return round.RefuseOverload() }

func (*handler) RefuseExcessCheckInV2([]byte) *protocol.Refusal { return round.RefuseOverload() }

func (*handler) ScreenUpload([]byte, int) *protocol.Refusal { return nil }

func (*handler) ScreenUploadV2([]byte, int) *protocol.Refusal { return nil }

func (*handler) HandleUpload([]byte) *protocol.Refusal { return newRefusal(protocol.CodeMalformed) }

// getOpenRound replaces a round that has closed, and with it the round's sum.
func (h *handler) getOpenRound(studyID uint32) (*study, *floorRound, *protocol.Refusal) {
	if studyID < 1 || int(studyID) > len(h.studies) {
		return nil, nil, newRefusal(protocol.CodeUnknownStudy)
	}
	s := h.studies[studyID-1]
	number := findOpenRound(h.run, s.Study, time.Now().UnixMilli())
	if number == 0 {
		return nil, nil, newRefusal(protocol.CodeNoOpenRound)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.round == nil || s.round.number < number {
		task := protocol.Task{
			Round: number, CloseTimeMs: GetRound(h.run, s.Study, number).GetCloseTimeMs(), TermsVersion: 1, Scope: setup.GetScope(),
			ParentVersion: number - 1, ParentModelHash: s.modelHash, ParameterCount: uint32(s.ParameterCount),
			ClipNorm: setup.ClipNorm, MaxWeight: plan.MaxWeight, Charge: s.format.Charge, Model: tensor.EncodeDownload(s.model),
		}
		s.round = &floorRound{number: number, task: task.AppendV2(nil), sum: make(tensor.Sum, s.ParameterCount)}
	}
	return s, s.round, nil
}

func (h *handler) CheckInV2(_ context.Context, body []byte) (round.Selection, *protocol.Refusal) {
	checkIn, err := protocol.ParseCheckInV2(body)
	if err != nil {
		return round.Selection{}, newRefusal(protocol.CodeMalformed)
	}
	_, r, refusal := h.getOpenRound(checkIn.Study)
	if refusal != nil {
		return round.Selection{}, refusal
	}
	return round.Selection{Prefix: (&protocol.Assignment{TimeMs: time.Now().UnixMilli()}).AppendPrefixV2(body[:0]), Task: r.task}, nil
}

func (h *handler) HandleUploadV2(body []byte) *protocol.Refusal {
	upload, err := protocol.ParseUploadV2(body)
	if err != nil {
		return newRefusal(protocol.CodeMalformed)
	}
	return h.HandleParsedUpload(&upload, retention.WrapBytes(upload.Payload))
}

func (h *handler) HandleParsedUpload(upload *protocol.Upload, payload *retention.Buffer) *protocol.Refusal {
	s, r, refusal := h.getOpenRound(upload.Study)
	switch {
	case refusal != nil:
		return refusal
	case upload.Round != r.number:
		return newRefusal(protocol.CodeRoundClosed)
	case upload.ParentModelHash != s.modelHash:
		return newRefusal(protocol.CodeWrongParent)
	case payload.GetSize() != s.format.GetCompactPayloadSize():
		return newRefusal(protocol.CodeWrongLength)
	case !h.verifier.VerifySignature(protocol.SignedMessage{
		Key: upload.Key, Message: upload.EncodeSignedMessage(h.run.Cluster.ID, payload.ComputeHash()), Signature: upload.Signature[:],
	}):
		return newRefusal(protocol.CodeBadSignature)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.format.AddParts(r.sum, payload.GetParts(), 0, int64(upload.Weight))
	return nil
}
