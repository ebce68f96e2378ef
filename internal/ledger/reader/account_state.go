package reader

import (
	"context"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// closesAccount is false at cluster version 1, which stores that field without effect.
func closesAccount(record *fedfencev1.Record) bool {
	return record.GetFormatVersion() > 1 && record.GetCommand().GetRegistrarRevoke().GetClosesAccount()
}

// rewindAccount removes the key rotations and the closure that follow the audit's position from its response.
func (a *audit) rewindAccount(ctx context.Context) error {
	response := a.response
	if response.Position == a.reader.Position || response.KeyGeneration == 1 && response.ClosureTimeMs == 0 {
		return nil
	}
	mayFollowPage := false
	err := a.scanEvents(response.Position+1, a.reader.Position+1, func(position uint64, event schema.ConsentEvent) error {
		if event.Study != protocol.AllStudies {
			return ctx.Err()
		}
		record, err := schema.ReadRecord(a.reader, position)
		if record.GetCommand().GetRotateKey() != nil {
			response.KeyGeneration--
		}
		// A repeated closure keeps the time of the first.
		mayFollowPage = mayFollowPage || closesAccount(record) && record.TimeMs <= response.ClosureTimeMs
		return errors.Join(err, ctx.Err())
	})
	if err != nil || !mayFollowPage {
		return err
	}
	isClosed, err := a.hasEarlierClosure(ctx)
	if !isClosed {
		response.ClosureTimeMs = 0
	}
	return err
}

// hasEarlierClosure reports whether a closure is at or before the audit's position. It reads
// the patient's earlier records only if that position has the millisecond of the closure.
func (a *audit) hasEarlierClosure(ctx context.Context) (isClosed bool, err error) {
	last, err := schema.ReadRecord(a.reader, a.response.Position)
	if err != nil || last.TimeMs < a.response.ClosureTimeMs {
		return false, err
	}
	err = a.scanEvents(1, a.response.Position+1, func(position uint64, event schema.ConsentEvent) error {
		if event.Study != protocol.AllStudies {
			return ctx.Err()
		}
		record, err := schema.ReadRecord(a.reader, position)
		isClosed = isClosed || closesAccount(record)
		return errors.Join(err, ctx.Err())
	})
	return isClosed, err
}
