// Package patient has the commands of patients, registrars and linked devices: patient and device.
package patient

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const PatientFlag = "patient"

func NewPatientCommand() *cobra.Command {
	cmd := command.NewGroupCommand("patient", "Enroll patients, and grant, revoke and audit their consent",
		newPatientInviteCommand(), newPatientInviteAllCommand(), newPatientCloseCommand(),
		newPatientEnrollCommand(), newPatientGrantCommand(), newPatientRevokeCommand(), newPatientRemoveDeviceCommand(), newPatientAuditCommand(),
		newPatientReceiptCommand(), newPatientFHIRCommand(), newPatientRotateKeyCommand(),
		newPatientRecoveryCodeCommand(), newPatientRecoverCommand(), newPatientReapplyCommand())
	command.AddCredentialFlag(cmd, pki.RoleRegistrar)
	return command.AddRemoteFlags(cmd)
}

func parsePatientID(text string) (protocol.PatientID, error) {
	var id protocol.PatientID
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return id, fmt.Errorf("patient ID is %q, expected 32 hexadecimal digits", text)
	}
	return id, nil
}

// loadIdentity reads an existing identity file of the selected cluster.
func loadIdentity(cmd *cobra.Command, path string) (*identity.Identity, error) {
	description, err := command.LoadCluster(cmd)
	if err != nil {
		return nil, err
	}
	loaded, err := identity.Load(path)
	if err != nil {
		return nil, err
	}
	return loaded, loaded.BindCluster(description)
}

// lockIdentityFile waits at most --timeout for another process to unlock the file at path.
func lockIdentityFile(cmd *cobra.Command, path string) (*identity.File, error) {
	timeout, err := command.GetRetryTimeout(cmd)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	return identity.Lock(ctx, path)
}

// runWithPatient calls run with the patient of an identity file, who locks the file only to save a change.
func runWithPatient(cmd *cobra.Command, path string, run func(context.Context, *identity.Identity, *client.Patient) error) error {
	loaded, err := loadIdentity(cmd, path)
	if err != nil {
		return err
	}
	return command.RunAsPatient(cmd, func(ctx context.Context, exchange *client.Client) error {
		patient, err := loaded.NewPatient(exchange)
		if err != nil {
			return err
		}
		return run(ctx, loaded, patient)
	})
}

type receiptRecord struct {
	PatientID protocol.PatientID         `json:"patient_id"`
	Position  uint64                     `json:"position"`
	TimeMs    int64                      `json:"time_ms"`
	Ended     []display.MandateReference `json:"ended"`
}

func newReceiptRecord(patient protocol.PatientID, receipt *fedfencev1.Receipt) receiptRecord {
	return receiptRecord{PatientID: patient, Position: receipt.GetPosition(), TimeMs: receipt.GetTimeMs(), Ended: command.ConvertValues(receipt.GetEnded(), display.NewMandateReference)}
}
