package study

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
)

func newStudyCreateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "create STUDY.yaml",
		Short: "Create a study from its terms, schedule and initial model",
		Long: `Create a study from a file like this one. docs/reference/study-files.md lists all keys.
The study is private by default, and patients see it once a reviewer approves it.

  name: rare-arrhythmia
  title: Detecting rare arrhythmias
  terms:
    purpose: arrhythmia_research
    fields: [beat_labels, ecg_waveform, rr_intervals]
    compensation: 5          # minor units per included update
    currency: USD
    description: Your device trains a heartbeat classifier on your ECG.
  schedule:
    round_duration: 30s
  cohort_size: 200
  clip_norm: 1.0
  model:
    file: initial.safetensors`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error { return createStudy(cmd, arguments[0]) },
	}
}

func createStudy(cmd *cobra.Command, path string) error {
	file, err := studyfile.LoadFile(path)
	if err != nil {
		return err
	}
	request, err := file.BuildCreateRequest()
	if err != nil {
		return err
	}
	forecast, err := forecastEvaluation(request)
	if err != nil {
		return err
	}
	study, err := command.FetchWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) (*fedfencev1.Study, error) {
		if err := checkUtility(ctx, exchange, request.GetTerms(), request.GetConfig(), request.GetInitialModel()); err != nil {
			return nil, err
		}
		info, err := exchange.GetClusterInfo(ctx)
		if err == nil && info.GetClusterVersion() < statemachine.ArchiveClusterVersion {
			err = file.ConvertToClusterVersion3(request)
		}
		if err != nil {
			return nil, err
		}
		return exchange.CreateStudy(ctx, request)
	})
	if err == nil {
		study, err = approveLocally(cmd, study, request.GetTerms(), false)
	}
	if err != nil {
		return err
	}
	return printStudy(cmd, study, func(writer io.Writer, record StudyRecord) {
		record.printText(writer, display.GetLanguage(cmd))
		printForecast(writer, study, forecast)
	})
}

// checkUtility is studyfile.CheckUtility, from which a benchmark cluster is exempt.
func checkUtility(ctx context.Context, exchange *client.Client, terms *fedfencev1.Terms, config *fedfencev1.RoundConfig, initialModel []byte) error {
	utilityErr := studyfile.CheckUtility(terms, config, initialModel)
	if utilityErr == nil {
		return nil
	}
	if info, err := exchange.GetClusterInfo(ctx); !info.GetBenchmark() {
		return errors.Join(utilityErr, err)
	}
	return nil
}
