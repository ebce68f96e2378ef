package server

import (
	"math"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestStreamMessageWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := limits.Policies[rpc.StudyServiceWatchRoundsProcedure]
		call := &limits.Call{Policy: p, Pool: new(limits.Pools).GetPool(p.Lane, pki.RoleResearcher)}
		require.True(t, call.Memory.NewReservation(&call.Lease, math.MaxInt64).TryGrow(math.MaxInt64))
		err := sendMessage(limits.AttachCall(t.Context(), call), new(server), nil, func(message *fedfencev1.WatchRoundsResponse) error {
			message.Rounds = []*fedfencev1.Round{{Terms: &fedfencev1.Terms{Document: make([]byte, limits.SlotBytes)}}}
			return nil
		})
		require.ErrorIs(t, err, rpcerror.ErrBusy)
	})
}

// observingWriter calls onWrite where a slow client would block the write.
type observingWriter struct {
	http.ResponseWriter
	onWrite func()
}

func (w observingWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return len(data), nil
}

func TestCallHoldsNoSlotWhileItWritesItsResponse(t *testing.T) {
	call := &limits.Call{Policy: limits.Policy{Lane: limits.ScanLane}, Pool: &limits.Pool{Slots: semaphore.NewWeighted(1)}}
	require.NoError(t, call.AcquireSlot(t.Context()))
	isSlotFree := false
	writer := &guardedWriter{call: call, ResponseWriter: observingWriter{onWrite: func() { isSlotFree = call.Slots.TryAcquire(1) }}}
	_, err := writer.Write([]byte("response"))
	require.NoError(t, err)
	require.True(t, isSlotFree)
}
