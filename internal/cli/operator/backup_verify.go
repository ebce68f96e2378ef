package operator

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
)

func newBackupVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check every file of a backup against its hash, offline",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runBackupStages(cmd, "Verified the backup of", func(startStage backup.StartStage) (backup.Summary, error) {
				return backup.VerifyBackup(cmd.Context(), arguments[0], startStage)
			})
		},
	}
}
