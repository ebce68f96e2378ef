package patient

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// DeviceRevocationRecord is the output of "device revoke". It has one receipt for each mandate that ended.
type DeviceRevocationRecord struct {
	Receipts []receiptRecord `json:"receipts"`
	Notice   string          `json:"notice"`
}

func newDeviceRevokeCommand() *cobra.Command {
	var allStudies bool
	cmd := &cobra.Command{
		Use:   "revoke DEVICE_FILE {STUDY | --all}",
		Short: "End the mandates that name this device, without the patient's key",
		Long: `End the mandates that name this device, for one study or for all. Each ends for all
of its devices, and only the patient can grant it again.

` + display.RevocationNotice,
		Args: command.RequireArguments(1, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if allStudies == (len(arguments) == 2) {
				return fmt.Errorf("nothing was revoked: expected 'fedfence device %s'", cmd.Use)
			}
			device, err := loadLinkedDevice(arguments[0])
			if err != nil {
				return err
			}
			return command.RunAsPatient(cmd, func(ctx context.Context, exchange *client.Client) error {
				defer pruneSampleStore(exchange, device, arguments[0])
				return revokeAsDevice(ctx, cmd, exchange, device, arguments[1:])
			})
		},
	}
	cmd.Flags().BoolVar(&allStudies, "all", false, "end the device's mandates for all studies")
	return command.AddRemoteFlags(cmd)
}

// revokeAsDevice revokes all studies if studyArguments is empty.
func revokeAsDevice(ctx context.Context, cmd *cobra.Command, exchange *client.Client, device *identity.Device, studyArguments []string) error {
	patient, err := device.NewLinkedPatient(exchange)
	if err != nil {
		return err
	}
	var receipts []*fedfencev1.Receipt
	if len(studyArguments) == 0 {
		receipts, err = patient.RevokeMandates(ctx, protocol.AllStudies)
	} else {
		receipts, err = patient.RevokeMandatesByName(ctx, studyArguments[0])
	}
	if client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND) {
		return fmt.Errorf("%w\nNothing was revoked", err)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe ledger has acknowledged %d revocations, and other mandates may still be in force. Repeat the command, or let 'fedfence device run' finish it", err, len(receipts))
	}
	convertReceipt := func(receipt *fedfencev1.Receipt) receiptRecord {
		return newReceiptRecord(device.Pairing.Patient, receipt)
	}
	record := DeviceRevocationRecord{command.ConvertValues(receipts, convertReceipt), display.RevocationNotice}
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "Mandates ended: %d.\n%s\n", len(receipts), record.Notice)
	})
}
