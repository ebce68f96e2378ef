package floor

import (
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/bytebufferpool"

	"github.com/vuong-health-commons/fedfence/internal/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/internal/workload"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// round is one process's share of a round.
type round struct {
	number uint64
	// task is the encoded protocol.Task, model included.
	task          []byte
	selectedCount atomic.Int64

	mutex sync.Mutex
	sum   tensor.Sum
}

type study struct {
	workload.Study
	model     []byte
	modelHash protocol.Hash
	// quota is this process's equal share of the cohort.
	quota int64

	mutex sync.Mutex
	round *round
}

// handler serves the device API.
type handler struct {
	run         *config.Run
	studies     []*study
	maxBodySize int64
	verifier    verifier
	buffers     bytebufferpool.Pool
}

func newHandler(run *config.Run) (*handler, error) {
	h := &handler{run: run}
	processCount := len(run.Cluster.Aggregators)
	for _, definition := range run.Workload.ListStudies() {
		model, err := setup.BuildInitialModel(run.Workload.Seed, definition)
		if err != nil {
			return nil, err
		}
		quota := int64((definition.CohortSize + processCount - 1) / processCount)
		h.studies = append(h.studies, &study{Study: definition, model: model, modelHash: sha256.Sum256(model), quota: quota})
		h.maxBodySize = max(h.maxBodySize, int64(protocol.MaxUploadHeaderSize+2*definition.ParameterCount))
	}
	return h, nil
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if refusal := h.handleRequest(writer, request); refusal != nil {
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(refusal.HTTPStatus())
		_ = json.NewEncoder(writer).Encode(refusal) // A write fails only if the device has left.
	}
}

func newRefusal(code protocol.RefusalCode) *protocol.Refusal {
	return &protocol.Refusal{Code: code, Message: "refused by the floor server"}
}

func (h *handler) handleRequest(writer http.ResponseWriter, request *http.Request) *protocol.Refusal {
	if request.ContentLength < 0 || request.ContentLength > h.maxBodySize {
		return newRefusal(protocol.CodeTooLarge)
	}
	body := h.buffers.Get()
	defer h.buffers.Put(body)
	if cap(body.B) < int(request.ContentLength) {
		body.B = make([]byte, request.ContentLength)
	}
	body.B = body.B[:request.ContentLength]
	if _, err := io.ReadFull(request.Body, body.B); err != nil {
		return newRefusal(protocol.CodeMalformed)
	}
	switch request.URL.Path {
	case protocol.CheckInPath:
		return h.handleCheckIn(writer, body.B)
	case protocol.UploadPath:
		return h.handleUpload(body.B)
	default:
		return newRefusal(protocol.CodeMalformed)
	}
}

// getOpenRound replaces a round that has closed, and with it the round's sum.
func (h *handler) getOpenRound(studyID uint32) (*study, *round, *protocol.Refusal) {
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
			ClipNorm: setup.ClipNorm, MaxWeight: plan.MaxWeight, Model: s.model,
		}
		s.round = &round{number: number, task: task.Append(nil), sum: make(tensor.Sum, s.ParameterCount)}
	}
	return s, s.round, nil
}

func (h *handler) handleCheckIn(writer http.ResponseWriter, body []byte) *protocol.Refusal {
	checkIn, err := protocol.ParseCheckIn(body)
	if err != nil {
		return newRefusal(protocol.CodeMalformed)
	}
	s, r, refusal := h.getOpenRound(checkIn.Study)
	if refusal != nil {
		return refusal
	}
	if r.selectedCount.Add(1) > s.quota {
		return newRefusal(protocol.CodeCohortFull)
	}
	prefix := (&protocol.Assignment{TimeMs: time.Now().UnixMilli()}).AppendPrefix(body[:0])
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(prefix)+len(r.task)))
	_, _ = writer.Write(prefix) // A write fails only if the device has left.
	_, _ = writer.Write(r.task)
	return nil
}

func (h *handler) handleUpload(body []byte) *protocol.Refusal {
	upload, err := protocol.ParseUpload(body)
	if err != nil {
		return newRefusal(protocol.CodeMalformed)
	}
	s, r, refusal := h.getOpenRound(upload.Study)
	switch {
	case refusal != nil:
		return refusal
	case upload.Round != r.number:
		return newRefusal(protocol.CodeRoundClosed)
	case upload.ParentModelHash != s.modelHash:
		return newRefusal(protocol.CodeWrongParent)
	case len(upload.Payload) != 2*s.ParameterCount:
		return newRefusal(protocol.CodeWrongLength)
	case !h.verifier.verifySignature(protocol.SignedMessage{
		Key: upload.Key, Message: upload.SignedBytes(h.run.Cluster.ID), Signature: upload.Signature[:],
	}):
		return newRefusal(protocol.CodeBadSignature)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sum.AddUpdate(upload.Payload, int64(upload.Weight))
	return nil
}
