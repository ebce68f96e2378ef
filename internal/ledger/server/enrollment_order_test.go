package server

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (p testPatient) closeAccount(s *server) {
	_, err := registrarService{s}.RevokePatient(p.c.ctx, &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: p.id[:], ClosesAccount: true})
	require.NoError(p.c.t, err)
}

func TestEachClosureCancelsTheCodesIssuedBeforeIt(t *testing.T) {
	s, patient := startSingleReplica(t)
	service, key := enrollmentService{s}, patient.c.newPatient(protocol.Ed25519).key.PublicKey()
	newRedemption := func() *fedfencev1.RedeemEnrollmentCodeRequest {
		issued, err := service.IssueEnrollmentCode(patient.c.ctx, &fedfencev1.IssueEnrollmentCodeRequest{PatientId: patient.id[:], LifetimeMs: maxCodeLifetimeMs})
		require.NoError(t, err)
		return &fedfencev1.RedeemEnrollmentCodeRequest{Code: issued.GetCode(), PublicKey: key}
	}
	for range 2 {
		request := newRedemption()
		patient.closeAccount(s)
		_, err := service.RedeemEnrollmentCode(t.Context(), request)
		require.ErrorContains(t, err, "cancelled by the closure")
	}
	// A later code works, and its repetition outlasts another closure.
	request := newRedemption()
	for range 2 {
		response, err := service.RedeemEnrollmentCode(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, 2, response.GetKeyGeneration())
		patient.closeAccount(s)
	}
}

func TestCodeVerifiedBeforeAClosureOrANewSecretChangesNothing(t *testing.T) {
	s, patient := startSingleReplica(t)
	code := enrollmentCode{registrar: "registrar", patient: patient.id, expirySeconds: uint32(time.Now().Add(time.Hour).Unix())}
	registerKey := func() error {
		_, err := enrollmentService{s}.registerKey(t.Context(), code, 0, 2, patient.key.PublicKey())
		return err
	}
	patient.closeAccount(s)
	require.ErrorContains(t, registerKey(), "cancelled by the closure")

	code.closureCount = 1
	_, err := s.commitAsCaller(patient.c.ctx, &fedfencev1.Command{RequestId: newRequestID(), Kind: &fedfencev1.Command_RotateSecret{RotateSecret: &fedfencev1.RotateSecret{
		Role: "ledger", Generation: 1, CheckpointCertificate: []byte{1}, SealedSecrets: []*fedfencev1.SealedSecret{{NodeName: s.name}},
	}}})
	require.NoError(t, err)
	require.ErrorContains(t, registerKey(), "cancelled by a new ledger secret")
	require.EqualValues(t, 1, s.ledger.GetKeyGeneration(patient.id))
}

func TestCodeIsNotRedeemedWhileOnlyStoppedLedgerTimePrecedesItsExpiry(t *testing.T) {
	t.Parallel()
	// No two clocks agree, so ledger time stays 0.
	offset := time.Duration(0)
	c := startCluster(t, func(config *node.Config) { config.ClockOffset, offset = offset, offset+time.Minute })
	var issued *fedfencev1.IssueEnrollmentCodeResponse
	c.waitUntil(func() bool {
		issued, _ = c.issueCode(nil, time.Second)
		return issued != nil
	})
	c.waitUntil(func() bool {
		_, err := c.redeemCode(2, issued.GetCode(), c.newPatient(protocol.Ed25519))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
		return strings.Contains(err.Error(), "no majority has confirmed that time")
	})
}
