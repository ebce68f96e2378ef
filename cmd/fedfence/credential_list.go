package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newCredentialListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List every credential that the cluster directory has issued, with its state",
		Args:  requireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				certificates, err := provision.ListCertificates(getClusterDirectory(cmd))
				if err != nil {
					return err
				}
				return printCredentials(ctx, cmd, exchange, certificates)
			})
		},
	}
	addCredentialFlag(cmd, pki.RoleOperator)
	return addRemoteFlags(cmd)
}
