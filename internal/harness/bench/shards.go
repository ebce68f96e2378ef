package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/faults"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/generator"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

// chooseShardCount allows for the worst case, in which each study's cohort, and the devices
// that were rebooked for its next round, hold their connections at the same time, as
// far as the aggregators keep connections: they have the same limit as a shard.
// More shards than needed would waste the machine on wakeups.
// Pooled runs get the same count, so that the modes differ only in connections.
func chooseShardCount(w *workload.Workload, connectionLimit int) int {
	connectionCount := 0.0
	for _, study := range w.ListStudies() {
		connectionCount += min(float64(study.CohortSize)*(1+1/w.DeviceBehavior.AvailabilityFraction), float64(w.Population.PatientCount))
	}
	// The excess leaves room for connections that wait in a listen queue or go to the ledger.
	maxShardCount := w.AggregatorCount + max(w.AggregatorCount, 3)
	connectionCount = min(connectionCount, float64(maxShardCount*connectionLimit)) + estimateWriteConnections(w)
	return max(1, int(math.Ceil(connectionCount/float64(connectionLimit))))
}

// estimateWriteConnections returns the connections of the consent writes that wait during the longest outage of
// the ledger, and of those that arrive within so short a time that they may all wait for a link or a core.
func estimateWriteConnections(w *workload.Workload) (connectionCount float64) {
	const connectionsPerWrite, maxBurstSeconds = 3, 20
	var outageSeconds workload.Seconds
	for _, fault := range w.Faults {
		if w.RemovesMajority(fault.Target) {
			outageSeconds = max(outageSeconds, fault.DurationSeconds)
		}
	}
	for _, event := range w.ConsentEvents {
		waitingFraction := 1.0
		if event.DurationSeconds > max(outageSeconds, maxBurstSeconds) {
			waitingFraction = float64(outageSeconds / event.DurationSeconds)
		}
		connectionCount += connectionsPerWrite * waitingFraction * float64(event.PatientCount)
	}
	return connectionCount
}

// newCommand returns "fedfence bench STEP" with the run's workload and flags.
func (l *localRun) newCommand(ctx context.Context, coreCount int, step string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, l.executable, slices.Concat([]string{"bench", step, l.getWorkloadPath()}, l.run.FormatArguments(), arguments)...)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(coreCount))
	command.Stderr = os.Stderr
	return command
}

// runGenerators runs one process per shard to completion.
func (l *localRun) runGenerators(ctx context.Context, uploads *faults.UploadWindow) error {
	const exitTimeout = generator.DrainTimeout + 20*time.Second
	ctx, cancel := context.WithDeadlineCause(ctx, l.getEndTime().Add(exitTimeout),
		fmt.Errorf("generator lags by more than %v: give it more cores, or lower --scale", exitTimeout))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index := range l.ShardCount {
		group.Go(func() error {
			if err := l.runGenerator(ctx, index, uploads); err != nil {
				return fmt.Errorf("generator of shard %d: %w", index, errors.Join(err, context.Cause(ctx)))
			}
			return nil
		})
	}
	return group.Wait()
}

func (l *localRun) runGenerator(ctx context.Context, index int, uploads *faults.UploadWindow) error {
	// With fewer than 4 cores, a garbage collection takes a large share of them and delays arrivals.
	const minCoreCount = 4
	coreCount := min(runtime.GOMAXPROCS(0), max(minCoreCount, runtime.GOMAXPROCS(0)/l.ShardCount))
	command := l.newCommand(ctx, coreCount, "shard",
		"--shard-index", strconv.Itoa(index), "--shard-count", strconv.Itoa(l.ShardCount), "--floor="+strconv.FormatBool(l.Floor),
		"--state", l.getStatePath(index), "--history", l.getHistoryPath(index), "--progress")
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := localcluster.StartChild(command); err != nil {
		return err
	}
	for decoder := json.NewDecoder(output); ; {
		var progress generator.Progress
		if decoder.Decode(&progress) != nil {
			return command.Wait()
		}
		uploads.AddCounts(progress.AcknowledgedUploads, time.Now())
	}
}
