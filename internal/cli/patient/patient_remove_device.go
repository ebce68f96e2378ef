package patient

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newPatientRemoveDeviceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove-device IDENTITY_FILE DEVICE_KEY",
		Short: "End every mandate that names a device, and prevent later ones",
		Long: `End every mandate that names a device, also for the mandate's other devices. No
later grant of the patient can name that key. 'fedfence patient audit' lists the keys.`,
		Args: command.RequireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			deviceKey, err := protocol.ParseDeviceKey(arguments[1])
			if err != nil {
				return err
			}
			return runWithPatient(cmd, arguments[0], func(ctx context.Context, opened *identity.Identity, patient *client.Patient) error {
				receipt, err := patient.RemoveDevice(ctx, deviceKey)
				return reportRevocation(cmd, opened.PatientID, receipt, err)
			})
		},
	}
}
