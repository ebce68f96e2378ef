package client_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAuditMergesHistoryWindows(t *testing.T) {
	t.Parallel()
	mandates := []*fedfencev1.AuditMandate{{GrantPosition: 1}, {GrantPosition: 3}}
	revocations := []*fedfencev1.AuditRevocation{{Position: 2}, {Position: 9}}
	contributions := []*fedfencev1.Contribution{{PinnedPosition: 8}, {PinnedPosition: 7}, {PinnedPosition: 6}}
	pages := []*fedfencev1.GetAuditResponse{
		{Mandates: mandates[:1], Revocations: revocations[:1], Contributions: contributions[1:2], NextPageToken: []byte{0}},
		{Mandates: mandates[1:], Revocations: revocations[1:], Contributions: []*fedfencev1.Contribution{contributions[0], contributions[2]}},
	}
	mock := startMockExchange(t)
	mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.PatientServiceGetAuditProcedure,
		func(_ context.Context, request *fedfencev1.GetAuditRequest) (*fedfencev1.GetAuditResponse, error) {
			return pages[len(request.GetPageToken())], nil
		}))
	audit, err := mock.newClient(t, client.Options{}).GetPatientAudit(t.Context(), protocol.NewID())
	require.NoError(t, err)
	require.True(t, proto.Equal(&fedfencev1.GetAuditResponse{Mandates: mandates, Revocations: revocations, Contributions: contributions}, audit), audit)
}
