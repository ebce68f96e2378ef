// Package cli assembles the fedfence command from one subpackage per group of users.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/auditor"
	"github.com/vuong-health-commons/fedfence/internal/cli/benchmark"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/operator"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/cli/serve"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/cli/witnessadmin"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

// RunMain runs the command line of this process, and exits if it fails.
func RunMain() {
	localcluster.WatchParent()
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown. The second has its default effect.
	context.AfterFunc(ctx, stopSignals)
	root := newRootCommand()
	flushOutput := configureOutput(root, os.Args[1:])
	err := root.ExecuteContext(ctx)
	if err == nil {
		flushOutput("")
		return
	}
	flushOutput("fedfence: " + command.EscapeText(err.Error(), "\n\t") + "\n")
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		os.Exit(localcluster.InterruptedExitCode)
	}
	os.Exit(1)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "fedfence",
		Short: "Train federated models only on updates that patients consent to",
		Long: `fedfence is a federated training exchange. Patients grant and revoke consent in
a replicated ledger, and no model version includes an update whose consent had
ended when the version was published.`,
		Version:           describeBuild().Version,
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: newLoggingHook(os.Stderr),
	}
	root.PersistentFlags().String(command.ClusterFlag, command.GetDefaultClusterDirectory(), "cluster `directory` (environment: "+command.ClusterVariable+")")
	root.PersistentFlags().String("log-level", "info", "minimum `level` of log records: debug, info, warn or error")
	root.PersistentFlags().String("log-format", "text", "`format` of log records: text or json")
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nRun '%s --help' for usage", err, cmd.CommandPath())
	})
	root.AddCommand(
		operator.NewInitCommand(),
		serve.NewUpCommand(),
		serve.NewLedgerCommand(),
		serve.NewAggregatorCommand(),
		serve.NewPortalCommand(),
		witnessadmin.NewWitnessCommand(),
		study.NewStudyCommand(),
		patient.NewPatientCommand(),
		patient.NewDeviceCommand(),
		study.NewModelCommand(),
		auditor.NewStatementCommand(),
		auditor.NewVerifyCommand(),
		auditor.NewAccessLogCommand(),
		operator.NewStatusCommand(),
		operator.NewMemberCommand(),
		operator.NewCredentialCommand(),
		operator.NewNodeCommand(),
		operator.NewAuthorityCommand(),
		operator.NewArchiveCommand(),
		operator.NewBackupCommand(),
		operator.NewRestoreCommand(),
		study.NewFleetCommand(),
		benchmark.NewDemoCommand(),
		benchmark.NewBenchCommand(),
		newVersionCommand(),
	)
	return root
}

func newLoggingHook(output io.Writer) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error { return configureLogging(cmd, output) }
}

func configureLogging(cmd *cobra.Command, output io.Writer) error {
	var level slog.Level
	if name := command.GetFlag(cmd, "log-level"); level.UnmarshalText([]byte(name)) != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", name)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := command.GetFlag(cmd, "log-format"); format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(output, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(output, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return nil
}
