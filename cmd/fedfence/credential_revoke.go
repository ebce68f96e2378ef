package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/internal/provision"
)

func newCredentialRevokeCommand() *cobra.Command {
	var serialNumber string
	cmd := &cobra.Command{
		Use:   "revoke ROLE NAME",
		Short: "Revoke the credentials of an operator, registrar, researcher or auditor",
		Long: `Revoke every credential issued so far to NAME in ROLE, or only the one that --serial
names. The ledger records it, and all replicas refuse the credential, also on open
connections. It cannot be undone, but NAME can be issued a new credential.`,
		Args:              requireArguments(2, 2),
		ValidArgsFunction: completeClientRole,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			holder := pki.Identity{Role: pki.Role(arguments[0]), Name: arguments[1]}
			certificates, err := selectCertificates(cmd, holder, serialNumber)
			if err != nil {
				return err
			}
			if err := confirmAction(cmd, fmt.Sprintf("Revoke %d credential(s) of %v permanently?", len(certificates), holder)); err != nil {
				return err
			}
			return runWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				for _, certificate := range certificates {
					if err := exchange.RevokeCredential(ctx, certificate.SerialNumber.Bytes(), holder.String()); err != nil {
						return fmt.Errorf("revoke serial number %s: %w", certificate.FormatSerialNumber(), err)
					}
				}
				return printCredentials(cmd, convertValues(certificates, func(certificate provision.Certificate) credentialRecord {
					return newCredentialRecord(certificate, true)
				}))
			})
		},
	}
	cmd.Flags().StringVar(&serialNumber, "serial", "", "revoke only the credential with this serial `number`")
	addYesFlag(cmd)
	addCredentialFlag(cmd, pki.RoleOperator)
	return addRemoteFlags(cmd)
}

// selectCertificates never selects the caller's own credential, which could not finish the command.
func selectCertificates(cmd *cobra.Command, holder pki.Identity, serialNumber string) ([]provision.Certificate, error) {
	if !slices.Contains(pki.ClientRoles, holder.Role) {
		return nil, fmt.Errorf("role is %q, expected one of %v", holder.Role, pki.ClientRoles)
	}
	own, err := loadCredential(cmd, pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	certificates, err := provision.ListCertificates(getClusterDirectory(cmd))
	if err != nil {
		return nil, err
	}
	certificates = slices.DeleteFunc(certificates, func(certificate provision.Certificate) bool {
		return certificate.Identity != holder || cmd.Flags().Changed("serial") && !strings.EqualFold(certificate.FormatSerialNumber(), serialNumber)
	})
	if len(certificates) == 0 {
		return nil, fmt.Errorf("no issued credential of %q matches: 'fedfence credential list' shows the names and serial numbers", holder)
	}
	if slices.ContainsFunc(certificates, func(certificate provision.Certificate) bool { return certificate.Equal(own.Leaf) }) {
		return nil, fmt.Errorf("this command uses a credential of %v itself: select another with --credential, or narrow the revocation with --serial", holder)
	}
	return certificates, nil
}
