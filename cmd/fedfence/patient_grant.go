package main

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
	"github.com/vuong-health-commons/fedfence/protocol"
)

type grantRecord struct {
	receiptRecord
	mandateReference
	Terms    termsRecord `json:"terms"`
	ExpiryMs int64       `json:"expiry_ms"`
	Notice   string      `json:"notice"`
}

func newPatientGrantCommand() *cobra.Command {
	var expires string
	var conflictPosition uint64
	cmd := &cobra.Command{
		Use:   "grant IDENTITY_FILE STUDY",
		Short: "Consent to a study's current terms",
		Long: `Show a study's terms and, once confirmed, sign a mandate for exactly those terms.
The mandate supersedes the patient's previous one for the study.`,
		Args: requireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			now := time.Now()
			expiry, err := parseTime("expires", expires, now)
			if err != nil {
				return err
			}
			if !expiry.After(now) {
				return fmt.Errorf("--expires is %s, expected a time in the future", formatTime(expiry.UnixMilli()))
			}
			study, err := confirmTerms(cmd, arguments[0], arguments[1], expiry.UnixMilli())
			if err != nil {
				return err
			}
			return grantMandate(cmd, arguments[0], study, expiry.UnixMilli(), conflictPosition)
		},
	}
	cmd.Flags().StringVar(&expires, "expires", "365d", "`time` at which the mandate ends: a date, an RFC 3339 time, or a duration such as 90d")
	cmd.Flags().Uint64Var(&conflictPosition, "override", 0, "override the grant or revocation at this `position`, which a conflict error names")
	addYesFlag(cmd)
	return cmd
}

// confirmTerms returns the study as it was shown to the patient.
func confirmTerms(cmd *cobra.Command, path, nameOrID string, expiryMs int64) (study *fedfencev1.Study, err error) {
	if _, err := loadIdentity(cmd, path); err != nil {
		return nil, err
	}
	if err := runWithClient(cmd, noRole, func(ctx context.Context, exchange *client.Client) (err error) {
		study, err = exchange.FindStudy(ctx, nameOrID)
		return err
	}); err != nil {
		return nil, err
	}
	record := newStudyRecord(study)
	if study.GetState() == fedfencev1.StudyState_STUDY_STATE_CLOSED {
		return nil, fmt.Errorf("study %s is closed, and takes no grants", record.Name)
	}
	printPreview(cmd, func(writer io.Writer) {
		fmt.Fprintf(writer, "Study:\t%s (%s)\nResearcher:\t%s\nConsent ends:\t%s\n", record.Title, record.Name, record.Owner, formatTime(expiryMs))
		record.Terms.printText(writer)
		fmt.Fprintf(writer, "\nYou can revoke at any time. %s\n", revocationNotice)
	})
	return study, confirmAction(cmd, "Grant consent on these terms?")
}

func grantMandate(cmd *cobra.Command, path string, study *fedfencev1.Study, expiryMs int64, conflictPosition uint64) error {
	return runWithPatient(cmd, path, func(ctx context.Context, opened *identity.Identity, patient *client.Patient) error {
		if opened.StudyIDs == nil {
			opened.StudyIDs = map[string]uint32{}
		}
		opened.StudyIDs[study.GetName()] = study.GetId()
		request := client.GrantRequest{
			Study: study.GetId(), Scope: client.GetStudyScope(study), ExpiryMs: expiryMs,
			DeviceKeys: []protocol.PublicKey{opened.DeviceKey.PublicKey()},
		}
		receipt, err := patient.Grant(ctx, request)
		// Only the ledger's own position enters the identity file, never a mistyped one.
		if conflictPosition > 0 && client.GetRejection(err).GetCurrentPosition() == conflictPosition {
			patient.AcceptConflict(study.GetId(), conflictPosition)
			receipt, err = patient.Grant(ctx, request)
		}
		if receipt == nil {
			return explainGrantFailure(err)
		}
		record := grantRecord{
			receiptRecord: newReceiptRecord(opened.PatientID, receipt), mandateReference: newMandateReference(receipt.GetGranted()),
			Terms: newTermsRecord(study.GetTerms()), ExpiryMs: expiryMs, Notice: revocationNotice,
		}
		if expiryMs <= record.TimeMs {
			err = errors.Join(err, fmt.Errorf("the mandate has already expired, because ledger time is %s: correct this machine's clock", formatTime(record.TimeMs)))
		}
		return errors.Join(err, printResult(cmd, record, func(writer io.Writer) {
			fmt.Fprintf(writer, "Granted mandate %d for study %s at position %d, until %s.\n",
				record.MandateIndex, userText(study.GetName()), record.Position, formatTime(expiryMs))
		}))
	})
}

func explainGrantFailure(err error) error {
	if client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT) {
		position := client.GetRejection(err).GetCurrentPosition()
		return fmt.Errorf("nothing was granted: the ledger has a grant or revocation at position %d that did not come from this identity file\n"+
			"'fedfence patient audit' shows it. To grant anyway, add --override %d", position, position)
	}
	if _, ok := errors.AsType[*client.UnavailableError](err); ok {
		return fmt.Errorf("%w\nThe grant may or may not be saved. Repeat the command, or revoke", err)
	}
	return err
}
