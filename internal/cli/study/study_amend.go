package study

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
)

type AmendmentRecord struct {
	StudyID                 uint32                 `json:"study_id"`
	Terms                   display.TermsRecord    `json:"terms"`
	Changes                 []display.ChangeRecord `json:"changes"`
	CoveringCount           uint32                 `json:"covering_count"`
	UncoveredCount          uint32                 `json:"uncovered_count"`
	EditorialUncoveredCount uint32                 `json:"editorial_uncovered_count"`
	Submitted               bool                   `json:"submitted"`
	// Applied is set once the terms are approved.
	Applied bool `json:"applied"`
}

func newStudyAmendCommand() *cobra.Command {
	var isDryRun, isEditorial bool
	cmd := &cobra.Command{
		Use:   "amend STUDY.yaml",
		Short: "Submit new terms for a study",
		Long: `Submit the terms, title and min_contributors in STUDY.yaml for review. Any other
change in the file is an error. The command first shows each change, and how many
mandates would stop covering the study. Those patients contribute again only after
a new grant. An open round keeps its terms.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return amendStudy(cmd, arguments[0], isDryRun, isEditorial)
		},
	}
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "show the effect and change nothing")
	addEditorialFlag(cmd, &isEditorial)
	command.AddYesFlag(cmd)
	return cmd
}

func amendStudy(cmd *cobra.Command, path string, isDryRun, isEditorial bool) error {
	if isEditorial && findLocalReviewer(cmd) == "" {
		return errors.New("--editorial needs the reviewer's credential in the cluster directory: omit it, and ask the reviewer for 'fedfence study approve --editorial'")
	}
	file, err := studyfile.LoadFile(path)
	if err != nil {
		return err
	}
	request := &fedfencev1.AmendTermsRequest{DryRun: true}
	record, err := command.FetchWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) (AmendmentRecord, error) {
		return previewAmendment(ctx, exchange, file, request)
	})
	if err != nil {
		return err
	}
	if isDryRun {
		return command.PrintResult(cmd, record, record.printText)
	}
	command.PrintPreview(cmd, record.printText)
	if err := command.ConfirmAction(cmd, "Amend the terms?"); err != nil {
		return err
	}
	// The terms version in the request makes it fail if other terms were approved meanwhile.
	request.DryRun = false
	study, err := command.FetchWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) (*fedfencev1.Study, error) {
		return record.sendRequest(ctx, exchange, request)
	})
	if err == nil {
		study, err = approveLocally(cmd, study, request.GetTerms(), isEditorial)
	}
	if err != nil {
		return err
	}
	record.Submitted, record.Applied = true, study.GetTerms().GetVersion() == record.Terms.Version
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		if record.Applied {
			fmt.Fprintf(writer, "Terms version %d applies from the next round.\n", record.Terms.Version)
		} else {
			fmt.Fprintf(writer, "Terms version %d awaits review.\n", record.Terms.Version)
		}
	})
}

// previewAmendment completes request, which is a dry run, from file and sends it.
func previewAmendment(ctx context.Context, exchange *client.Client, file *studyfile.File, request *fedfencev1.AmendTermsRequest) (record AmendmentRecord, err error) {
	study, err := exchange.FindStudy(ctx, file.GetStudyName())
	if err != nil {
		return record, err
	}
	initial, err := exchange.GetModel(ctx, study.GetId(), 0)
	if err != nil {
		return record, err
	}
	if request.Terms, err = file.BuildAmendment(study, initial.GetModel()); err != nil {
		return record, err
	}
	if !proto.Equal(request.Terms.GetPrivacy(), study.GetTerms().GetPrivacy()) {
		if err := checkUtility(ctx, exchange, request.Terms, study.GetConfig(), initial.GetModel()); err != nil {
			return record, err
		}
	}
	current, currentErr := display.ParseStudyTermsRecord(study)
	next, nextErr := display.ParseTermsRecord(request.Terms)
	if err := errors.Join(currentErr, nextErr); err != nil {
		return record, err
	}
	request.StudyId, record = study.GetId(), AmendmentRecord{StudyID: study.GetId(), Terms: next, Changes: display.ListChanges(current, next)}
	if len(record.Changes) == 0 && consent.IsPublic(study) {
		return record, fmt.Errorf("the file's terms equal the study's current terms, version %d", current.Version)
	}
	_, err = record.sendRequest(ctx, exchange, request)
	return record, err
}

// sendRequest takes the counts of mandates from the response.
func (a *AmendmentRecord) sendRequest(ctx context.Context, exchange *client.Client, request *fedfencev1.AmendTermsRequest) (*fedfencev1.Study, error) {
	response, err := exchange.AmendTerms(ctx, request)
	a.CoveringCount, a.UncoveredCount, a.EditorialUncoveredCount = response.GetCoveringCount(), response.GetUncoveredCount(), response.GetEditorialUncoveredCount()
	return response.GetStudy(), err
}

func (a *AmendmentRecord) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Changes in terms version %d:\n", a.Terms.Version)
	display.PrintChanges(writer, a.Changes)
	fmt.Fprintf(writer, "\nMandates that would stop covering the study: %d of %d.\n", a.UncoveredCount, a.CoveringCount)
	if a.EditorialUncoveredCount != a.UncoveredCount {
		fmt.Fprintf(writer, "If the reviewer marks the changes of text as editorial: %d.\n", a.EditorialUncoveredCount)
	}
}
