package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/base/machine"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// delayLifetime exceeds the 250 ms between a delayed replica's reports.
	delayLifetime = 400 * time.Millisecond
	// idleUtilizationLifetime saves reads of /proc/stat, each of which costs as much as several check-ins.
	idleUtilizationLifetime = 4 * time.Second
	// watchRetryInterval also applies to a replica whose release lacks WatchLoad.
	watchRetryInterval = time.Second
)

// ledgerLoads holds the latest report of each replica and gateway. It is safe for concurrent use.
type ledgerLoads struct {
	hasLocalDevices bool

	mu    sync.Mutex
	meter machine.UtilizationMeter
	// utilization is the latest result of meter, from utilizationTime.
	utilization     float64
	utilizationTime time.Time
	// reports has a key for each address with a WatchLoad call in progress.
	reports map[string]loadReport
}

type loadReport struct {
	sharesCores bool
	delay       time.Duration
	receivedAt  time.Time
}

func newLedgerLoads(hasLocalDevices bool) *ledgerLoads {
	return &ledgerLoads{hasLocalDevices: hasLocalDevices, meter: machine.UtilizationMeter{Cores: machine.ReadCoreSet()}, reports: make(map[string]loadReport)}
}

// runLoadWatches keeps a WatchLoad call open to each member until ctx ends.
func (s *server) runLoadWatches(ctx context.Context, tasks *errgroup.Group) {
	// A dead connection to one of many gateways only delays its reports.
	gatewayClient := s.config.NewQuietPeerClient(pki.RoleLedger)
	defer gatewayClient.CloseIdleConnections()
	for l := s.loads; timeutil.SleepUntilMultiple(ctx, watchRetryInterval) == nil; {
		members := s.view.GetPresence().Replicas
		l.mu.Lock()
		for _, member := range members {
			if _, isWatched := l.reports[member.GetAddress()]; !isWatched {
				l.reports[member.GetAddress()] = loadReport{}
				client := s.ledger.httpClient
				if protocol.IsGateway(member.GetName()) {
					client = gatewayClient
				}
				tasks.Go(func() error { l.watchReplica(ctx, newReplica(client, member.GetAddress())); return nil })
			}
		}
		l.mu.Unlock()
	}
}

func (l *ledgerLoads) watchReplica(ctx context.Context, r *replica) {
	if stream, err := r.rounds.WatchLoad(ctx, new(fedfencev1.WatchLoadRequest)); err == nil {
		for stream.Receive() {
			l.addReport(r.address, stream.Msg(), time.Now())
		}
		_ = stream.Close()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.reports, r.address)
}

func (l *ledgerLoads) addReport(address string, message *fedfencev1.WatchLoadResponse, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reports[address] = loadReport{
		sharesCores: l.reports[address].sharesCores || l.meter.Cores.Overlaps(machine.CoreSet{BootID: message.GetBootId(), Indexes: message.GetCoreIndexes()}),
		delay:       time.Duration(message.GetConsentDelayMs()) * time.Millisecond, receivedAt: now,
	}
}

// measureLoad returns the load since its last call. Unless isBusy or a replica reports a delay, its utilization is up to idleUtilizationLifetime old.
func (l *ledgerLoads) measureLoad(now time.Time, isBusy bool) schedule.LedgerLoad {
	l.mu.Lock()
	defer l.mu.Unlock()
	load, sharesCores := schedule.LedgerLoad{CoreCount: len(l.meter.Cores.Indexes), HasLocalDevices: l.hasLocalDevices}, false
	for _, report := range l.reports {
		if now.Sub(report.receivedAt) > delayLifetime {
			report.delay = 0
		}
		if load.Delay = max(load.Delay, report.delay); report.sharesCores {
			load.LocalDelay, sharesCores = max(load.LocalDelay, report.delay), true
		}
	}
	if sharesCores {
		if isBusy || load.LocalDelay > 0 || now.Sub(l.utilizationTime) >= idleUtilizationLifetime {
			l.utilization, l.utilizationTime = l.meter.MeasureUtilization(), now
		}
		load.Utilization = l.utilization
	}
	return load
}
