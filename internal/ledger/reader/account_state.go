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
	return a.scanEvents(response.Position+1, a.reader.Position+1, func(position uint64, event schema.ConsentEvent) error {
		if event.Study != protocol.AllStudies {
			return ctx.Err()
		}
		record, err := schema.ReadRecord(a.reader, position)
		if record.GetCommand().GetRotateKey() != nil {
			response.KeyGeneration--
		}
		// A repeated closure keeps the time of the first.
		if closesAccount(record) && record.TimeMs <= response.ClosureTimeMs {
			response.ClosureTimeMs = 0
		}
		return errors.Join(err, ctx.Err())
	})
}
