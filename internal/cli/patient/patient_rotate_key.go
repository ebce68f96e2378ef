package patient

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func newPatientRotateKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate-key PATIENT_ID NEW_IDENTITY_FILE",
		Short: "Replace the keys of a patient who lost them (registrar)",
		Long: `Create new keys in NEW_IDENTITY_FILE and make them the patient's. The same ledger
entry ends all of the patient's mandates, and the old keys stop working. The
patient keeps their audit history, and grants again with the new file.`,
		Args: command.RequireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			id, err := parsePatientID(arguments[0])
			if err != nil {
				return err
			}
			record, err := registerKey(cmd, arguments[1], &id)
			if err != nil {
				return err
			}
			logAccountChange(cmd, accountChange{PatientID: id, TimeMs: record.TimeMs})
			return command.PrintResult(cmd, record, func(writer io.Writer) {
				fmt.Fprintf(writer, "Rotated the key at position %d. Mandates ended: %d.\n%s holds key generation %d. Keep it private, and back it up.\n",
					record.Position, len(record.Ended), record.IdentityFile, record.KeyGeneration)
				printRecoveryCode(writer, record.RecoveryCode)
			})
		},
	}
	addAlgorithmFlag(cmd)
	return cmd
}
