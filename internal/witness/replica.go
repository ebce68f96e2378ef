// Package witness is the server that another organization runs, to confirm that the ledger has one valid history.
//
// Each of its three replicas streams the ledger's records, replays them with package audit, fsyncs them, and
// only then cosigns their checkpoint. A replica's log only grows, so all that one key cosigns is one history.
// Any two majorities share a replica, so all checkpoints with a majority of cosignatures are one history,
// without consensus. A replica that may have forgotten part of its log therefore never signs again:
// it gets a new key, and its successor first replays through the checkpoints of both peers.
// Each cosignature is bound to the signer's replica list, so the replaced key forms no majority with the peers' later ones.
//
// The replicas exchange their checkpoints only to detect a fork or a rollback, and to admit a new key.
package witness

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Config holds the parameters of RunReplica.
type Config struct {
	// Directory is the replica's directory.
	Directory string
	// ListenAddress defaults to the replica's address in the replica list.
	ListenAddress string
	// MetricsAddress is that of node.Config.
	MetricsAddress string
	// Routes maps the address of a peer or a ledger server to the one that the replica dials instead.
	Routes map[string]string
	Logger *slog.Logger
}

// cosignature is a note with one checkpoint and this replica's lines.
type cosignature struct {
	size uint64
	note string
}

type replica struct {
	Config
	*settings
	pinned   *protocol.Cluster
	exchange *client.Client
	// store is nil if the disk is lost. Only the goroutine of followLedger uses more than its key and its log.
	store *store
	// stopFollowing ends followLedger.
	stopFollowing context.CancelFunc

	// mutex guards the remaining fields.
	mutex sync.Mutex
	list  *protocol.WitnessList
	// state begins as WitnessStarting. One that satisfies isStoppedLocked is final for the process.
	state, detail string
	// committed is the tree of the durable log, and signedCheckpoint is the ledger's note for it.
	committed        audit.Checkpoint
	signedCheckpoint string
	// isAdmitted is that of the durable head.
	isAdmitted bool
	// resumedConflict is the peer's tree whose halt the administrator has last ended.
	resumedConflict peerTree
	// cosignatures are the latest under list, in ascending size.
	cosignatures []cosignature
	peers        map[string]*peerState
	// changed is closed and replaced when the state or cosignatures change.
	changed chan struct{}
}

// RunReplica serves one replica until ctx ends. A replica that is halted, lost or unpinned keeps running, to report that.
func RunReplica(ctx context.Context, config Config) error {
	r, err := loadReplica(config)
	if err != nil {
		return err
	}
	defer r.exchange.Close()
	unlock, err := lockReplica(config.Directory)
	if err != nil {
		return err
	}
	defer unlock()
	stopMetrics, err := r.startMetricsServer()
	if err != nil {
		return err
	}
	defer stopMetrics()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	following, stopFollowing := context.WithCancel(ctx)
	r.stopFollowing = stopFollowing
	if err := r.loadState(ctx); err != nil {
		return err
	}
	// Peers get no answer before the log is open, because a new replica relies on its checkpoint.
	own, _ := r.list.FindReplica(r.Replica)
	listener, err := netconn.ListenTCP(ctx, cmp.Or(config.ListenAddress, own.Address))
	if err != nil {
		return err
	}
	defer listener.Close()
	stopServer, err := r.startStatusServer(listener)
	if err != nil {
		return err
	}
	defer stopServer()
	var group sync.WaitGroup
	group.Go(func() { r.reportToLedger(ctx) })
	for name := range r.peers {
		group.Go(func() { r.pollPeer(ctx, name) })
	}
	if r.store != nil {
		defer func() { _ = r.store.log.closeFiles() }() // Every commit has been synced.
		if err = r.followLedger(following); errors.Is(err, errHashesDamaged) {
			// A start computes only the hashes after the snapshot.
			err = errors.Join(err, os.RemoveAll(getDataPath(r.Directory, snapshotFileName)))
		} else {
			err = errors.Join(err, r.store.writeSnapshot())
		}
	}
	if err != nil {
		cancel()
	}
	group.Wait()
	return err
}

func lockReplica(directory string) (unlock func(), err error) {
	durable.PrepareFile(filepath.Join(directory, "LOCK"), fileMode)
	lock := flock.New(filepath.Join(directory, "LOCK"), flock.SetPermissions(fileMode))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf("another process runs the replica in %s", directory))
	}
	return func() { _ = lock.Unlock() }, nil
}

func loadReplica(config Config) (_ *replica, err error) {
	r := &replica{Config: config, state: protocol.WitnessStarting, detail: "opening its log", peers: make(map[string]*peerState), changed: make(chan struct{})}
	if r.settings, err = loadSettings(config.Directory); err != nil {
		return nil, err
	}
	r.Logger = config.Logger.With("node", r.Replica)
	if r.list, err = loadList(config.Directory, &r.Witness); err != nil {
		return nil, err
	}
	for _, listed := range r.list.Replicas {
		if listed.Name != r.Replica {
			r.peers[listed.Name] = new(peerState)
		}
	}
	if r.pinned, err = protocol.LoadCluster(filepath.Join(config.Directory, node.ClusterFileName)); err != nil {
		return nil, err
	}
	credential, err := client.LoadCredential(filepath.Join(config.Directory, node.CredentialFileName))
	if err != nil {
		return nil, err
	}
	r.exchange, err = client.New(r.pinned, client.Options{
		Credential: credential, Dial: r.dialAddress, StateDirectory: config.Directory, ServerListPath: filepath.Join(config.Directory, "servers"),
	})
	return r, err
}

func (c Config) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, cmp.Or(c.Routes[address], address))
}

// loadState opens the store, and restores an earlier halt.
func (r *replica) loadState(ctx context.Context) error {
	verifier, err := audit.NewVerifier(r.pinned)
	if err != nil {
		return err
	}
	if r.store, err = openStore(ctx, r.Directory, verifier, r.Logger); errors.Is(err, errDiskLost) {
		r.stopReplica(protocol.WitnessLost, err.Error())
		return nil
	} else if err != nil {
		return err
	}
	r.mutex.Lock()
	r.committed, r.signedCheckpoint = r.store.head.getCheckpoint(), r.store.head.SignedCheckpoint
	r.isAdmitted = r.store.head.IsAdmitted
	for name, peer := range r.peers {
		peer.cosigned = r.store.head.PeerCosignatures[name]
	}
	r.mutex.Unlock()
	r.checkOwnKey()
	return errors.Join(r.loadHalt(), r.loadResumedConflict())
}

// checkOwnKey stops a replica whose key the list has dropped.
func (r *replica) checkOwnKey() {
	if own, _ := r.getList().FindReplica(r.Replica); r.store != nil && !own.CosigningKey.Equal(r.store.key.Public().(ed25519.PublicKey)) {
		r.stopReplica(protocol.WitnessLost, "the replica list has replaced its cosigning key")
	}
}

func (r *replica) getList() *protocol.WitnessList {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.list
}

func (r *replica) isStoppedLocked() bool {
	return r.state == protocol.WitnessUnpinned || r.state == protocol.WitnessLost || r.state == protocol.WitnessHalted
}

func (r *replica) announceChangeLocked() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// setState does nothing in a stopped replica.
func (r *replica) setState(state, detail string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStoppedLocked() || r.state == state && r.detail == detail {
		return
	}
	r.state, r.detail = state, detail
	r.announceChangeLocked()
	level := slog.LevelInfo
	if r.isStoppedLocked() {
		level = slog.LevelError
	}
	r.Logger.Log(context.Background(), level, "the state changed", "state", state, "detail", detail)
}

// stopReplica ends all cosigning by this process.
func (r *replica) stopReplica(state, detail string) {
	r.setState(state, detail)
	r.stopFollowing()
}

func (r *replica) startMetricsServer() (stop func(), err error) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fedfence_witness_tree_size", Help: "Records that the replica has replayed and fsynced."},
		func() float64 { return float64(r.getStatus().TreeSize) })
	for _, state := range []string{protocol.WitnessStarting, protocol.WitnessCosigning, protocol.WitnessDisconnected, protocol.WitnessUnpinned, protocol.WitnessLost, protocol.WitnessHalted} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fedfence_witness_state", Help: "1 for the state of the replica.", ConstLabels: prometheus.Labels{"state": state}}, func() float64 {
			if r.getStatus().State == state {
				return 1
			}
			return 0
		})
	}
	return (&node.Config{MetricsAddress: r.MetricsAddress, Metrics: registry, Logger: r.Logger}).StartMetricsServer(func() error {
		if status := r.getStatus(); status.State != protocol.WitnessCosigning {
			return fmt.Errorf("replica is %s: %s", status.State, status.Detail)
		}
		return nil
	})
}
