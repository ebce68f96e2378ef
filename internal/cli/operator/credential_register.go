package operator

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newCredentialRegisterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "register FILE",
		Short: "Record a credential in the ledger, if it was issued while the cluster was unreachable",
		Long: `Record a credential in the ledger. It is then valid although its holder was revoked
by name before, and keeps a researcher's studies running until it expires.
'fedfence credential issue' and 'renew' do this themselves if the cluster answers.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			credential, err := command.LoadCredentialFile(cmd, arguments[0])
			if err != nil {
				return err
			}
			holder, _ := pki.ParseIdentity(credential.Leaf) // loadCredentialFile has parsed it.
			certificate := provision.Certificate{Identity: holder, Certificate: credential.Leaf}
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				if err := exchange.RegisterCredential(ctx, describeCertificate(certificate)); err != nil {
					return err
				}
				return printCredentials(ctx, cmd, exchange, []provision.Certificate{certificate})
			})
		},
	}
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	return command.AddRemoteFlags(cmd)
}

func describeCertificate(certificate provision.Certificate) *fedfencev1.Credential {
	return &fedfencev1.Credential{SerialNumber: certificate.SerialNumber.Bytes(), Holder: certificate.String(), ExpiryMs: certificate.NotAfter.UnixMilli()}
}

// registerIfReachable gives up after two attempts per replica, because the certificate authority may be kept offline.
// previousPath, unless empty, has the credential that the command used before it renewed its own.
func registerIfReachable(cmd *cobra.Command, path, previousPath string, certificate provision.Certificate) bool {
	register := func(ctx context.Context, exchange *client.Client) error {
		return exchange.RegisterCredential(ctx, describeCertificate(certificate), client.MaxAttempts(2*len(exchange.Cluster().Ledgers)))
	}
	var err error
	arguments := command.QuoteArgument(path)
	if previousPath == "" {
		err = command.RunWithClient(cmd, pki.RoleOperator, register)
	} else {
		err = command.RunWithCredential(cmd, previousPath, register)
		arguments += " --credential " + command.QuoteArgument(previousPath)
	}
	if err == nil {
		return true
	}
	cause, _, _ := strings.Cut(err.Error(), "\n")
	fmt.Fprintf(cmd.ErrOrStderr(), "The ledger has not recorded the credential: %s\nIf %v owns studies or was revoked before, run 'fedfence credential register %s'.\n",
		command.UserText(cause), certificate.Identity, command.UserText(arguments))
	if previousPath != "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "Once the new credential works, delete the previous one, %s.\n", command.UserText(previousPath))
	}
	return false
}
