package operator

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func NewBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy the ledger and all models of a running cluster (auditor)",
		Long: `Copy every record and model to DIRECTORY while the cluster serves. A later run with
the same DIRECTORY adds only what is new. The backup is encrypted, and only the
exchange's root.pem can restore it.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return command.RunWithServerList(cmd, pki.RoleAuditor, filepath.Join(arguments[0], "servers"), func(ctx context.Context, auditor *client.Client) error {
				return runBackupStages(cmd, "Backed up", func(startStage backup.StartStage) (backup.Summary, error) {
					summary, err := updateBackup(ctx, cmd, arguments[0], auditor, startStage)
					if err != nil {
						return summary, err
					}
					if err := auditor.ReportBackup(ctx, client.MaxAttempts(2*len(auditor.Cluster().Ledgers))); err != nil {
						fmt.Fprintln(cmd.ErrOrStderr(), "warning: the backup is complete, but no replica's metrics show it:", command.UserText(err.Error()))
					}
					return summary, command.CopyLocalPortalAddress(command.GetClusterDirectory(cmd), arguments[0])
				})
			})
		},
	}
	addBackupFlags(cmd, pki.RoleAuditor)
	command.AddJSONFlag(cmd)
	cmd.AddCommand(newBackupVerifyCommand(), newBackupRepairCommand(), newBackupAcceptLossCommand())
	return cmd
}

func addBackupFlags(cmd *cobra.Command, role pki.Role) {
	cmd.Flags().Duration(command.TimeoutFlag, 24*time.Hour, "how long to retry before failing")
	command.AddCredentialFlag(cmd, role)
}

func updateBackup(ctx context.Context, cmd *cobra.Command, directory string, auditor *client.Client, startStage backup.StartStage) (backup.Summary, error) {
	// Backups must continue between an upgrade and the creation of the root.
	if len(auditor.Cluster().RootKey) == 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: this backup is not encrypted, because the cluster has no root key: run 'fedfence authority create-root'")
		manifest, err := backup.UpdateUnencryptedBackup(ctx, directory, auditor, startStage)
		if err != nil {
			return backup.Summary{}, err
		}
		return manifest.GetSummary(), nil
	}
	if _, err := backup.LoadManifest(directory); err == nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s also holds an earlier, unencrypted backup: delete its manifest.json, records, models and snapshot after a rehearsal\n", directory)
	}
	clusterDirectory, err := filepath.Abs(command.GetClusterDirectory(cmd))
	if err != nil {
		return backup.Summary{}, err
	}
	return backup.UpdateEncryptedBackup(ctx, directory, clusterDirectory, auditor, startStage)
}

// runBackupStages shows the progress of run, and prints the summary that it returns.
func runBackupStages(cmd *cobra.Command, verb string, run func(backup.StartStage) (backup.Summary, error)) error {
	var progress command.StageProgress
	summary, err := run(progress.StartStage)
	if progress.FinishStage(); err != nil {
		return err
	}
	return command.PrintResult(cmd, summary, func(writer io.Writer) { printSummary(writer, verb, summary) })
}

func printSummary(writer io.Writer, verb string, summary backup.Summary) {
	fmt.Fprintf(writer, "%s cluster %s through %s.\n", verb, summary.ClusterID, describeBackupEnd(summary))
	if summary.DamagedFileCount > 0 {
		fmt.Fprintf(writer, "Warning: %d files were corrupt. They are now in %s/damaged, and were copied again from the cluster. Check the disk.\n", summary.DamagedFileCount, summary.ClusterID)
	}
	if summary.LostSegmentCount > 0 {
		fmt.Fprintf(writer, "Warning: no replica had an intact copy of %d segments of old records. The backup has the ledger's state after them.\n", summary.LostSegmentCount)
	}
	if summary.LostModelCount > 0 {
		fmt.Fprintf(writer, "Warning: no replica had an intact copy of %d models.\n", summary.LostModelCount)
	}
}

func describeBackupEnd(summary backup.Summary) string {
	if summary.Position == 0 {
		return "position 0 (the ledger is empty)"
	}
	return fmt.Sprintf("position %d, at %s", summary.Position, command.FormatTime(summary.TimeMs))
}
