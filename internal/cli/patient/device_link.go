package patient

import (
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newDeviceLinkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "link DEVICE_FILE PAIRING_CODE",
		Short: "Store the pairing code that the portal shows",
		Long:  "Store the pairing code that the portal shows. The device then acts only on mandates that this patient's key signed.",
		// The portal shows the code in groups, which a shell passes as separate arguments.
		Args: command.RequireArguments(2, math.MaxInt),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			var pairing protocol.Pairing
			if err := pairing.UnmarshalText([]byte(strings.Join(arguments[1:], ""))); err != nil {
				return err
			}
			if err := updateDeviceFile(cmd, arguments[0], func(file *identity.File) error { return file.LinkDevice(pairing) }); err != nil {
				return err
			}
			// The samples may be those of the previous patient, and the next run imports them again.
			if err := os.RemoveAll(getSamplesDirectory(arguments[0])); err != nil {
				return err
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "Linked to patient %s. To train, run:\n  fedfence device run %s --data FILE\n", pairing.Patient, command.QuoteArgument(arguments[0]))
			return err
		},
	}
}
