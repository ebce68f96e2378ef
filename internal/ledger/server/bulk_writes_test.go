package server

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestRevocationInABatchDoesNotWaitForOtherBatches(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	first, second := c.addParticipant(), c.addParticipant()
	for _, removed := range c.Ledgers[1:] {
		c.waitUntil(func() bool {
			_, err := c.connectAs(pki.RoleOperator, 0).RemoveMember(c.ctx, &fedfencev1.RemoveMemberRequest{Name: removed.Name})
			return err == nil
		})
	}
	c.stopFuncs[0]()
	config := c.LoadNode(t, c.Ledgers[0].Name)
	r, err := startReplica(config, vfs.Default, nil)
	require.NoError(t, err)
	defer r.Close()
	s, err := newServer(c.ctx, config, r)
	require.NoError(t, err)
	defer s.closeAccessLogs()
	ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
	defer cancel()
	require.NoError(t, r.ReadBarrier(ctx))
	require.True(t, s.bulkSlots.TryAcquire(4*maxBatchCount))

	outcomes, err := patientService{s}.commitWrites(ctx, []*fedfencev1.SignedPayload{first.signGrant(0), second.signRevocation()})
	require.NoError(t, err)
	require.Len(t, outcomes[1].GetReceipt().GetEnded(), 1)

	brief, cancel := context.WithTimeout(ctx, 4*maxBulkRevocationDelay)
	defer cancel()
	_, err = patientService{s}.commitWrites(brief, []*fedfencev1.SignedPayload{first.signGrant(0), second.signRevocation()})
	require.ErrorIs(t, err, rpcerror.ErrBusy, "a batch that ends no mandate waits")
}
