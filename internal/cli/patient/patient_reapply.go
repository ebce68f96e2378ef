package patient

import (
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

// logAccountChange adds those of changes that the log lacks. It only warns of a failure, because the ledger has acknowledged them.
func logAccountChange(cmd *cobra.Command, changes ...accountChange) {
	log := accountLog{FormatVersion: accountLogFormatVersion}
	if err := jsonfile.UpdateValue(getAccountLogPath(cmd), accountLogFormatVersion, &log, func() error {
		isLogged := make(map[accountChange]bool)
		log.Changes = slices.DeleteFunc(append(log.Changes, changes...), func(change accountChange) bool {
			isDuplicate := isLogged[change]
			isLogged[change] = true
			return isDuplicate
		})
		return nil
	}); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: the change is saved, but 'fedfence patient reapply' cannot repeat it after a restore:", command.UserText(err.Error()))
	}
}

type reapplicationRecord struct {
	Disabled []protocol.PatientID `json:"disabled"`
	Closed   []protocol.PatientID `json:"closed"`
	// RemainingRegistrars are those for whom grants still wait.
	RemainingRegistrars []string `json:"remaining_registrars,omitempty"`
}

func newPatientReapplyCommand() *cobra.Command {
	var hasNoChanges bool
	cmd := &cobra.Command{
		Use:   "reapply [FILE...]",
		Short: "Repeat the key replacements and closures that a restore lost (registrar)",
		Long: `Disable the keys and close the accounts that the restore of an incomplete log made valid again.
The restored patients can grant once every registrar has done so.
FILE is by default ` + accountLogName + ` in the cluster directory, to which 'invite --patient',
'rotate-key' and 'close' add each change. Name all of your files in one run. The command is safe to repeat.`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, paths []string) error {
			if len(paths) == 0 && !hasNoChanges {
				paths = []string{getAccountLogPath(cmd)}
			}
			var changes []accountChange
			for _, path := range paths {
				var log accountLog
				if err := jsonfile.ReadValue(path, accountLogFormatVersion, &log); err != nil {
					return fmt.Errorf("%w\nName the file from your earlier cluster directory, or pass --no-changes if you never replaced a key or closed an account", err)
				}
				changes = append(changes, log.Changes...)
			}
			record := reapplicationRecord{Disabled: []protocol.PatientID{}, Closed: []protocol.PatientID{}}
			err := command.RunWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
				return record.reconcileAccounts(ctx, exchange, changes)
			})
			if len(changes) > 0 && err == nil {
				logAccountChange(cmd, changes...) // A later restore may lose them again.
			}
			return errors.Join(err, command.PrintResult(cmd, record, record.printText))
		},
	}
	cmd.Flags().BoolVar(&hasNoChanges, "no-changes", false, "state that you never replaced a key or closed an account, and so have no FILE")
	return cmd
}

func (r *reapplicationRecord) reconcileAccounts(ctx context.Context, exchange *client.Client, changes []accountChange) error {
	for _, change := range changes {
		if err := r.reapplyChange(ctx, exchange, change); err != nil {
			return fmt.Errorf("patient %s: %w", change.PatientID, err)
		}
	}
	info, err := exchange.GetClusterInfo(ctx)
	if info.GetAwaitsReconciliation() {
		r.RemainingRegistrars, err = exchange.ReconcileAccounts(ctx)
	}
	return err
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
	if len(r.RemainingRegistrars) > 0 {
		fmt.Fprintf(writer, "\nGrants still wait for the registrars %q.\n", r.RemainingRegistrars)
	}
}
