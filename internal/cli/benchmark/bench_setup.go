package benchmark

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
)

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
