package server

import (
	"context"
	"crypto/x509"
	"math/big"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newAdmittedContext returns the context of a call that the guard admitted for the holder role/name.
func newAdmittedContext(t *testing.T, role pki.Role, name string) context.Context {
	holder := pki.Identity{Role: role, Name: name}
	call := limits.GetCall(t.Context())
	call.Credential = &fedfencev1.Credential{SerialNumber: []byte(name), Holder: holder.String(), ExpiryMs: time.Now().Add(time.Hour).UnixMilli()}
	return limits.AttachCall(pki.AttachIdentity(t.Context(), holder), call)
}

func revokeHolder(t *testing.T, s *server, holder string) {
	_, err := operatorService{s}.RevokeCredential(newAdmittedContext(t, pki.RoleOperator, "trusted"),
		&fedfencev1.RevokeCredentialRequest{RequestId: newRequestID(), Holder: holder})
	require.NoError(t, err)
}

func TestRegistrarCallAdmittedBeforeItsRevocationChangesNothing(t *testing.T) {
	s, patient := startSingleReplica(t)
	ctx, other := newAdmittedContext(t, pki.RoleRegistrar, "stolen"), patient.c.newPatient(protocol.Ed25519)
	revokeHolder(t, s, "registrar/stolen")
	position := s.ledger.GetState().Position

	_, err := registrarService{s}.RotatePatientKey(ctx, &fedfencev1.RotatePatientKeyRequest{
		RequestId: newRequestID(), PatientId: patient.id[:], PublicKey: other.key.PublicKey(),
	})
	requireRejection(t, err, connect.CodeUnauthenticated, "CREDENTIAL_REVOKED")
	_, err = registrarService{s}.RevokePatient(ctx, &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: patient.id[:], ClosesAccount: true})
	requireRejection(t, err, connect.CodeUnauthenticated, "CREDENTIAL_REVOKED")
	response, err := registrarService{s}.EnrollPatients(ctx, &fedfencev1.EnrollPatientsRequest{
		Enrollments: []*fedfencev1.Enroll{{PatientId: other.id[:], PublicKey: other.key.PublicKey()}},
	})
	require.NoError(t, err)
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED, response.GetOutcomes()[0].GetRejection().GetReason())
	require.Equal(t, position, s.ledger.GetState().Position)
}

func TestCodeVerifiedBeforeItsRegistrarsRevocationChangesNothing(t *testing.T) {
	s, patient := startSingleReplica(t)
	service, other := enrollmentService{s}, patient.c.newPatient(protocol.Ed25519)
	revocationCount := service.countRegistrarRevocations("stolen")
	revokeHolder(t, s, "registrar/stolen")
	for generation, id := range map[uint32]protocol.PatientID{1: other.id, 2: patient.id} {
		code := enrollmentCode{registrar: "stolen", patient: id, expirySeconds: uint32(time.Now().Add(time.Hour).Unix())}
		_, err := service.registerKey(t.Context(), code, revocationCount, generation, other.key.PublicKey())
		require.ErrorContains(t, err, "cancelled by the revocation")
		require.Equal(t, generation-1, s.ledger.GetKeyGeneration(id))
	}
}

func TestSearchOfTheAccessLogWithoutAMatchIsLogged(t *testing.T) {
	s, _ := startSingleReplica(t)
	t.Cleanup(s.closeAccessLogs)
	ctx, request := newAdmittedContext(t, pki.RoleOperator, "reader"), &fedfencev1.ListAccessesRequest{Role: string(pki.RoleOperator)}
	for expectedCount := range 2 {
		page, err := securityService{s}.ListAccesses(ctx, request)
		require.NoError(t, err)
		require.Len(t, page.GetAccesses(), expectedCount)
	}
}

func TestReplicaWithASlowClockRefusesACredentialThatExpiredInLedgerTime(t *testing.T) {
	s, _ := startSingleReplica(t)
	var timeMs int64
	require.Eventually(t, func() bool {
		timeMs, _ = s.replica.GetLedgerTime()
		return timeMs > 0
	}, waitTimeout, time.Millisecond)
	// The replica keeps its own configuration, and so the right clock.
	s.node = &node.Config{ClockOffset: -24 * time.Hour}
	admitCredential := func(expiry time.Time) error {
		return s.admitCredential(t.Context(), limits.GetCall(t.Context()), &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: expiry})
	}
	require.NoError(t, admitCredential(time.UnixMilli(timeMs).Add(time.Hour)))
	requireRejection(t, admitCredential(time.UnixMilli(timeMs).Add(-time.Second)), connect.CodeUnauthenticated, "CREDENTIAL_REVOKED")
}
