package benchmark

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
)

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
