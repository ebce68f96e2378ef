package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRecoveringReplicaRelaysConsentWrites(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()

	// The peers cannot reach the replica at this address, so its recovery never completes.
	c.stopFuncs[2]()
	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	address, err := ports.ReserveAddress()
	require.NoError(t, err)
	config := c.Ledgers[2]
	config.ListenAddress, config.DataDirectory = address, t.TempDir()
	config.Metrics = prometheus.NewRegistry()
	c.startNode(2, config)
	recovering := newServices(c.httpClients[""], "https://"+config.ListenAddress)

	var response *fedfencev1.WriteResponse
	revocation := &fedfencev1.WriteRequest{Write: patient.signRevocation()}
	c.waitUntil(func() bool {
		response, err = recovering.Write(c.ctx, revocation)
		return err == nil
	})
	require.Len(t, response.GetReceipt().GetEnded(), 1)
	original, err := c.sendWrite(0, revocation.GetWrite())
	require.NoError(t, err)
	require.Equal(t, original.GetPosition(), response.GetReceipt().GetPosition())

	_, err = recovering.Write(c.ctx, &fedfencev1.WriteRequest{Write: c.newPatient(protocol.Ed25519).signRevocation()})
	requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")

	_, err = recovering.ListStudies(c.ctx, &fedfencev1.ListStudiesRequest{})
	require.ErrorContains(t, err, "replica is recovering", "reads are not relayed")
	_, err = newServices(c.httpClients[pki.RoleLedger], "https://"+config.ListenAddress).Write(c.ctx, revocation)
	require.ErrorContains(t, err, "replica is recovering", "a relayed write is not relayed again")
}
