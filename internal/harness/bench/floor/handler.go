package floor

import (
	"context"
	"crypto/sha256"
	"math"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/node/batchverify"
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

// handler implements deviceapi.Handler. It selects every device for each study that is due.
type handler struct {
	run      *config.Run
	studies  []*study
	verifier batchverify.Verifier
}

func newHandler(run *config.Run) (*handler, error) {
	h := &handler{run: run}
	for _, definition := range run.Workload.ListStudies() {
		model, err := setup.BuildInitialModel(run.Workload.Seed, definition)
		if err != nil {
			return nil, err
		}
		format := tensor.UpdateFormat{ParameterCount: definition.ParameterCount, ClipNorm: setup.ClipNorm, Charge: protocol.DefaultPrivacyCharge}
		h.studies = append(h.studies, &study{Study: definition, format: format, model: model, modelHash: sha256.Sum256(model)})
	}
	return h, nil
}

func newRefusal(code protocol.RefusalCode) *protocol.Refusal {
	return &protocol.Refusal{Code: code, Message: "refused by the floor server"}
}

func (*handler) ScreenUpload([]byte, int) *protocol.Refusal { return nil }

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
			ClipNorm: setup.ClipNorm, MaxWeight: plan.MaxWeight, Charge: s.format.Charge,
			Model: tensor.NewDownloadFormat(s.format, uint32(s.CohortSize), nil).EncodeDownload(s.model),
		}
		s.round = &floorRound{number: number, task: task.Append(nil), sum: make(tensor.Sum, s.ParameterCount)}
	}
	return s, s.round, nil
}

func (h *handler) CheckInSession(_ context.Context, request *protocol.SessionCheckIn) (reply round.Reply, _ *protocol.Refusal) {
	part := (&protocol.SessionReply{TimeMs: time.Now().UnixMilli()}).AppendHeader(nil)
	for _, checkIn := range request.Studies {
		if !checkIn.IsDue {
			continue
		}
		// The generator has the times of the turns, so the appointment is after the run.
		outcome := protocol.StudyOutcome{Study: checkIn.Study, Encodings: protocol.AllEncodings, Appointment: protocol.Appointment{DelayMs: math.MaxInt32}}
		s, r, refusal := h.getOpenRound(checkIn.Study)
		if refusal != nil {
			return round.Reply{}, refusal
		}
		outcome.Assignment, outcome.Appointment.RoundMs = new(protocol.Assignment), uint32(s.RoundSeconds.ConvertToDuration().Milliseconds())
		reply, part = round.Reply{Parts: append(reply.Parts, outcome.AppendPrefix(part, len(r.task)), r.task), HasAssignment: true}, nil
	}
	reply.Parts = append(reply.Parts, part)
	return reply, nil
}

func (h *handler) VerifySignature(message protocol.SignedMessage) bool {
	return h.verifier.VerifySignature(message)
}

func (*handler) IsKnownDevice(protocol.ID) bool { return true }

func (h *handler) HandleParsedUpload(upload *protocol.Upload, payload *retention.Buffer) *protocol.Refusal {
	s, r, refusal := h.getOpenRound(upload.Study)
	switch {
	case refusal != nil:
		return refusal
	case upload.Round != r.number:
		return newRefusal(protocol.CodeRoundClosed)
	case upload.ParentModelHash != s.modelHash:
		return newRefusal(protocol.CodeWrongParent)
	case !s.format.IsValidPayloadSize(payload.GetSize()):
		return newRefusal(protocol.CodeWrongLength)
	case !upload.IsAuthentic(h.run.Cluster.ID, payload.GetParts(), h.VerifySignature):
		return newRefusal(protocol.CodeBadSignature)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.format.AddParts(r.sum, payload.GetParts(), 0, int64(upload.Weight))
	return nil
}
