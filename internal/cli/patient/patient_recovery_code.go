package patient

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

// RecoveryCodeRecord is the output of "patient recovery-code".
type RecoveryCodeRecord struct {
	receiptRecord
	RecoveryCode string `json:"recovery_code"`
}

func newPatientRecoveryCodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recovery-code IDENTITY_FILE",
		Short: "Create a code that acts as the patient after the loss of the identity file",
		Long: `Create a recovery code, for the portal or for 'fedfence patient recover'. It is shown
once. It and all earlier codes are valid until the registrar replaces the patient's key.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			record, err := createRecoveryCode(cmd, arguments[0])
			if err != nil {
				return err
			}
			return command.PrintResult(cmd, record, func(writer io.Writer) { printRecoveryCode(writer, record.RecoveryCode) })
		},
	}
}

func createRecoveryCode(cmd *cobra.Command, path string) (record RecoveryCodeRecord, err error) {
	err = runWithPatient(cmd, path, func(ctx context.Context, loaded *identity.Identity, patient *client.Patient) error {
		code, receipt, err := patient.CreateRecoveryCode(ctx)
		if err == nil {
			record = RecoveryCodeRecord{newReceiptRecord(loaded.PatientID, receipt), code.FormatCode()}
		}
		return err
	})
	return record, err
}

// createFirstRecoveryCode only warns of a failure, as at cluster version 1, because the key in path is registered.
func createFirstRecoveryCode(cmd *cobra.Command, path string) string {
	record, err := createRecoveryCode(cmd, path)
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the patient has no recovery code: %s\nTo create one: fedfence patient recovery-code %s\n",
			command.EscapeText(err.Error(), "\n"), command.QuoteArgument(path))
	}
	return record.RecoveryCode
}

func printRecoveryCode(writer io.Writer, code string) {
	if code != "" {
		fmt.Fprintf(writer, "Recovery code: %s\nKeep it apart from the identity file. Whoever has it can act as the patient.\n", code)
	}
}
