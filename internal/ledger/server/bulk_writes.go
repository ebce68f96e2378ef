package server

import (
	"context"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

// maxBulkRevocationDelay bounds the wait of a batch with a revocation that ends a mandate.
const maxBulkRevocationDelay = 50 * time.Millisecond

// awaitBulkCapacity makes a batch wait for earlier ones, and for lagging replicas.
func (s *server) awaitBulkCapacity(ctx context.Context, commands []*fedfencev1.Command) (release func(), err error) {
	endsMandate := slices.ContainsFunc(commands, func(command *fedfencev1.Command) bool {
		exempt, _ := s.selectExemptRevocations([]*fedfencev1.Command{command}) // After a read error the batch only waits longer.
		return len(exempt) > 0
	})
	waitContext, count := ctx, int64(len(commands))
	if endsMandate {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, maxBulkRevocationDelay)
		defer cancel()
	}
	if s.bulkSlots.Acquire(waitContext, count) != nil {
		if ctx.Err() != nil {
			return nil, rpcerror.ErrBusy
		}
		return func() {}, nil
	}
	s.replica.AwaitApplyCapacity(waitContext)
	return func() { s.bulkSlots.Release(count) }, nil
}
