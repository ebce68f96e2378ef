package benchmark

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

func newBenchGenerateFaultsCommand() *cobra.Command {
	var seed uint64
	cmd := &cobra.Command{
		Use:     "generate-faults WORKLOAD.json",
		Short:   "Print a workload with its faults replaced by a seeded random schedule",
		Example: "  fedfence bench generate-faults workloads/faults.json --seed 7 > faults-7.json",
		Args:    requireWorkloadArgument,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			base, err := workload.LoadFile(arguments[0])
			if err != nil {
				return err
			}
			generated := base.GenerateFaults(seed)
			if len(generated.Faults) == 0 {
				return fmt.Errorf("duration_seconds %v is too short for the first fault of seed %d and its recovery", base.DurationSeconds, seed)
			}
			return command.PrintJSON(cmd.OutOrStdout(), generated)
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "seed of the schedule")
	return cmd
}
