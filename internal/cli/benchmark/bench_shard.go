package benchmark

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/generator"
)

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
