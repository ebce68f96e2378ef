package operator

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newCredentialIssueCommand() *cobra.Command {
	var outputPath string
	cmd := &cobra.Command{
		Use:   "issue ROLE NAME",
		Short: "Create a credential for an operator, registrar, researcher, reviewer or auditor",
		Long: `Create a key and a certificate in one file. It needs the cluster directory's ca.pem.
If the cluster answers, the ledger records the credential. A researcher's NAME owns
their studies, so a later credential with the same NAME has the same access.`,
		Example:           "  fedfence credential issue researcher vu-lan",
		Args:              command.RequireArguments(2, 2),
		ValidArgsFunction: completeClientRole,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			identity := pki.Identity{Role: pki.Role(arguments[0]), Name: arguments[1]}
			path := cmp.Or(outputPath, identity.Name+".pem")
			return writeCredential(cmd, path, func(expiry time.Time) (provision.Certificate, error) {
				return provision.IssueCredential(command.GetClusterDirectory(cmd), path, identity, expiry)
			})
		},
	}
	cmd.Flags().StringVarP(&outputPath, "output", "o", "", "output `file` (default: NAME.pem)")
	addIssuanceFlags(cmd)
	return cmd
}
