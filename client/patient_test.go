package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const grantConflict = fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT

// failWrites makes every reply to a write an error, after committing the write if commit is set.
func failWrites(mock *mockExchange, commit bool) {
	mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path != fedfencev1connect.PatientServiceWriteProcedure {
			next.ServeHTTP(writer, request)
			return
		}
		if commit {
			next.ServeHTTP(httptest.NewRecorder(), request)
		}
		writeConnectError(writer, request, connect.CodeUnavailable)
	})
}

func hasMandate(patient *client.Patient) bool {
	_, ok := patient.GetMandate(mockStudy)
	return ok
}

func TestGrantDoesNotOverrideARevocationFromAnotherDevice(t *testing.T) {
	t.Parallel()
	c, id, key := startMockExchange(t).newClient(t, client.Options{}), protocol.NewID(), generateKey(t)
	phone, tablet := c.NewPatient(id, key), c.NewPatient(id, key)
	_, err := phone.Grant(t.Context(), newGrantRequest(key))
	require.NoError(t, err)
	revoked, err := tablet.Revoke(t.Context(), protocol.AllStudies)
	require.NoError(t, err)

	for range 2 {
		_, err = phone.Grant(t.Context(), newGrantRequest(key))
		require.True(t, client.IsRejection(err, grantConflict), "error: %v", err)
		require.Equal(t, revoked.GetPosition(), client.GetRejection(err).GetCurrentPosition())
	}
	require.Empty(t, phone.GetState().Unacknowledged)
	phone.AcceptConflict(mockStudy, revoked.GetPosition())
	require.False(t, hasMandate(phone))
	granted, err := phone.Grant(t.Context(), newGrantRequest(key))
	require.NoError(t, err)
	mandate, _ := phone.GetMandate(mockStudy)
	require.Equal(t, granted.GetGranted().GetIndex(), mandate.Index)
}

func TestGrantRecoversFromALostReceipt(t *testing.T) {
	t.Parallel()
	mock, key := startMockExchange(t), generateKey(t)
	patient := mock.newClient(t, client.Options{}).NewPatient(protocol.NewID(), key)
	for _, commit := range []bool{false, true} {
		failWrites(mock, commit)
		_, err := patient.Grant(t.Context(), newGrantRequest(key), client.MaxAttempts(1))
		require.ErrorAs(t, err, new(*client.UnavailableError))
	}
	mock.middleware.Store(nil)
	receipt, err := patient.Grant(t.Context(), newGrantRequest(key))
	require.NoError(t, err)
	require.EqualValues(t, 2, receipt.GetPosition(), "the grant that never arrived does not commit")
	require.Empty(t, patient.GetState().Unacknowledged)
}

func TestUnacknowledgedRevocationSurvivesRestartAndPrecedesTheNextGrant(t *testing.T) {
	t.Parallel()
	mock, id, key := startMockExchange(t), protocol.NewID(), generateKey(t)
	c := mock.newClient(t, client.Options{})
	patient := c.NewPatient(id, key)
	var saved []byte
	patient.PersistWith(func(state client.PatientState) (err error) {
		saved, err = json.Marshal(state)
		return err
	})
	_, err := patient.Grant(t.Context(), newGrantRequest(key))
	require.NoError(t, err)
	failWrites(mock, false)
	_, err = patient.Revoke(t.Context(), protocol.AllStudies, client.MaxAttempts(1))
	require.Error(t, err)

	var state client.PatientState
	require.NoError(t, json.Unmarshal(saved, &state))
	_, err = c.RestorePatient(id, generateKey(t), state)
	require.ErrorContains(t, err, "did not sign")
	_, err = c.RestorePatient(protocol.NewID(), key, state)
	require.ErrorContains(t, err, "another patient")
	restored, err := c.RestorePatient(id, key, state)
	require.NoError(t, err)
	require.False(t, hasMandate(restored))

	mock.middleware.Store(nil)
	receipt, err := restored.Grant(t.Context(), newGrantRequest(key))
	require.NoError(t, err)
	require.EqualValues(t, 3, receipt.GetPosition())
	require.True(t, hasMandate(restored))
}

func TestStorageFailureStopsAGrantButNotARevocation(t *testing.T) {
	t.Parallel()
	key, errDiskFull := generateKey(t), errors.New("disk full")
	patient := startMockExchange(t).newClient(t, client.Options{}).NewPatient(protocol.NewID(), key)
	patient.PersistWith(func(client.PatientState) error { return errDiskFull })
	_, err := patient.Grant(t.Context(), newGrantRequest(key))
	require.ErrorIs(t, err, errDiskFull)
	receipt, err := patient.Revoke(t.Context(), mockStudy)
	require.ErrorIs(t, err, errDiskFull)
	require.EqualValues(t, 1, receipt.GetPosition())
}

func TestMandateDependsOnlyOnLedgerOrderNotOnReceiptOrder(t *testing.T) {
	t.Parallel()
	c, key := startMockExchange(t).newClient(t, client.Options{}), generateKey(t)
	rapid.Check(t, func(t *rapid.T) {
		patient := c.NewPatient(protocol.NewID(), key)
		var writes []*fedfencev1.SignedPayload
		var indexes []int
		var expectedPosition uint64
		for i, action := range rapid.SliceOfN(rapid.SampledFrom([]string{"grant", "revoke", "revoke all", "revoke other"}), 1, 8).Draw(t, "actions") {
			write, err := patient.SignGrant(newGrantRequest(key))
			if action != "grant" {
				write, err = patient.SignRevocation(map[string]uint32{"revoke": mockStudy, "revoke all": protocol.AllStudies, "revoke other": mockStudy + 1}[action])
			}
			require.NoError(t, err)
			if action == "grant" {
				expectedPosition = uint64(i + 1)
			} else if action != "revoke other" {
				expectedPosition = 0
			}
			// Each receipt arrives twice.
			writes, indexes = append(writes, write), append(indexes, i, i)
		}
		for _, i := range rapid.Permutation(indexes).Draw(t, "receipt order") {
			require.NoError(t, patient.RecordReceipt(writes[i], &fedfencev1.Receipt{Position: uint64(i + 1)}))
		}
		mandate, ok := patient.GetMandate(mockStudy)
		require.Equal(t, expectedPosition > 0, ok)
		if ok {
			require.Equal(t, expectedPosition, mandate.Position)
		}
	})
}

func TestAuditCorrectsAWrongClockAndMergesPages(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.PatientServiceGetAuditProcedure,
		func(_ context.Context, request *fedfencev1.GetAuditRequest) (*fedfencev1.GetAuditResponse, error) {
			payload, err := protocol.ParsePayload(request.GetSignedRequest().GetPayload())
			if err != nil {
				return nil, err
			}
			if payload.(*protocol.AuditRequest).IssuedAtMs != mockTimeMs {
				return nil, newRejection(&fedfencev1.Rejection{Reason: fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED, TimeMs: mockTimeMs})
			}
			pageIndex := uint64(len(request.GetPageToken()))
			page := &fedfencev1.GetAuditResponse{Position: 50 + pageIndex, Contributions: []*fedfencev1.Contribution{{Version: 3 - pageIndex}}}
			if pageIndex < 2 {
				page.NextPageToken = append(request.GetPageToken(), 0)
			}
			return page, nil
		}))
	for _, yearOffset := range []int{-1, 1} {
		c := mock.newClient(t, client.Options{Now: func() time.Time { return time.UnixMilli(mockTimeMs).AddDate(yearOffset, 0, 0) }})
		var attempts []client.Attempt
		audit, err := c.NewPatient(protocol.NewID(), generateKey(t)).GetAudit(t.Context(), recordAttempts(&attempts))
		require.NoError(t, err)
		require.Len(t, attempts, 4, "one expired request and three pages")
		require.EqualValues(t, 50, audit.GetPosition())
		require.Len(t, audit.GetContributions(), 3)
		require.EqualValues(t, 1, audit.GetContributions()[2].GetVersion())
		require.Empty(t, audit.GetNextPageToken())
	}
}

func TestAccountClosureIsNotSentToAReplicaThatMayIgnoreIt(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.StudyServiceGetClusterInfoProcedure,
		func(context.Context, *fedfencev1.GetClusterInfoRequest) (*fedfencev1.GetClusterInfoResponse, error) {
			return &fedfencev1.GetClusterInfoResponse{Cluster: &fedfencev1.ClusterInfo{ClusterVersion: 1}}, nil
		}))
	_, err := mock.newClient(t, client.Options{}).CloseAccount(t.Context(), protocol.NewID())
	require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_CLUSTER_VERSION), "error: %v", err)
}

func TestWriteBatchStaysWithinTheServerLimits(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.PatientServiceWriteBatchProcedure,
		func(_ context.Context, request *fedfencev1.WriteBatchRequest) (*fedfencev1.WriteBatchResponse, error) {
			if len(request.GetWrites()) > 1000 {
				return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("batch is too long"))
			}
			response := new(fedfencev1.WriteBatchResponse)
			for _, write := range request.GetWrites() {
				response.Outcomes = append(response.Outcomes, &fedfencev1.WriteOutcome{Receipt: &fedfencev1.Receipt{Position: uint64(write.GetSignature()[0])}})
			}
			return response, nil
		}, connect.WithReadMaxBytes(4<<20)))
	for _, payloadSize := range []int{100, protocol.MaxPayloadSize} {
		writes := make([]*fedfencev1.SignedPayload, 2001)
		for i := range writes {
			writes[i] = &fedfencev1.SignedPayload{Payload: make([]byte, payloadSize), Signature: []byte{byte(i)}}
		}
		outcomes, err := mock.newClient(t, client.Options{}).WriteBatch(t.Context(), writes)
		require.NoError(t, err)
		require.Len(t, outcomes, len(writes))
		for i, outcome := range outcomes {
			require.EqualValues(t, byte(i), outcome.GetReceipt().GetPosition())
		}
	}
}
