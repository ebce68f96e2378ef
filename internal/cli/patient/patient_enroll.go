package patient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const algorithmFlag = "algorithm"

type RegistrationRecord struct {
	receiptRecord
	KeyGeneration uint32           `json:"key_generation"`
	IdentityFile  command.UserText `json:"identity_file"`
	// RecoveryCode is empty if the ledger did not acknowledge one.
	RecoveryCode string `json:"recovery_code"`
}

func newPatientEnrollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enroll IDENTITY_FILE",
		Short: "Create a patient's keys and register them (registrar)",
		Long: `Create a patient ID, a patient key and a device key in a new IDENTITY_FILE, and
register the patient key. If the ledger does not answer, repeat the command.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			record, err := registerKey(cmd, arguments[0], nil)
			if err != nil {
				return err
			}
			return command.PrintResult(cmd, record, func(writer io.Writer) {
				fmt.Fprintf(writer, "Enrolled patient %s at position %d.\n%s holds the patient's keys. Keep it private, and back it up.\n",
					record.PatientID, record.Position, record.IdentityFile)
				printRecoveryCode(writer, record.RecoveryCode)
			})
		},
	}
	addAlgorithmFlag(cmd)
	return cmd
}

func addAlgorithmFlag(cmd *cobra.Command) {
	cmd.Flags().String(algorithmFlag, protocol.Ed25519.String(), "signature `algorithm` of the new keys: ed25519 or p256")
}

// registerKey enrolls a new patient, or rotates the key of rotatedPatient if
// that is set. The keys are on disk before the ledger hears of them, so a lost
// reply never loses a registered key.
func registerKey(cmd *cobra.Command, path string, rotatedPatient *protocol.PatientID) (record RegistrationRecord, err error) {
	algorithm, err := protocol.ParseAlgorithm(command.GetFlag(cmd, algorithmFlag))
	if err != nil {
		return record, err
	}
	err = command.RunWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) error {
		// The first check keeps a refused path free of a lock file. The second one counts.
		if _, err := prepareIdentity(exchange.Cluster(), path, algorithm, rotatedPatient); err != nil {
			return err
		}
		file, err := lockIdentityFile(cmd, path)
		if err != nil {
			return err
		}
		defer file.Unlock()
		created, err := prepareIdentity(exchange.Cluster(), path, algorithm, rotatedPatient)
		if err != nil {
			return err
		}
		if err := file.Save(created); err != nil {
			return err
		}
		receipt, err := sendRegistration(ctx, exchange, created)
		if err != nil {
			return fmt.Errorf("%w\nThe keys in %s are not confirmed as registered. Repeating this command uses them again", err, path)
		}
		record = RegistrationRecord{
			receiptRecord: newReceiptRecord(created.PatientID, receipt),
			KeyGeneration: created.State.KeyGeneration, IdentityFile: command.UserText(path),
		}
		return file.Save(created)
	})
	if err == nil {
		record.RecoveryCode = createFirstRecoveryCode(cmd, path)
	}
	return record, err
}

// prepareIdentity returns a new identity, or the one that an unfinished run of the same command left at path.
func prepareIdentity(cluster *protocol.Cluster, path string, algorithm protocol.Algorithm, rotatedPatient *protocol.PatientID) (*identity.Identity, error) {
	isRotation := rotatedPatient != nil
	existing, err := identity.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		created, err := identity.Generate(cluster.ID, protocol.NewID(), algorithm)
		if err == nil && isRotation {
			created.PatientID, created.ReplacesKey = *rotatedPatient, true
		}
		return created, err
	}
	if err != nil || existing.IsRegistered() || existing.ReplacesKey != isRotation || isRotation && existing.PatientID != *rotatedPatient {
		return nil, errors.Join(fmt.Errorf("%s exists, and is never overwritten: name a new file", path), err)
	}
	return existing, existing.BindCluster(cluster)
}

// sendRegistration sets the state of created once the ledger acknowledges its key.
func sendRegistration(ctx context.Context, exchange *client.Client, created *identity.Identity) (*fedfencev1.Receipt, error) {
	if !created.ReplacesKey {
		receipt, err := exchange.EnrollPatient(ctx, created.PatientID, created.PatientKey.PublicKey())
		if err == nil {
			created.State = client.PatientState{KeyGeneration: 1}
		}
		return receipt, err
	}
	response, err := exchange.RotatePatientKey(ctx, created.PatientID, created.PatientKey.PublicKey())
	if err == nil {
		created.State = client.PatientState{KeyGeneration: response.GetKeyGeneration(), AllStudiesPosition: response.GetReceipt().GetPosition()}
	}
	return response.GetReceipt(), err
}
