package patient

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const closureNotice = `These remain, under the patient ID and without a name:
  - public keys, grants, revocations, contributions and earnings, in the ledger and its backups;
  - the patient's updates in published models, and in later ones that are trained from them;
  - entries of the access log, until later ones displace them.
The patient's keys can still read the audit and receipts. Pay what 'fedfence statement --patient ID'
shows, and then delete the patient ID from your own files: the ledger cannot tell whose it is.`

func newPatientCloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close PATIENT_ID",
		Short: "Close a patient's account permanently (registrar)",
		Long: `End all of a patient's mandates, and refuse every later grant, with any key. It cannot
be undone. A patient who returns enrolls under a new patient ID.

` + closureNotice,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			id, err := parsePatientID(arguments[0])
			if err != nil {
				return err
			}
			if err := command.ConfirmAction(cmd, fmt.Sprintf("Close the account of patient %v permanently?", id)); err != nil {
				return err
			}
			return command.RunWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
				receipt, err := exchange.CloseAccount(ctx, id)
				if isOnlyInvited(id, err) {
					receipt, err = closeUnenrolledAccount(ctx, exchange, id)
				}
				if err != nil {
					return fmt.Errorf("%w\nThe ledger has NOT acknowledged the closure", err)
				}
				logAccountChange(cmd, accountChange{PatientID: id, TimeMs: receipt.GetTimeMs(), IsClosure: true})
				record := RevocationRecord{newReceiptRecord(id, receipt), closureNotice}
				return command.PrintResult(cmd, record, func(writer io.Writer) {
					fmt.Fprintf(writer, "Closed the account at position %d. Mandates ended: %d.\n%s\n", record.Position, len(record.Ended), record.Notice)
				})
			})
		},
	}
	command.AddYesFlag(cmd)
	return cmd
}

func closeUnenrolledAccount(ctx context.Context, exchange *client.Client, id protocol.PatientID) (*fedfencev1.Receipt, error) {
	if err := exchange.ReservePatientID(ctx, id); err != nil {
		return nil, err
	}
	return exchange.CloseAccount(ctx, id)
}
