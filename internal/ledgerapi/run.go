package ledgerapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/internal/replica"
)

const (
	// leadershipTransferTimeout allows three attempts.
	leadershipTransferTimeout = 1500 * time.Millisecond
	drainTimeout              = quorumTimeout
	drainPollInterval         = 5 * time.Millisecond
	// flushTimeout lets finished handlers' responses reach the sockets.
	flushTimeout = 250 * time.Millisecond
	idleTimeout  = time.Minute
)

// RunNode serves one ledger node at config.ListenAddress. When ctx ends, it hands
// over leadership, refuses new calls, lets those in progress finish, and returns nil. It returns
// an error if the node cannot start or its storage fails.
func RunNode(ctx context.Context, config *node.Config) (err error) {
	draining, beginDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer beginDrain()
	var modelsRepaired atomic.Bool
	r, err := startReplica(config, modelsRepaired.Load)
	if err != nil {
		return fmt.Errorf("start replica %s: %w", config.Name, err)
	}
	closeReplica := sync.OnceValue(r.Close)
	defer func() { err = errors.Join(err, closeReplica()) }()

	s, err := newServer(draining, config, r)
	if err != nil {
		return err
	}
	defer s.peerClient.CloseIdleConnections()
	defer s.aggregatorClient.CloseIdleConnections()
	// Loading the state takes seconds. Until now, clients were refused at once and tried another replica.
	listener, err := netconn.ListenTCP(draining, config.ListenAddress)
	if err != nil {
		return fmt.Errorf("start ledger %s: %w", config.Name, err)
	}
	defer listener.Close()
	stopMetrics, err := config.StartMetricsServer(s.checkReadiness)
	if err != nil {
		return err
	}
	defer stopMetrics()

	tlsConfig, connections := config.NewServerTLSConfig(), newConnectionLimiter(getConnectionLimit())
	tlsConfig.NextProtos = []string{replica.ALPN, "h2", "http/1.1"}
	httpServer := s.newHTTPServer(connections)
	serveErr := make(chan error, 1)
	go func() { serveErr <- httpServer.Serve(newRoutingListener(s, listener, tlsConfig, connections)) }()
	var maintenance sync.WaitGroup
	maintenance.Go(func() { (&modelMaintainer{server: s, repaired: &modelsRepaired}).runUntilDone(draining) })
	s.logger.Info("ledger is listening", "address", listener.Addr().String())

	select {
	case <-ctx.Done():
		r.TransferLeadership(leadershipTransferTimeout)
	case <-r.WatchShutdown():
		err = r.GetError()
	case err = <-serveErr:
	}
	// The listener stays open during the drain, because Raft peers share it.
	beginDrain()
	for deadline := time.Now().Add(drainTimeout); s.activeCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
	maintenance.Wait()
	_ = closeReplica() // The deferred call returns its error.
	flushCtx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	if httpServer.Shutdown(flushCtx) != nil {
		_ = httpServer.Close() // Shutdown has closed the listener.
	}
	return err
}

func startReplica(config *node.Config, areModelsRepaired func() bool) (*replica.Replica, error) {
	return replica.Start(replica.Config{
		Cluster: config.Cluster.ID,
		Name:    config.Name, Address: config.Address, Seeds: config.ListLedgerMembers(), Directory: config.DataDirectory,
		Now: config.ReadClock, AreModelsRepaired: areModelsRepaired, Logger: config.Logger, Metrics: config.Metrics,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := config.DialPeer(ctx, pki.RoleLedger, address, replica.ALPN)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
	})
}

func newServer(draining context.Context, config *node.Config, r *replica.Replica) (*server, error) {
	s := &server{
		name: config.Name, cluster: config.Cluster.ID, logger: config.Logger, checkpointSigner: config.CheckpointSigner,
		seeds: config.ListLedgerMembers(), replica: r, ledger: r.GetLedger(), peerClient: config.NewPeerClient(pki.RoleLedger), draining: draining,
		aggregatorClient: config.NewPeerClient(pki.RoleAggregator), enrollmentKey: config.DeriveKey("fedfence enrollment code v1"),
	}
	var err error
	if s.models, err = modelstore.Open(modelstore.Config{
		FS: vfs.Default, Directory: filepath.Join(config.DataDirectory, node.ModelDirectoryName), Ledger: s.ledger,
		ListPeers: s.listModelPeers, CheckDiskSpace: r.CheckDiskSpace, Logger: config.Logger,
	}); err != nil {
		return nil, err
	}
	s.createLimiters()
	s.registerMetrics(config.Metrics, config.DataDirectory)
	return s, nil
}

func (s *server) checkReadiness() error {
	switch status := s.replica.GetStatus(); {
	case s.draining.Err() != nil:
		return errDraining
	case !status.GetServing():
		return fmt.Errorf("replica is recovering: %s", status.GetRecoveryState())
	case status.GetLeader() == "":
		return errNoLeader
	}
	return nil
}

func (s *server) newHTTPServer(connections *connectionLimiter) *http.Server {
	servePeer := func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		state := conn.ConnectionState()
		if identity, _ := pki.GetPeerIdentity(&state); identity.Role == pki.RoleLedger {
			s.replica.ServePeer(conn, identity.Name)
		}
	}
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	return &http.Server{
		Handler: s.newHandler(), Protocols: protocols, ConnState: connections.observeState,
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){replica.ALPN: servePeer},
		ReadHeaderTimeout: quorumTimeout, ReadTimeout: shortTimeout, WriteTimeout: shortTimeout + writeGracePeriod,
		IdleTimeout: idleTimeout, MaxHeaderBytes: 8 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1024, WriteByteTimeout: shortTimeout,
			// A call that waits for a slot leaves its body unread. The connection's
			// window is larger than a stream's, so that other calls still proceed.
			MaxReceiveBufferPerStream: 1 << 20, MaxReceiveBufferPerConnection: 4<<20 - 1,
		},
		// Any client can cause handshake errors, so they are not worth a warning.
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}
