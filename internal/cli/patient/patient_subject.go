package patient

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// AuditSubject reads one patient's data, with the patient's key or with a credential.
type AuditSubject struct {
	ID       protocol.PatientID
	Exchange *client.Client
	// patient is nil for a registrar or auditor.
	patient *client.Patient
}

func AddSubjectFlag(cmd *cobra.Command) {
	cmd.Flags().String(PatientFlag, "", "read the data of the patient with this `ID` (registrar or auditor)")
}

// RunWithSubject calls run for the patient whom either --patient or the one identity file in arguments names.
func RunWithSubject(cmd *cobra.Command, arguments []string, run func(context.Context, AuditSubject) error) error {
	switch patientID := command.GetFlag(cmd, PatientFlag); {
	case patientID == "" && len(arguments) == 1:
		loaded, err := loadIdentity(cmd, arguments[0])
		if err != nil {
			return err
		}
		return command.RunAsPatient(cmd, func(ctx context.Context, exchange *client.Client) error {
			patient, err := loaded.NewPatient(exchange)
			if err != nil {
				return err
			}
			return run(ctx, AuditSubject{loaded.PatientID, exchange, patient})
		})
	case patientID != "" && len(arguments) == 0:
		id, err := parsePatientID(patientID)
		if err != nil {
			return err
		}
		return command.RunWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
			return run(ctx, AuditSubject{ID: id, Exchange: exchange})
		})
	}
	return fmt.Errorf("expected '%s %s'", cmd.Parent().CommandPath(), cmd.Use)
}

func (s AuditSubject) GetAudit(ctx context.Context) (*fedfencev1.GetAuditResponse, error) {
	if s.patient != nil {
		return s.patient.GetAudit(ctx)
	}
	return s.Exchange.GetPatientAudit(ctx, s.ID)
}

func (s AuditSubject) getReceipt(ctx context.Context, position uint64) (*fedfencev1.GetReceiptResponse, error) {
	if s.patient != nil {
		return s.patient.GetReceipt(ctx, position)
	}
	return s.Exchange.GetPatientReceipt(ctx, s.ID, position)
}
