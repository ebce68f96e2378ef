package limits

import (
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestFullPoolDelaysNoOtherLaneOrRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Pools
		build := func(l *Lane, role pki.Role, sizeBytes int) (call *Call, isBuilt bool, err error) {
			call = &Call{Policy: Policy{Lane: l}, Pool: all.GetPool(l, role)}
			_, err = call.BuildResponse(t.Context(), func() (connect.AnyResponse, error) {
				err := call.ReserveResponse(t.Context(), sizeBytes)
				isBuilt = err == nil
				return connect.NewResponse(&fedfencev1.GetModelResponse{Model: make([]byte, sizeBytes)}), err
			})
			return call, isBuilt, err
		}
		// Small responses use up the slots of one lane, and a large one the memory of the other.
		for l, sizeBytes := range map[*Lane]int{PatientLane: 0, ScanLane: 20 << 20} {
			holder, isBuilt, err := build(l, "", sizeBytes)
			startTime := time.Now()
			for count := 0; err == nil && count < 8*runtime.GOMAXPROCS(0); count++ {
				_, isBuilt, err = build(l, "", sizeBytes)
			}
			require.ErrorIs(t, err, rpcerror.ErrBusy)
			require.False(t, isBuilt)
			_, _, roleErr := build(l, pki.RoleAuditor, sizeBytes)
			_, _, laneErr := build(TransferLane, "", sizeBytes)
			holder.FinishCall()
			_, _, err = build(l, "", sizeBytes)
			require.NoError(t, errors.Join(roleErr, laneErr, err))
			require.Equal(t, QuorumTimeout, time.Since(startTime))
		}
	})
}

func TestUnsentResponsesOfOnePatientLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Pools
		reserve := func(patient string, sizeBytes int) (*Call, error) {
			call := &Call{Policy: Policy{Lane: PatientLane}, Pool: all.GetPool(PatientLane, "")}
			return call, errors.Join(call.ChargeCaller(patient), call.ReserveResponse(t.Context(), sizeBytes))
		}
		unsent, err := reserve("slow", 30<<20)
		_, otherErr := reserve("other", 1<<20)
		require.NoError(t, errors.Join(err, otherErr))
		_, err = reserve("slow", 1<<20)
		require.ErrorIs(t, err, errCallerShare)
		unsent.FinishCall()
		_, err = reserve("slow", 30<<20)
		require.NoError(t, err)
	})
}

func TestPublicReadHoldsNoResponseWhileItWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := &Call{Policy: Policy{Lane: ScanLane}, Pool: new(Pools).GetPool(ScanLane, "")}
		other := call.Memory.NewReservation(&call.Lease, ScanLane.MemoryBytes)
		require.True(t, other.TryGrow(ScanLane.MemoryBytes))
		time.AfterFunc(time.Millisecond, other.Release)
		buildCount := 0
		_, err := call.BuildResponse(t.Context(), func() (connect.AnyResponse, error) {
			buildCount++
			return connect.NewResponse(&fedfencev1.GetModelResponse{Model: make([]byte, SlotBytes)}), nil
		})
		require.NoError(t, err)
		require.Equal(t, 2, buildCount)
	})
}

func TestCallThatWaitsForMemoryHoldsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := new(Pools).GetPool(ScanLane, "")
		buildResponse := func(sizeBytes int) error {
			call := &Call{Policy: Policy{Lane: ScanLane}, Pool: shared}
			defer call.FinishCall()
			_, err := call.BuildResponse(t.Context(), func() (connect.AnyResponse, error) {
				return connect.NewResponse(&fedfencev1.GetModelResponse{Model: make([]byte, sizeBytes)}), nil
			})
			return err
		}
		other := shared.Memory.NewReservation(new(admission.Lease), ScanLane.MemoryBytes)
		require.True(t, other.TryGrow(ScanLane.MemoryBytes))
		var largeCalls errgroup.Group
		for range runtime.GOMAXPROCS(0) {
			largeCalls.Go(func() error { return buildResponse(SlotBytes) })
		}
		synctest.Wait()
		startTime := time.Now()
		assert.NoError(t, buildResponse(0))
		assert.Zero(t, time.Since(startTime), "time for which the small call waited")
		other.Release()
		require.NoError(t, largeCalls.Wait())
	})
}
