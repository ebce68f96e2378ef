package command

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

const RootFlag = "root"

// AddRootFlag defines --root on cmd and its subcommands.
func AddRootFlag(cmd *cobra.Command) {
	cmd.PersistentFlags().String(RootFlag, "", "`file` with the exchange's offline root key (default: root.pem in the cluster directory)")
}

func GetRootPath(cmd *cobra.Command) string {
	return cmp.Or(GetFlag(cmd, RootFlag), provision.GetRootPath(GetClusterDirectory(cmd)))
}
