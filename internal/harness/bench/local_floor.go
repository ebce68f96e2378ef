package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/faults"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/usage"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// plansPerStartDelay sizes the generators' time to start, and to derive the keys, from the time to derive one plan.
const plansPerStartDelay = 100

// runFloor runs one floor server in the role of each aggregator. The cluster
// directory gives the floor the same certificates as a real run.
func (l *localRun) runFloor(ctx context.Context) (err error) {
	w := l.run.Workload
	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	nodes, err := provision.PlanNodes(1, w.AggregatorCount, ports.ReserveAddress)
	if err != nil {
		return err
	}
	if _, err := provision.CreateCluster(l.getClusterDirectory(), nodes, func(*node.Config) error { return nil }); err != nil {
		return err
	}
	if err := l.run.LoadCluster(l.getClusterDirectory()); err != nil {
		return err
	}
	recorder, err := l.createHistory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()

	planStart := time.Now()
	plan.New(w, plan.Shard{Count: l.ShardCount})
	l.run.StartTimeMs = time.Now().Add(minStartDelay + plansPerStartDelay*time.Since(planStart)).UnixMilli()
	slog.Info("starting the timed phase of the floor", "duration_seconds", w.DurationSeconds, "shard_count", l.ShardCount)

	processes := make(map[string]*exec.Cmd)
	defer func() {
		for _, process := range processes {
			_ = process.Process.Kill() // An earlier exit has already failed the sampling, or the report.
			_ = process.Wait()
		}
	}()
	for _, server := range l.run.Cluster.Aggregators {
		process := l.newCommand(context.WithoutCancel(ctx), l.ServerCores, "floor-server", "--node", provision.GetNodePath(l.getClusterDirectory(), server.Name))
		if err := localcluster.StartChild(process); err != nil {
			return fmt.Errorf("start floor server: %w", err)
		}
		processes[server.Name] = process
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return l.runGenerators(groupContext, new(faults.UploadWindow)) })
	group.Go(func() error {
		return usage.RecordUsage(groupContext, l.run.GetTimedPhase(), newProcessSampler(processes), recorder)
	})
	return group.Wait()
}

func newProcessSampler(processes map[string]*exec.Cmd) usage.Sampler {
	return func() (map[string]localcluster.Usage, error) {
		usages := make(map[string]localcluster.Usage)
		for name, process := range processes {
			sample, err := localcluster.ReadUsage(process.Process.Pid)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			if sample.PeakRSSBytes == 0 {
				return nil, fmt.Errorf("%s has exited", name)
			}
			usages[name] = sample
		}
		return usages, nil
	}
}
