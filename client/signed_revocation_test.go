package client_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRevocationThatALostKeyDidNotSignFailsOnce(t *testing.T) {
	t.Parallel()
	for index, study := range []uint32{1, protocol.AllStudies, 1} {
		p, usesSession := newTestPhone(t), index == 2
		p.joinStudy(1)
		// The device has never read the mandate, so it signs no write.
		p.revokeOffline(study)
		path := p.getStatePath()
		p.deviceKey = generateKey(t)
		p.mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.DeviceServiceListDeviceMandatesProcedure,
			func(context.Context, *fedfencev1.ListDeviceMandatesRequest) (*fedfencev1.ListDeviceMandatesResponse, error) {
				return new(fedfencev1.ListDeviceMandatesResponse), nil
			}))
		for _, expectedErr := range []error{client.ErrDeviceKeyReplaced, nil} {
			linked, participant := p.startProcess(trainConstant)
			linked.Patient.PersistAt(path)
			if usesSession && expectedErr != nil {
				participant.AllStudies, participant.Study = false, mockStudy
				_, err := participant.Participate(t.Context())
				require.ErrorIs(t, err, expectedErr)
				continue
			}
			require.ErrorIs(t, linked.Patient.ResendRevocations(t.Context()), expectedErr)
		}
	}
}

func TestDamagedSignatureOfAPendingRevocationIsReplaced(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	linked, _ := p.startProcess(nil)
	mustSucceed(linked.SyncMandates(t.Context()))
	p.revokeOffline(1)
	request := linked.Patient.GetState().RevocationRequests[0]
	path, signature := filepath.Join(p.getStatePath()+".revocations", request.Nonce.String()+".json"), request.SignedWrites[0].GetSignature()
	content := mustSucceed(os.ReadFile(path))
	encodeSignature := func(signature []byte) []byte { return base64.StdEncoding.AppendEncode(nil, signature) }
	require.Contains(t, string(content), string(encodeSignature(signature)))
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, encodeSignature(signature), encodeSignature(make([]byte, len(signature))), 1), 0o600))

	const procedure = fedfencev1connect.PatientServiceWriteProcedure
	serveRequest := *p.mock.middleware.Load()
	p.mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == procedure {
			next = connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
				if !p.deviceKey.PublicKey().Verify(request.GetWrite().GetPayload(), request.GetWrite().GetSignature()) {
					return nil, newRejection(&fedfencev1.Rejection{Reason: fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE})
				}
				return p.mock.handleWrite(ctx, request)
			})
		}
		serveRequest(server, writer, request, next)
	})
	require.NoError(t, linked.Patient.ResendRevocations(t.Context()))
	p.requireNoMandates()
}
