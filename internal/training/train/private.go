package train

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// The defaults of a built-in model in a private study. journal/decisions/private-defaults.md and journal/decisions/rare-outcomes.md derive them.
const (
	// PrivateClipNorm is the default clip norm. The other defaults train equally at any value.
	PrivateClipNorm   = 0.03
	privateHiddenSize = 16
	// normalizedBatchSize bounds the memory of a graph with batch_norm, whose pass holds a whole batch.
	normalizedBatchSize = 256
	// unclippedGradientBound, in input norms, is a classifier's largest gradient of √2,
	// with room for the clipping indicator and for a clip norm that adapts downward.
	unclippedGradientBound = 1.65
	// beatGradientBound clips nearly every update of PresetBeats. That finds more of the
	// rare classes of beats, which are on few devices, at the cost of calibration.
	beatGradientBound = 0.3
	// minBeatDecayVersions keeps most of the rate for the first versions of a long study of PresetBeats.
	// Without decay, its F1 drifts with the noise. See journal/bugs/long-private-run-loses-accuracy.md.
	minBeatDecayVersions = 100
	// minUnclippedSignalLevel is that of a cohort of about 330. Unclipped updates are short, so they do not converge at the rate of a lower level.
	// With more than maxFullRateInputCount inputs, including the intercept, that minimum falls, because each adds noise.
	minUnclippedSignalLevel, maxFullRateInputCount = 3, 6
	// minRareOutcomeSignalLevel is that of a cohort of about 2,500. Above it, a linear classifier's rate grows twice
	// as fast, because such a cohort resolves rare outcomes, whose slopes converge slowly.
	minRareOutcomeSignalLevel = 5
	// maxQuietLogitNoise is the largest PrivatePlan.computeLogitNoise at which the signal level gives unbiased coefficients.
	// Above it, the level is at most maxLogitLevelGain over the input norm, because noise would saturate the predictions and inflate the coefficients.
	// journal/bugs/private-coefficients-too-extreme.md derives both.
	maxQuietLogitNoise, maxLogitLevelGain = 0.05, 9
	// One in unitsPerActiveUnit hidden units starts with a bias of 1. Those units
	// reach the intercept of a rare outcome, which the others would imitate with random functions of the inputs.
	unitsPerActiveUnit = 4
)

// smallWeightFactors scale the initial weights of the hidden and the output layer. A private study has too few versions to unlearn larger ones.
var smallWeightFactors = [...]float64{0.2, 0.3}

// AddPrivateDefaults returns d with a small model, with one step on all rows of a device, and with HidesSampleRows.
func (d Definition) AddPrivateDefaults() Definition {
	d.HidesSampleRows = true
	if d.Architecture == "mlp" {
		d.HiddenSize, d.HasSmallInitialWeights = cmp.Or(d.HiddenSize, privateHiddenSize), d.Preset == ""
	}
	if d.BatchSize == 0 && d.EpochCount <= 1 && d.hasBatchNorm() {
		d.BatchSize = normalizedBatchSize
	} else if d.BatchSize == 0 && d.EpochCount <= 1 {
		d.BatchSize = maxBatchSize
	}
	return d
}

// PrivatePlan chooses the settings that depend on a study's noise.
type PrivatePlan struct {
	Spec       *Spec
	ClipNorm   float64
	Charge     uint64
	CohortSize uint32
	// VersionCount is the number of versions within which training must converge.
	VersionCount uint32
}

func (s *Spec) isLinear() bool { return s.HiddenSize == 0 && s.Graph == "" }

// countAveragedRounds is bounded, so that the rate stays moderate for any VersionCount.
func (p PrivatePlan) countAveragedRounds() float64 { return float64(min(max(p.VersionCount, 10), 100)) }

// computeSignalLevel grows with the logarithm of the signal-to-noise ratio of the whole
// training. At the default budget it is 1.8 for a cohort of 100, and 4.8 for one of 2,000.
func (p PrivatePlan) computeSignalLevel() float64 {
	ratio := float64(p.CohortSize) * math.Sqrt(p.countAveragedRounds()) / privacy.ComputeNoiseDeviation(p.Charge)
	return min(max(math.Log(ratio/12), 1.2), 8)
}

// computeGradientBound returns the gradient norm from which updates are clipped. Noise grows with it. But clipping
// discounts the records that the model predicts badly, and so makes the model overconfident.
func (p PrivatePlan) computeGradientBound() float64 {
	if p.Spec.Preset == PresetBeats {
		return beatGradientBound
	}
	if p.Spec.Graph != "" {
		return p.computeSignalLevel() / 3 // RowScale raises it to the norms that occur.
	}
	if norm := p.ComputeMaxInputNorm(); norm > 0 {
		return unclippedGradientBound * float64(norm)
	}
	return p.computeSignalLevel() / 3 * math.Sqrt(float64(1+len(p.Spec.Features)+p.Spec.HiddenSize))
}

// ComputeMaxInputNorm returns Spec.MaxInputNorm. It bounds the gradient of a linear
// classifier in place of clipping. Its weights do not depend on the label, so they do not bias the coefficients.
func (p PrivatePlan) ComputeMaxInputNorm() float32 {
	if p.Spec.Preset != "" || !p.Spec.isLinear() || len(p.Spec.Classes) == 0 {
		return 0
	}
	return float32(roundToDigits(math.Sqrt(float64(1+len(p.Spec.Features))), 3))
}

// computeLogitNoise is proportional to the deviation that the noise of the whole training gives a linear model's log odds.
func (p PrivatePlan) computeLogitNoise() float64 {
	return p.computeMeanNoise() * float64(1+len(p.Spec.Features)) / math.Sqrt(p.countAveragedRounds())
}

// NormalizesResiduals returns Spec.NormalizesResiduals. With less noise, the weights would only move the fit from the pooled one.
func (p PrivatePlan) NormalizesResiduals() bool {
	return p.ComputeMaxInputNorm() > 0 && len(p.Spec.Classes) == 2 && p.Spec.Survival == nil && p.computeLogitNoise() > maxQuietLogitNoise
}

// ComputeLearningRate returns the devices' rate.
func (p PrivatePlan) ComputeLearningRate() float32 {
	return float32(roundToDigits(p.ClipNorm/p.computeGradientBound()/float64(p.Spec.EpochCount), 2))
}

// computeMeanNoise returns the deviation of the noise in a version's mean update, in clip norms.
func (p PrivatePlan) computeMeanNoise() float64 {
	return privacy.ComputeNoiseDeviation(p.Charge) / float64(p.CohortSize)
}

// NewFedAdam returns the server optimizer. Its early steps are long, and its last ones average out the noise.
func (p PrivatePlan) NewFedAdam() *fedfencev1.FedAdam {
	tau := roundToDigits(p.ClipNorm/300, 2)
	if p.Spec.Preset == PresetBeats {
		// A closer fit of the training beats finds fewer ventricular beats in other patients.
		noiseRatio := privacy.Plan{Charge: p.Charge, ParameterCount: p.Spec.mustCompile().countParameters(), CohortSize: p.CohortSize}.ComputeNoiseRatio()
		adam := &fedfencev1.FedAdam{LearningRate: roundToDigits(min(0.03, 0.015/noiseRatio), 2), Beta2: 0.99, Tau: tau}
		if p.VersionCount > privacy.DefaultMaxContributions {
			adam.DecayVersions = max(p.VersionCount, minBeatDecayVersions)
		}
		return adam
	}
	// Steps below tau are proportional to the update. So noise moves the model little, and a high rate lets the intercept of a rare outcome converge early.
	noise, gain := p.ClipNorm*p.computeMeanNoise(), 0.8
	if p.Spec.isLinear() {
		tau, gain = max(min(tau, 5*noise), 2*noise), 2
	} else {
		tau = 2 * noise
	}
	level := p.computeSignalLevel()
	if p.ComputeMaxInputNorm() > 0 {
		level = max(level, minUnclippedSignalLevel*min(1, maxFullRateInputCount/float64(1+len(p.Spec.Features))), 2*level-minRareOutcomeSignalLevel)
	}
	if p.NormalizesResiduals() {
		level = min(level, maxLogitLevelGain/float64(p.ComputeMaxInputNorm()))
	}
	learningRate := gain * level / 3.5 / math.Sqrt(p.countAveragedRounds())
	return &fedfencev1.FedAdam{LearningRate: roundToDigits(learningRate, 2), Beta2: 0.5, Tau: roundToDigits(tau, 2), DecayVersions: p.VersionCount, DampsReversals: true}
}

// NewStandardizingQuery returns the statistics that replace the means and scales assumed from ranges. It
// returns nil if no column is numeric, or if the noise would make those statistics no better than the ranges.
func (p PrivatePlan) NewStandardizingQuery() (standardizing *fedfencev1.Query, err error) {
	// maxMeanError is a standard error, in halves of a column's range.
	const maxMeanError = 0.1
	columns := slices.DeleteFunc(p.Spec.ListStatisticsColumns(), func(column query.Column) bool { return len(column.Categories) > 0 })
	meanError := privacy.ComputeNoiseDeviation(p.Charge) * math.Sqrt(float64(1+2*len(columns))) / (float64(p.CohortSize) * (1 - p.Spec.HoldoutShare))
	if len(columns) > 0 && meanError <= maxMeanError {
		if standardizing, err = query.EncodeDefinition(&query.Statistics{RecordLimit: query.RecordLimit{MaxRecordCount: 1}, Columns: columns}); err == nil {
			standardizing.Persistent = true
		}
	}
	return standardizing, err
}

// roundToDigits keeps few significant digits, because researchers read and copy the value.
func roundToDigits(value float64, digitCount int) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', digitCount, 64), 64)
	return rounded
}
