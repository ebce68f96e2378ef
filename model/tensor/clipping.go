package tensor

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// journal/decisions/clipping.md derives these values.
const (
	// indicatorNormShare is the magnitude of the clipping indicator, in clip norms. It is positive in a clipped update.
	indicatorNormShare = 0.25
	// minClippedNormShare allows for rounding, which can leave a clipped update just below the clip norm.
	minClippedNormShare = 0.99
	// A version multiplies the clip norm by exp(rate * (share - target)). The rate is at most maxAdaptationRate,
	// and low enough that the share's margin changes the exponent by at most maxAdaptationMargin.
	maxAdaptationRate, maxAdaptationMargin = 0.5, 0.2
)

// EncodeUpdateWithIndicator is EncodeUpdate for a private round whose format has a clipping indicator.
func (m *Model) EncodeUpdateWithIndicator(delta []float32, clipNorm float64) ([]byte, error) {
	return Rounder{}.EncodeUpdateWithIndicator(m, delta, clipNorm)
}

// EncodeUpdateWithIndicator is the method of m with r's random numbers.
func (r Rounder) EncodeUpdateWithIndicator(m *Model, delta []float32, clipNorm float64) ([]byte, error) {
	if err := m.checkUpdate(delta, clipNorm); err != nil {
		return nil, err
	}
	delta = m.selectCoordinates(delta)
	values, indicator := m.selectWeights(delta), -indicatorNormShare*clipNorm
	if isClipped := m.clipPrivateUpdate(values, delta, clipNorm*math.Sqrt(1-indicatorNormShare*indicatorNormShare)); isClipped {
		indicator = -indicator
	}
	payload, _, err := r.quantizeValues(append(values, float32(indicator)), clipNorm, 0)
	return payload, err
}

// RevealsClipping reports whether aggregators count the clipped updates. That is so in the training
// rounds without noise, except those of a study from cluster version 1, whose aggregators may not.
func (f UpdateFormat) RevealsClipping() bool { return f.Charge == 0 && f.MaxScaleExponent > 0 }

// MeasureNorm is CheckNorm for a payload that is split at multiples of CompactBlockSize.
// isClipped reports that the payload has the clip norm, and is false unless f.RevealsClipping.
func (f UpdateFormat) MeasureNorm(parts [][]byte, scaleExponent uint8) (isValid, isClipped bool) {
	squaredNorm, bound := f.computeSquaredNorm(parts), computeMaxSquaredNorm(scaleExponent)
	return squaredNorm <= bound, f.RevealsClipping() && float64(squaredNorm) >= minClippedNormShare*minClippedNormShare*float64(bound)
}

// GetNeutralClippedShare returns the share that an update of zeros counts as. With a target, such an update does not move the clip norm.
func (f UpdateFormat) GetNeutralClippedShare() float64 { return cmp.Or(f.TargetClippedShare, 0.5) }

// centerIndicator makes an indicator proportional to 1 or 0, minus the neutral share. It never raises the magnitude, so the sensitivity holds.
func (f UpdateFormat) centerIndicator(indicator int64) int64 {
	factor := f.GetNeutralClippedShare()
	if indicator > 0 {
		factor = 1 - factor
	}
	return int64(math.Round(float64(indicator) * factor / max(factor, 1-factor)))
}

// ReadIndicator returns the clipping indicator of a payload. It is 0 in an update of zeros, and in a format without one.
func (f UpdateFormat) ReadIndicator(parts [][]byte) (indicator int16) {
	if !f.HasClippingIndicator {
		return 0
	}
	reader := f.newPayloadReader(parts)
	reader.skipToLastParameter()
	buffer := windowBuffers.Get().(*windowBuffer)
	defer windowBuffers.Put(buffer)
	_, values := reader.readValues(buffer)
	return int16(readQuantized(values, len(values)/quantizedSize-1))
}

// IndicatorSums are the totals of the clipping indicators that a Sum lacks, so that sums mean the same to aggregators of every release.
type IndicatorSums struct {
	// Shift is what centerIndicator adds.
	Shift, Magnitude int64
}

// AddIndicator adds a result of ReadIndicator to sums.
func (f UpdateFormat) AddIndicator(sums *IndicatorSums, indicator int16) {
	value := int64(indicator)
	sums.Shift, sums.Magnitude = sums.Shift+f.centerIndicator(value)-value, sums.Magnitude+max(value, -value)
}

// UsefulShare estimates the share of updates that are not zeros. Noise can put Value outside 0 to 1.
type UsefulShare struct{ Value, Margin float64 }

// EstimateShares is EstimateClippedShare that also estimates the share of updates that are not zeros. It replaces each
// indicator x by the two coordinates 0.7x and 0.7|x|, which shortens the update, so the round's charge pays for both.
// noise is that of sum, and one more value. Each coordinate is an integer before its noise is added.
func (f UpdateFormat) EstimateShares(
	sum Sum, noise []int64, indicators IndicatorSums, contributorCount uint64,
) (*fedfencev1.ClippedShare, UsefulShare) {
	const tenths, factor = 7, 0.7
	index := f.ParameterCount - 1
	signed, magnitude := (sum[index]-noise[index]+indicators.Shift)*tenths/10+noise[index], indicators.Magnitude*tenths/10+noise[index+1]
	span := factor * indicatorNormShare * MaxQuantized * float64(contributorCount)
	return f.convertIndicatorSum(signed, span), UsefulShare{Value: float64(magnitude) / span, Margin: f.computeNoiseMargin() / span}
}

func (f UpdateFormat) computeNoiseMargin() float64 {
	return privacy.MarginDeviations * float64(privacy.ComputeSigma(f.Charge))
}

// EstimateClippedShare reads the noisy sum of the indicators. indicatorShift is IndicatorSums.Shift.
func (f UpdateFormat) EstimateClippedShare(sum Sum, indicatorShift int64, contributorCount uint64) *fedfencev1.ClippedShare {
	return f.convertIndicatorSum(sum[f.ParameterCount-1]+indicatorShift, indicatorNormShare*MaxQuantized*float64(contributorCount))
}

// convertIndicatorSum takes the noisy sum of the centered indicators, and the largest sum of their magnitudes.
func (f UpdateFormat) convertIndicatorSum(total int64, maxMagnitude float64) *fedfencev1.ClippedShare {
	neutral := f.GetNeutralClippedShare()
	span := maxMagnitude / max(neutral, 1-neutral)
	return &fedfencev1.ClippedShare{Value: max(0, min(neutral+float64(total)/span, 1)), Margin: f.computeNoiseMargin() / span}
}

// AdaptClipNorm returns the clip norm of the next round, or 0 if it stays. It is the geometric
// rule of Andrew et al., "Differentially Private Learning with Adaptive Clipping" (2021).
func AdaptClipNorm(config *fedfencev1.RoundConfig, share *fedfencev1.ClippedShare) float64 {
	if config.GetTargetClippedShare() == 0 || share == nil {
		return 0
	}
	rate := min(maxAdaptationRate, maxAdaptationMargin/share.GetMargin())
	next := config.GetClipNorm() * math.Exp(rate*(share.GetValue()-config.GetTargetClippedShare()))
	return max(math.SmallestNonzeroFloat32, min(next, math.MaxFloat32))
}

// GetMaxWeightShare returns max_weight_share, or its default.
func GetMaxWeightShare(config *fedfencev1.RoundConfig) float64 {
	return cmp.Or(config.GetMaxWeightShare(), 0.1)
}

// ValidateShares names the first invalid one of target_clipped_share and max_weight_share.
func ValidateShares(config *fedfencev1.RoundConfig, isPrivate bool) error {
	switch target, weightShare := config.GetTargetClippedShare(), config.GetMaxWeightShare(); {
	case !(target >= 0 && target < 1):
		return fmt.Errorf("target_clipped_share is %g, expected at least 0 and less than 1", target)
	case target > 0 && isPrivate && !config.GetReportsClipping():
		return errors.New("target_clipped_share requires reports_clipping in a private study")
	case !(weightShare >= 0 && weightShare <= 1):
		return fmt.Errorf("max_weight_share is %g, expected 0 to 1", weightShare)
	}
	return nil
}
