package benchmark

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/floor"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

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
