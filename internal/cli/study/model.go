package study

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func NewModelCommand() *cobra.Command {
	cmd := command.NewGroupCommand("model", "Download, apply, export and document models",
		newModelGetCommand(), newModelPredictCommand(), newModelExportCommand(), newModelCardCommand(), newModelReceiptCommand())
	command.AddCredentialFlag(cmd, pki.RoleResearcher)
	return command.AddRemoteFlags(cmd)
}
