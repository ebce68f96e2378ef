package operator

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
)

func newBackupVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check every file of a backup against its hash, offline",
		Long: `Check every file of a backup against its hash. With --root, or if the backup is not encrypted,
also replay its records as a restore would. $TMPDIR then needs room for a copy of the ledger.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			isReplayed := false
			err := runBackupStages(cmd, "Verified the backup of", func(startStage backup.StartStage) (summary backup.Summary, err error) {
				summary, isReplayed, err = backup.VerifyBackup(cmd.Context(), arguments[0], command.GetFlag(cmd, command.RootFlag), startStage)
				return summary, err
			})
			if err == nil && !isReplayed {
				fmt.Fprintln(cmd.ErrOrStderr(), "Only the hashes were checked. Pass --root to decrypt and replay the records too.")
			}
			return err
		},
	}
	cmd.Flags().String(command.RootFlag, "", "`file` with the exchange's offline root key (default: no replay of an encrypted backup)")
	return cmd
}
