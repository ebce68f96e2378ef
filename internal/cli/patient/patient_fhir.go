package patient

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/audit/fhir"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func newPatientFHIRCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fhir {IDENTITY_FILE | --patient PATIENT_ID}",
		Short: "Print a patient's mandates as a bundle of FHIR R4 Consent resources",
		RunE: func(cmd *cobra.Command, arguments []string) error {
			description, err := command.LoadCluster(cmd)
			if err != nil {
				return err
			}
			return RunWithSubject(cmd, arguments, func(ctx context.Context, subject AuditSubject) error {
				source := fhir.Source{Cluster: fhir.FindNamespace(description), Patient: subject.ID, Receipts: make(map[uint64]string)}
				if source.Audit, err = subject.GetAudit(ctx); err != nil {
					return err
				}
				if source.Studies, err = subject.Exchange.ListStudies(ctx); err != nil {
					return err
				}
				for _, mandate := range source.Audit.GetMandates() {
					response, err := subject.getReceipt(ctx, mandate.GetGrantPosition())
					if err != nil {
						return err
					}
					source.Receipts[mandate.GetGrantPosition()] = response.GetReceipt()
				}
				return command.PrintJSON(cmd.OutOrStdout(), fhir.BuildBundle(source))
			})
		},
	}
	AddSubjectFlag(cmd)
	return cmd
}
