// Package server runs an aggregator process. It connects the view, the
// aggregator and the coordinator, which perform no network I/O, to the ledger,
// to the other aggregators and to the device API.
package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/deviceapi"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/base/watchdog"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// DefaultMemoryBudgetBytes is the default of Options.MemoryBudgetBytes.
const DefaultMemoryBudgetBytes = 2 << 30

const (
	// heapReserveBytes is the part of the budget that is left for sums, models and
	// garbage. It suffices for one model of a million parameters: see journal/decisions/large-models.md.
	heapReserveBytes = 224 << 20
	// drainStaleTimeout ends a drain during which no ledger majority is reachable.
	drainStaleTimeout = 5 * time.Second
	// handoverTimeout ends the wait for adoption and for successors, once mirrors retain every update. Supervisors commonly allow 10 s.
	handoverTimeout   = 8 * time.Second
	drainPollInterval = 50 * time.Millisecond
	// shutdownTimeout ends the wait for tasks that are blocked in file I/O, after the drain.
	shutdownTimeout = 10 * time.Second
)

// Options are the settings that only aggregators have.
type Options struct {
	// MemoryBudgetBytes bounds the memory for updates, retained and in transit.
	// Retained updates beyond it are encrypted and written to the data directory.
	MemoryBudgetBytes int64
	// HasPSKResumption lets returning devices connect without public-key operations. Without it, mirror streams too use only crypto/tls.
	HasPSKResumption bool
}

type server struct {
	config      *node.Config
	view        *view.View
	aggregator  *round.Aggregator
	coordinator *coordinator.Coordinator
	ledger      *ledgerLink
	loads       *ledgerLoads
	peers       *peerClients
	files       *stateFiles
	environment *environment
	ownership   *ownershipLog
	contacts    *contactTracker
	duplicate   duplicateState
	links       node.LinkHealth
	streams     mirrorStreams
	watchdog    *watchdog.Watchdog
	isBlocked   bool
	// quorumReadRequests has capacity 1.
	quorumReadRequests chan struct{}
}

func newServer(config *node.Config, store *retention.Store, files *stateFiles) *server {
	s := &server{config: config, files: files, view: view.New(), watchdog: &watchdog.Watchdog{Timeout: operationTimeout}}
	s.ledger = newLedgerLink(config.NewPeerClient(pki.RoleLedger), config.Cluster.Ledgers, config.Name, config.Site, &s.links)
	s.quorumReadRequests = make(chan struct{}, 1)
	s.peers = &peerClients{localName: config.Name, local: peerService{s}, httpClient: config.NewQuietPeerClient(pki.RoleAggregator)}
	s.environment, s.ownership = &environment{server: s}, newOwnershipLog(config.Name, config.Logger, config.Metrics)
	s.contacts = newContactTracker(config, s.view)
	macKey, scheduleKey := deriveKeys(config.GetSecrets())
	var configuredNames []string
	for _, aggregator := range config.Cluster.Aggregators {
		configuredNames = append(configuredNames, aggregator.Name)
	}
	s.coordinator = coordinator.New(coordinator.Config{
		Name: config.Name, Site: config.Site, View: s.view, Links: &s.links, Environment: s.environment, Logger: config.Logger, ConfiguredNames: configuredNames,
		PlanRound: func(study *fedfencev1.Study, timeMs int64) *fedfencev1.RoundPlan {
			return s.aggregator.PlanRound(study, timeMs)
		},
	})
	s.aggregator = round.New(round.Config{
		Name: config.Name, Cluster: config.Cluster.ID, MACKey: macKey, ProcessID: rand.Uint64(),
		ScheduleKey: scheduleKey, HasSavedState: files.existedAtStart, Links: &s.links, GetGrantedQuota: s.coordinator.GetGrantedQuota,
		View: s.view, Retention: store, Environment: savingEnvironment{s.environment}, RunInBackground: func(task func()) { go task() },
	})
	return s
}

// RunNode serves until ctx ends. It then drains: it refuses devices, and hands its
// studies and updates to other aggregators. If none can take the updates, it returns
// once their rounds have ended. RunNode closes both listeners.
func RunNode(ctx context.Context, config *node.Config, options Options, deviceListener *net.TCPListener, peerListener net.Listener) error {
	defer deviceListener.Close()
	defer peerListener.Close()
	var err error
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		err = serveNode(ctx, config, options, deviceListener, peerListener, stopping)
	}()
	select {
	case <-stopped:
	case <-stopping:
		if !watchdog.WaitForSignal(stopped, shutdownTimeout) {
			return fmt.Errorf("a task is still blocked %v after the drain: check the disk of %s", shutdownTimeout, config.DataDirectory)
		}
	}
	return err
}

// serveNode closes stopping when it begins to wait for its tasks.
func serveNode(ctx context.Context, config *node.Config, options Options, deviceListener *net.TCPListener, peerListener net.Listener, stopping chan<- struct{}) error {
	if err := durable.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	devicePort := deviceapi.NewConfig(config, options.MemoryBudgetBytes, options.HasPSKResumption)
	store, err := retention.NewStore(options.MemoryBudgetBytes-devicePort.UploadBudgetBytes-devicePort.BallastBytes-heapReserveBytes, config.DataDirectory)
	if err != nil {
		return err
	}
	defer store.Close()
	files, err := openStateFiles(config)
	if err != nil {
		return err
	}
	s := newServer(config, store, files)
	store.Watchdog = s.watchdog
	s.loads = newLedgerLoads(deviceListener.Addr().(*net.TCPAddr).IP.IsLoopback())
	s.streams.usesOwnRecords = options.HasPSKResumption
	s.restoreState()
	devicePort.DeclinesHandshake = s.aggregator.DeclinesHandshake
	devicePort.FinishBatch = func() {
		s.environment.verifier.FinishBatch()
		runtime.Gosched() // The verified uploads join the mirror's batch.
		s.aggregator.GetReplicator().FinishBatch()
	}
	defer s.aggregator.Close()
	defer s.streams.closeAllStreams()
	defer s.ledger.httpClient.CloseIdleConnections()
	defer s.peers.httpClient.CloseIdleConnections()
	s.registerMetrics(store)
	stopMetrics, err := config.StartMetricsServer(s.checkReadiness)
	if err != nil {
		return err
	}
	defer stopMetrics()

	devicePort.Handler, devicePort.ReportLoad, devicePort.Retention = s.aggregator, s.reportLoad, store
	// Each call of a publication would otherwise wait for a core behind a batch of device requests.
	devicePort.HasUrgentWork = func() bool { return s.view.IsPublicationDue(time.Now()) }
	peerServer := s.newPeerServer()
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	tasks, serving := errgroup.WithContext(serving)
	tasks.Go(func() error { s.runReplicaList(serving); return nil })
	tasks.Go(func() error {
		// A duplicate that learns of it only from a later check may abort one round.
		_ = s.checkOwnAddress(serving, view.HeartbeatInterval)
		s.runHeartbeats(serving)
		return nil
	})
	tasks.Go(func() error { s.runAddressChecks(serving); return nil })
	tasks.Go(func() error { s.runLoadWatches(serving, tasks); return nil })
	tasks.Go(func() error { s.runStream(serving); return nil })
	tasks.Go(func() error { s.contacts.runSaves(serving); return nil })
	tasks.Go(func() error { s.contacts.runMeter.RunUntilDone(serving, time.Now); return nil })
	tasks.Go(func() error { s.runDiscards(serving); return nil })
	tasks.Go(func() error { s.runAdoption(serving); return nil })
	tasks.Go(func() error { s.runMirrorRepair(serving); return nil })
	tasks.Go(func() error { s.runTallySaves(serving); return nil })
	tasks.Go(func() error { s.runKeepalives(serving); return nil })
	tasks.Go(func() error { s.runDrivers(serving, tasks); return nil })
	tasks.Go(func() error { return deviceapi.ServeListener(serving, deviceListener, devicePort) })
	tasks.Go(func() error {
		if err := peerServer.ServeListener(peerListener); err != nil {
			return fmt.Errorf("serve peer port: %w", err)
		}
		return nil
	})
	config.Logger.Info("aggregator started", "address", config.Address, "peer_address", config.PeerAddress)
	select {
	case <-ctx.Done():
		s.drainRounds(serving)
	case <-serving.Done():
	}
	stopServing()
	close(stopping)
	return errors.Join(peerServer.Close(), tasks.Wait())
}

// checkReadiness fails while the aggregator refuses all devices, a round waits for its disk, or no coordinator knows of it.
func (s *server) checkReadiness() error {
	if s.duplicate.isIdle.Load() {
		return errDuplicate
	}
	if err := s.watchdog.CheckOperations(); err != nil {
		return err
	}
	if _, refusal := s.aggregator.CheckAdmission(); refusal != nil {
		return refusal
	}
	if self, ok := s.view.GetPresence().FindAggregator(s.config.Name); !ok || !self.IsReady() {
		return errors.New("the ledger leader has not yet recorded this aggregator")
	}
	return nil
}

// runDrivers runs one goroutine per study, so that a slow study delays no other.
func (s *server) runDrivers(ctx context.Context, tasks *errgroup.Group) {
	var knownIDs []uint32
	for started := roaring.New(); ; {
		changed := s.view.WatchChanges()
		if studyIDs := s.view.ListLiveStudyIDs(); !slices.Equal(studyIDs, knownIDs) {
			knownIDs = studyIDs
			for _, studyID := range studyIDs {
				if started.CheckedAdd(studyID) {
					tasks.Go(func() error { s.runDriver(ctx, studyID); return nil })
				}
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) runDriver(ctx context.Context, studyID uint32) {
	driver, timer := s.coordinator.NewDriver(studyID), time.NewTimer(coordinator.UntilViewChanges)
	defer timer.Stop()
	for known := (*fedfencev1.Study)(nil); !view.HasEnded(s.view.GetStudy(studyID)); {
		changed, confirmed := s.view.WatchStudy(studyID), s.view.WatchConfirmations()
		if study := s.view.GetStudy(studyID); study != nil {
			s.ownership.recordChange(known, study)
			known = study
		}
		if timer.Reset(driver.RunStep(ctx)); driver.IsIdle() {
			confirmed = nil
		}
		select {
		case <-confirmed:
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) drainRounds(ctx context.Context) {
	s.config.Logger.Info("draining; a second signal stops at once and loses the updates that have no mirror")
	s.aggregator.StartDrain(s.coordinator.HasSuccessor())
	s.coordinator.DisableCoordination()
	s.environment.RequestQuorumRead()
	for startTime := time.Now(); !s.isDrained(time.Since(startTime)) && timeutil.Sleep(ctx, drainPollInterval) == nil; {
		s.aggregator.StartDrain(s.coordinator.HasSuccessor())
		if time.Since(s.view.GetConfirmedAt()) > drainStaleTimeout {
			s.config.Logger.Warn("drain abandoned because no ledger majority is reachable")
			return
		}
	}
}

func (s *server) isDrained(elapsedTime time.Duration) bool {
	replicator := s.aggregator.GetReplicator()
	if elapsedTime < handoverTimeout && (s.awaitsSuccessor() || replicator.HoldsOrphans() || replicator.AwaitsHandover()) {
		return false
	}
	return !s.aggregator.HoldsUpdates() || replicator.IsMirrored()
}

// awaitsSuccessor reports whether this aggregator coordinates a running study that another would take over.
func (s *server) awaitsSuccessor() bool {
	timeMs, _ := s.view.GetTime(time.Now())
	return s.coordinator.HasSuccessor() && slices.ContainsFunc(s.view.ListLiveStudies(), func(study *fedfencev1.Study) bool {
		return study.GetCoordinator() == s.config.Name && coordinator.NeedsCoordinator(study, timeMs)
	})
}
