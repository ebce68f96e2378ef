package server

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCallEndsOnceItsReplicaStopsServingUnlessItIsRelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(server)
		s.majority.calls = make(map[*monitoredCall]bool)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go s.majority.runUntilDone(ctx, func() bool { return true }, func() bool { return false })
		waitUntilDone := func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		for _, waitsForMajority := range []bool{false, true} {
			call := limits.GetCall(ctx)
			call.WaitsForMajority = waitsForMajority
			require.ErrorIs(t, s.majority.runWhileReachable(limits.AttachCall(ctx, call), waitUntilDone), rpcerror.ErrRecovering)
		}
		require.ErrorIs(t, s.majority.runRelay(ctx, waitUntilDone), context.DeadlineExceeded)
	})
}

// blockableWriter fails while isBlocked is set.
type blockableWriter struct {
	io.Writer
	isBlocked *atomic.Bool
}

func (w blockableWriter) Write(data []byte) (int, error) {
	if w.isBlocked.Load() {
		return 0, io.ErrClosedPipe
	}
	return w.Writer.Write(data)
}

// startProxy returns an address that forwards connections to target. It closes each that sends while isBlocked is set.
func startProxy(t *testing.T, target string, isBlocked *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	forwardConnection := func(inbound net.Conn) {
		defer inbound.Close()
		if outbound, err := net.Dial("tcp", target); err == nil {
			defer outbound.Close()
			go func() { _, _ = io.Copy(inbound, outbound); _ = inbound.Close() }()
			_, _ = io.Copy(blockableWriter{outbound, isBlocked}, inbound)
		}
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			go forwardConnection(inbound)
		}
	}()
	return listener.Addr().String()
}

func TestWritesAreAnsweredByAReplicaThatCannotSendAndIsThenRemoved(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	c := startCluster(t, func(config *node.Config) {
		if members := config.ListLedgerMembers(); config.Name == members[2].GetName() {
			for _, member := range members[:2] {
				config.Routes[member.GetAddress()] = startProxy(t, member.GetAddress(), &isBlocked)
			}
		}
	})
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	request := &fedfencev1.WriteRequest{Write: patient.signPayload(&protocol.Revocation{Header: patient.newHeader(), Study: protocol.AllStudies})}
	ctx, cancel := context.WithTimeout(c.ctx, 6*waitTimeout)
	defer cancel()

	isBlocked.Store(true)
	waitingErr := make(chan error, 1)
	go func() {
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(protocol.WaitHeader, "1")
		_, err := c.connectAs("", 2).Write(ctx, request)
		waitingErr <- err
	}()
	_, err := c.connectAs("", 2).Write(ctx, request)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)

	c.waitUntil(func() bool {
		status, err := c.connectAs(pki.RoleOperator, 0).GetClusterStatus(c.ctx, new(fedfencev1.GetClusterStatusRequest))
		if err == nil && len(status.GetMembers()) == replicaCount {
			_, err = c.connectAs(pki.RoleOperator, 0).RemoveMember(c.ctx, &fedfencev1.RemoveMemberRequest{Name: c.Ledgers[2].Name})
		}
		return err == nil
	})
	isBlocked.Store(false)
	require.NoError(t, <-waitingErr, "the write is relayed")
}
