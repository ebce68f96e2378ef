package operator

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newCredentialListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List every credential that the cluster directory has issued, with its state",
		Args:  command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				certificates, err := provision.ListCertificates(command.GetClusterDirectory(cmd))
				if err != nil {
					return err
				}
				return printCredentials(ctx, cmd, exchange, certificates)
			})
		},
	}
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	return command.AddRemoteFlags(cmd)
}
