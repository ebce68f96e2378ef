package study

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// loadStudy reads the study's model and the data files, and sets the number of devices if it is unset.
func (f *fleetFlags) loadStudy(cmd *cobra.Command) (study fleet.Study, err error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), fleetSetupTimeout)
	defer cancel()
	study.VersionCount, study.AwaitsQueries = f.versionCount, f.awaitsQueries
	described, err := f.config.Reader.DescribeStudy(ctx, f.study)
	if err != nil {
		return study, err
	}
	study.Study = described.GetStudy()
	if err := f.checkOpensRounds(described); err != nil {
		return study, fmt.Errorf("study %s opens no rounds: %w", study.GetName(), err)
	}
	model, err := fleet.ReadModel(ctx, f.config.Reader, study.Study, 0)
	if err != nil {
		return study, err
	}
	if study.Spec, err = train.ParseSpec(model); err != nil {
		return study, fmt.Errorf("simulated devices cannot train study %s: %w", study.GetName(), err)
	}
	if err := study.CheckTerms(); err != nil {
		return study, err
	}
	terms, err := client.ParseStudyTerms(study.Study)
	if err != nil {
		return study, err
	}
	study.Spec = study.Spec.WithDeclarations(terms.Columns)
	cmd.Printf("Model: %s.\n", study.Spec.DescribeTask())
	if f.testDataPath != "" {
		table, err := study.Spec.LoadFile(f.testDataPath, terms.Criteria...)
		if err != nil {
			return study, err
		}
		study.Evaluator = study.Spec.NewEvaluator(table)
	}
	study.ReadTable, err = f.loadData(cmd, study, terms.Criteria)
	return study, err
}

func (f *fleetFlags) checkOpensRounds(described *fedfencev1.GetStudyResponse) error {
	switch err := consent.CheckOpensRounds(described.GetStudy(), described.GetCluster().GetTimeMs()); {
	case errors.Is(err, consent.ErrPrivacyBudgets): // The fleet's grants resume the study.
	case errors.Is(err, consent.ErrCompensationBudget) && !fleet.CanPayQuery(described.GetStudy()):
		return err
	case !errors.Is(err, consent.ErrStudyPaused) && !errors.Is(err, consent.ErrVersionLimit) && !errors.Is(err, consent.ErrCompensationBudget):
		return err
	case !f.awaitsQueries:
		return fmt.Errorf("%w (--wait waits for a round)", err)
	}
	return nil
}

func (f *fleetFlags) loadData(cmd *cobra.Command, study fleet.Study, criteria []protocol.Criterion) (func(deviceIndex int) *train.Table, error) {
	switch {
	case f.dataPath == "" && (study.Spec.Preset != train.PresetBeats || len(criteria) > 0):
		return nil, fmt.Errorf("--data is required, because study %s has eligibility criteria, or its model does not read ECG beats", study.GetName())
	case f.dataPath == "":
		cmd.Println("Data: synthetic ECG beats (--data takes real ones).")
		f.deviceCount = cmp.Or(f.deviceCount, 2*int(study.GetConfig().GetCohortSize()))
		return fleet.GenerateBeats(f.config.Seed), nil
	}
	_, readTable, err := f.loadTables(cmd.OutOrStderr(), study.Spec, study.GetConfig(), criteria)
	return readTable, err
}
