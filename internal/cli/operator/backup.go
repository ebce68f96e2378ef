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
	"github.com/vuong-health-commons/fedfence/protocol"
)

func NewBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy the ledger and all models of a running cluster (auditor)",
		Long: `Copy every record and model to DIRECTORY while the cluster serves. A later run with
the same DIRECTORY adds only what is new. A backup links patients to studies, and holds
the object store's encryption keys: it needs the auditor's credential, and must be kept private.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return command.RunWithServerList(cmd, pki.RoleAuditor, filepath.Join(arguments[0], "servers"), func(ctx context.Context, auditor *client.Client) error {
				return runBackupStages(cmd, "Backed up", func(startStage backup.StartStage) (*backup.Manifest, error) {
					manifest, err := backup.UpdateDirectory(ctx, arguments[0], auditor, startStage)
					if err != nil {
						return nil, err
					}
					if err := auditor.ReportBackup(ctx, client.MaxAttempts(2*len(auditor.Cluster().Ledgers))); err != nil {
						fmt.Fprintln(cmd.ErrOrStderr(), "warning: the backup is complete, but no replica's metrics show it:", command.UserText(err.Error()))
					}
					return manifest, command.CopyLocalPortalAddress(command.GetClusterDirectory(cmd), arguments[0])
				})
			})
		},
	}
	addBackupFlags(cmd, pki.RoleAuditor)
	command.AddJSONFlag(cmd)
	cmd.AddCommand(newBackupVerifyCommand(), newBackupExtendCommand(), newBackupRepairCommand(), newBackupAcceptLossCommand())
	return cmd
}

func addBackupFlags(cmd *cobra.Command, role pki.Role) {
	cmd.Flags().Duration(command.TimeoutFlag, 24*time.Hour, "how long to retry before failing")
	command.AddCredentialFlag(cmd, role)
}

// runBackupStages shows the progress of run, and prints the manifest that it returns.
func runBackupStages(cmd *cobra.Command, verb string, run func(backup.StartStage) (*backup.Manifest, error)) error {
	var progress command.StageProgress
	manifest, err := run(progress.StartStage)
	progress.FinishStage()
	if err != nil {
		return err
	}
	record := struct {
		ClusterID        protocol.ClusterID `json:"cluster_id"`
		Position         uint64             `json:"position"`
		TimeMs           int64              `json:"time_ms"`
		LostModelCount   int                `json:"lost_model_count"`
		LostSegmentCount int                `json:"lost_segment_count"`
	}{manifest.Cluster.ID, manifest.Position, manifest.TimeMs, manifest.CountLostModels(), manifest.CountLostSegments()}
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "%s cluster %s through %s.\n", verb, record.ClusterID, describeBackupEnd(manifest))
		if record.LostSegmentCount > 0 {
			fmt.Fprintf(writer, "Warning: no replica had an intact copy of %d segments of old records. The backup has the ledger's state after them.\n", record.LostSegmentCount)
		}
		if len(manifest.LostModels) > 0 {
			fmt.Fprintf(writer, "Warning: no replica had an intact copy of %d models. manifest.json lists them.\n", len(manifest.LostModels))
		}
		if unlistedCount := record.LostModelCount - len(manifest.LostModels); unlistedCount > 0 {
			fmt.Fprintf(writer, "Warning: the backup lacks the models of %d versions, whose hashes are only in the lost segments.\n", unlistedCount)
		}
	})
}

func describeBackupEnd(manifest *backup.Manifest) string {
	if manifest.Position == 0 {
		return "position 0 (the ledger is empty)"
	}
	return fmt.Sprintf("position %d, at %s", manifest.Position, command.FormatTime(manifest.TimeMs))
}
