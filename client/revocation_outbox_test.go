package client_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestResentRevocationsDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	const studyCount = 3
	m, routes := startMockExchange(t), http.NewServeMux()
	var arrivedStudies sync.Map
	var arrivals sync.WaitGroup
	arrivals.Add(studyCount)
	addProcedure(routes, rpc.PatientServiceWriteProcedure, func(request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
		payload, _ := protocol.ParsePayload(request.GetWrite().GetPayload())
		if _, isRetry := arrivedStudies.LoadOrStore(payload.(*protocol.Revocation).Study, true); !isRetry {
			arrivals.Done()
		}
		arrivals.Wait()
		return m.handleWrite(t.Context(), request)
	})
	m.serveHandler(routes)
	patient := m.newClient(t, client.Options{}).NewPatient(protocol.NewID(), generateKey(t))
	for study := range uint32(studyCount) {
		mustSucceed(patient.SignRevocation(study + 1))
	}
	var attempts []client.Attempt
	require.NoError(t, patient.ResendRevocations(t.Context(), recordAttempts(&attempts)))
	require.GreaterOrEqual(t, len(attempts), studyCount)
	require.False(t, patient.GetState().IsRevocationPending(protocol.AllStudies))
}

func TestRemovalBelowClusterVersion4RevokesAndIsSentAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	m, routes, key, tablet := startMockExchange(t), http.NewServeMux(), generateKey(t), generateKey(t)
	var isUpgraded, isRemoved atomic.Bool
	addProcedure(routes, rpc.PatientServiceWriteProcedure, func(request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
		payload, _ := protocol.ParsePayload(request.GetWrite().GetPayload())
		if _, isRemoval := payload.(*protocol.DeviceRemoval); isRemoval && !isUpgraded.Load() {
			return nil, newRejection(&fedfencev1.Rejection{Reason: fedfencev1.RejectionReason_REJECTION_REASON_CLUSTER_VERSION})
		} else if isRemoval {
			isRemoved.Store(true)
		}
		return m.handleWrite(t.Context(), request)
	})
	addProcedure(routes, rpc.PatientServiceGetAuditProcedure, func(*fedfencev1.GetAuditRequest) (*fedfencev1.GetAuditResponse, error) {
		audit, err := m.handleAudit(t.Context(), nil)
		for study, device := range map[uint32]protocol.Signer{11: tablet, 12: key} {
			if len(audit.GetRevocations()) == 0 {
				audit.Mandates = append(audit.Mandates, &fedfencev1.AuditMandate{
					Mandate: &fedfencev1.MandateRef{StudyId: study}, State: fedfencev1.MandateState_MANDATE_STATE_ACTIVE, DeviceKeys: [][]byte{device.PublicKey()},
				})
			}
		}
		return audit, err
	})
	m.serveHandler(routes)
	patient := m.newClient(t, client.Options{}).NewPatient(protocol.NewID(), key)
	_, err := patient.RemoveDevice(t.Context(), tablet.PublicKey())
	require.ErrorIs(t, err, client.ErrRemovalDeferred)
	revocations := mustSucceed(m.handleAudit(t.Context(), nil)).GetRevocations()
	require.Len(t, revocations, 1)
	require.EqualValues(t, 11, revocations[0].GetStudyId())

	_, err = patient.Grant(t.Context(), newGrantRequest(tablet))
	require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_DEVICE_REMOVED), err)
	mustSucceed(patient.Grant(t.Context(), newGrantRequest(key)))
	isUpgraded.Store(true)
	mustSucceed(patient.Grant(t.Context(), newGrantRequest(key)))
	require.True(t, isRemoved.Load())
	require.False(t, patient.GetState().RevocationRequests[0].IsDeferred)
}
