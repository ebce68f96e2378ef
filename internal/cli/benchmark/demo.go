package benchmark

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/harness/demo"
	"github.com/vuong-health-commons/fedfence/internal/harness/report"
)

func NewDemoCommand() *cobra.Command {
	var options demo.Options
	var reportPath string
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Train three studies on a local cluster, through a revocation storm and a crash",
		Long: `Start three ledger replicas and three aggregators, enroll simulated patients in
three private studies, and train while patients revoke and the ledger leader is killed.
It ends with a revoked patient's audit and the verdict of the history checker.`,
		Args: command.RequireArguments(0, 0),
	}
	set := cmd.Flags()
	set.StringVar(&options.TrainDataPath, "train-data", "", "beat table `file` to divide among the devices (default: synthetic beats)")
	set.StringVar(&options.TestDataPath, "test-data", "", "beat table `file` on which each version is scored")
	set.IntVar(&options.RoundCount, "rounds", privacy.DefaultMaxContributions, "number of versions of the arrhythmia study")
	set.DurationVar(&options.RoundDuration, "round-duration", 0, "time from the opening of a round to its upload deadline (default: 2s, or longer on few cores)")
	set.Uint64Var(&options.Seed, "seed", 1, "seed of the data, the initial models, the dropouts and the storm")
	set.StringVar(&options.ServerOptimizer, "server-optimizer", "fedadam", "`optimizer` of the arrhythmia study: fedavg or fedadam")
	set.BoolVar(&options.WithoutPrivacy, "no-privacy", false, "create the studies with 'privacy: none', which adds no noise")
	set.StringVar(&reportPath, "report", "", "write the report as JSON to `file`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := command.CheckOutputPaths(reportPath); err != nil {
			return err
		}
		options.Output = cmd.OutOrStdout()
		result, err := demo.RunScenario(cmd.Context(), options)
		if err != nil {
			return err
		}
		err = command.PrintResult(cmd, result, func(writer io.Writer) { printDemoResult(writer, result) })
		if reportPath != "" {
			err = errors.Join(err, report.WriteJSON(reportPath, result))
		}
		if result.ViolationCount > 0 {
			err = errors.Join(err, fmt.Errorf("the checker found %d violations", result.ViolationCount))
		}
		return err
	}
	return cmd
}

func printDemoResult(writer io.Writer, result *demo.Result) {
	fmt.Fprint(writer, "\nAudit of a patient who revoked:\n\n")
	patient.NewAuditRecord(result.RevokedPatient, result.Audit).PrintText(writer)
	if result.Epsilon != nil {
		fmt.Fprintf(writer, "\nPrivacy: no patient spent more than epsilon %.2f, in all studies together.\n", *result.Epsilon)
	}
	fmt.Fprintf(writer, "\nChecker: %d violations in %d versions. %d accepted updates were excluded because their patients revoked.\n",
		result.ViolationCount, result.PublishedVersionCount, result.ExcludedUpdateCount)
	for _, violation := range result.Violations {
		fmt.Fprintf(writer, "  %v\n", violation)
	}
}
