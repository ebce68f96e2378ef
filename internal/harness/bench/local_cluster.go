package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/faults"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/usage"
	"github.com/vuong-health-commons/fedfence/internal/harness/evidence"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

const (
	readinessTimeout = 2 * time.Minute
	// finalReadinessTimeout counts from the end of the timed phase.
	finalReadinessTimeout = 90 * time.Second
	// setupBatchCount is the number of setup batches in flight, over all shards.
	setupBatchCount = 16
	// Generators need time to start and to load what setup wrote. That is a
	// small share of the time that setup took, on any machine and at any size.
	minStartDelay      = 1500 * time.Millisecond
	setupPerStartDelay = 8
	// startRoundTripCount covers the ledger calls with which generators list and start the studies.
	startRoundTripCount = 10
)

func (l *localRun) runCluster(ctx context.Context) (err error) {
	w := l.run.Workload
	slog.Info("starting servers", "ledger_count", w.LedgerReplicaCount, "aggregator_count", w.AggregatorCount, "directory", l.WorkDirectory)
	startContext, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	servers, err := localcluster.StartNodes(startContext, localcluster.Options{
		Directory: l.getClusterDirectory(), LedgerCount: w.LedgerReplicaCount, AggregatorCount: w.AggregatorCount,
		GatewayCount: l.GatewayCount + w.SumSites().GatewayCount, Topology: w.Topology,
		GOMAXPROCS: l.ServerCores, Proxies: faults.NeedsProxies(w.Faults) || l.LinkDelay > 0,
		LedgerArguments: l.LedgerArguments, AggregatorArguments: l.AggregatorArguments, ConfigureDirectory: l.configureArchive,
	})
	if err != nil {
		return err
	}
	defer func() {
		// Nothing on the servers is needed any more, so they need not drain.
		for _, name := range servers.ListNodes("") {
			err = errors.Join(err, servers.KillNode(name))
		}
		if failure := servers.StopNodes(); failure != nil {
			err = failure
		}
	}()
	if l.LinkDelay > 0 {
		if err := servers.SetDelay(l.LinkDelay); err != nil {
			return err
		}
	}
	if err := l.run.LoadCluster(servers.Directory); err != nil {
		return err
	}
	ctx, stopRun := servers.CancelOnFailure(ctx)
	defer stopRun()
	return l.runWorkload(ctx, servers)
}

func (l *localRun) runWorkload(ctx context.Context, servers *localcluster.Cluster) (err error) {
	setupStart := time.Now()
	if err := l.setUpShards(ctx); err != nil {
		return err
	}
	setupDuration := time.Since(setupStart)
	injector, err := faults.NewInjector(servers, l.run.Workload.Faults, filepath.Join(l.WorkDirectory, "copies"))
	if err != nil {
		return err
	}
	if err := waitUntilReady(ctx, servers); err != nil {
		return fmt.Errorf("after setup: %w", err)
	}
	recorder, err := l.createHistory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()

	clock, err := l.run.MeasureClock(ctx)
	if err != nil {
		return err
	}
	history.AdjustClock(clock.Offset) // The wall clock may have stepped during setup.
	startDelay := minStartDelay + setupDuration/setupPerStartDelay + startRoundTripCount*l.run.Workload.GetMaxSiteRoundTrip()
	l.run.StartTimeMs = time.Now().Add(startDelay).UnixMilli()
	slog.Info("starting the timed phase", "setup_duration", setupDuration.Round(time.Millisecond),
		"duration_seconds", l.run.Workload.DurationSeconds, "shard_count", l.ShardCount)
	if err := l.runTimedPhase(ctx, servers, injector, recorder); err != nil {
		return err
	}
	readyContext, cancel := context.WithDeadline(ctx, l.getEndTime().Add(finalReadinessTimeout))
	defer cancel()
	if err := servers.WaitUntilReady(readyContext); err != nil {
		return fmt.Errorf("after the timed phase: %w", err)
	}
	if err := collectEvidence(ctx, l.run, recorder); err != nil {
		return err
	}
	return evidence.RecordNoiseSeeds(recorder, servers.ListNoiseSeedFiles())
}

func waitUntilReady(ctx context.Context, servers *localcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return servers.WaitUntilReady(ctx)
}

func (l *localRun) setUpShards(ctx context.Context) error {
	slog.Info("enrolling patients and granting mandates", "patient_count", l.run.Workload.Population.PatientCount)
	const maxConcurrentShardCount = 2
	concurrentShardCount := min(l.ShardCount, maxConcurrentShardCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentShardCount)
	for index := range l.ShardCount {
		group.Go(func() error {
			return setup.PrepareShard(ctx, l.run, setup.Options{
				Shard: plan.Shard{Index: index, Count: l.ShardCount}, StatePath: l.getStatePath(index),
				Concurrency: setupBatchCount / concurrentShardCount,
			})
		})
	}
	return group.Wait()
}

func (l *localRun) runTimedPhase(ctx context.Context, servers *localcluster.Cluster, injector *faults.Injector, recorder *history.Recorder) error {
	phase := l.run.GetTimedPhase()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.runGenerators(ctx, &injector.Uploads) })
	group.Go(func() error { return injector.InjectFaults(ctx, phase, recorder) })
	group.Go(func() error { return usage.RecordUsage(ctx, phase, servers.GetUsage, recorder) })
	for _, link := range l.run.Workload.SiteLinks {
		for i, senderSite := range link.Sites {
			group.Go(func() error { return usage.RecordLinkUsage(ctx, phase, servers, senderSite, link.Sites[1-i], recorder) })
		}
	}
	if l.ProfileDirectory != "" {
		group.Go(func() error { return takeProfiles(ctx, servers, phase, l.ProfileDirectory) })
	}
	return group.Wait()
}
