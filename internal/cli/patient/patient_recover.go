package patient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newPatientRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover NEW_IDENTITY_FILE [RECOVERY_CODE]",
		Short: "Create an identity file from a recovery code",
		Long: `Create an identity file from a recovery code, without the registrar. No mandate ends.
The file can audit, revoke and grant. It has a new device key, which trains only under
new grants. Without RECOVERY_CODE, the code is the first line of the standard input,
which keeps it out of the shell's history.`,
		Args: command.RequireArguments(1, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			path := arguments[0]
			if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(fmt.Errorf("%s exists, and is never overwritten: name a new file", path), err)
			}
			code, err := readRecoveryCode(cmd, arguments[1:])
			if err != nil {
				return err
			}
			if err := command.RunAsPatient(cmd, func(ctx context.Context, exchange *client.Client) error {
				return recoverIdentity(ctx, cmd, exchange, code, path)
			}); err != nil {
				return err
			}
			record := map[string]any{"patient_id": code.Patient, "key_generation": code.KeyGeneration, "identity_file": path}
			return command.PrintResult(cmd, record, func(writer io.Writer) {
				fmt.Fprintf(writer, "Recovered patient %s. All mandates are unchanged. To end them:\n  fedfence patient revoke %s --all\n",
					code.Patient, command.QuoteArgument(path))
			})
		},
	}
}

func readRecoveryCode(cmd *cobra.Command, arguments []string) (protocol.RecoveryCode, error) {
	if len(arguments) > 0 {
		// In the file that the portal saves, an explanation follows the code.
		text, _, _ := strings.Cut(arguments[0], "\n\n")
		return protocol.ParseRecoveryCode(text)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Enter the recovery code:")
	lines := bufio.NewScanner(cmd.InOrStdin())
	lines.Scan()
	code, err := protocol.ParseRecoveryCode(lines.Text())
	return code, errors.Join(err, lines.Err())
}

func recoverIdentity(ctx context.Context, cmd *cobra.Command, exchange *client.Client, code protocol.RecoveryCode, path string) error {
	recovered, err := identity.Recover(ctx, exchange, code)
	switch {
	case client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION):
		return fmt.Errorf("recovery code was cancelled when the registrar replaced the patient's key: %w", err)
	case client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE):
		return fmt.Errorf("recovery code is of another cluster, or is newer than the backup that was restored: %w", err)
	case err != nil:
		return err
	}
	file, err := lockIdentityFile(cmd, path)
	if err != nil {
		return err
	}
	defer file.Unlock()
	return file.Save(recovered)
}
