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

type InvitationRecord struct {
	PatientID     protocol.PatientID `json:"patient_id"`
	Code          string             `json:"code"`
	Link          string             `json:"link"`
	KeyGeneration uint32             `json:"key_generation"`
	ExpiryMs      int64              `json:"expiry_ms"`
	AccountClosed bool               `json:"account_closed,omitempty"`
}

func newPatientInviteCommand() *cobra.Command {
	var patientID string
	cmd := &cobra.Command{
		Use:   "invite [--patient PATIENT_ID]",
		Short: "Issue a one-time code for the patient portal (registrar)",
		Long: `Issue a one-time code with which a patient enrolls in the portal. With --patient,
as after the loss of a phone, it first disables that patient's keys and recovery codes
and ends all mandates. The code then registers a new key.
Whoever uses the code first becomes that patient, so give it only to them.`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			record, err := issueInvitation(cmd, patientID)
			if err != nil {
				return err
			}
			return command.PrintResult(cmd, record, record.printText)
		},
	}
	cmd.Flags().StringVar(&patientID, PatientFlag, "", "disable and replace the key of the patient with this `ID`")
	addInvitationFlags(cmd, "3d")
	return cmd
}

func issueInvitation(cmd *cobra.Command, patientID string) (record InvitationRecord, err error) {
	var rotatedPatient *protocol.PatientID
	if cmd.Flags().Changed(PatientFlag) {
		id, err := parsePatientID(patientID)
		if err != nil {
			return record, err
		}
		rotatedPatient = &id
	}
	portalURL, err := getPortalURL(cmd)
	if err != nil {
		return record, err
	}
	var issued *fedfencev1.IssueEnrollmentCodeResponse
	if err := command.RunWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
		lifetime, err := fetchCodeLifetime(ctx, cmd, exchange)
		if err != nil {
			return err
		}
		issued, err = exchange.IssueEnrollmentCode(ctx, rotatedPatient, lifetime)
		if rotatedPatient != nil && isOnlyInvited(*rotatedPatient, err) {
			err = exchange.ReservePatientID(ctx, *rotatedPatient)
		}
		if err != nil || rotatedPatient == nil {
			return err
		}
		// The first code shows that the ledger accepts the arguments. Disabling the key cancels it.
		receipt, err := exchange.DisablePatientKey(ctx, *rotatedPatient)
		if err != nil {
			return err
		}
		logAccountChange(cmd, accountChange{PatientID: *rotatedPatient, TimeMs: receipt.GetTimeMs()})
		issued, err = exchange.IssueEnrollmentCode(ctx, rotatedPatient, lifetime)
		return err
	}); err != nil {
		return record, err
	}
	record = InvitationRecord{Code: issued.GetCode(), KeyGeneration: issued.GetKeyGeneration(), ExpiryMs: issued.GetExpiryMs(), AccountClosed: issued.GetAccountClosed()}
	record.Link = formatCodeLink(portalURL, record.Code)
	record.PatientID, err = protocol.IDFromBytes(issued.GetPatientId())
	return record, err
}

// isOnlyInvited reports whether err, of a call for the patient with id, means that their first enrollment code is unused.
func isOnlyInvited(id protocol.PatientID, err error) bool {
	return client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND) && protocol.IsInvitedID(id)
}

func (r InvitationRecord) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Patient ID:\t%s\nCode:\t%s\n", r.PatientID, r.Code)
	if r.Link != "" {
		fmt.Fprintf(writer, "Link:\t%s\n", r.Link)
	}
	fmt.Fprintf(writer, "Expires:\t%s\n\n", command.FormatTime(r.ExpiryMs))
	if r.KeyGeneration == 1 {
		fmt.Fprintln(writer, "The code works once. Record whose patient ID this is: the ledger holds no names.")
		return
	}
	fmt.Fprintln(writer, "The old key, its recovery codes and earlier codes no longer work, and all mandates have ended.")
	if r.AccountClosed {
		fmt.Fprintln(writer, "The account is closed, so the new key only reads its history. To join studies, the patient needs a new patient ID.")
	}
}
