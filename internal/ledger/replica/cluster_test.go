package replica_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const testTimeout = 30 * time.Second

// testCluster runs replicas on real disks, over mutual TLS on loopback.
type testCluster struct {
	t       testing.TB
	ctx     context.Context
	nodes   *nodetest.Cluster
	seeds   []*v1.Member
	servers []*testServer
	key     *protocol.PrivateKey

	mutex        sync.Mutex
	acknowledged []*v1.Record
}

type testServer struct {
	*replica.Replica
	config replica.Config
	node   *node.Config
	server *http.Server
}

func newTestCluster(t testing.TB, replicaCount int, configure func(*replica.Config)) *testCluster {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 4*testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, nodes: nodetest.NewCluster(t, replicaCount, 1), key: key}
	for _, config := range c.nodes.Ledgers {
		c.seeds = append(c.seeds, &v1.Member{Name: config.Name, Address: config.Address})
	}
	for _, config := range c.nodes.Ledgers {
		require.NoError(t, replica.BootstrapDirectory(vfs.Default, config.DataDirectory, config.Name, c.seeds))
		server := c.addServer(config)
		if configure != nil {
			configure(&server.config)
		}
		c.startServer(server)
	}
	c.waitUntilHealthy()
	return c
}

func (c *testCluster) addServer(config *node.Config) *testServer {
	s := &testServer{node: config, config: replica.Config{
		Name: config.Name, Address: config.Address, Seeds: c.seeds, Directory: config.DataDirectory,
		Cluster: config.Cluster.ID, KnownMembersPath: config.KnownMembersPath,
		Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return config.DialPeer(ctx, pki.RoleLedger, address, replica.ALPN)
		},
	}}
	if _, isTest := c.t.(*testing.T); isTest {
		s.config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("replica", config.Name)
	}
	c.servers = append(c.servers, s)
	c.t.Cleanup(func() { c.stopServer(s) })
	return s
}

func (c *testCluster) startServer(s *testServer) {
	listener, err := net.Listen("tcp", s.node.Address)
	require.NoError(c.t, err)
	started, err := replica.Start(s.config)
	require.NoError(c.t, err)
	server := &http.Server{ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0), TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
		replica.ALPN: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			if identity, ok := pki.GetPeerIdentity(new(conn.ConnectionState())); ok {
				started.ServePeer(conn, identity.Name)
			}
		},
	}}
	tlsConfig := s.node.NewServerTLSConfig()
	tlsConfig.NextProtos = []string{replica.ALPN}
	s.Replica, s.server = started, server
	go func() { _ = server.Serve(tls.NewListener(listener, tlsConfig)) }()
}

func (c *testCluster) stopServer(s *testServer) {
	if s.server != nil {
		require.NoError(c.t, s.Close())
		require.NoError(c.t, s.server.Close())
		s.server = nil
	}
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		return !slices.ContainsFunc(c.servers, func(s *testServer) bool {
			status := s.GetStatus()
			return !status.Serving || !status.Member.Voter || status.Leader == ""
		})
	}, testTimeout, 5*time.Millisecond)
}

// listByRole returns the leader and then the other servers.
func (c *testCluster) listByRole() []*testServer {
	response, err := c.servers[0].SendHeartbeat(c.ctx, new(v1.HeartbeatRequest))
	require.NoError(c.t, err)
	servers := slices.Clone(c.servers)
	index := slices.IndexFunc(servers, func(s *testServer) bool { return s.node.Name == response.Leader })
	servers[0], servers[index] = servers[index], servers[0]
	return servers
}

func (c *testCluster) newEnrollment(patient protocol.PatientID) *v1.Command {
	return &v1.Command{Actor: "registrar", Kind: &v1.Command_Enroll{Enroll: &v1.Enroll{PatientId: patient[:], PublicKey: c.key.PublicKey()}}}
}

// enrollPatients commits count patients with one concurrent call each.
func (c *testCluster) enrollPatients(s *testServer, count int) {
	var calls sync.WaitGroup
	for range count {
		calls.Go(func() {
			command := c.newEnrollment(protocol.NewID())
			results, err := s.ProposeCommands(c.ctx, command)
			if err != nil || !proto.Equal(results[0].Record.GetCommand(), command) {
				c.t.Errorf("Propose returned %v, %v", results, err)
				return
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.acknowledged = append(c.acknowledged, results[0].Record)
		})
	}
	calls.Wait()
}

// checkHistory requires the servers to hold exactly the acknowledged records.
func (c *testCluster) checkHistory(servers ...*testServer) {
	c.t.Helper()
	for _, s := range servers {
		require.NoError(c.t, s.ReadBarrier(c.ctx))
		records, err := s.GetLedger().ListRecords(0, math.MaxInt, math.MaxInt)
		require.NoError(c.t, err)
		require.Len(c.t, records, len(c.acknowledged))
		for _, expected := range c.acknowledged {
			require.True(c.t, proto.Equal(expected, records[expected.Position-1]), "%s differs at position %d", s.node.Name, expected.Position)
		}
	}
}
