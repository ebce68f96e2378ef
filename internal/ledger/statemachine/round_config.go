package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// addConfigDefaults returns a copy of config in which no field selects a default.
func addConfigDefaults(config *fedfencev1.RoundConfig) *fedfencev1.RoundConfig {
	complete := &fedfencev1.RoundConfig{MinContributorCount: protocol.DefaultMinContributorCount, MaxWeight: defaultMaxWeight}
	proto.Merge(complete, config)
	return complete
}

func validateRoundConfig(config *fedfencev1.RoundConfig) error {
	switch {
	case config.DurationMs == 0:
		return errors.New("duration_ms is 0, expected a positive round duration")
	case config.CohortSize < config.MinContributorCount || config.CohortSize > consent.MaxBitmapCardinality:
		return fmt.Errorf("cohort_size is %d, expected min_contributor_count (%d) to %d",
			config.CohortSize, config.MinContributorCount, consent.MaxBitmapCardinality)
	case !(config.ClipNorm > 0 && config.ClipNorm <= math.MaxFloat32):
		return fmt.Errorf("clip_norm is %g, expected a positive value within the range of float32", config.ClipNorm)
	case config.MaxWeight > maxUpdateWeight:
		return fmt.Errorf("max_weight is %d, above the limit of %d", config.MaxWeight, maxUpdateWeight)
	case !(config.DeviceLearningRate >= 0 && config.DeviceLearningRate <= math.MaxFloat32):
		return fmt.Errorf("device_learning_rate is %g, expected 0 or a positive value within the range of float32", config.DeviceLearningRate)
	case config.CompensationBudget > consent.MaxCompensationBudget:
		return fmt.Errorf("compensation_budget is %d, above the limit of %d", config.CompensationBudget, consent.MaxCompensationBudget)
	}
	return tensor.ValidateFedAdam(config.FedAdam)
}

// validateBudget requires the compensation budget to pay at least one round.
func validateBudget(config *fedfencev1.RoundConfig, terms *fedfencev1.Terms) error {
	budget, cost := cmp.Or(config.CompensationBudget, consent.DefaultCompensationBudget), consent.ComputeMaxRoundCost(config, terms)
	if cost > budget {
		return fmt.Errorf("compensation_budget is %d minor units of %s, but one round of up to %d updates at %d each costs %d: "+
			"lower the compensation, or ask the reviewer for a higher compensation_budget",
			budget, terms.Scope.Currency, consent.GetMaxContributorCount(config), terms.Scope.Compensation, cost)
	}
	return nil
}

// activateConfig puts the approved configuration and contributor count into effect, unless an open round still needs its own.
func activateConfig(study *fedfencev1.Study) {
	if study.LastRound.GetState() != roundOpen {
		study.Config, study.NextConfig = consent.GetApprovedConfig(study), nil
		study.Config.MinContributorCount = cmp.Or(study.Terms.MinContributorCount, study.Config.MinContributorCount)
	}
}

// payContributors adds the compensation of contributorCount updates under terms to the study's total.
func (t *transaction) payContributors(study *fedfencev1.Study, terms *fedfencev1.Terms, contributorCount uint32) {
	amount := uint64(contributorCount) * terms.GetScope().GetCompensation()
	if amount == 0 || t.ClusterVersion < signedTermsVersion {
		return
	}
	if study.CompensationPaid == nil {
		study.CompensationPaid = make(map[string]uint64)
	}
	if study.LastRound.GetEstimatesCount() {
		reserved := consent.ComputeReservedCompensation(study)
		reserved[terms.Scope.Currency] += max(amount, consent.ComputeMaxRoundCost(study.Config, terms))
		study.CompensationReserved = reserved
	}
	// Only a study without a budget can reach the bound.
	study.CompensationPaid[terms.Scope.Currency] = min(consent.GetCompensationPaid(study, terms)+amount, math.MaxInt64)
}
