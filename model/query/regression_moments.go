package query

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// momentsPerInput counts the unweighted sums of an input, its square and its absolute value. They do not depend on Start.
const momentsPerInput = 3

// countMoments includes the sum of the outcomes.
func (r *Regression) countMoments() int {
	if r.isBounded() || r.isVersion1 {
		return 0
	}
	return momentsPerInput*(r.CountCoefficients()-r.countIntercepts()) + 1
}

func addMoments(moments []float64, o observation) {
	for i, input := range o.inputs {
		floats.Add(moments[momentsPerInput*i:][:momentsPerInput], []float64{input, input * input, math.Abs(input)})
	}
	moments[len(moments)-1] += floats.Sum(o.outcomes)
}

// inputScales is what the moments of one round show.
type inputScales struct {
	// checksum is equal for equal records, centers and scales. It is 0 without moments.
	checksum float64
	// leverages has, for each coefficient, half the change of the linear predictor that one unit of it causes in the records that determine it.
	leverages []float64
	// meanSquares has an element for each coefficient, which is 0 unless that is of a number. It is nil without moments.
	meanSquares []float64
	// rescaled are the predictors with the measured center and scale of each number. It is nil if the assumed ones are near those.
	rescaled []Variable
	// isIllConditioned is set if rounding can hide a column at its assumed scale.
	isIllConditioned bool
}

// measureScales takes the sums that countMoments counts.
func (r *Regression) measureScales(moments []noisySum, recordCount float64) inputScales {
	// The resolution of a device's digits is below minMoment.
	const minMoment, maxScaleRatio, maxConditionedRatio = 1e-12, 2, 1e3
	scales := inputScales{leverages: slices.Repeat([]float64{1}, len(r.Start))}
	if len(moments) > 0 {
		scales.meanSquares = make([]float64, len(r.Start))
	}
	for i, moment := range moments {
		scales.checksum += math.Sqrt(float64(2+i)) * moment.value
	}
	rescaled, index := slices.Clone(r.Predictors), 0
	for i, predictor := range r.Predictors {
		leverages, first := scales.leverages[r.countIntercepts()+index:], momentsPerInput*index
		index += len(predictor.Scales)
		if len(predictor.Categories) > 0 {
			for j, scale := range predictor.Scales {
				leverages[j] = 0.5 / scale
			}
			continue
		}
		if len(moments) == 0 || !(moments[first+2].value > minMoment*recordCount) {
			continue
		}
		mean, meanSquare, meanAbsolute := moments[first].value/recordCount, moments[first+1].value/recordCount, moments[first+2].value/recordCount
		leverages[0], scales.meanSquares[r.countIntercepts()+index-1] = max(meanSquare/meanAbsolute, 1), meanSquare
		deviation, isCentered := math.Sqrt(meanSquare-mean*mean), math.Abs(mean) < meanAbsolute/2
		ratio := max(deviation, 1/deviation, math.Abs(mean)/deviation)
		if !(deviation*deviation > minMoment*max(1, meanSquare)) {
			// The variance is below the resolution. The mean absolute value replaces it once the column is centered.
			if ratio, deviation = math.Inf(1), 1; isCentered {
				deviation = meanAbsolute
			}
		}
		if ratio > maxScaleRatio || !isCentered {
			rescaled[i].Centers, rescaled[i].Scales = []float64{predictor.Centers[0] + mean*predictor.Scales[0]}, []float64{deviation * predictor.Scales[0]}
			scales.rescaled, scales.isIllConditioned = rescaled, scales.isIllConditioned || ratio > maxConditionedRatio
		}
	}
	return scales
}

// hasChecksum reports whether the round with checksum had the same records.
func (s inputScales) hasChecksum(checksum float64) bool {
	const relativeError = 1e-10
	return math.Abs(s.checksum-checksum) < relativeError*math.Abs(checksum)
}
