package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRegistrarCommandThatPrecededTheEnrollmentStaysRejected(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	patient := c.newPatient(protocol.P256)
	closure := &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: patient.id[:], ClosesAccount: true}
	rotation := &fedfencev1.RotatePatientKeyRequest{RequestId: newRequestID(), PatientId: patient.id[:], PublicKey: protocol.GetDisabledKey()}
	requireRejected := func(index int) {
		registrar := c.connectAs(pki.RoleRegistrar, index)
		_, err := registrar.RevokePatient(c.ctx, closure)
		requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")
		_, err = registrar.RotatePatientKey(c.ctx, rotation)
		requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")
	}
	requireRejected(0)
	c.enrollPatients(patient)
	requireRejected(1)
	closure.RequestId = newRequestID()
	_, err := c.connectAs(pki.RoleRegistrar, 0).RevokePatient(c.ctx, closure)
	require.NoError(t, err)
}
