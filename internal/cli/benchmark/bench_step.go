package benchmark

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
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
	step.getClusterDirectory = func() string { return command.GetClusterDirectory(step.Command) }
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
