package coordinator

import (
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// roundNoise is the noise of one round, which is empty unless the round is private.
//
// All attempts of a coordinator add the same noise, and a successor draws its own. The
// ledger releases at most one candidate of a round, and which one depends on neither
// the noise nor the updates' values, so the round costs each contributor one charge.
type roundNoise struct {
	round, charge uint64
	seed          privacy.Seed
	values        []int64
}

// prepareNoise draws the noise of the study's last round, unless d has it. Called
// before the round closes, it keeps the sampling out of the publication's latency.
func (d *Driver) prepareNoise(study *fedfencev1.Study) error {
	round, format := study.GetLastRound().GetNumber(), tensor.NewRoundFormat(study)
	if d.noise.round == round && d.noise.charge == format.Charge {
		return nil
	}
	if d.discardNoise(); format.Charge == 0 {
		return nil
	}
	seed, err := d.config.Environment.DrawNoiseSeed(study)
	if err != nil {
		return localError{fmt.Errorf("draw noise seed: %w", err)}
	}
	d.noise = sampleRoundNoise(round, format, seed)
	return nil
}

func sampleRoundNoise(round uint64, format tensor.UpdateFormat, seed privacy.Seed) roundNoise {
	// The last value is for the count of useful updates.
	return roundNoise{round, format.Charge, seed, privacy.SampleNoise(seed, format.Charge, format.ParameterCount+1)}
}

func (d *Driver) discardNoise() {
	clear(d.noise.values)
	d.noise = roundNoise{}
}

// estimateContributors returns nil unless the round must hide its number of contributors.
// Like the sum, the count has the same noise in all attempts.
func (p *publication) estimateContributors() *fedfencev1.CountEstimate {
	if !p.round.GetEstimatesCount() {
		return nil
	}
	limits, config := p.round.GetTerms().GetPrivacy(), p.study.GetConfig()
	value, margin := privacy.EstimateCount(p.noise.seed, p.aggregate.manifest.GetCardinality(),
		limits.GetBudget()/limits.GetCharge(), config.GetMinContributorCount(), config.GetCohortSize())
	return &fedfencev1.CountEstimate{Value: value, Margin: margin}
}
