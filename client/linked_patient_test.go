package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestLinkedPatientKeepsOnlyThePairedKeysGrants(t *testing.T) {
	m := startMockExchange(t)
	var listed atomic.Pointer[fedfencev1.ListDeviceMandatesResponse]
	handler := connect.NewUnaryHandlerSimple(fedfencev1connect.DeviceServiceListDeviceMandatesProcedure,
		func(context.Context, *fedfencev1.ListDeviceMandatesRequest) (*fedfencev1.ListDeviceMandatesResponse, error) {
			return listed.Load(), nil
		})
	m.middleware.Store(new(middleware(func(_ string, writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		handler.ServeHTTP(writer, request)
	})))
	exchange, err := client.New(m.cluster, client.Options{StateDirectory: t.TempDir()})
	require.NoError(t, err)
	defer exchange.Close()
	var patientKey, deviceKey, otherKey *protocol.PrivateKey
	for _, key := range []**protocol.PrivateKey{&patientKey, &deviceKey, &otherKey} {
		*key, err = protocol.GenerateKey(protocol.P256)
		require.NoError(t, err)
	}
	id := protocol.NewID()
	linked := exchange.NewLinkedPatient(protocol.Pairing{Patient: id, KeyFingerprint: patientKey.PublicKey().Fingerprint()}, deviceKey)
	buildResponse := func(patient protocol.PatientID, claimedKey, signer, device *protocol.PrivateKey) *fedfencev1.ListDeviceMandatesResponse {
		grant, err := exchange.NewPatient(patient, signer).SignGrant(client.GrantRequest{
			Study: mockStudy, Scope: mockScope, ExpiryMs: mockExpiryMs, DeviceKeys: []protocol.PublicKey{device.PublicKey()},
		})
		require.NoError(t, err)
		return &fedfencev1.ListDeviceMandatesResponse{PatientKey: claimedKey.PublicKey(), Mandates: []*fedfencev1.DeviceMandate{{Grant: grant, Index: 5, Position: 9}}}
	}

	unauthorized, selfAuthorized := buildResponse(id, patientKey, otherKey, deviceKey), buildResponse(id, patientKey, otherKey, deviceKey)
	authorization, err := client.Sign(&protocol.KeyAuthorization{Header: protocol.Header{Patient: id}, Key: otherKey.PublicKey()}, otherKey)
	require.NoError(t, err)
	selfAuthorized.KeyAuthorizations = []*fedfencev1.SignedPayload{authorization}
	for _, signed := range []*fedfencev1.SignedPayload{unauthorized.Mandates[0].Grant, selfAuthorized.Mandates[0].Grant, authorization} {
		signed.SignerKey = otherKey.PublicKey()
	}

	for name, response := range map[string]*fedfencev1.ListDeviceMandatesResponse{
		"revoked":         {},
		"rotated key":     buildResponse(id, otherKey, otherKey, deviceKey),
		"other signer":    buildResponse(id, patientKey, otherKey, deviceKey),
		"unauthorized":    unauthorized,
		"self-authorized": selfAuthorized,
		"other device":    buildResponse(id, patientKey, patientKey, otherKey),
		"other patient":   buildResponse(protocol.NewID(), patientKey, patientKey, deviceKey),
	} {
		listed.Store(buildResponse(id, patientKey, patientKey, deviceKey))
		_, err := linked.SyncMandates(t.Context())
		require.NoError(t, err)
		mandate, _ := linked.Patient.GetMandate(mockStudy)
		require.EqualValues(t, 5, mandate.Index)

		listed.Store(response)
		_, err = linked.SyncMandates(t.Context())
		require.Equal(t, name == "revoked", err == nil, "%s: %v", name, err)
		_, hasMandate := linked.Patient.GetMandate(mockStudy)
		require.False(t, hasMandate, name)
	}
}
