package operator

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

func newBackupExtendCommand() *cobra.Command {
	var dataDirectory string
	cmd := &cobra.Command{
		Use:   "extend DIRECTORY {NODE_DIRECTORY | OBJECT_STORE_FILE}",
		Short: "Add what a stopped replica or a bucket holds to a backup",
		Long: `Add the records and models of a stopped ledger replica to the backup in DIRECTORY,
or start a backup there. Run it for each surviving replica, in any order, before 'fedfence restore'.
It needs no majority and no credential, and does not change the replica's data.

With an object-store.json, add the models that the backup lacks from that bucket.
Its access key needs the permission to list the bucket.`,
		Example: "  fedfence backup extend /mnt/backup /var/lib/fedfence/ledger",
		Args:    command.RequireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runBackupStages(cmd, "Backed up", func(startStage backup.StartStage) (*backup.Manifest, error) {
				if info, err := os.Stat(arguments[1]); err == nil && !info.IsDir() {
					return backup.ExtendFromBucket(cmd.Context(), arguments[0], arguments[1], startStage)
				}
				config, err := node.LoadConfig(arguments[1])
				if err != nil {
					return nil, err
				}
				config.DataDirectory = cmp.Or(dataDirectory, config.DataDirectory)
				return backup.ExtendFromReplica(cmd.Context(), arguments[0], config, startStage)
			})
		},
	}
	cmd.Flags().StringVar(&dataDirectory, "data", "", "the replica's data `directory` (default: data in the node directory)")
	return cmd
}
