package server

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEveryProcedureHasALaneAndEveryWriterAQuota(t *testing.T) {
	for procedure, method := range listProcedures() {
		p := policies[procedure]
		require.NotNil(t, p.lane, procedure)
		isRead := regexp.MustCompile(`^(Get|List|Watch|Export|Issue)`).MatchString(string(method.Name()))
		require.True(t, isRead || !p.lane.beginsWithBarrier, "%s would reuse a barrier after its write", procedure)
		require.False(t, p.servedWhileRecovering && p.lane.beginsWithBarrier, procedure)
		if p.public {
			require.Positive(t, p.lane.memoryBytes, procedure)
		}
		for _, role := range p.roles {
			require.True(t, isNode(role) || p.lane.memoryBytes > 0, procedure)
			require.True(t, p.lane != commandLane && p.lane != consentLane || commandQuotas[role] != nil, procedure)
		}
	}
}

func TestFullPoolDelaysNoOtherLaneOrRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all pools
		build := func(l *lane, role pki.Role, sizeBytes int) (call *admittedCall, isBuilt bool, err error) {
			call = &admittedCall{policy: policy{lane: l}, pool: all.getPool(l, role)}
			_, err = call.buildResponse(t.Context(), func() (connect.AnyResponse, error) {
				err := call.reserveResponse(t.Context(), sizeBytes)
				isBuilt = err == nil
				return connect.NewResponse(&fedfencev1.GetModelResponse{Model: make([]byte, sizeBytes)}), err
			})
			return call, isBuilt, err
		}
		// Small responses use up the slots of one lane, and a large one the memory of the other.
		for l, sizeBytes := range map[*lane]int{patientLane: 0, scanLane: 20 << 20} {
			holder, isBuilt, err := build(l, "", sizeBytes)
			startTime := time.Now()
			for count := 0; err == nil && count < 8*runtime.GOMAXPROCS(0); count++ {
				_, isBuilt, err = build(l, "", sizeBytes)
			}
			require.ErrorIs(t, err, errBusy)
			require.False(t, isBuilt)
			_, _, roleErr := build(l, pki.RoleAuditor, sizeBytes)
			_, _, laneErr := build(transferLane, "", sizeBytes)
			holder.finishCall()
			_, _, err = build(l, "", sizeBytes)
			require.NoError(t, errors.Join(roleErr, laneErr, err))
			require.Equal(t, quorumTimeout, time.Since(startTime))
		}
	})
}

func TestCommandsAreChargedBeforeTheyAreProposed(t *testing.T) {
	s, patient := startSingleReplica(t)
	for role, q := range commandQuotas {
		require.True(t, s.quotas.takeTokens([]charge{{q, account{holder: string(role)}, 2 * int(q.burst)}}, time.Now()))
		for name, expectedCode := range map[string]connect.Code{string(role): connect.CodeUnavailable, "other": connect.CodeNotFound} {
			ctx := pki.AttachIdentity(t.Context(), pki.Identity{Role: role, Name: name})
			_, err := studyService{s}.SetStudyState(ctx, &fedfencev1.SetStudyStateRequest{RequestId: newRequestID(), StudyId: 1, State: fedfencev1.StudyState_STUDY_STATE_PAUSED})
			require.Equal(t, expectedCode, connect.CodeOf(err), "%s/%s: %v", role, name, err)
		}
	}
	_, err := registrarService{s}.EnrollPatients(patient.c.ctx, &fedfencev1.EnrollPatientsRequest{
		Enrollments: []*fedfencev1.Enroll{{PatientId: newRequestID(), PublicKey: patient.key.PublicKey()}},
	})
	require.ErrorIs(t, err, errQuota)
}

// reservedDisk has only the reserve left.
type reservedDisk struct{ vfs.FS }

func (reservedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 30 << 20}, nil
}

func TestOnlyConsentWritesAndRevocationsOfAccessUseTheDiskReserve(t *testing.T) {
	s, patient := startSingleReplica(t)
	require.NoError(t, s.replica.Close())
	var err error
	s.replica, err = replica.Start(replica.Config{
		Cluster: s.cluster, Name: s.name, Address: s.node.Address, FS: reservedDisk{vfs.Default}, Directory: s.node.DataDirectory, Logger: s.logger,
	})
	require.NoError(t, err)
	defer s.replica.Close()
	s.ledger = s.replica.GetLedger()
	callAs := func(role pki.Role) context.Context {
		return pki.AttachIdentity(t.Context(), pki.Identity{Role: role, Name: "caller"})
	}
	requireRefused := func(_ any, err error) {
		t.Helper()
		require.ErrorIs(t, err, replica.ErrDiskReserved)
	}
	requireRefused(studyService{s}.AmendTerms(callAs(pki.RoleResearcher),
		&fedfencev1.AmendTermsRequest{RequestId: newRequestID(), StudyId: 1, Terms: patient.c.encodeTerms(2, newTestTerms())}))
	requireRefused(registrarService{s}.EnrollPatients(callAs(pki.RoleRegistrar),
		&fedfencev1.EnrollPatientsRequest{Enrollments: []*fedfencev1.Enroll{{PatientId: newRequestID(), PublicKey: patient.key.PublicKey()}}}))

	_, writeErr := patientService{s}.commitWrites(t.Context(), []*fedfencev1.SignedPayload{patient.signPayload(&protocol.Revocation{Header: patient.newHeader()})})
	_, registrarErr := registrarService{s}.RevokePatient(callAs(pki.RoleRegistrar), &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: patient.id[:]})
	_, err = operatorService{s}.RevokeCredential(callAs(pki.RoleOperator), &fedfencev1.RevokeCredentialRequest{RequestId: newRequestID(), Holder: "researcher/caller"})
	require.NoError(t, errors.Join(writeErr, registrarErr, err))
	require.EqualValues(t, 4, s.ledger.GetState().Position)
}

func TestUnsentResponsesOfOnePatientLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all pools
		reserve := func(patient string, sizeBytes int) (*admittedCall, error) {
			call := &admittedCall{policy: policy{lane: patientLane}, pool: all.getPool(patientLane, "")}
			return call, errors.Join(call.chargeCaller(patient), call.reserveResponse(t.Context(), sizeBytes))
		}
		unsent, err := reserve("slow", 30<<20)
		_, otherErr := reserve("other", 1<<20)
		require.NoError(t, errors.Join(err, otherErr))
		_, err = reserve("slow", 1<<20)
		require.ErrorIs(t, err, errCallerShare)
		unsent.finishCall()
		_, err = reserve("slow", 30<<20)
		require.NoError(t, err)
	})
}

func TestPublicReadHoldsNoResponseWhileItWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := &admittedCall{policy: policy{lane: scanLane}, pool: new(pools).getPool(scanLane, "")}
		other := call.memory.NewReservation(&call.lease, scanLane.memoryBytes)
		require.True(t, other.TryGrow(scanLane.memoryBytes))
		time.AfterFunc(time.Millisecond, other.Release)
		buildCount := 0
		_, err := call.buildResponse(t.Context(), func() (connect.AnyResponse, error) {
			buildCount++
			return connect.NewResponse(&fedfencev1.GetModelResponse{Model: make([]byte, slotBytes)}), nil
		})
		require.NoError(t, err)
		require.Equal(t, 2, buildCount)
	})
}

func TestCallThatWaitsForMemoryHoldsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := new(pools).getPool(scanLane, "")
		buildResponse := func(sizeBytes int) error {
			call := &admittedCall{policy: policy{lane: scanLane}, pool: shared}
			defer call.finishCall()
			_, err := call.buildResponse(t.Context(), func() (connect.AnyResponse, error) {
				return connect.NewResponse(&fedfencev1.GetModelResponse{Model: make([]byte, sizeBytes)}), nil
			})
			return err
		}
		other := shared.memory.NewReservation(new(admission.Lease), scanLane.memoryBytes)
		require.True(t, other.TryGrow(scanLane.memoryBytes))
		var largeCalls errgroup.Group
		for range runtime.GOMAXPROCS(0) {
			largeCalls.Go(func() error { return buildResponse(slotBytes) })
		}
		synctest.Wait()
		startTime := time.Now()
		assert.NoError(t, buildResponse(0))
		assert.Zero(t, time.Since(startTime), "time for which the small call waited")
		other.Release()
		require.NoError(t, largeCalls.Wait())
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
	call := &admittedCall{policy: policy{lane: scanLane}, pool: &pool{slots: semaphore.NewWeighted(1)}}
	require.NoError(t, call.acquireSlot(t.Context()))
	isSlotFree := false
	writer := &guardedWriter{call: call, ResponseWriter: observingWriter{onWrite: func() { isSlotFree = call.slots.TryAcquire(1) }}}
	_, err := writer.Write([]byte("response"))
	require.NoError(t, err)
	require.True(t, isSlotFree)
}
