// Package replica replicates the ledger. It is the production host of package
// core, which holds the protocol: it supplies clocks, sockets, goroutines and a disk.
//
// One mutex guards the core. Whichever goroutine has an input takes the mutex,
// steps the core and hands out its output, so a message costs no extra wakeup.
// No I/O happens under the mutex: log writes, applies and flushes each have a worker.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/transport"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ALPN names the protocol between replicas, and its version.
const ALPN = "fedfence-replica/1"

const (
	segmentBytes            = 4 << 20
	defaultRetainedLogBytes = 512 << 20
	// The ledger is flushed at least flushesPerRetainedLog times while the retained log is replaced once.
	flushesPerRetainedLog = 4
	// maxFlushIntervalBytes bounds the log that a restart must apply again.
	maxFlushIntervalBytes = 8 << 20
)

// Errors that callers test with errors.Is.
var (
	ErrClosed            = errors.New("replica is closed")
	ErrInvalidMembership = errors.New("membership change refused")
	ErrDiskReserved      = storage.ErrDiskReserved
)

// Config configures a replica.
type Config struct {
	// Name is the name in the replica's credential. Address is what its peers dial.
	Name, Address    string
	Site             string
	Cluster          protocol.ClusterID
	PreviousClusters []protocol.ClusterID
	// Seeds are the names and addresses of replicas that an empty disk asks for the membership.
	Seeds []*v1.Member
	// FS defaults to vfs.Default.
	FS        vfs.FS
	Directory string
	// KnownMembersPath, unless empty, is the file of node.KnownMembers. It must be outside Directory.
	KnownMembersPath string
	// DetectOtherMajority is that of storage.Options, given the addresses of other replicas.
	DetectOtherMajority func(addresses []string) bool
	// HasLogArchive makes a cold start without all replicas wait briefly for ObserveArchiveEnd.
	HasLogArchive bool
	// Now is the wall clock. It defaults to time.Now.
	Now func() time.Time
	// Dial opens a mutual TLS connection with ALPN to a replica.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// AreModelsRepaired must not block. A learner is promoted only once it
	// returns true. If it is nil, there is nothing to wait for.
	AreModelsRepaired func() bool
	// RetainedLogBytes bounds how far a follower may lag before it needs a snapshot. It defaults to 512 MiB.
	RetainedLogBytes int
	// AdjustsCoreCount lets the replica lower the GOMAXPROCS of the process while the load is light.
	AdjustsCoreCount bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Replica is a running ledger replica. All methods are safe for concurrent use.
type Replica struct {
	config    Config
	startedAt time.Time
	storage   *storage.Storage
	ledger    *statemachine.Ledger
	transport *transport.Transport
	metrics   *metrics

	transferPacer admission.TransferPacer

	knownMembers knownMembers
	// snapshotMutex has a read lock for each incoming snapshot, until the core has accepted or ignored it.
	snapshotMutex sync.RWMutex

	// lifetime ends with ErrClosed or with a fatal error.
	lifetime context.Context
	stop     context.CancelCauseFunc
	workers  sync.WaitGroup
	close    func() error

	// Each has capacity 1, and the core has at most one task of each kind outstanding.
	writes  chan *core.WriteTask
	applies chan *core.ApplyTask
	flushes chan struct{}

	serving         atomic.Bool
	congestion      atomic.Pointer[core.Congestion]
	isLinkSaturated atomic.Bool
	applyQueueTime  atomic.Int64
	backlogCount    atomic.Int64
	archiveProgress atomic.Pointer[archiveProgress]
	// latentDamage is the first damage that verifyFiles has found.
	latentDamage atomic.Pointer[error]

	// mutex guards the remaining fields.
	mutex         sync.Mutex
	core          *core.Core
	waiters       map[uint64]chan *peerv1.Response
	deadline      time.Duration
	deadlineTimer *time.Timer
}

func newStorageOptions(fs vfs.FS, directory, name string) storage.Options {
	options := storage.Options{FS: fs, Directory: directory, Name: name, SegmentBytes: segmentBytes, GetFileID: raftlog.GetSystemFileID}
	if _, isMemory := vfs.Root(fs).(*vfs.MemFS); isMemory {
		options.GetFileID = func(string) (raftlog.FileID, error) { return raftlog.FileID{}, nil }
	} else {
		options.GetInodeUsage = storage.GetSystemInodeUsage
	}
	return options
}

// BootstrapDirectory prepares the data directory of the replica name in a new cluster.
// Every replica must get the same names and addresses in the same order.
func BootstrapDirectory(fs vfs.FS, directory, name string, members []*v1.Member) error {
	if err := storage.BootstrapMember(newStorageOptions(fs, directory, name), members, statemachine.MaxClusterVersion); err != nil {
		return fmt.Errorf("bootstrap replica %s: %w", name, err)
	}
	return nil
}

// Start opens the data directory and starts the replica. Recovery continues in the background.
func Start(config Config) (*Replica, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.RetainedLogBytes = cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes)
	if config.Now == nil {
		config.Now = time.Now
	}
	options := newStorageOptions(config.FS, config.Directory, config.Name)
	options.Cluster, options.PreviousClusters, options.Logger = config.Cluster, config.PreviousClusters, config.Logger
	known, isKnownDamaged, err := loadKnownMembers(config)
	if err != nil {
		return nil, fmt.Errorf("open replica %s: %w", config.Name, err)
	}
	if config.DetectOtherMajority != nil {
		options.DetectOtherMajority = func() bool { return config.DetectOtherMajority(listPeerAddresses(config, known)) }
	}
	options.HasPeers = hasPeers(config, known)
	store, content, err := storage.Open(options)
	if err != nil {
		return nil, fmt.Errorf("open replica %s: %w", config.Name, err)
	}
	if known.IsLowerBound && content.Identity.GetIncarnation() >= known.Incarnation {
		known.Incarnation = 0
	}
	r := &Replica{
		config:    config,
		startedAt: time.Now(),
		storage:   store,
		ledger:    store.GetLedger(),
		writes:    make(chan *core.WriteTask, 1),
		applies:   make(chan *core.ApplyTask, 1),
		flushes:   make(chan struct{}, 1),
		waiters:   map[uint64]chan *peerv1.Response{},
	}
	r.knownMembers.isDamaged = isKnownDamaged
	r.knownMembers.voterNames.Store(&known.VoterNames)
	r.archiveProgress.Store(&archiveProgress{superseded: make(chan struct{})})
	r.transferPacer.GetQueueDelay = r.GetLinkDelay
	r.congestion.Store(&core.Congestion{TimeoutFactor: 1})
	r.transport = transport.New(config.Dial, func(timeout time.Duration) time.Duration { return r.congestion.Load().ScaleTimeout(timeout) }, config.Logger)
	r.lifetime, r.stop = context.WithCancelCause(context.Background())
	r.close = sync.OnceValue(r.releaseResources)
	r.core, err = core.New(core.Config{
		Address:            config.Address,
		Site:               config.Site,
		Seeds:              config.Seeds,
		KnownMemberNames:   slices.Concat(known.VoterNames, known.AddedNames),
		KnownVoterNames:    known.VoterNames,
		KnownAppliedIndex:  known.AppliedIndex,
		KnownIncarnation:   known.Incarnation,
		LacksKnownMembers:  config.KnownMembersPath != "" && known.FormatVersion == 0,
		HasLogArchive:      config.HasLogArchive,
		Ledger:             r.ledger,
		Random:             rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:             config.Logger,
		MaxClusterVersion:  statemachine.MaxClusterVersion,
		FlushIntervalBytes: min(config.RetainedLogBytes/flushesPerRetainedLog, maxFlushIntervalBytes),
		RetainedLogBytes:   config.RetainedLogBytes,
	}, content, 0)
	if err == nil {
		r.metrics, err = newMetrics(r)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start replica %s: %w", config.Name, err), r.Close())
	}
	r.startWorkers()
	return r, nil
}

// Close stops the replica and releases its data directory. Waiting calls return ErrClosed.
func (r *Replica) Close() error {
	return r.close()
}

func (r *Replica) releaseResources() error {
	wasServing := r.IsServing()
	// Under the mutex, so that no step starts a worker afterwards.
	r.mutex.Lock()
	r.stop(ErrClosed)
	r.mutex.Unlock()
	r.transport.Close()
	r.workers.Wait()
	if wasServing && r.config.KnownMembersPath != "" {
		r.clearOwnIncarnation(r.ListMembers())
	}
	return r.storage.Close()
}

// WatchShutdown is closed after Close or a fatal error. After a fatal error the process should exit.
func (r *Replica) WatchShutdown() <-chan struct{} {
	return r.lifetime.Done()
}

// GetError returns nil while the replica runs, then ErrClosed or the fatal error, which wraps ErrClosed.
func (r *Replica) GetError() error {
	return context.Cause(r.lifetime)
}

// ServePeer serves an inbound ALPN connection until it ends, and closes it. The
// caller must have verified that peerName has a certificate with the ledger role.
func (r *Replica) ServePeer(conn net.Conn, peerName string) {
	r.transport.ServeConnection(conn, peerName, peerHandler{r})
}

// GetLedger returns the state machine. It may be behind or empty until ReadBarrier returns.
func (r *Replica) GetLedger() *statemachine.Ledger {
	return r.ledger
}

// ListMembers returns the last applied membership.
func (r *Replica) ListMembers() []*v1.Member {
	return r.ledger.GetState().Membership.GetMembers()
}

// IsServing reports whether recovery is complete.
func (r *Replica) IsServing() bool {
	return r.serving.Load() && r.lifetime.Err() == nil
}

// GetQueueDelay returns the queueing delay of a round trip between this replica and the leader. It does not block.
func (r *Replica) GetQueueDelay() time.Duration {
	return r.congestion.Load().QueueDelay
}

// GetLinkDelay is GetQueueDelay while this replica's link is saturated, and otherwise 0: less traffic would not shorten any other delay.
func (r *Replica) GetLinkDelay() time.Duration {
	if !r.isLinkSaturated.Load() {
		return 0
	}
	return r.GetQueueDelay()
}

// GetTransferPacer returns the pacer that all bulk transfers of this replica share.
func (r *Replica) GetTransferPacer() *admission.TransferPacer { return &r.transferPacer }

// GetApplyLag returns how long the oldest committed entry has waited to be applied, or 0 if there is none. It does not block.
func (r *Replica) GetApplyLag() time.Duration {
	if queueTime := r.applyQueueTime.Load(); queueTime != 0 {
		return time.Since(r.startedAt) - time.Duration(queueTime)
	}
	return 0
}

// CountBacklog returns core.Core.CountBacklog of the last step. It does not block.
func (r *Replica) CountBacklog() int { return int(r.backlogCount.Load()) }

// HasLeaderRoundTrip returns core.Core.HasLeaderRoundTrip.
func (r *Replica) HasLeaderRoundTrip() bool {
	r.lockCore()
	defer r.mutex.Unlock()
	return r.core.HasLeaderRoundTrip()
}

// GetStatus describes the replica from local state.
func (r *Replica) GetStatus() *v1.ReplicaStatus {
	r.lockCore()
	defer r.mutex.Unlock()
	status := r.core.GetStatus()
	status.Serving = r.IsServing()
	return status
}

// GetModelHolder returns the identity under which this replica stores models, or false
// while it recovers. Take it before the fsync of the model.
func (r *Replica) GetModelHolder() (*v1.ModelHolder, bool) {
	status := r.GetStatus()
	if !status.Serving {
		return nil, false
	}
	return &v1.ModelHolder{RaftId: status.Member.RaftId, Incarnation: status.Member.Incarnation}, true
}

// GetLedgerTime estimates ledger time without a round trip, and reports whether a majority confirmed the clock.
func (r *Replica) GetLedgerTime() (timeMs int64, confirmed bool) {
	r.lockCore()
	defer r.mutex.Unlock()
	return r.core.GetLedgerTime()
}

// CheckDiskSpace returns ErrDiskReserved if storing sizeBytes more would use the space reserved for consent writes.
func (r *Replica) CheckDiskSpace(sizeBytes int64) error {
	return r.storage.CheckDiskSpace(uint64(max(sizeBytes, 0)))
}
