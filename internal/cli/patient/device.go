package patient

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func NewDeviceCommand() *cobra.Command {
	return command.NewGroupCommand("device", "Act as the device of a patient who uses the portal", newDeviceKeyCommand(), newDeviceLinkCommand(), newDeviceRunCommand())
}

func updateDeviceFile(cmd *cobra.Command, path string, update func(*identity.File) error) error {
	file, err := identity.Lock(cmd.Context(), path)
	if err != nil {
		return err
	}
	defer file.Unlock()
	return update(file)
}
