package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func addProcedure[Request, Response any](routes *http.ServeMux, procedure string, handle func(*Request) (*Response, error)) {
	routes.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(_ context.Context, request *Request) (*Response, error) { return handle(request) }))
}

// After a restart, or while its disks are slow, an idle ledger answers reads with the time of its last entry.
func TestWritesSucceedAfterAReadOfAStaleLedgerTime(t *testing.T) {
	t.Parallel()
	const requestExpired = fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED
	m, routes := startMockExchange(t), http.NewServeMux()
	info, currentMs := &fedfencev1.ClusterInfo{ClusterVersion: protocol.ValidityClusterVersion, TimeMs: mockTimeMs}, mockTimeMs+time.Hour.Milliseconds()
	checkExpiry := func(expiryMs int64) error {
		if expiryMs <= currentMs {
			return newRejection(&fedfencev1.Rejection{Reason: requestExpired, TimeMs: currentMs})
		}
		return nil
	}
	addProcedure(routes, rpc.StudyServiceGetClusterInfoProcedure, func(*fedfencev1.GetClusterInfoRequest) (*fedfencev1.GetClusterInfoResponse, error) {
		return &fedfencev1.GetClusterInfoResponse{Cluster: info}, nil
	})
	addProcedure(routes, rpc.PatientServiceGetKeyPositionProcedure, func(*fedfencev1.GetKeyPositionRequest) (*fedfencev1.GetKeyPositionResponse, error) {
		return &fedfencev1.GetKeyPositionResponse{Cluster: info, KeyPosition: 1}, nil
	})
	addProcedure(routes, rpc.PatientServiceWriteProcedure, func(request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
		payload, _ := protocol.ParsePayload(request.GetWrite().GetPayload())
		return &fedfencev1.WriteResponse{Receipt: &fedfencev1.Receipt{Position: 2}}, checkExpiry(protocol.GetValidity(payload).ExpiryMs)
	})
	addProcedure(routes, rpc.RegistrarServiceRotatePatientKeyProcedure, func(request *fedfencev1.RotatePatientKeyRequest) (*fedfencev1.RotatePatientKeyResponse, error) {
		return new(fedfencev1.RotatePatientKeyResponse), checkExpiry(request.GetValidity().GetExpiryMs())
	})
	addProcedure(routes, rpc.RegistrarServiceRevokePatientProcedure, func(request *fedfencev1.RevokePatientRequest) (*fedfencev1.RevokePatientResponse, error) {
		return new(fedfencev1.RevokePatientResponse), checkExpiry(request.GetValidity().GetExpiryMs())
	})
	addProcedure(routes, rpc.StudyServiceAmendTermsProcedure, func(request *fedfencev1.AmendTermsRequest) (*fedfencev1.AmendTermsResponse, error) {
		return new(fedfencev1.AmendTermsResponse), checkExpiry(request.GetValidity().GetExpiryMs())
	})
	m.serveHandler(routes)

	c, id, key := m.newClient(t, client.Options{}), protocol.NewID(), generateKey(t)
	patient := c.NewPatient(id, key)
	_, grantErr := patient.Grant(t.Context(), newGrantRequest(key))
	_, linkErr := patient.LinkDevice(t.Context(), key.PublicKey())
	_, _, authorizationErr := patient.CreateRecoveryCode(t.Context())
	_, rotationErr := c.RotatePatientKey(t.Context(), id, key.PublicKey())
	_, closureErr := c.CloseAccount(t.Context(), id)
	assert.Equal(t, make([]error, 5), []error{grantErr, linkErr, authorizationErr, rotationErr, closureErr})

	_, err := c.AmendTerms(t.Context(), &fedfencev1.AmendTermsRequest{Validity: &fedfencev1.Validity{ExpiryMs: currentMs}})
	assert.True(t, client.IsRejection(err, requestExpired), "the caller's own expiry must not be extended: %v", err)
}
