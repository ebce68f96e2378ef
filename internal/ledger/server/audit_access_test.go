package server

import (
	"log/slog"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startSingleReplica returns a server that is called directly, and its one enrolled patient.
func startSingleReplica(t *testing.T) (*server, testPatient) {
	c := &testCluster{Cluster: nodetest.NewCluster(t, 1, 1), t: t, ctx: pki.AttachIdentity(t.Context(), pki.Identity{Role: pki.RoleRegistrar, Name: "registrar"})}
	config := c.Ledgers[0]
	config.Logger = slog.New(slog.DiscardHandler)
	require.NoError(t, replica.BootstrapDirectory(vfs.Default, config.DataDirectory, config.Name, config.ListLedgerMembers()))
	r, err := startReplica(config, vfs.Default, func() bool { return true })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	s, err := newServer(c.ctx, config, r)
	require.NoError(t, err)
	c.waitUntil(func() bool { return s.awaitBarrier(c.ctx) == nil })
	patient := c.newPatient(protocol.Ed25519)
	_, err = registrarService{s}.EnrollPatients(c.ctx, &fedfencev1.EnrollPatientsRequest{
		Enrollments: []*fedfencev1.Enroll{{PatientId: patient.id[:], PublicKey: patient.key.PublicKey()}},
	})
	require.NoError(t, err)
	return s, patient
}

func newSignedAuditRequest(patient testPatient) *fedfencev1.GetAuditRequest {
	return &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: patient.signAuditRequest()}}
}

func TestAuditIsRefusedIfKeyIsRotatedAfterAuthorization(t *testing.T) {
	s, patient := startSingleReplica(t)
	isRotated := false
	err := s.runAuthorizedRead(t.Context(), newSignedAuditRequest(patient), func(id protocol.PatientID) error {
		_, err := registrarService{s}.RotatePatientKey(patient.c.ctx, &fedfencev1.RotatePatientKeyRequest{
			RequestId: newRequestID(), PatientId: id[:], PublicKey: patient.c.newPatient(protocol.Ed25519).key.PublicKey(),
		})
		isRotated = err == nil
		return err
	})
	require.True(t, isRotated, err)
	requireRejection(t, err, connect.CodeUnauthenticated, "STALE_KEY_GENERATION")
}
