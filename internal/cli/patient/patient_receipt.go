package patient

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
)

func newPatientReceiptCommand() *cobra.Command {
	var position uint64
	cmd := &cobra.Command{
		Use:   "receipt {IDENTITY_FILE | --patient PATIENT_ID}",
		Short: "Save the proof of a grant or revocation, for 'fedfence verify'",
		Long: `Save the proof of a grant or revocation, which 'fedfence verify' checks offline.
A revocation's receipt names the last version that includes the patient.
The file links the patient's ID to a study, so keep it private.`,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return RunWithSubject(cmd, arguments, func(ctx context.Context, subject AuditSubject) (err error) {
				if !cmd.Flags().Changed("position") {
					if position, err = findLatestPosition(ctx, subject); err != nil {
						return err
					}
				}
				response, err := subject.getReceipt(ctx, position)
				if err != nil {
					return err
				}
				return display.SaveReceipt(cmd, response.GetReceipt())
			})
		},
	}
	cmd.Flags().Uint64Var(&position, "position", 0, "`position` of a grant or revocation, as 'patient audit' lists it (default: the latest)")
	AddSubjectFlag(cmd)
	command.AddOutputFlags(cmd, "receipt-POSITION.tlog-proof")
	return cmd
}

func findLatestPosition(ctx context.Context, subject AuditSubject) (position uint64, err error) {
	audit, err := subject.GetAudit(ctx)
	for _, mandate := range audit.GetMandates() {
		position = max(position, mandate.GetGrantPosition())
	}
	for _, revocation := range audit.GetRevocations() {
		position = max(position, revocation.GetPosition())
	}
	if err == nil && position == 0 {
		return 0, errors.New("the patient has no grant or revocation, so there is no receipt")
	}
	return position, err
}
