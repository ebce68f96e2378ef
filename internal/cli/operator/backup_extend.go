package operator

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

func newBackupExtendCommand() *cobra.Command {
	var dataDirectory string
	cmd := &cobra.Command{
		Use:   "extend DIRECTORY NODE_DIRECTORY",
		Short: "Add what a stopped replica holds to a backup, offline",
		Long: `Add the records and models of a stopped ledger replica to the backup in DIRECTORY,
or start a backup there. Run it for each surviving replica before 'fedfence restore'.
It needs no majority and no credential, and does not change the replica's data.`,
		Example: "  fedfence backup extend /mnt/backup /var/lib/fedfence/ledger",
		Args:    command.RequireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			config, err := node.LoadConfig(arguments[1])
			if err != nil {
				return err
			}
			config.DataDirectory = cmp.Or(dataDirectory, config.DataDirectory)
			return runBackupStages(cmd, "Backed up", func(startStage backup.StartStage) (*backup.Manifest, error) {
				return backup.ExtendFromReplica(cmd.Context(), arguments[0], config, startStage)
			})
		},
	}
	cmd.Flags().StringVar(&dataDirectory, "data", "", "the replica's data `directory` (default: data in the node directory)")
	return cmd
}
