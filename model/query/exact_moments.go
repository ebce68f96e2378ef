package query

import (
	"math"
	"math/big"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// A variance from normalized sums loses all digits if the deviation is below about 10^-7 of the range. A column
// with a wide range therefore also has the sums of its values and of their squares as integers. Those are split
// into limbs, which are small enough that a float64 holds their sum over any cohort exactly.
const (
	// maxNormalizedWidth is the widest range without exact moments. Its deviations are right to 0.001.
	maxNormalizedWidth    = 2000
	limbBits              = 24
	sumLimbCount          = 6
	exactMomentValueCount = 3 * sumLimbCount
)

// computeUnitExponent returns the binary exponent of the integers' unit, which is about 2^-64 of the range.
func (c Column) computeUnitExponent() int {
	_, exponent := math.Frexp(c.Max - c.Min)
	return exponent - 64
}

func (c Column) appendExactMoments(values []float64, cells []string) []float64 {
	var sum, squareSum, units big.Int
	for _, cell := range cells {
		if value, isNumber := protocol.ParseCellNumber(cell); isNumber && !c.excludesValue(value, RecordLimit{}) {
			new(big.Float).SetMantExp(big.NewFloat(value), -c.computeUnitExponent()).Int(&units)
			sum.Add(&sum, &units)
			squareSum.Add(&squareSum, units.Mul(&units, &units))
		}
	}
	return appendLimbs(appendLimbs(values, &sum, sumLimbCount), &squareSum, 2*sumLimbCount)
}

// appendLimbs begins with the least significant limb. The last one has the sign and all remaining bits. It overwrites number.
func appendLimbs(values []float64, number *big.Int, count int) []float64 {
	var limb big.Int
	for range count - 1 {
		number.DivMod(number, big.NewInt(1<<limbBits), &limb)
		values = append(values, float64(limb.Int64()))
	}
	rest, _ := number.Float64()
	return append(values, rest)
}

func (c Column) decodeExactMoments(sums []noisySum, count float64) (mean, deviation float64) {
	const precisionBits = 1024
	combineLimbs := func(limbs []noisySum, unitExponent int) *big.Float {
		total := new(big.Float).SetPrec(precisionBits)
		for i, limb := range limbs {
			total.Add(total, new(big.Float).SetMantExp(big.NewFloat(limb.value), unitExponent+limbBits*i))
		}
		return total
	}
	sum := combineLimbs(sums[:sumLimbCount], c.computeUnitExponent())
	squareSum := combineLimbs(sums[sumLimbCount:exactMomentValueCount], 2*c.computeUnitExponent())
	mean, _ = new(big.Float).Quo(sum, big.NewFloat(count)).Float64()
	scaledVariance, _ := squareSum.Sub(squareSum.Mul(squareSum, big.NewFloat(count)), sum.Mul(sum, sum)).Float64()
	return mean, math.Sqrt(max(scaledVariance, 0)) / count
}
