// Package benchmark has the commands bench and demo.
package benchmark

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
)

func NewBenchCommand() *cobra.Command {
	var options bench.Options
	var reportPath string
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD.json",
		Short: "Run a workload on a new local cluster, and check every promise",
		Long: `bench starts servers and load generators on this machine, runs the workload,
checks the recorded history and prints a summary. It exits 0 only if there is no
violation and every expectation is met.

To run on many machines, use the steps setup, shard, record, collect and check.`,
		Example: "  fedfence bench workloads/smoke.json\n  fedfence bench workloads/reference.json --connections pooled --report report.json",
		Args:    requireWorkloadArgument,
	}
	set := cmd.Flags()
	flags := config.AddFlags(set)
	set.StringVar(&reportPath, "report", "", "write the report as JSON to `file`")
	set.StringVar(&options.HistoryPath, "history", "", "write the history to `file`, for 'fedfence bench check'")
	set.IntVar(&options.ServerCores, "server-cores", 4, "GOMAXPROCS of each server")
	set.IntVar(&options.GatewayCount, "gateways", 0, "`count` of gateways, which take the patients' calls; their CPU time counts")
	set.DurationVar(&options.LinkDelay, "link-delay", 0, "one-way delay on every link between servers")
	set.BoolVar(&options.Floor, "floor", false, "send the device traffic to minimal servers without consent")
	set.StringVar(&options.ArchivePath, "archive", "", "`LOCATION` of a log archive, as for init (default: none)")
	cmd.MarkFlagsMutuallyExclusive("floor", "archive")
	set.IntVar(&options.ShardCount, "shard-count", 0, "number of generator processes (default: as the open file limit requires)")
	set.StringArrayVar(&options.LedgerArguments, "ledger-flag", nil, "pass `--name=value` to each ledger (repeatable)")
	set.StringArrayVar(&options.AggregatorArguments, "aggregator-flag", nil, "pass `--name=value` to each aggregator (repeatable)")
	set.StringVar(&options.ProfileDirectory, "cpu-profiles", "", "write each server's CPU profile of the timed phase to `directory`")
	set.StringVar(&options.WorkDirectory, "work-directory", "", "keep server data and logs in this new `directory`")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if cmd.Flags().Changed(command.ClusterFlag) {
			return errors.New("bench starts its own cluster: to use --cluster, run the steps that 'fedfence bench --help' lists")
		}
		run, err := flags.LoadRun(arguments[0])
		if err != nil {
			return err
		}
		if err := command.CheckOutputPaths(reportPath, options.HistoryPath); err != nil {
			return err
		}
		result, err := bench.RunWorkload(cmd.Context(), run, options)
		if err != nil {
			return err
		}
		return printBenchReport(cmd, result, reportPath)
	}
	cmd.AddCommand(
		newBenchSetupCommand(), newBenchShardCommand(), newBenchRecordCommand(), newBenchCollectCommand(),
		newBenchCheckCommand(), newBenchGenerateFaultsCommand(), newBenchFloorServerCommand(),
	)
	return cmd
}

func requireWorkloadArgument(cmd *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("%s takes one workload file, such as workloads/smoke.json, but has %d arguments", cmd.CommandPath(), len(arguments))
	}
	return nil
}

func printBenchReport(cmd *cobra.Command, result bench.Report, reportPath string) error {
	err := result.WriteSummary(cmd.OutOrStdout())
	if reportPath != "" {
		err = errors.Join(err, result.WriteFile(reportPath))
	}
	if !result.IsPassing() {
		err = errors.Join(err, errors.New("the run has a violation or misses an expectation"))
	}
	return err
}
