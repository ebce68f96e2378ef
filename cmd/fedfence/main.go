// Command fedfence runs and uses a consent-fenced federated training exchange.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

func main() {
	localcluster.WatchParent()
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown. The second has its default effect.
	context.AfterFunc(ctx, stopSignals)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "fedfence:", escapeText(err.Error(), "\n\t"))
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			os.Exit(localcluster.InterruptedExitCode)
		}
		os.Exit(1)
	}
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
		PersistentPreRunE: configureLogging,
	}
	root.PersistentFlags().String(clusterFlag, getDefaultClusterDirectory(), "cluster `directory` (environment: "+clusterVariable+")")
	root.PersistentFlags().String("log-level", "info", "minimum `level` of log records: debug, info, warn or error")
	root.PersistentFlags().String("log-format", "text", "`format` of log records: text or json")
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nRun '%s --help' for usage", err, cmd.CommandPath())
	})
	root.AddCommand(
		newInitCommand(),
		newUpCommand(),
		newLedgerCommand(),
		newAggregatorCommand(),
		newPortalCommand(),
		newStudyCommand(),
		newPatientCommand(),
		newDeviceCommand(),
		newModelCommand(),
		newStatementCommand(),
		newVerifyCommand(),
		newStatusCommand(),
		newMemberCommand(),
		newCredentialCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newFleetCommand(),
		newDemoCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	return root
}

// newGroupCommand returns a command that only holds subcommands, and rejects an unknown one.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return cmd.Help()
			}
			var names []string
			for _, subcommand := range cmd.Commands() {
				names = append(names, subcommand.Name())
			}
			return fmt.Errorf("unknown command %q for %q, expected one of: %s", arguments[0], cmd.CommandPath(), strings.Join(names, ", "))
		},
	}
	group.AddCommand(subcommands...)
	return group
}

func configureLogging(cmd *cobra.Command, _ []string) error {
	var level slog.Level
	if name := getFlag(cmd, "log-level"); level.UnmarshalText([]byte(name)) != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", name)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := getFlag(cmd, "log-format"); format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return nil
}
