package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

const serialFlag = "serial"

func newCredentialRevokeCommand() *cobra.Command {
	var isUnlisted bool
	cmd := &cobra.Command{
		Use:   "revoke ROLE NAME",
		Short: "Revoke the credentials of an operator, registrar, researcher, reviewer or auditor",
		Long: `Revoke every credential issued so far to NAME in ROLE, also by other copies of the
cluster directory, or only the one that --serial names. The ledger records it, and all
replicas refuse the credential, also on open connections. A researcher's studies open
no more rounds. It cannot be undone, but NAME can be issued a new credential.`,
		Args:              command.RequireArguments(2, 2),
		ValidArgsFunction: completeClientRole,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			holder := pki.Identity{Role: pki.Role(arguments[0]), Name: arguments[1]}
			certificates, err := selectCertificates(cmd, holder, isUnlisted)
			if err != nil {
				return err
			}
			var serialNumber []byte
			subject := "every credential"
			if cmd.Flags().Changed(serialFlag) {
				serialNumber, subject = certificates[0].SerialNumber.Bytes(), "one credential"
			}
			if err := command.ConfirmAction(cmd, fmt.Sprintf("Revoke %s of %v permanently?", subject, holder)); err != nil {
				return err
			}
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				if err := exchange.RevokeCredential(ctx, serialNumber, holder.String()); err != nil {
					return err
				}
				fmt.Fprintf(cmd.ErrOrStderr(), "Revoked %s of %v.\n", subject, holder)
				return printCredentials(ctx, cmd, exchange, certificates)
			})
		},
	}
	cmd.Flags().String(serialFlag, "", "revoke only the credential with this serial `number`")
	cmd.Flags().BoolVar(&isUnlisted, "unlisted", false, "revoke NAME although this cluster directory has issued it no credential")
	cmd.MarkFlagsMutuallyExclusive(serialFlag, "unlisted")
	command.AddYesFlag(cmd)
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	return command.AddRemoteFlags(cmd)
}

// selectCertificates returns the revoked certificates that the cluster directory knows. It refuses an unknown
// holder, which is probably misspelled, and the caller's own credential, which could not finish the command.
func selectCertificates(cmd *cobra.Command, holder pki.Identity, isUnlisted bool) ([]provision.Certificate, error) {
	if !slices.Contains(pki.ClientRoles, holder.Role) {
		return nil, fmt.Errorf("role is %q, expected one of %v; 'fedfence node revoke' revokes a node", holder.Role, pki.ClientRoles)
	}
	own, err := command.LoadCredential(cmd, pki.RoleOperator)
	if err = cmp.Or(holder.ValidateFields(), err); err != nil {
		return nil, err
	}
	isSelected := func(certificate provision.Certificate) bool {
		return certificate.Identity == holder && (!cmd.Flags().Changed(serialFlag) || strings.EqualFold(certificate.FormatSerialNumber(), command.GetFlag(cmd, serialFlag)))
	}
	if caller, _ := pki.ParseIdentity(own.Leaf); isSelected(provision.Certificate{Identity: caller, Certificate: own.Leaf}) {
		return nil, fmt.Errorf("this command uses a credential of %v itself: select another with --credential, or narrow the revocation with --serial", holder)
	}
	certificates, err := provision.ListCertificates(command.GetClusterDirectory(cmd))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	certificates = slices.DeleteFunc(certificates, func(certificate provision.Certificate) bool { return !isSelected(certificate) })
	if len(certificates) == 0 && !isUnlisted {
		return nil, fmt.Errorf("no issued credential of %q matches: 'fedfence credential list' shows the names and serial numbers. "+
			"If another copy of the cluster directory issued it, pass --unlisted", holder)
	}
	return certificates, nil
}
