package server

import (
	"context"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// contactProbeTimeout bounds the search for a majority, which a restore expects to be gone.
	contactProbeTimeout = time.Second
	// contactInterval is well below logarchive.DetachTimeout, within which a witness needs an answer.
	contactInterval = 500 * time.Millisecond
)

type recoveryService struct{ *server }

// recordContact waits for the answer of a majority.
func (s *server) recordContact(ctx context.Context) {
	if requestTime := s.node.ReadClock(); s.replica.ReadBarrier(ctx) == nil {
		timeMs, _ := s.replica.GetLedgerTime()
		s.contactMeter.RecordAnswer(timeMs, requestTime, s.node.ReadClock())
	}
}

// recordContacts asks a majority periodically while the log archive is attached, because an idle ledger commits only every few seconds.
func (s *server) recordContacts(ctx context.Context) {
	for timeutil.SleepUntilMultiple(ctx, contactInterval) == nil {
		if s.ledger.GetState().LogArchive.GetAttached() {
			s.recordContact(ctx)
		}
	}
}

// GetLedgerContact reports the last answer of a majority, or the time of the last applied entry if that is later.
func (s recoveryService) GetLedgerContact(ctx context.Context, _ *fedfencev1.GetLedgerContactRequest) (*fedfencev1.GetLedgerContactResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, contactProbeTimeout)
	defer cancel()
	s.recordContact(ctx)
	now, state := s.node.ReadClock(), s.ledger.GetState()
	contact := &fedfencev1.LedgerContact{ClusterId: s.node.Cluster.ID[:], Position: state.Position, SuccessorId: s.node.GetSuccessorID()}
	if contact.TimeMs, contact.SilenceMs, _ = s.contactMeter.MeasureSilence(&s.runMeter, now); state.TimeMs > contact.TimeMs {
		contact.TimeMs, contact.SilenceMs = state.TimeMs, s.runMeter.MeasureRun(time.UnixMilli(state.TimeMs), now).Milliseconds()
	}
	if state.LogArchive.GetAttached() { // No caller has learned of the records that the archive lacks.
		contact.Position = s.replica.GetArchivedPosition()
	}
	return &fedfencev1.GetLedgerContactResponse{Contact: contact}, nil
}
