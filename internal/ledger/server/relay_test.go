package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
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

// slowLeader answers every call with an empty message, later than relayTimeout.
type slowLeader struct{}

func (slowLeader) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := timeutil.Sleep(request.Context(), 2*relayTimeout); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: http.NoBody}, nil
}

func TestRelayedWriteWaitsForAKnownLeader(t *testing.T) {
	fs, members := vfs.NewMem(), []*fedfencev1.Member{{Name: "ledger-0", Address: "ledger.invalid:1"}}
	require.NoError(t, replica.BootstrapDirectory(fs, "data", "ledger-0", members))
	// This replica only supplies the members and the leader's name. It is closed, because one that serves relays nothing.
	r, err := replica.Start(replica.Config{
		Name: "ledger-0", Address: members[0].Address, FS: fs, Directory: "data", Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, errors.Join(r.ReadBarrier(t.Context()), r.Close()))
	s := &server{name: "ledger-1", replica: r, peerClient: &http.Client{Transport: slowLeader{}}, draining: t.Context()}
	s.createLimiters()

	_, err = s.relayToEachMember(t.Context(), new(fedfencev1.WriteRequest), "")
	require.ErrorIs(t, err, rpcerror.ErrRecovering, "without a leader, relayTimeout applies")
	_, err = s.relayWrite(t.Context(), new(fedfencev1.WriteRequest))
	require.NoError(t, err)

	require.True(t, s.relaySlots.TryAcquire(maxRelayCount))
	ctx, cancel := context.WithTimeout(t.Context(), minRelayDelay)
	defer cancel()
	_, err = s.relayWrite(ctx, new(fedfencev1.WriteRequest))
	require.ErrorIs(t, err, context.DeadlineExceeded, "further writes wait at this replica")
}
