package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/cosignatures"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/history"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	// leadershipTransferTimeout allows three attempts.
	leadershipTransferTimeout = 1500 * time.Millisecond
	drainTimeout              = limits.QuorumTimeout
	drainPollInterval         = 5 * time.Millisecond
	// flushTimeout lets finished handlers' responses reach the sockets.
	flushTimeout = 250 * time.Millisecond
	// Above maxApplyLag, the handshakes of patients' reads wait, so that their clients try another replica.
	maxApplyLag = 50 * time.Millisecond
	// maxConnectionCount bounds the memory of connections at about 500 MB.
	maxConnectionCount = 10_000
	// maxExtraPendingCount bounds the kernel's memory for connections that wait for their handshake at about 200 MB.
	maxExtraPendingCount = 50_000
	// reservedFileCount descriptors, or half of a lower limit, are left to storage and to peers.
	reservedFileCount = 3_000
)

// RunNode serves one ledger node at config.ListenAddress. When ctx ends, it hands
// over leadership, refuses new calls, lets those in progress finish, and returns nil. It returns
// an error if the node cannot start or its storage fails.
func RunNode(ctx context.Context, config *node.Config) error {
	return runNodeOnFileSystem(ctx, config, durablevfs.GetSystemFS(config.DataDirectory))
}

func runNodeOnFileSystem(ctx context.Context, config *node.Config, fileSystem vfs.FS) (err error) {
	if err := config.CheckFence(); err != nil {
		return err
	}
	draining, beginDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer beginDrain()
	var maintainer atomic.Pointer[history.Maintainer]
	r, err := startReplica(config, fileSystem, func() bool { return maintainer.Load() != nil && maintainer.Load().IsPromotable() })
	if err != nil {
		return fmt.Errorf("start replica %s: %w", config.Name, err)
	}
	closeReplica := sync.OnceValue(r.Close)
	defer func() { err = errors.Join(err, closeReplica()) }()

	s, err := newServer(draining, config, r)
	if err != nil {
		return err
	}
	defer s.closeAccessLogs()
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

	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	go s.monitorCalls(serving)
	httpServer, err := s.newHTTPServer(serving, config)
	if err != nil {
		return err
	}
	serveErr := make(chan error, 1)
	go func() { serveErr <- httpServer.ServeListener(listener) }()
	var maintenance sync.WaitGroup
	maintainer.Store(s.history)
	maintenance.Go(func() { s.history.RunUntilDone(draining) })
	maintenance.Go(func() { s.refreshServerList(draining, &config.ServerList) })
	maintenance.Go(func() { s.followTrust(draining) })
	maintenance.Go(func() { s.storeLeaderPreference(draining) })
	maintenance.Go(func() { s.syncAccessLogs(draining) })
	maintenance.Go(func() { s.runMeter.RunUntilDone(draining, config.ReadClock) })
	maintenance.Go(func() { s.recordContacts(draining) })
	maintenance.Go(func() { s.deleteEndedStatuses(draining) })
	maintenance.Go(func() { s.archiver.ReportArchiveEnd(draining) })
	maintenance.Go(func() { s.resubmitSavedRevocations(draining) })
	// The calls that finish during the drain wait for the archive.
	archiving, stopArchiving := context.WithCancel(serving)
	maintenance.Go(func() { s.archiver.RunUntilDone(archiving) })
	s.logger.Info("ledger is listening", "address", listener.Addr().String())
	fenced := make(chan error, 1)
	go func() { fenced <- config.AwaitFence(draining) }()

	select {
	case err = <-fenced:
		_ = closeReplica() // No call in progress may succeed.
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
	stopArchiving()
	maintenance.Wait()
	_ = closeReplica() // The deferred call returns its error.
	httpServer.Shutdown(flushTimeout)
	return err
}

func startReplica(config *node.Config, fileSystem vfs.FS, isPromotable func() bool) (*replica.Replica, error) {
	_, archiveErr := os.Stat(config.ArchivePath)
	return replica.Start(replica.Config{
		Cluster: config.Cluster.ID, PreviousClusters: config.Cluster.PreviousIDs, KnownMembersPath: config.KnownMembersPath, FS: fileSystem, HasLogArchive: archiveErr == nil,
		Name: config.Name, Address: config.Address, Site: config.Site, Seeds: config.ListLedgerMembers(), Directory: config.DataDirectory,
		Now: config.ReadClock, AreModelsRepaired: isPromotable, Logger: config.Logger, Metrics: config.Metrics, AdjustsCoreCount: config.AdjustsCoreCount,
		DetectOtherMajority: func(addresses []string) bool { return detectOtherMajority(config, addresses) },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := config.DialPeerUntilDeadline(ctx, pki.RoleLedger, address, replica.ALPN)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
	})
}

func newServer(draining context.Context, config *node.Config, r *replica.Replica) (*server, error) {
	s := &server{
		name: config.Name, cluster: config.Cluster.ID, logger: config.Logger, node: config, accessLogs: newAccessLogs(config),
		seeds: config.ListLedgerMembers(), replica: r, ledger: r.GetLedger(), peerClient: config.NewPeerClient(pki.RoleLedger), draining: draining,
		aggregatorClient: config.NewPeerClient(pki.RoleAggregator),
	}
	s.applyTrust()
	var err error
	if s.history, err = history.Open(draining, history.Config{
		Node: config, Replica: r, PeerClient: s.peerClient, LocalTransferService: modelTransferService{s}, GetReplicaStatus: s.getReplicaStatus,
		AwaitBarrier: s.awaitBarrier, AwaitNewEntry: s.awaitNewEntry, ProposeCommands: s.proposeCommands, CommitAsCaller: s.commitAsCaller,
		AwaitBulkTurn: func(ctx context.Context) error { return s.cpuGate.AwaitTurn(ctx, admission.Bulk) },
	}); err != nil {
		return nil, err
	}
	s.models = s.history.GetModelStore()
	if s.archiver, err = s.openArchiver(draining); err != nil {
		return nil, err
	}
	s.cosignatures = cosignatures.OpenCollector(filepath.Join(config.DataDirectory, cosignedFileName), config.Logger)
	s.registerWitnessMetrics(config.Metrics)
	s.createLimiters()
	s.registerMetrics(config.Metrics, config.DataDirectory)
	return s, nil
}

// newHTTPServer returns a server that admits requests until ctx ends.
func (s *server) newHTTPServer(ctx context.Context, config *node.Config) (*httpserver.Server, error) {
	fileLimit, err := netconn.GetOpenFileLimit()
	if err != nil {
		return nil, err
	}
	if s.cpuGate, err = admission.StartCPUGate(ctx); err != nil {
		return nil, err
	}
	connectionCount := min(fileLimit/2, maxConnectionCount)
	return httpserver.New(httpserver.Config{
		Handler: config.RefuseRevokedNodes(config.ServerList.WrapHandler(s.newHandler())),
		TLS:     s.answerProbes(limitHedges(config.NewServerTLSConfig())), WatchCertificate: config.WatchCertificate, StallTimeout: config.StallTimeout, Logger: s.logger,
		MaxConnectionCount: connectionCount, GetQueueDelay: s.replica.GetLinkDelay, ReportLoad: s.reportLoad,
		IsQueueDelayUnknown: func() bool { return !s.hasReachedLeaderWithin(2 * leaderCheckInterval) },
		IsLagging:           func() bool { return s.replica.GetApplyLag() > maxApplyLag },
		HasBacklog:          func() bool { return s.replica.CountBacklog() >= admission.BatchSizePerCore*governor.GetMaxCoreCount() },
		ExtraPendingCount:   min(max(fileLimit-connectionCount-reservedFileCount, 0), maxExtraPendingCount),
		NodeProtocols: map[string]func(*tls.Conn, pki.Identity){replica.ALPN: func(conn *tls.Conn, identity pki.Identity) {
			if identity.Role == pki.RoleLedger {
				defer config.WatchRevocation(identity, func() { _ = conn.NetConn().Close() })()
				s.replica.ServePeer(conn, identity.Name)
			}
		}},
	}), nil
}
