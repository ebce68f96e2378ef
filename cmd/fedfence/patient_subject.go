package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// auditSubject reads one patient's data, with the patient's key or with a credential.
type auditSubject struct {
	id       protocol.PatientID
	exchange *client.Client
	// patient is nil for a registrar or auditor.
	patient *client.Patient
}

func addSubjectFlag(cmd *cobra.Command) {
	cmd.Flags().String(patientFlag, "", "read the data of the patient with this `ID` (registrar or auditor)")
}

// runWithSubject calls run for the patient whom either --patient or the one identity file in arguments names.
func runWithSubject(cmd *cobra.Command, arguments []string, run func(context.Context, auditSubject) error) error {
	switch patientID := getFlag(cmd, patientFlag); {
	case patientID == "" && len(arguments) == 1:
		loaded, err := loadIdentity(cmd, arguments[0])
		if err != nil {
			return err
		}
		return runWithClient(cmd, noRole, func(ctx context.Context, exchange *client.Client) error {
			patient, err := loaded.NewPatient(exchange)
			if err != nil {
				return err
			}
			return run(ctx, auditSubject{loaded.PatientID, exchange, patient})
		})
	case patientID != "" && len(arguments) == 0:
		id, err := parsePatientID(patientID)
		if err != nil {
			return err
		}
		return runWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
			return run(ctx, auditSubject{id: id, exchange: exchange})
		})
	}
	return fmt.Errorf("expected '%s %s'", cmd.Parent().CommandPath(), cmd.Use)
}

func (s auditSubject) getAudit(ctx context.Context) (*fedfencev1.GetAuditResponse, error) {
	if s.patient != nil {
		return s.patient.GetAudit(ctx)
	}
	return s.exchange.GetPatientAudit(ctx, s.id)
}

func (s auditSubject) getReceipt(ctx context.Context, position uint64) (*fedfencev1.GetReceiptResponse, error) {
	if s.patient != nil {
		return s.patient.GetReceipt(ctx, position)
	}
	return s.exchange.GetPatientReceipt(ctx, s.id, position)
}
