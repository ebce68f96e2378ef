package patient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	accountLogName          = "account-changes.json"
	accountLogFormatVersion = 1
)

// accountLog is the registrar's own record of key replacements and closures, which outlasts the ledger's disks.
type accountLog struct {
	FormatVersion int             `json:"format_version"`
	Changes       []accountChange `json:"changes"`
}

type accountChange struct {
	PatientID protocol.PatientID `json:"patient_id"`
	TimeMs    int64              `json:"time_ms"`
	IsClosure bool               `json:"closure"`
}

func getAccountLogPath(cmd *cobra.Command) string {
	return filepath.Join(command.GetClusterDirectory(cmd), accountLogName)
}

// logAccountChange only warns of a failure, because the ledger has acknowledged the change.
func logAccountChange(cmd *cobra.Command, change accountChange) {
	log := accountLog{FormatVersion: accountLogFormatVersion}
	if err := jsonfile.UpdateValue(getAccountLogPath(cmd), accountLogFormatVersion, &log, func() error {
		log.Changes = append(log.Changes, change)
		return nil
	}); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: the change is saved, but 'fedfence patient reapply' cannot repeat it after a restore:", command.UserText(err.Error()))
	}
}

type reapplicationRecord struct {
	Disabled []protocol.PatientID `json:"disabled"`
	Closed   []protocol.PatientID `json:"closed"`
}

func newPatientReapplyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "reapply [FILE]",
		Short: "Repeat the key replacements and closures that a restore lost (registrar)",
		Long: `Disable the keys and close the accounts that a restore from a backup made valid again.
FILE is by default ` + accountLogName + ` in the cluster directory, to which 'invite --patient',
'rotate-key' and 'close' add each change. The command is safe to repeat.`,
		Args: command.RequireArguments(0, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			var log accountLog
			if err := jsonfile.ReadValue(cmp.Or(append(arguments, getAccountLogPath(cmd))...), accountLogFormatVersion, &log); err != nil {
				return fmt.Errorf("%w\nName the file from your earlier cluster directory. It exists once you have replaced a key or closed an account", err)
			}
			record := reapplicationRecord{[]protocol.PatientID{}, []protocol.PatientID{}}
			err := command.RunWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
				for _, change := range log.Changes {
					if err := record.reapplyChange(ctx, exchange, change); err != nil {
						return fmt.Errorf("patient %s: %w", change.PatientID, err)
					}
				}
				return nil
			})
			return errors.Join(err, command.PrintResult(cmd, record, record.printText))
		},
	}
}

// reapplyChange does nothing if the ledger has the change or a later one of its kind.
// A patient who was not in the backup has no revived key, but the ID of a closed account could enroll again.
func (r *reapplicationRecord) reapplyChange(ctx context.Context, exchange *client.Client, change accountChange) error {
	audit, err := exchange.GetConsentHistory(ctx, change.PatientID)
	var restorePosition uint64
	for _, revocation := range audit.GetRevocations() {
		if isRestore(revocation) {
			restorePosition = max(restorePosition, revocation.GetPosition())
		}
	}
	isKeyReplaced := slices.ContainsFunc(audit.GetRevocations(), func(revocation *fedfencev1.AuditRevocation) bool {
		kind := revocation.GetKind()
		// If the previous cluster's clocks were ahead, a replacement after the restore can have an earlier time.
		return (revocation.GetTimeMs() >= change.TimeMs || revocation.GetPosition() > restorePosition) &&
			(kind == fedfencev1.RevocationKind_REVOCATION_KIND_KEY_ROTATION || kind == fedfencev1.RevocationKind_REVOCATION_KIND_KEY_DISABLED)
	})
	switch isUnknown := client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND); {
	case isUnknown && change.IsClosure:
		if _, err = closeUnenrolledAccount(ctx, exchange, change.PatientID); err == nil {
			r.Closed = append(r.Closed, change.PatientID)
		}
	case isUnknown:
		return nil
	case err != nil:
	case change.IsClosure && audit.GetClosureTimeMs() == 0:
		if _, err = exchange.CloseAccount(ctx, change.PatientID); err == nil {
			r.Closed = append(r.Closed, change.PatientID)
		}
	case !change.IsClosure && restorePosition != 0 && !isKeyReplaced:
		if _, err = exchange.DisablePatientKey(ctx, change.PatientID); err == nil {
			r.Disabled = append(r.Disabled, change.PatientID)
		}
	}
	return err
}

func isRestore(revocation *fedfencev1.AuditRevocation) bool {
	return revocation.GetKind() == fedfencev1.RevocationKind_REVOCATION_KIND_RESTORE
}

func (r *reapplicationRecord) printText(writer io.Writer) {
	command.PrintSection(writer, "Disabled keys, whose patients need 'fedfence patient invite --patient ID'", "PATIENT ID", r.Disabled, protocol.PatientID.String)
	command.PrintSection(writer, "Closed accounts", "PATIENT ID", r.Closed, protocol.PatientID.String)
}
