package patient

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/linkeddevice"
)

func newDeviceRunCommand() *cobra.Command {
	var config linkeddevice.Config
	var isSynthetic bool
	cmd := &cobra.Command{
		Use:   "run DEVICE_FILE {--data FILE | --synthetic}",
		Short: "Train the built-in models of the studies that the patient grants",
		Long: `Fetch the patient's signed mandates for this device, and train in each of their
studies until interrupted. The studies must have built-in models.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if config.SyncInterval <= 0 {
				return fmt.Errorf("--sync-interval is %s, expected a positive duration", config.SyncInterval)
			}
			if isSynthetic == (config.DataPath != "") {
				return fmt.Errorf("the device has no data or two sources: expected 'fedfence device %s'", cmd.Use)
			}
			return runLinkedDevice(cmd, arguments[0], config)
		},
	}
	cmd.Flags().StringVar(&config.DataPath, "data", "", "CSV `file` with the patient's rows")
	cmd.Flags().BoolVar(&isSynthetic, "synthetic", false, "train on synthetic ECG beats, for a demonstration")
	cmd.Flags().DurationVar(&config.SyncInterval, "sync-interval", 15*time.Second, "time between two fetches of the mandates")
	return cmd
}

func runLinkedDevice(cmd *cobra.Command, path string, config linkeddevice.Config) error {
	device, err := loadLinkedDevice(path)
	if err != nil {
		return err
	}
	description, err := command.LoadCluster(cmd)
	if err != nil {
		return err
	}
	exchange, err := client.New(description, client.Options{ServerListPath: path + ".servers"})
	if err != nil {
		return err
	}
	defer exchange.Close()
	config.Pairing, config.Key = *device.Pairing, device.DeviceKey
	config.SpendingStore = identity.NewSpendingStore(path, device.Pairing.Patient)
	config.Report = func(message string) { fmt.Fprintln(cmd.OutOrStdout(), command.UserText(message)) }
	return linkeddevice.RunTraining(cmd.Context(), exchange, config)
}
