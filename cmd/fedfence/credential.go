package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/internal/provision"
)

const expiresFlag = "expires"

func newCredentialCommand() *cobra.Command {
	return newGroupCommand("credential", "Issue, list, renew and revoke the credentials of roles and nodes",
		newCredentialIssueCommand(), newCredentialListCommand(), newCredentialRenewCommand(), newCredentialRevokeCommand())
}

type credentialRecord struct {
	Role         pki.Role `json:"role"`
	Name         string   `json:"name"`
	SerialNumber string   `json:"serial_number"`
	ExpiryMs     int64    `json:"expiry_ms"`
	State        string   `json:"state"`
	File         userText `json:"file,omitempty"`
}

func newCredentialRecord(certificate provision.Certificate, isRevoked bool) credentialRecord {
	state := "valid"
	if isRevoked {
		state = "revoked"
	} else if time.Now().After(certificate.NotAfter) {
		state = "expired"
	}
	return credentialRecord{
		Role: certificate.Role, Name: certificate.Name, SerialNumber: certificate.FormatSerialNumber(), ExpiryMs: certificate.NotAfter.UnixMilli(), State: state,
	}
}

func printCredentials(cmd *cobra.Command, records []credentialRecord) error {
	return printResult(cmd, records, func(writer io.Writer) {
		fmt.Fprintln(writer, "ROLE\tNAME\tSTATE\tEXPIRES\tSERIAL NUMBER")
		for _, record := range records {
			fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", record.Role, record.Name, record.State, formatTime(record.ExpiryMs), record.SerialNumber)
		}
	})
}

func addExpiresFlag(cmd *cobra.Command) {
	cmd.Flags().String(expiresFlag, "365d", "`time` at which the credential expires: a date, an RFC 3339 time, or a duration such as 90d")
}

// writeCredential calls write with the time in --expires, and prints the credential that it wrote to path.
func writeCredential(cmd *cobra.Command, path string, write func(expiry time.Time) (provision.Certificate, error)) error {
	if _, err := loadCluster(cmd); err != nil {
		return err
	}
	expiry, err := parseTime(expiresFlag, getFlag(cmd, expiresFlag), time.Now())
	if err != nil {
		return err
	}
	certificate, err := write(expiry)
	if err != nil {
		return err
	}
	record := newCredentialRecord(certificate, false)
	record.File = userText(path)
	return printResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "File:\t%s\nHolder:\t%v\nExpires:\t%s\nSerial number:\t%s\n", record.File, certificate.Identity, formatTime(record.ExpiryMs), record.SerialNumber)
	})
}

// completeClientRole completes the first argument with a role.
func completeClientRole(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return convertValues(pki.ClientRoles, func(role pki.Role) string { return string(role) }), cobra.ShellCompDirectiveNoFileComp
}
