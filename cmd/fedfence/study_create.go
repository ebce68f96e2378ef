package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/internal/studyfile"
)

func newStudyCreateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "create STUDY.yaml",
		Short: "Create a study from its terms, schedule and initial model",
		Long: `Create a study from a file like this one. docs/cli.md lists all keys.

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
		Args: requireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			request, err := studyfile.LoadRequest(arguments[0])
			if err != nil {
				return err
			}
			return runWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
				study, err := exchange.CreateStudy(ctx, request)
				if err != nil {
					return err
				}
				record := newStudyRecord(study)
				return printResult(cmd, record, record.printText)
			})
		},
	}
}
