package operator

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func NewRestoreCommand() *cobra.Command {
	var options initOptions
	var replacedIDs []string
	cmd := &cobra.Command{
		Use:   "restore BACKUP_DIRECTORY",
		Short: "Create a new cluster from a backup, with every mandate suspended",
		Long: `Create a cluster directory as 'fedfence init' does, whose replicas hold the backup's
records and models. Revocations after the backup are lost, so every mandate is
suspended: nothing trains until its patient grants again.

The cluster has a new ID and new credentials. Use it only when a majority of the
replicas' disks is lost. A single replica recovers by itself.`,
		Example: "  fedfence restore /mnt/backup --cluster restored-cluster",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runRestore(cmd, arguments[0], &options, replacedIDs)
		},
	}
	options.addFlags(cmd)
	cmd.Flags().StringArrayVar(&replacedIDs, "replaces", nil, "`ID` of a cluster from an earlier restore of this backup, which patients have used (repeatable)")
	return cmd
}

func runRestore(cmd *cobra.Command, backupDirectory string, options *initOptions, replacedIDs []string) (err error) {
	var progress command.StageProgress
	restore := backup.RestoreOptions{
		ClusterDirectory: command.GetClusterDirectory(cmd), ReplacedIDs: make([]protocol.ClusterID, len(replacedIDs)), StartStage: progress.StartStage,
	}
	for i, id := range replacedIDs {
		if restore.ReplacedIDs[i].UnmarshalText([]byte(id)) != nil {
			return fmt.Errorf("--replaces is %q, expected 32 hexadecimal digits", id)
		}
	}
	if restore.Nodes, err = options.planNodes(); err != nil {
		return err
	}
	description, manifest, err := backup.RestoreCluster(cmd.Context(), backupDirectory, restore)
	progress.FinishStage()
	if err != nil {
		return err
	}
	if err := command.CopyLocalPortalAddress(backupDirectory, restore.ClusterDirectory); err != nil {
		return fmt.Errorf("the cluster is restored, but not the address of its portal: %w", err)
	}
	command.PrintPreview(cmd, func(writer io.Writer) {
		fmt.Fprintf(writer, `Restored the ledger through %s. Every mandate is suspended.
Everything after that is lost:
  - Each registrar must run 'fedfence patient reapply' before the cluster is public. Until then, keys that were replaced later are valid again.
  - Researchers must repeat later amendments, exclusions, rollbacks, pauses and closures, and reviewers later suspensions.
  - Patients need the new cluster.json, and then grant again. Everyone else needs a new credential.

`, describeBackupEnd(manifest))
	})
	return printNewCluster(cmd, description, restore.Nodes)
}
