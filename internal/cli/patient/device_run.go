package patient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/linkeddevice"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const finalRevocationTimeout = 30 * time.Second

type deviceRunOptions struct {
	dataPath             string
	syncInterval, window time.Duration
}

func newDeviceRunCommand() *cobra.Command {
	var options deviceRunOptions
	var isSynthetic bool
	cmd := &cobra.Command{
		Use:   "run DEVICE_FILE {--data FILE | --synthetic}",
		Short: "Train the built-in models of the studies that the patient grants",
		Long: `Fetch the patient's signed mandates for this device, and train in each of their
studies until interrupted. The studies must have built-in models.

With --window, run one session as a phone does, and print when the next is useful.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			switch {
			case options.syncInterval <= 0:
				return fmt.Errorf("--sync-interval is %s, expected a positive duration", options.syncInterval)
			case options.window <= 0 && cmd.Flags().Changed("window"):
				return fmt.Errorf("--window is %s, expected a positive duration", options.window)
			case isSynthetic == (options.dataPath != ""):
				return fmt.Errorf("the device has no data or two sources: expected 'fedfence device %s'", cmd.Use)
			}
			return runLinkedDevice(cmd, arguments[0], options)
		},
	}
	cmd.Flags().StringVar(&options.dataPath, "data", "", "CSV `file` with the patient's rows, or an Apple Health export or FHIR resources, also as a directory")
	cmd.Flags().BoolVar(&isSynthetic, "synthetic", false, "train on synthetic ECG beats, for a demonstration")
	cmd.Flags().DurationVar(&options.syncInterval, "sync-interval", 30*time.Second, "time between two fetches of the mandates in the 15 minutes after linking")
	cmd.Flags().DurationVar(&options.window, "window", 0, "run one session of at most this duration")
	return cmd
}

func runLinkedDevice(cmd *cobra.Command, path string, options deviceRunOptions) error {
	device, err := loadLinkedDevice(path)
	if err != nil {
		return err
	}
	description, err := command.ReadClusterFile(cmd)
	if err != nil {
		return err
	}
	exchange, err := client.New(description, client.Options{ServerListPath: path + ".servers"})
	if err != nil {
		return err
	}
	defer exchange.Close()
	patient, err := device.NewLinkedPatient(exchange)
	if err != nil {
		return err
	}
	report := func(message string) { fmt.Fprintln(cmd.OutOrStdout(), command.UserText(message)) }
	// An unusable data file prevents a session, which would send the pending revocations.
	sendRevocations := func() error {
		if !patient.Patient.GetState().IsRevocationPending(protocol.AllStudies) {
			return nil
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), cmp.Or(options.window, finalRevocationTimeout))
		defer cancel()
		return patient.Patient.ResendRevocations(ctx)
	}
	healthData, err := openHealthData(cmd.Context(), patient, device, path, options.dataPath, report)
	if err != nil {
		return errors.Join(err, sendRevocations())
	}
	if healthData != nil {
		defer healthData.WaitForImport()
	}
	participant, err := linkeddevice.NewParticipant(linkeddevice.Config{
		Patient: patient, PatientID: device.Pairing.Patient, Device: exchange.NewDevice(device.DeviceKey), DataPath: options.dataPath, HealthData: healthData, Report: report,
	})
	if err != nil {
		return errors.Join(err, sendRevocations())
	}
	participant.LinkingReadInterval = options.syncInterval
	if options.window == 0 {
		report(fmt.Sprintf("Waiting for the mandates of patient %s.", device.Pairing.Patient))
		err = participant.Run(cmd.Context())
	} else {
		ctx, cancel := context.WithTimeout(cmd.Context(), options.window)
		defer cancel()
		var next time.Time
		if next, err = participant.RunSession(ctx); err == nil {
			report(fmt.Sprintf("The next session is useful in %s.", time.Until(next).Round(time.Second)))
		}
	}
	if cmd.Context().Err() == nil {
		return err
	}
	return nil
}
