package patient

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient/invitation"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newPatientInviteAllCommand() *cobra.Command {
	var keyColumn, outputPath string
	cmd := &cobra.Command{
		Use:   "invite-all CSV_FILE --id-column NAME",
		Short: "Issue a one-time code for each row of a CSV file (registrar)",
		Long: `Copy CSV_FILE with a patient ID, a one-time code and a link added to each row, for a
mail merge. No cell of the file is sent to the ledger, so keep the output: only it
says whose each patient ID is. Whoever uses a code first becomes that patient.

Running the command again adds only the rows that the output lacks. To renew codes, pass
the earlier output as CSV_FILE: patients keep their IDs, their earlier codes are
cancelled, and those who have enrolled get no code.`,
		Example: "  fedfence patient invite-all patients.csv --id-column mrn --portal-url https://consent.example.org",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			list, err := invitation.ReadList(arguments[0], keyColumn)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			summary, err := inviteList(cmd, list, outputPath)
			if err != nil {
				return err
			}
			return command.PrintResult(cmd, summary, func(writer io.Writer) {
				fmt.Fprintf(writer, "File:\t%s\nInvited:\t%d\nAlready enrolled:\t%d\nAlready in the file:\t%d\n",
					command.UserText(outputPath), summary.InvitedCount, summary.EnrolledCount, summary.EarlierCount)
				if list.IsRenewal {
					fmt.Fprintf(writer, "Earlier codes cancelled:\t%d (send every code in the file)\n", summary.CancelledCount)
				}
			})
		},
	}
	cmd.Flags().StringVar(&keyColumn, "id-column", "", "`name` of the column that differs for each patient, such as a record number (required)")
	_ = cmd.MarkFlagRequired("id-column") // The flag exists.
	cmd.Flags().StringVarP(&outputPath, "output", "o", "invitations.csv", "output `file`, which is continued if it exists")
	addInvitationFlags(cmd, "14d")
	return cmd
}

func inviteList(cmd *cobra.Command, list *invitation.List, outputPath string) (summary invitation.Summary, err error) {
	portalURL, err := getPortalURL(cmd)
	if err != nil {
		return summary, err
	}
	if _, err := command.CheckOutputFile(outputPath); err != nil {
		return summary, err
	}
	return command.FetchWithClient(cmd, pki.RoleRegistrar, func(ctx context.Context, exchange *client.Client) (invitation.Summary, error) {
		lifetime, err := fetchCodeLifetime(ctx, cmd, exchange)
		if err != nil {
			return summary, err
		}
		var progress command.StageProgress
		defer progress.FinishStage()
		return list.CompleteOutput(outputPath, newIssuer(ctx, exchange, lifetime, portalURL, list.IsRenewal), progress.StartStage("patients", list.CountRows()))
	})
}

func newIssuer(ctx context.Context, exchange *client.Client, lifetime time.Duration, portalURL string, isRenewal bool) invitation.Issuer {
	return func(patients []protocol.PatientID) ([]invitation.Invitation, error) {
		if isRenewal {
			// The ledger stores no code, so this call only validates the lifetime and the credential before the cancellation.
			probe, err := exchange.IssueEnrollmentCodes(ctx, patients[:1], lifetime)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", invitation.ErrBeforeCancellation, err)
			}
			if err := exchange.CancelInvitations(ctx, patients, probe.GetReadPosition()); err != nil {
				return nil, err
			}
		}
		issued, err := exchange.IssueEnrollmentCodes(ctx, patients, lifetime)
		expires := command.FormatTime(issued.GetExpiryMs())
		return command.ConvertValues(issued.GetCodes(), func(code string) invitation.Invitation {
			if code == "" {
				return invitation.Invitation{}
			}
			return invitation.Invitation{Code: code, Link: formatCodeLink(portalURL, code), Expires: expires}
		}), err
	}
}
