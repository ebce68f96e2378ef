package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func NewCredentialCommand() *cobra.Command {
	return command.NewGroupCommand("credential", "Issue, list, renew and revoke the credentials of roles and nodes",
		newCredentialIssueCommand(), newCredentialListCommand(), newCredentialRenewCommand(), newCredentialRegisterCommand(), newCredentialRevokeCommand())
}

type credentialRecord struct {
	Role         pki.Role         `json:"role"`
	Name         string           `json:"name"`
	SerialNumber string           `json:"serial_number"`
	ExpiryMs     int64            `json:"expiry_ms"`
	State        string           `json:"state"`
	File         command.UserText `json:"file,omitempty"`
}

func newCredentialRecord(certificate provision.Certificate, isRevoked bool, now time.Time) credentialRecord {
	state := "valid"
	if isRevoked {
		state = "revoked"
	} else if now.After(certificate.NotAfter) {
		state = "expired"
	}
	return credentialRecord{
		Role: certificate.Role, Name: certificate.Name, SerialNumber: certificate.FormatSerialNumber(), ExpiryMs: certificate.NotAfter.UnixMilli(), State: state,
	}
}

func isRevoked(certificate provision.Certificate, list *fedfencev1.ListRevokedCredentialsResponse) bool {
	isOwnSerialNumber := func(other []byte) bool { return bytes.Equal(other, certificate.SerialNumber.Bytes()) }
	return slices.ContainsFunc(list.GetSerialNumbers(), isOwnSerialNumber) || slices.ContainsFunc(list.GetHolders(), func(revoked *fedfencev1.RevokedHolder) bool {
		return revoked.GetHolder() == certificate.String() && !slices.ContainsFunc(revoked.GetValidSerialNumbers(), isOwnSerialNumber)
	})
}

// printCredentials prints certificates with their states in the ledger.
func printCredentials(ctx context.Context, cmd *cobra.Command, operator *client.Client, certificates []provision.Certificate) error {
	list, err := operator.GetRevocationList(ctx)
	if err != nil {
		return err
	}
	now, err := command.FetchLedgerTime(ctx, operator)
	if err != nil {
		return err
	}
	trust, err := operator.GetNodeTrust(ctx)
	if err != nil {
		return err
	}
	records := command.ConvertValues(certificates, func(certificate provision.Certificate) credentialRecord {
		isRevokedNode := certificate.Role.GetServerName() != "" && slices.Contains(node.ListRevokedNames(trust), certificate.Name)
		return newCredentialRecord(certificate, isRevokedNode || isRevoked(certificate, list), now)
	})
	return command.PrintResult(cmd, records, func(writer io.Writer) {
		fmt.Fprintln(writer, "ROLE\tNAME\tSTATE\tEXPIRES\tSERIAL NUMBER")
		for _, record := range records {
			fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", record.Role, record.Name, record.State, command.FormatTime(record.ExpiryMs), record.SerialNumber)
		}
	})
}

// addIssuanceFlags defines the flags that writeCredential reads.
func addIssuanceFlags(cmd *cobra.Command) {
	command.AddCredentialFlag(command.AddRemoteFlags(cmd), pki.RoleOperator)
	cmd.Flags().String(command.ExpiresFlag, "365d", "`time` at which the credential expires: a date, an RFC 3339 time, or a duration such as 90d")
}

// writeCredential calls write with the time in --expires, and prints the credential that it wrote to path.
func writeCredential(cmd *cobra.Command, path string, write func(expiry time.Time) (provision.Certificate, error)) error {
	if _, err := command.LoadCluster(cmd); err != nil {
		return err
	}
	expiry, err := command.ParseTime(command.ExpiresFlag, command.GetFlag(cmd, command.ExpiresFlag), time.Now())
	if err != nil {
		return err
	}
	previousPath, err := copyOwnCredential(cmd, path)
	if err != nil {
		return err
	}
	certificate, err := write(expiry)
	isUnregistered := err == nil && slices.Contains(pki.ClientRoles, certificate.Role) && !registerIfReachable(cmd, path, previousPath, certificate)
	if previousPath != "" && !isUnregistered {
		err = errors.Join(err, os.Remove(previousPath))
	}
	if err != nil {
		return err
	}
	record := newCredentialRecord(certificate, false, time.Now())
	record.File = command.UserText(path)
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "File:\t%s\nHolder:\t%v\nExpires:\t%s\nSerial number:\t%s\n", record.File, certificate.Identity, command.FormatTime(record.ExpiryMs), record.SerialNumber)
	})
}

// copyOwnCredential returns the path of a new copy of the file at path if the command itself uses that and it has not expired, and otherwise "".
// If its holder was ever revoked by name, the renewal is refused until the previous credential has registered it.
func copyOwnCredential(cmd *cobra.Command, path string) (string, error) {
	own, ownErr := command.LoadCredential(cmd, pki.RoleOperator)
	if replaced, _, err := pki.LoadCredential(path); ownErr != nil || err != nil || !replaced.Leaf.Equal(own.Leaf) || time.Now().After(own.Leaf.NotAfter) {
		return "", nil //nolint:nilerr // The write or the registration reports an unusable file.
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	copyPath := fmt.Sprintf("%s.%x", jsonfile.ResolvePath(path), own.Leaf.SerialNumber.Bytes())
	return copyPath, durable.WriteFile(copyPath, data, 0o600)
}

// completeClientRole completes the first argument with a role.
func completeClientRole(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return command.ConvertValues(pki.ClientRoles, func(role pki.Role) string { return string(role) }), cobra.ShellCompDirectiveNoFileComp
}
