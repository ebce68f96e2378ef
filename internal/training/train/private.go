package train

import (
	"cmp"
	"strconv"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// The defaults of a built-in model in a private study. journal/private-training.md derives them.
const (
	// PrivateClipNorm is the default clip norm.
	PrivateClipNorm   = 0.03
	privateHiddenSize = 16
	// clippedGradientNorm is the gradient norm from which updates are clipped. Noise grows with the
	// clip norm, so an update far below it wastes the patient's budget.
	clippedGradientNorm = 0.3
)

// AddPrivateDefaults returns d with the defaults of a private study: a small model, and one
// step on all rows of a device, at a rate that fits clipNorm.
func (d Definition) AddPrivateDefaults(clipNorm float64) Definition {
	if d.Architecture == "mlp" {
		d.HiddenSize = cmp.Or(d.HiddenSize, privateHiddenSize)
	}
	if d.BatchSize == 0 && d.EpochCount <= 1 {
		d.BatchSize, d.LearningRate = maxBatchSize, cmp.Or(d.LearningRate, float32(clipNorm/clippedGradientNorm))
	}
	return d
}

// NewPrivateFedAdam returns the default server optimizer of a private study. Its
// steps do not depend on clipNorm, and shrink as the share of noise in a round grows.
func (s *Spec) NewPrivateFedAdam(clipNorm float64, charge uint64, cohortSize uint32) *fedfencev1.FedAdam {
	maxLearningRate := 0.03
	if len(s.Classes) == 0 {
		maxLearningRate = 0.01
	}
	noiseRatio := privacy.Plan{Charge: charge, ParameterCount: s.countParameters(), CohortSize: cohortSize}.ComputeNoiseRatio()
	adam := tensor.NewFedAdam()
	adam.LearningRate, adam.Tau = roundSetting(min(maxLearningRate, 0.015/noiseRatio)), roundSetting(clipNorm/300)
	return adam
}

// roundSetting keeps two significant digits, because researchers read and copy the value.
func roundSetting(value float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 2, 64), 64)
	return rounded
}
