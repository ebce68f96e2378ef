package patient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

type GrantRecord struct {
	receiptRecord
	display.MandateReference
	Terms    display.TermsRecord `json:"terms"`
	ExpiryMs int64               `json:"expiry_ms"`
	Notice   string              `json:"notice"`
}

const defaultMandateDuration = 365 * 24 * time.Hour

// grantProposal is what the patient confirms.
type grantProposal struct {
	study    *fedfencev1.Study
	terms    display.TermsRecord
	expiryMs int64
	// decisionState is from before the command's first wait.
	decisionState client.PatientState
	isRestored    bool
}

func newPatientGrantCommand() *cobra.Command {
	var conflictPosition uint64
	cmd := &cobra.Command{
		Use:   "grant IDENTITY_FILE STUDY",
		Short: "Consent to a study's current terms",
		Long: `Show a study's terms and, once confirmed, sign a mandate with the hash of exactly
those terms. The mandate supersedes the patient's previous one for the study.`,
		Args: command.RequireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			proposal, err := fetchProposal(cmd, arguments[0], arguments[1])
			if err != nil {
				return err
			}
			command.PrintPreview(cmd, func(writer io.Writer) { proposal.printText(writer, display.GetLanguage(cmd)) })
			if err := command.ConfirmAction(cmd, "Grant consent on these terms?"); err != nil {
				return err
			}
			return grantMandate(cmd, arguments[0], proposal, conflictPosition)
		},
	}
	cmd.Flags().String(command.ExpiresFlag, "", "`time` at which the mandate ends: a date, an RFC 3339 time, or a duration such as 90d (default: that of the active mandate, or else 365d)")
	cmd.Flags().Uint64Var(&conflictPosition, "override", 0, "override the grant or revocation at this `position`, which a conflict error names")
	display.AddLanguageFlag(cmd)
	command.AddYesFlag(cmd)
	return cmd
}

func fetchProposal(cmd *cobra.Command, path, nameOrID string) (proposal grantProposal, err error) {
	err = RunWithSubject(cmd, []string{path}, func(ctx context.Context, subject AuditSubject) error {
		proposal.decisionState, proposal.isRestored = subject.patient.GetState(), len(subject.Exchange.Cluster().PreviousIDs) > 0
		now, err := command.FetchLedgerTime(ctx, subject.Exchange)
		if err != nil {
			return err
		}
		if proposal.study, err = subject.Exchange.FindStudy(ctx, nameOrID); err != nil {
			return err
		}
		if err := consent.CheckAcceptsGrants(proposal.study); err != nil {
			return fmt.Errorf("study %s takes no grants: %w", proposal.study.GetName(), err)
		}
		if proposal.terms, err = display.ParseStudyTermsRecord(proposal.study); err != nil {
			return err
		}
		proposal.expiryMs, err = selectExpiry(ctx, cmd, subject.patient, proposal.study, now)
		return err
	})
	return proposal, err
}

// selectExpiry does not let a signature of amended terms extend consent, unless the patient asks for that.
func selectExpiry(ctx context.Context, cmd *cobra.Command, patient *client.Patient, study *fedfencev1.Study, now time.Time) (expiryMs int64, err error) {
	if cmd.Flags().Changed(command.ExpiresFlag) {
		expiry, err := command.ParseTime(command.ExpiresFlag, command.GetFlag(cmd, command.ExpiresFlag), now)
		if err == nil && !expiry.After(now) {
			err = fmt.Errorf("--expires is %s, expected a time in the future (ledger time is %s)", command.FormatTime(expiry.UnixMilli()), command.FormatTime(now.UnixMilli()))
		}
		return expiry.UnixMilli(), err
	}
	return patient.FetchDefaultExpiry(ctx, study, now.Add(defaultMandateDuration).UnixMilli())
}

func (p grantProposal) printText(writer io.Writer, language string) {
	fmt.Fprintf(writer, "Study:\t%s\nResearcher:\t%s\nReview:\t%s\nConsent ends:\t%s\n",
		command.UserText(p.study.GetName()), command.UserText(p.study.GetOwner()), display.FormatReviewState(p.study.GetReviewState()), command.FormatTime(p.expiryMs))
	p.terms.PrintText(writer, language)
	if p.isRestored && consent.GetPrivacy(p.study.GetTerms()).IsPrivate() {
		fmt.Fprintf(writer, "\n%s\n", restoredBudgetNotice)
	}
	display.PrintBenchmarkNotice(writer, p.study.GetBenchmarkCluster())
	fmt.Fprintf(writer, "\nYou can revoke at any time. %s\n", display.RevocationNotice)
}

func grantMandate(cmd *cobra.Command, path string, proposal grantProposal, conflictPosition uint64) error {
	study, expiryMs := proposal.study, proposal.expiryMs
	return runWithPatient(cmd, path, func(ctx context.Context, opened *identity.Identity, patient *client.Patient) error {
		request := client.NewGrantRequest(study, expiryMs, opened.DeviceKey.PublicKey())
		request.DecisionState, request.OverridePosition = &proposal.decisionState, conflictPosition
		receipt, err := patient.Grant(ctx, request)
		if receipt == nil {
			return explainGrantFailure(err)
		}
		record := GrantRecord{
			receiptRecord: newReceiptRecord(opened.PatientID, receipt), MandateReference: display.NewMandateReference(receipt.GetGranted()),
			Terms: proposal.terms, ExpiryMs: expiryMs, Notice: display.RevocationNotice,
		}
		if expiryMs <= record.TimeMs {
			err = errors.Join(err, fmt.Errorf("the mandate has already expired, because ledger time is %s: grant again with a later --expires", command.FormatTime(record.TimeMs)))
		}
		return errors.Join(err, command.PrintResult(cmd, record, func(writer io.Writer) {
			fmt.Fprintf(writer, "Granted mandate %d for study %s at position %d, until %s.\n",
				record.MandateIndex, command.UserText(study.GetName()), record.Position, command.FormatTime(expiryMs))
		}))
	})
}

func explainGrantFailure(err error) error {
	if client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT) {
		position := client.GetRejection(err).GetCurrentPosition()
		if position == 0 {
			return errors.New("nothing was granted: the study was revoked after this command began")
		}
		return fmt.Errorf("nothing was granted: by position %d, the ledger has a grant or revocation that was not in this identity file when the command began\n"+
			"'fedfence patient audit' shows it. To grant anyway, add --override %d", position, position)
	}
	if client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_TERMS_CHANGED) {
		return errors.New("nothing was granted: the study's terms changed after they were shown. Repeat the command to read the new ones")
	}
	if _, ok := errors.AsType[*client.UnavailableError](err); ok {
		return fmt.Errorf("%w\nThe grant may or may not be saved. Repeat the command, or revoke", err)
	}
	return err
}
