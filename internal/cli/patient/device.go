package patient

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func NewDeviceCommand() *cobra.Command {
	return command.NewGroupCommand("device", "Act as the device of a patient who uses the portal",
		newDeviceKeyCommand(), newDeviceLinkCommand(), newDeviceRunCommand(), newDeviceRevokeCommand())
}

func updateDeviceFile(cmd *cobra.Command, path string, update func(*identity.File) error) error {
	file, err := identity.Lock(cmd.Context(), path)
	if err != nil {
		return err
	}
	defer file.Unlock()
	return update(file)
}

func loadLinkedDevice(path string) (*identity.Device, error) {
	device, err := identity.LoadDevice(path)
	if err == nil && device.Pairing == nil {
		return nil, fmt.Errorf("%s is not linked to a patient: run 'fedfence device link'", path)
	}
	return device, err
}
