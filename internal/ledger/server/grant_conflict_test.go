package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestGrantThatNamedAFuturePositionStaysRejected(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	nextPosition := c.getPosition() + 1
	grant := patient.signGrant(nextPosition)
	_, err := c.sendWrite(0, grant)
	requireRejection(t, err, connect.CodeAborted, "GRANT_CONFLICT")

	receipt, err := c.sendWrite(0, patient.signRevocation())
	require.NoError(t, err)
	require.Equal(t, nextPosition, receipt.GetPosition())
	_, err = c.sendWrite(1, grant)
	require.Equal(t, nextPosition, requireRejection(t, err, connect.CodeAborted, "GRANT_CONFLICT").GetCurrentPosition())
	_, err = c.sendWrite(1, patient.signGrant(nextPosition))
	require.NoError(t, err)
}
