package operator

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newCredentialRenewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew FILE",
		Short: "Replace a role's or a node's credential file with a new key and expiry",
		Long: `Replace FILE with a new credential for the same holder. It needs the cluster
directory's ca.pem. A running node uses a new credential.pem without a restart.
Copies of the previous credential stay valid until they expire or are revoked.`,
		Example: "  fedfence credential renew fedfence-cluster/nodes/ledger-0/credential.pem",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return writeCredential(cmd, arguments[0], func(expiry time.Time) (provision.Certificate, error) {
				return provision.RenewCredential(command.GetClusterDirectory(cmd), arguments[0], expiry)
			})
		},
	}
	addIssuanceFlags(cmd)
	return cmd
}
