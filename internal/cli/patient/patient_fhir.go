package patient

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/audit/fhir"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newPatientFHIRCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fhir {IDENTITY_FILE | --patient PATIENT_ID}",
		Short: "Print a patient's mandates as a bundle of FHIR R4 Consent resources",
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return RunWithSubject(cmd, arguments, func(ctx context.Context, subject AuditSubject) (err error) {
				source := fhir.Source{Patient: subject.ID, Grants: make(map[uint64]fhir.Grant)}
				if source.Audit, err = subject.GetAudit(ctx); err != nil {
					return err
				}
				if source.Studies, err = subject.Exchange.ListStudies(ctx); err != nil {
					return err
				}
				// The reads may have followed a restore.
				source.Cluster = subject.Exchange.Cluster()
				verifier, err := audit.NewVerifier(source.Cluster)
				if err != nil {
					return err
				}
				for _, mandate := range source.Audit.GetMandates() {
					if source.Grants[mandate.GetGrantPosition()], err = fetchGrant(ctx, subject, verifier, mandate.GetGrantPosition()); err != nil {
						return err
					}
				}
				return command.PrintJSON(cmd.OutOrStdout(), fhir.BuildBundle(source))
			})
		},
	}
	AddSubjectFlag(cmd)
	return cmd
}

func fetchGrant(ctx context.Context, subject AuditSubject, verifier *audit.Verifier, position uint64) (fhir.Grant, error) {
	response, err := subject.getReceipt(ctx, position)
	if err != nil {
		return fhir.Grant{}, err
	}
	receipt, err := verifier.OpenReceipt([]byte(response.GetReceipt()))
	if err != nil {
		return fhir.Grant{}, fmt.Errorf("receipt of position %d: %w", position, err)
	}
	grant, isGrant := receipt.Payload.(*protocol.Grant)
	if !isGrant {
		return fhir.Grant{}, fmt.Errorf("receipt of position %d has no grant", position)
	}
	return fhir.Grant{Receipt: response.GetReceipt(), Cluster: grant.Cluster}, nil
}
