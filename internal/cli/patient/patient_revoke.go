package patient

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type RevocationRecord struct {
	receiptRecord
	Notice string `json:"notice"`
}

func newPatientRevokeCommand() *cobra.Command {
	var allStudies bool
	var patientID string
	cmd := &cobra.Command{
		Use:   "revoke {IDENTITY_FILE STUDY | IDENTITY_FILE --all | --patient PATIENT_ID}",
		Short: "End consent for one study or for all",
		Long: `End consent for one study or for all. With --patient, the registrar ends all
mandates of a patient who cannot sign, for example after the loss of a phone.

` + display.RevocationNotice,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			switch {
			case patientID != "" && len(arguments) == 0:
				return revokeAsRegistrar(cmd, patientID)
			case patientID == "" && (len(arguments) == 1 && allStudies || len(arguments) == 2 && !allStudies):
				return runWithPatient(cmd, arguments[0], func(ctx context.Context, opened *identity.Identity, patient *client.Patient) (err error) {
					var receipt *fedfencev1.Receipt
					if allStudies {
						receipt, err = patient.Revoke(ctx, protocol.AllStudies)
					} else {
						receipt, err = patient.RevokeByName(ctx, arguments[1])
					}
					return reportRevocation(cmd, opened.PatientID, receipt, err)
				})
			default:
				return fmt.Errorf("nothing was revoked: expected 'fedfence patient %s'", cmd.Use)
			}
		},
	}
	cmd.Flags().BoolVar(&allStudies, "all", false, "revoke consent for all studies")
	cmd.Flags().StringVar(&patientID, PatientFlag, "", "revoke all mandates of the patient with this `ID` (registrar)")
	return cmd
}

func revokeAsRegistrar(cmd *cobra.Command, patientID string) error {
	id, err := parsePatientID(patientID)
	if err != nil {
		return err
	}
	return command.RunWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
		receipt, err := exchange.RevokePatient(ctx, id)
		return reportRevocation(cmd, id, receipt, err)
	})
}

// reportRevocation prints the receipt, if there is one, and then only warns that saving it failed with err.
func reportRevocation(cmd *cobra.Command, patient protocol.PatientID, receipt *fedfencev1.Receipt, err error) error {
	if client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND) {
		return fmt.Errorf("%w\nNothing was revoked", err)
	}
	if receipt == nil {
		return fmt.Errorf("%w\nThe ledger has NOT acknowledged the revocation, so consent may still be in force", err)
	}
	if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", command.EscapeText(err.Error(), "\n"))
	}
	record := RevocationRecord{newReceiptRecord(patient, receipt), display.RevocationNotice}
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "Revoked at position %d. Mandates ended: %d.\n%s\n", record.Position, len(record.Ended), record.Notice)
		if description, err := command.LoadCluster(cmd); err == nil && description.Witness != nil {
			fmt.Fprintf(writer, "'fedfence patient receipt' shows when the witness %s has confirmed it.\n", command.UserText(description.Witness.Name))
		}
	})
}
