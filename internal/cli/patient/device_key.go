package patient

import (
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newDeviceKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "key DEVICE_FILE",
		Short: "Print the device's public key, which the patient enters in the portal",
		Long:  "Print the device's public key. If DEVICE_FILE does not exist, first create it with a new key.",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			algorithm, err := protocol.ParseAlgorithm(command.GetFlag(cmd, algorithmFlag))
			if err != nil {
				return err
			}
			var device *identity.Device
			if err := updateDeviceFile(cmd, arguments[0], func(file *identity.File) (err error) {
				device, err = file.CreateDevice(algorithm)
				return err
			}); err != nil {
				return err
			}
			key := protocol.FormatDeviceKey(device.DeviceKey.PublicKey())
			record := map[string]string{"device_key": hex.EncodeToString(device.DeviceKey.PublicKey()), "device_key_with_checksum": key}
			return command.PrintResult(cmd, record, func(writer io.Writer) {
				fmt.Fprintf(writer, "Device key: %s\n\nEnter it in the portal under \"Link a device\". Then run:\n", key)
				fmt.Fprintf(writer, "  fedfence device link %s PAIRING_CODE\n", command.QuoteArgument(arguments[0]))
			})
		},
	}
	addAlgorithmFlag(cmd)
	command.AddJSONFlag(cmd)
	return cmd
}
