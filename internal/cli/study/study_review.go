package study

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

const termsHashFlag = "terms-hash"

func newStudyApproveCommand() *cobra.Command {
	review := &fedfencev1.Review{Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE}
	cmd := newReviewCommand("approve", "Put a study's pending terms and configuration into effect (reviewer)", review, "Approve these terms?")
	cmd.Long = `Show the terms of a new study or of an amendment, in every language, with the compensation
budget and each change of the configuration, and approve exactly those.
Patients keep contributing only if an amendment narrows the terms. A change of text needs their
signature again, unless --editorial states that it does not change the meaning.`
	addEditorialFlag(cmd, &review.Editorial)
	return cmd
}

func newStudyRejectCommand() *cobra.Command {
	return newReviewCommand("reject", "Discard a study's pending terms (reviewer)",
		&fedfencev1.Review{Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_REJECT}, "Reject these terms?")
}

func newStudySuspendCommand() *cobra.Command {
	return newReviewCommand("suspend", "Abort a study's open round, and stop its rounds and grants (reviewer)",
		&fedfencev1.Review{Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND}, "")
}

func newStudyReinstateCommand() *cobra.Command {
	return newReviewCommand("reinstate", "End a study's suspension (reviewer)",
		&fedfencev1.Review{Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE}, "")
}

func addEditorialFlag(cmd *cobra.Command, isEditorial *bool) {
	cmd.Flags().BoolVar(isEditorial, "editorial", false, "as the reviewer, mark the changes of text as editorial, so that patients need not sign again")
}

// newReviewCommand returns a command that sends review. A decision about pending terms has a question, which confirms them.
func newReviewCommand(name, short string, review *fedfencev1.Review, question string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name + " STUDY",
		Short: short,
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			study, err := command.FetchWithClient(cmd, pki.RoleReviewer, func(ctx context.Context, reviewer *client.Client) (*fedfencev1.Study, error) {
				return reviewer.FindStudy(ctx, arguments[0])
			})
			if err == nil && question != "" {
				pending := client.NewApproval(study)
				review.TermsHash, review.Config, err = pending.GetTermsHash(), pending.GetConfig(), confirmPendingAmendment(cmd, study, question)
			}
			if err != nil {
				return err
			}
			review.StudyId = study.GetId()
			return command.RunWithClient(cmd, pki.RoleReviewer, func(ctx context.Context, reviewer *client.Client) error {
				if study, err = reviewer.ReviewStudy(ctx, review); err != nil {
					return err
				}
				return printStudy(cmd, study, func(writer io.Writer, record StudyRecord) {
					fmt.Fprintf(writer, "Recorded the decision to %s. Study %s is %s, with terms version %d.\n", name, record.Name, record.ReviewState, record.Terms.Version)
				})
			})
		},
	}
	cmd.Flags().StringVar(&review.Comment, "comment", "", "`text` for the study's owner and the auditors")
	command.AddCredentialFlag(cmd, pki.RoleReviewer)
	command.AddYesFlag(cmd)
	if question != "" {
		cmd.Flags().String(termsHashFlag, "", "fail unless what awaits review has this `hash`, from an earlier reading")
	}
	return cmd
}

func confirmPendingAmendment(cmd *cobra.Command, study *fedfencev1.Study, question string) error {
	record, err := parseStudyRecord(study)
	if err != nil {
		return err
	}
	if record.PendingHash == "" {
		return fmt.Errorf("study %s has no pending terms: its owner submits them with 'fedfence study amend'", record.Name)
	}
	if expected := command.GetFlag(cmd, termsHashFlag); cmd.Flags().Changed(termsHashFlag) && !strings.EqualFold(expected, record.PendingHash) {
		return fmt.Errorf("the pending terms have the hash %s, but --%s is %q", record.PendingHash, termsHashFlag, expected)
	}
	command.PrintPreview(cmd, func(writer io.Writer) {
		record.printSettings(writer)
		record.printPendingAmendment(writer)
	})
	return command.ConfirmAction(cmd, question)
}

// findLocalCredential returns the path of a role's credential in the cluster directory, or "" if there is none.
func findLocalCredential(cmd *cobra.Command, role pki.Role) string {
	path := provision.GetCredentialPath(command.GetClusterDirectory(cmd), role)
	if _, err := os.Stat(path); err != nil {
		return ""
	}
	return path
}

// findLocalReviewer returns the path of the reviewer's credential in the directory of a loopback cluster, which has no
// real patients. It returns "" for any other cluster, in which a person must review each study.
func findLocalReviewer(cmd *cobra.Command) string {
	if description, err := command.LoadCluster(cmd); err != nil || !command.IsLoopbackCluster(description) {
		return ""
	}
	return findLocalCredential(cmd, pki.RoleReviewer)
}

// approveLocally approves the submitted terms of study if findLocalReviewer returns a credential.
// It says on standard error whether it did, and returns the study's state afterwards.
func approveLocally(cmd *cobra.Command, study *fedfencev1.Study, submitted *fedfencev1.Terms, isEditorial bool) (*fedfencev1.Study, error) {
	path, pendingNotice := findLocalReviewer(cmd), fmt.Sprintf("The terms take effect once a reviewer runs 'fedfence study approve %s'", study.GetName())
	if path == "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "Submitted for review. %s.\n", pendingNotice)
		return study, nil
	}
	if err := command.RunWithCredential(cmd, path, func(ctx context.Context, reviewer *client.Client) (err error) {
		study, err = reviewer.ReviewStudy(ctx, &fedfencev1.Review{
			StudyId: study.GetId(), Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, TermsHash: submitted.GetHash(), Editorial: isEditorial,
			Config: study.GetPendingConfig(),
		})
		return err
	}); err != nil {
		return nil, fmt.Errorf("submitted for review, but the approval with %s failed: %w\n%s", path, err, pendingNotice)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Approved at once, because the cluster directory holds the reviewer's credential, %s.\n", command.UserText(path))
	return study, nil
}
