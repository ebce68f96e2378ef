package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/internal/studyfile"
)

type amendmentRecord struct {
	StudyID        uint32      `json:"study_id"`
	Terms          termsRecord `json:"terms"`
	CoveringCount  uint32      `json:"covering_count"`
	UncoveredCount uint32      `json:"uncovered_count"`
	Applied        bool        `json:"applied"`
}

func newStudyAmendCommand() *cobra.Command {
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "amend STUDY.yaml",
		Short: "Replace a study's terms",
		Long: `Replace the terms of the study that STUDY.yaml names with the file's terms.
The command first shows how many mandates would stop covering the study. Those
patients contribute again only after a new grant. An open round keeps its terms.`,
		Args: requireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error { return amendStudy(cmd, arguments[0], dryRun) },
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show the effect and change nothing")
	addYesFlag(cmd)
	return cmd
}

func amendStudy(cmd *cobra.Command, path string, dryRun bool) error {
	definition, err := studyfile.LoadRequest(path)
	if err != nil {
		return err
	}
	var request *fedfencev1.AmendTermsRequest
	var record amendmentRecord
	if err := runWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
		study, err := exchange.FindStudy(ctx, definition.GetName())
		if err != nil {
			return err
		}
		if request, err = buildAmendment(study, definition); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		record, err = sendAmendment(ctx, exchange, request)
		return err
	}); err != nil {
		return err
	}
	if dryRun {
		return printResult(cmd, record, record.printText)
	}
	printPreview(cmd, record.printText)
	if err := confirmAction(cmd, "Amend the terms?"); err != nil {
		return err
	}
	// The terms version in the request makes it fail if someone else amended the study meanwhile.
	request.DryRun = false
	return runWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
		record, err := sendAmendment(ctx, exchange, request)
		if err != nil {
			return err
		}
		return printResult(cmd, record, func(writer io.Writer) {
			fmt.Fprintf(writer, "Terms version %d applies from the next round.\n", record.Terms.Version)
		})
	})
}

// buildAmendment returns the dry run of the change from study to definition.
func buildAmendment(study *fedfencev1.Study, definition *fedfencev1.CreateStudyRequest) (*fedfencev1.AmendTermsRequest, error) {
	if study.GetTitle() != definition.GetTitle() || !proto.Equal(study.GetConfig(), definition.GetConfig()) {
		return nil, fmt.Errorf("only terms can be amended, but title, schedule, cohort_size, min_contributors, clip_norm, max_weight or the server optimizer differs from 'fedfence study show %s'", study.GetName())
	}
	terms := proto.CloneOf(definition.GetTerms())
	terms.Version = study.GetTerms().GetVersion()
	if proto.Equal(terms, study.GetTerms()) {
		return nil, fmt.Errorf("terms equal the study's current terms, version %d", terms.GetVersion())
	}
	terms.Version++
	return &fedfencev1.AmendTermsRequest{StudyId: study.GetId(), Terms: terms, DryRun: true}, nil
}

func sendAmendment(ctx context.Context, exchange *client.Client, request *fedfencev1.AmendTermsRequest) (amendmentRecord, error) {
	response, err := exchange.AmendTerms(ctx, request)
	return amendmentRecord{
		StudyID: request.GetStudyId(), Terms: newTermsRecord(request.GetTerms()), Applied: !request.GetDryRun(),
		CoveringCount: response.GetCoveringCount(), UncoveredCount: response.GetUncoveredCount(),
	}, err
}

func (a amendmentRecord) printText(writer io.Writer) {
	a.Terms.printText(writer)
	fmt.Fprintf(writer, "\nMandates that would stop covering the study: %d of %d.\n", a.UncoveredCount, a.CoveringCount)
}
