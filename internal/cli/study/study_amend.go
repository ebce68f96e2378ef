package study

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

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
	// CountsWithheld means that the three counts are 0, because they would reveal which patients contribute.
	CountsWithheld bool `json:"counts_withheld"`
	Submitted      bool `json:"submitted"`
	// Applied is set once the amendment is approved.
	Applied bool `json:"applied"`
	// Notices name keys that are ignored, and effects that Changes do not show.
	Notices []string `json:"notices,omitempty"`

	// requiresSignature follows from the terms, so it is never withheld. JSON output has it in the kinds of Changes.
	// requiresSignatureIfEditorial is the same for an approval that marks the changes of text as editorial.
	requiresSignature, requiresSignatureIfEditorial bool
}

func newStudyAmendCommand() *cobra.Command {
	var isDryRun, isEditorial bool
	cmd := &cobra.Command{
		Use:   "amend STUDY.yaml",
		Short: "Submit new terms or a new configuration for a study",
		Long: `Submit the changes in STUDY.yaml for review. The command first shows each change, whether
patients must sign again, and without privacy how many mandates would stop covering
the study. A change of the schedule, cohort size, learning rates, clip norm or
compensation budget ends no mandate. An open round keeps its terms and configuration.
The model, the kind of server optimizer and whether the study is private cannot change.`,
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
		return errors.New("--editorial needs the reviewer's credential in the directory of a loopback cluster: " +
			"omit it, and ask the reviewer for 'fedfence study approve --editorial'")
	}
	file, err := studyfile.LoadFile(path)
	if err != nil {
		return err
	}
	var record AmendmentRecord
	request, err := command.FetchWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) (*fedfencev1.AmendTermsRequest, error) {
		return record.previewAmendment(ctx, exchange, file)
	})
	if err != nil {
		return err
	}
	if isDryRun {
		return command.PrintResult(cmd, record, record.printText)
	}
	command.PrintPreview(cmd, record.printText)
	if err := command.ConfirmAction(cmd, "Amend the study?"); err != nil {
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
	record.Submitted, record.Applied = true, study.GetPendingTerms() == nil && study.GetPendingConfig() == nil
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		subject := "The configuration"
		if request.GetTerms() != nil {
			subject = fmt.Sprint("Terms version ", record.Terms.Version)
		}
		switch {
		case len(record.Changes) == 0 && request.GetTerms() == nil:
			fmt.Fprintln(writer, "The earlier amendment is withdrawn: one without changes replaces it.")
		case record.Applied:
			fmt.Fprintln(writer, subject, "applies from the next round.")
		default:
			fmt.Fprintln(writer, subject, "awaits review.")
		}
	})
}

// previewAmendment fills the record from a dry run of the amendment in file, and returns that request.
func (a *AmendmentRecord) previewAmendment(ctx context.Context, exchange *client.Client, file *studyfile.File) (*fedfencev1.AmendTermsRequest, error) {
	study, err := exchange.FindStudy(ctx, file.GetStudyName())
	if err != nil {
		return nil, err
	}
	initial, err := exchange.GetModel(ctx, study.GetId(), 0)
	if err != nil {
		return nil, err
	}
	request, err := file.BuildAmendment(study, initial.GetModel())
	if err != nil {
		return nil, err
	}
	hasSmallerCohort := request.GetConfig().GetCohortSize() < consent.GetApprovedConfig(study).GetCohortSize()
	if hasSmallerCohort || !proto.Equal(request.GetTerms().GetPrivacy(), study.GetTerms().GetPrivacy()) {
		if err := checkUtility(ctx, exchange, request.GetTerms(), request.GetConfig(), initial.GetModel()); err != nil {
			return nil, err
		}
	}
	notices, err := forecastEvaluationBudget(ctx, exchange, study, request)
	if err != nil {
		return nil, err
	}
	if clipNorm := request.GetConfig().GetClipNorm(); clipNorm != file.GetClipNorm() {
		notices = append(notices, fmt.Sprintf("clip_norm stays %g, and the file's %g is ignored, because target_clipped_share adapts it. "+
			"To set it, amend without target_clipped_share first.", clipNorm, file.GetClipNorm()))
	}
	if hasPendingChanges(study) {
		notices = append(notices, "This withdraws the amendment that awaits review.")
	}
	if err := a.extractChanges(study, request); err != nil {
		return nil, errors.New(strings.Join(append([]string{err.Error()}, notices...), ". "))
	}
	a.Notices, request.DryRun = notices, true
	_, err = a.sendRequest(ctx, exchange, request)
	return request, err
}

// forecastEvaluationBudget applies forecastVersionLimit to an amendment under which training needs more of the patients' budgets.
func forecastEvaluationBudget(ctx context.Context, exchange *client.Client, study *fedfencev1.Study, request *fedfencev1.AmendTermsRequest) ([]string, error) {
	config, approved := request.GetConfig(), consent.GetApprovedConfig(study)
	hasSameSupply := proto.Equal(request.GetTerms().GetPrivacy(), study.GetTerms().GetPrivacy()) &&
		consent.RevealsEligibility(request.GetTerms()) == consent.RevealsEligibility(study.GetTerms())
	if approved.GetVersionLimit() == 0 || hasSameSupply && config.GetVersionLimit() <= approved.GetVersionLimit() && config.GetCohortSize() <= approved.GetCohortSize() {
		return nil, nil
	}
	progress, err := exchange.GetRoundProgress(ctx, study.GetId())
	patientCount := progress.GetMandates().GetCovering()
	if study.GetCountsWithheld() {
		patientCount = progress.GetMandates().GetTotal()
	}
	if notice := forecastVersionLimit(request.GetTerms(), config, patientCount); notice != "" {
		return []string{notice}, err
	}
	return nil, err
}

// hasPendingChanges reports whether an approval would change a study that is in effect.
func hasPendingChanges(study *fedfencev1.Study) bool {
	return consent.IsPublic(study) && (study.GetPendingTerms() != nil || len(listAmendedKeys(study, nil, study.GetPendingConfig())) > 0)
}

// extractChanges lists the changes of request, and removes its terms or its configuration if they have none.
func (a *AmendmentRecord) extractChanges(study *fedfencev1.Study, request *fedfencev1.AmendTermsRequest) error {
	current, currentErr := display.ParseStudyTermsRecord(study)
	next, nextErr := display.ParseTermsRecord(request.GetTerms())
	if err := errors.Join(currentErr, nextErr); err != nil {
		return err
	}
	termsChanges, configChanges := display.ListChanges(current, next), listAmendedKeys(study, request.GetTerms(), request.GetConfig())
	*a = AmendmentRecord{StudyID: study.GetId(), Terms: next, Changes: append(termsChanges, configChanges...)}
	if consent.IsPublic(study) {
		a.requiresSignature, a.requiresSignatureIfEditorial = display.RequiresSignature(current, next, false), display.RequiresSignature(current, next, true)
	}
	if len(termsChanges) == 0 && consent.IsPublic(study) {
		a.Terms, request.Terms = current, nil
	}
	// A request with only the approved configuration replaces the pending changes.
	if len(configChanges) == 0 && (request.GetTerms() != nil || !hasPendingChanges(study)) {
		request.Config = nil
	}
	if request.GetTerms() == nil && request.GetConfig() == nil {
		return fmt.Errorf("the file's terms equal the study's current terms, version %d, and its configuration is unchanged", current.Version)
	}
	return nil
}

// sendRequest takes the counts of mandates from the response.
func (a *AmendmentRecord) sendRequest(ctx context.Context, exchange *client.Client, request *fedfencev1.AmendTermsRequest) (*fedfencev1.Study, error) {
	response, err := exchange.AmendTerms(ctx, request)
	a.CoveringCount, a.UncoveredCount, a.EditorialUncoveredCount = response.GetCoveringCount(), response.GetUncoveredCount(), response.GetEditorialUncoveredCount()
	a.CountsWithheld = response.GetStudy().GetCountsWithheld()
	return response.GetStudy(), err
}

func (a *AmendmentRecord) printText(writer io.Writer) {
	fmt.Fprintln(writer, "Changes:")
	display.PrintChanges(writer, a.Changes)
	for _, notice := range a.Notices {
		fmt.Fprintf(writer, "\n%s\n", notice)
	}
	switch {
	case a.requiresSignatureIfEditorial:
		fmt.Fprintln(writer, "\nEvery patient must sign again before contributing.")
	case a.requiresSignature:
		fmt.Fprintln(writer, "\nEvery patient must sign again before contributing, unless the reviewer approves with --editorial.")
	default:
		fmt.Fprintln(writer, "\nThis amendment requires no new signatures.")
	}
	if a.CountsWithheld {
		fmt.Fprintf(writer, "\n%s\n", withheldCountsNotice)
		return
	}
	fmt.Fprintf(writer, "\nMandates that would stop covering the study: %d of %d.\n", a.UncoveredCount, a.CoveringCount)
	if a.EditorialUncoveredCount != a.UncoveredCount {
		fmt.Fprintf(writer, "If the reviewer marks the changes of text as editorial: %d.\n", a.EditorialUncoveredCount)
	}
}
