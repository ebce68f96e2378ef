package mobile

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/linkeddevice"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
)

const maxLogLineCount = 100

var errSessionRunning = errors.New("a session of this device is running: cancel it and wait for its end")

// Session is the work of one execution window.
type Session struct {
	device   *Device
	windowMs int64
	trainer  Trainer
	limits   train.Limits
	ctx      context.Context
	cancel   context.CancelFunc
}

// SessionResult is what a session did.
type SessionResult struct {
	// NextDelayMs is the time until another session is useful. A later one costs the patient no turn.
	NextDelayMs int64
	// UpdateCount is the number of uploads that an aggregator accepted.
	UpdateCount int
	// Log has the latest outcomes, one per line. It reveals the patient's studies and may quote cells, so keep it on the phone.
	Log string
}

// NewSession returns a session whose execution window ends windowMs from now.
func (d *Device) NewSession(windowMs int64) *Session {
	s := &Session{device: d, windowMs: windowMs}
	s.ctx, s.cancel = newTimeoutContext(windowMs)
	return s
}

// SetTrainer lets the session serve models that are not built in. Call it before Run.
func (s *Session) SetTrainer(trainer Trainer) { s.trainer = trainer }

// SetGraphLimits lowers the memory, and the operations per record and round, that a study's graph may need. The session
// does not check in for a study that needs more. A value below 1 keeps the default: 256 MiB, or 10^9 operations. Call it before Run.
func (s *Session) SetGraphLimits(memoryBytes, operationCount int64) {
	s.limits = train.Limits{MemoryBytes: uint64(max(0, memoryBytes)), OperationCount: uint64(max(0, operationCount))}
}

// Cancel makes Run return, also if it has not begun. Call it from any thread when the system ends the window early.
func (s *Session) Cancel() { s.cancel() }

// Run sends pending revocations, and serves every study that is due. It returns when nothing more
// fits in the window. An unreachable server and a failed round are not errors: they are in the result's Log.
// While another session runs, it only sends pending revocations, and fails.
func (s *Session) Run() (*SessionResult, error) {
	defer s.cancel()
	d := s.device
	if s.windowMs <= 0 {
		return nil, fmt.Errorf("windowMs is %d, expected a positive duration", s.windowMs)
	}
	if !d.sessionMutex.TryLock() {
		// That session's window may have ended, while a Trainer or a RecordSource has yet to return.
		if d.HasPendingRevocation() {
			return nil, errors.Join(errSessionRunning, d.patient.Load().Patient.ResendRevocations(s.ctx))
		}
		return nil, errSessionRunning
	}
	defer d.sessionMutex.Unlock()
	patient := d.patient.Load()
	if patient == nil {
		return nil, errNotLinked
	}
	var result SessionResult
	var lines []string
	participant := client.Participant[struct{}]{
		Patient: patient.Patient, Device: d.exchange.NewDevice(d.key), AllStudies: true,
		OnOutcome: func(outcome client.Outcome, err error) {
			if outcome.Uploaded {
				result.UpdateCount++
			}
			lines = append(lines[max(0, len(lines)+1-maxLogLineCount):], linkeddevice.FormatOutcome(outcome, err))
		},
	}
	(&computations{source: d.source, samples: patient.samples.Load(), trainer: s.trainer, limits: s.limits, ownModels: ownModelList{d.path + ".own-models"}}).serveRounds(&participant, patient.id)
	next, err := participant.RunSession(s.ctx)
	if err != nil && !errors.Is(err, context.Canceled) {
		return nil, err
	}
	result.NextDelayMs, result.Log = max(0, time.Until(next).Milliseconds()), strings.Join(lines, "\n")
	return &result, nil
}
