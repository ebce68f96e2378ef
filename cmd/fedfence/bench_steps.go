package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/floor"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/generator"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/usage"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// benchStep is a step of a run against a cluster that is already running.
type benchStep struct {
	*cobra.Command
	flags       *config.Flags
	startTimeMs int64
	// getClusterDirectory returns the directory that holds the cluster file.
	getClusterDirectory func() string
}

func newBenchStep(name, short string, runStep func(context.Context, *config.Run) error) *benchStep {
	step := &benchStep{Command: &cobra.Command{Use: name + " WORKLOAD.json", Short: short, Args: requireWorkloadArgument}}
	step.flags = config.AddFlags(step.Flags())
	step.getClusterDirectory = func() string { return getClusterDirectory(step.Command) }
	step.RunE = func(cmd *cobra.Command, arguments []string) error {
		run, err := step.flags.LoadRun(arguments[0])
		if err != nil {
			return err
		}
		if err := run.LoadCluster(step.getClusterDirectory()); err != nil {
			return err
		}
		run.StartTimeMs = step.startTimeMs
		return runStep(cmd.Context(), run)
	}
	return step
}

// requireFlags makes the named flags, which must exist, mandatory.
func (s *benchStep) requireFlags(names ...string) {
	for _, name := range names {
		cobra.CheckErr(s.MarkFlagRequired(name))
	}
}

func (s *benchStep) addStartTimeFlag() {
	s.Flags().Int64Var(&s.startTimeMs, "start-time-ms", 0, "time 0 of the workload, in Unix `milliseconds`; the same in every step")
	s.requireFlags("start-time-ms")
}

func (s *benchStep) addShardFlags(shard *plan.Shard) {
	s.Flags().IntVar(&shard.Index, "shard-index", 0, "index of this shard, from 0")
	s.Flags().IntVar(&shard.Count, "shard-count", 1, "number of shards")
	s.PreRunE = func(*cobra.Command, []string) error { return shard.ValidateIndex() }
}

func newBenchSetupCommand() *cobra.Command {
	var options setup.Options
	step := newBenchStep("setup", "Create the studies, and enroll one shard's patients", func(ctx context.Context, run *config.Run) error {
		if options.Concurrency < 1 {
			return fmt.Errorf("--concurrency is %d, expected at least 1", options.Concurrency)
		}
		return setup.PrepareShard(ctx, run, options)
	})
	step.addShardFlags(&options.Shard)
	step.Flags().StringVar(&options.StatePath, "state", "", "write the shard's mandates to `file`")
	step.Flags().IntVar(&options.Concurrency, "concurrency", 2, "batches of 1,000 writes in flight")
	step.requireFlags("state")
	return step.Command
}

func newBenchShardCommand() *cobra.Command {
	var options generator.Options
	var printsProgress bool
	var step *benchStep
	step = newBenchStep("shard", "Generate one shard's traffic", func(ctx context.Context, run *config.Run) error {
		if printsProgress {
			options.Progress = step.OutOrStdout()
		}
		return generator.RunShard(ctx, run, options)
	})
	step.addShardFlags(&options.Shard)
	step.addStartTimeFlag()
	step.Flags().StringVar(&options.StatePath, "state", "", "`file` that the shard's setup wrote")
	step.Flags().StringVar(&options.HistoryPath, "history", "", "write the shard's history to `file`")
	step.Flags().BoolVar(&printsProgress, "progress", false, "print counts of acknowledged uploads as JSON lines")
	step.Flags().BoolVar(&options.Floor, "floor", false, "send only device traffic, to floor servers")
	step.Flag("floor").Hidden = true
	step.requireFlags("state", "history")
	return step.Command
}

func newBenchRecordCommand() *cobra.Command {
	var nodeDirectories []string
	var historyPath string
	step := newBenchStep("record", "Record the CPU time and memory of this machine's servers", func(ctx context.Context, run *config.Run) error {
		if delay := time.Since(time.UnixMilli(run.StartTimeMs)); delay > 0 {
			return fmt.Errorf("--start-time-ms %d passed %v ago: the recorder must run for the whole timed phase", run.StartTimeMs, delay)
		}
		sample, err := usage.NewMachineSampler(nodeDirectories)
		if err != nil {
			return err
		}
		recorder, err := run.CreateHistory(historyPath, 0, 1, 0)
		if err != nil {
			return err
		}
		return errors.Join(usage.RecordUsage(ctx, run.GetTimedPhase(), sample, recorder), recorder.Close())
	})
	step.getClusterDirectory = func() string { return nodeDirectories[0] }
	step.addStartTimeFlag()
	step.Flags().StringArrayVar(&nodeDirectories, "node", nil, "node `directory` of a server on this machine (repeatable)")
	step.Flags().StringVar(&historyPath, "history", "", "write the usage to `file`, for 'fedfence bench collect --usage'")
	step.requireFlags("node", "history")
	return step.Command
}

func newBenchCollectCommand() *cobra.Command {
	var options bench.CollectOptions
	step := newBenchStep("collect", "Export the ledger and the models after all shards have ended", func(ctx context.Context, run *config.Run) error {
		return bench.CollectEvidence(ctx, run, options)
	})
	step.addStartTimeFlag()
	step.Flags().IntVar(&options.ShardCount, "shard-count", 1, "number of shards")
	step.Flags().StringVar(&options.HistoryPath, "history", "", "write the last part of the history to `file`")
	step.Flags().StringSliceVar(&options.UsagePaths, "usage", nil, "`files` that 'fedfence bench record' wrote; without them the report has no CPU time or memory")
	step.Flags().StringVar(&options.FaultsPath, "faults", "", "JSON `file` that lists the faults you injected")
	step.Flags().StringSliceVar(&options.NoiseSeedPaths, "noise-seeds", nil, "copies of every aggregator's noise seed `files`, without which no private version passes the check")
	step.requireFlags("history")
	return step.Command
}

func newBenchFloorServerCommand() *cobra.Command {
	var nodeDirectory string
	step := newBenchStep("floor-server", "Run one server of 'fedfence bench --floor'", func(ctx context.Context, run *config.Run) error {
		aggregator, err := node.LoadConfig(nodeDirectory)
		if err != nil {
			return err
		}
		return floor.ServeDevices(ctx, run, aggregator)
	})
	step.Hidden = true
	step.addStartTimeFlag()
	step.Flags().StringVar(&nodeDirectory, "node", "", "node `directory` of the aggregator to replace")
	step.requireFlags("node")
	return step.Command
}
