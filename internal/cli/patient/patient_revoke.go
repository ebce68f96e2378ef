package patient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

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
			case patientID == "" && len(arguments) == 1 && allStudies:
				return revokeAsPatient(cmd, arguments[0], protocol.AllStudies)
			case patientID == "" && len(arguments) == 2 && !allStudies:
				study, err := resolveRevokedStudy(cmd, arguments[0], arguments[1])
				if err != nil {
					return fmt.Errorf("%w\nNothing was revoked", err)
				}
				return revokeAsPatient(cmd, arguments[0], study)
			default:
				return fmt.Errorf("nothing was revoked: expected 'fedfence patient %s'", cmd.Use)
			}
		},
	}
	cmd.Flags().BoolVar(&allStudies, "all", false, "revoke consent for all studies")
	cmd.Flags().StringVar(&patientID, PatientFlag, "", "revoke all mandates of the patient with this `ID` (registrar)")
	return cmd
}

// resolveRevokedStudy asks the ledger only about a name that the identity file does not know.
func resolveRevokedStudy(cmd *cobra.Command, path, nameOrID string) (study uint32, err error) {
	loaded, err := loadIdentity(cmd, path)
	if err != nil {
		return 0, err
	}
	if id, ok := loaded.StudyIDs[nameOrID]; ok {
		return id, nil
	}
	if id, err := strconv.ParseUint(nameOrID, 10, 32); err == nil && uint32(id) != protocol.AllStudies {
		return uint32(id), nil
	}
	err = command.RunWithClient(cmd, command.NoRole, func(ctx context.Context, exchange *client.Client) error {
		found, err := exchange.FindStudy(ctx, nameOrID)
		study = found.GetId()
		return err
	})
	return study, err
}

func revokeAsPatient(cmd *cobra.Command, path string, study uint32) error {
	if _, err := loadIdentity(cmd, path); err != nil {
		return err
	}
	revoke := func(ctx context.Context, opened *identity.Identity, patient *client.Patient) error {
		receipt, err := patient.Revoke(ctx, study)
		return reportRevocation(cmd, opened.PatientID, receipt, err)
	}
	err := runWithPatient(cmd, path, revoke)
	if !errors.Is(err, errIdentityNotLocked) {
		return err
	}
	// A read-only directory or a stuck process must not prevent a revocation.
	fmt.Fprintln(cmd.ErrOrStderr(), "warning:", command.EscapeText(err.Error(), "\n"))
	return runWithUnsavedPatient(cmd, path, revoke)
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

// reportRevocation prints the receipt, if there is one, also when saving it failed with err.
func reportRevocation(cmd *cobra.Command, patient protocol.PatientID, receipt *fedfencev1.Receipt, err error) error {
	if receipt == nil {
		return fmt.Errorf("%w\nThe ledger has NOT acknowledged the revocation, so consent may still be in force", err)
	}
	record := RevocationRecord{newReceiptRecord(patient, receipt), display.RevocationNotice}
	return errors.Join(err, command.PrintResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "Revoked at position %d. Mandates ended: %d.\n%s\n", record.Position, len(record.Ended), record.Notice)
	}))
}
