package limits

import (
	"bytes"
	"context"
	"io"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// slowBody returns fastBytes at once, and then 500 bytes a second until ctx ends.
type slowBody struct {
	ctx       context.Context
	fastBytes int
}

func (b *slowBody) Read(buffer []byte) (int, error) {
	if count := min(len(buffer), b.fastBytes); count > 0 {
		b.fastBytes -= count
		return count, nil
	}
	return 50, timeutil.Sleep(b.ctx, 100*time.Millisecond)
}

// receiveBody reads a body of the procedure's maximum size, unless it is a *bytes.Reader.
func receiveBody(ctx context.Context, all *Pools, procedure string, caller pki.Identity, body io.Reader) error {
	p := Policies[procedure]
	call := &Call{Policy: p, Pool: all.GetPool(p.Lane, caller.Role)}
	defer call.FinishCall()
	if caller.Name != "" {
		if err := call.ChargeCaller(caller.Name); err != nil {
			return err
		}
	}
	_, err := io.Copy(io.Discard, call.WrapBody(httptest.NewRequestWithContext(ctx, "POST", "/", body)))
	return err
}

func TestSlowAnonymousBatchesYieldTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount = 3 * maxWaitingBatchCount
		var all Pools
		var endedCount atomic.Int64
		for range slowCount {
			go func() {
				_ = receiveBody(t.Context(), &all, rpc.PatientServiceWriteBatchProcedure, pki.Identity{}, &slowBody{t.Context(), BatchRequestBytes - 100_000})
				endedCount.Add(1)
			}()
			synctest.Wait()
		}
		holderCount := ConsentLane.MemoryBytes / requestMemoryFactor / BatchRequestBytes
		require.Equal(t, maxWaitingBatchCount+holderCount, slowCount-endedCount.Load())
		time.Sleep(5 * time.Second)
		require.NoError(t, receiveBody(t.Context(), &all, rpc.PatientServiceWriteBatchProcedure, pki.Identity{}, bytes.NewReader(make([]byte, 2<<20))))
	})
}

func TestSlowBodiesOfOneResearcherDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Pools
		for range 4 {
			go func() {
				_ = receiveBody(t.Context(), &all, rpc.StudyServiceCreateStudyProcedure, pki.Identity{Role: pki.RoleResearcher, Name: "slow"}, &slowBody{t.Context(), ModelRequestBytes - 1<<20})
			}()
			synctest.Wait()
		}
		startTime := time.Now()
		require.NoError(t, receiveBody(t.Context(), &all, rpc.StudyServiceCreateStudyProcedure, pki.Identity{Role: pki.RoleResearcher, Name: "other"}, bytes.NewReader(make([]byte, ModelRequestBytes))))
		require.Zero(t, time.Since(startTime))
	})
}

func TestUnsentResponsesOfOneResearcherLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Pools
		p := Policies[rpc.StudyServiceWatchRoundsProcedure]
		reserve := func(researcher string) error {
			call := &Call{Policy: p, Pool: all.GetPool(p.Lane, pki.RoleResearcher)}
			require.NoError(t, call.ChargeCaller(researcher))
			defer call.ReleaseSlot()
			return call.ReserveResponse(t.Context(), SlotBytes)
		}
		for range p.Lane.MemoryBytes / ResponseMemoryFactor / SlotBytes {
			require.NoError(t, reserve("slow"))
		}
		require.ErrorIs(t, reserve("slow"), rpcerror.ErrBusy)
		require.NoError(t, reserve("other"))
	})
}

// steadyBody returns remainingBytes at bytesPerSecond.
type steadyBody struct{ remainingBytes, bytesPerSecond int }

func (b *steadyBody) Read(buffer []byte) (int, error) {
	count := min(len(buffer), b.remainingBytes)
	if count == 0 {
		return 0, io.EOF
	}
	b.remainingBytes -= count
	time.Sleep(time.Duration(count) * time.Second / time.Duration(b.bytesPerSecond))
	return count, nil
}

// countCompletedBatches uploads batchCount batches of the maximum size at once, each within duration.
func countCompletedBatches(t *testing.T, batchCount int, duration time.Duration) int {
	var completedCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		var all Pools
		var uploads sync.WaitGroup
		for range batchCount {
			uploads.Go(func() {
				body := &steadyBody{BatchRequestBytes, BatchRequestBytes / int(duration.Seconds())}
				if receiveBody(t.Context(), &all, rpc.PatientServiceWriteBatchProcedure, pki.Identity{}, body) == nil {
					completedCount.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		uploads.Wait()
	})
	return int(completedCount.Load())
}

func TestSteadyBatchesBeyondTheBudgetCompleteInTurn(t *testing.T) {
	require.Equal(t, 36, countCompletedBatches(t, 36, 4*time.Second))
}

func TestOldestSlowBatchesComplete(t *testing.T) {
	require.GreaterOrEqual(t, countCompletedBatches(t, 48, time.Minute), int(ConsentLane.MemoryBytes/2/requestMemoryFactor/BatchRequestBytes))
}
