package query

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// ImpossibleRecordCount is the result of AnswerChecker.MeasureAnswer for a vector that no records can give.
const ImpossibleRecordCount = -1

// AnswerChecker checks each upload of a query without privacy, whose values no clip norm bounds.
type AnswerChecker struct {
	definition Definition
	format     tensor.UpdateFormat
}

// NewAnswerChecker returns nil if query is nil or private, or has an unknown definition.
func NewAnswerChecker(query *fedfencev1.Query, format tensor.UpdateFormat) *AnswerChecker {
	definition, err := ParseDefinition(query.GetKind(), query.GetDefinition(), int(query.GetValueCount()))
	if err != nil || format.Charge > 0 {
		return nil
	}
	return &AnswerChecker{definition, format}
}

// MeasureAnswer returns ImpossibleRecordCount if a payload contradicts its record count, the RecordLimit or a declared
// range. Otherwise it returns that count, or 0 under a RecordLimit.
func (c *AnswerChecker) MeasureAnswer(payloadParts [][]byte) float32 {
	// These exceed the rounding of a device's sums, and the resolution of its digits.
	const relativeError, digitError = 1e-6, 0x1p-40
	values, scale, isBounded := c.format.DecodeStatistics(payloadParts), c.definition.computeScale(), c.definition.getRecordLimit().isBounded()
	if isBounded && floats.Norm(values, 2) > 1+relativeError {
		return ImpossibleRecordCount
	}
	values = scaleValues(values, 1/scale)
	if values[0] < 0 || !isPossibleAnswer(c.definition, values[0], values[1:], relativeError*values[0]+digitError/scale) {
		return ImpossibleRecordCount
	}
	if isBounded {
		return 0
	}
	return float32(values[0])
}

// isPossibleAnswer takes the unscaled sums that follow recordCount, each with an error of at most tolerance.
func isPossibleAnswer(definition Definition, recordCount float64, sums []float64, tolerance float64) bool {
	switch d := definition.(type) {
	case *Statistics:
		for _, column := range d.Columns {
			if !d.isPossibleColumn(column, recordCount, sums[:d.countColumnValues(column)], tolerance) {
				return false
			}
			sums = sums[d.countColumnValues(column):]
		}
	case *Evaluation:
		for i, metric := range d.Metrics {
			if (d.clampsMetric(metric) || recordCount == 0) && math.Abs(sums[i]) > recordCount+tolerance {
				return false
			}
		}
		// A RecordLimit multiplies the histogram by a gain, and bounds the norm instead.
		return d.isBounded() || floats.Norm(sums[len(d.Metrics):], math.Inf(1)) <= recordCount+tolerance
	case *Subgroups:
		if d.isBounded() {
			return true
		}
		for group := range slices.Chunk(sums, d.getGroupDefinition(0).CountValues()) {
			if recordCount -= group[0]; group[0] < 0 || recordCount < -tolerance || !isPossibleAnswer(d.getGroupDefinition(0), group[0], group[1:], tolerance) {
				return false
			}
		}
	}
	return true
}

func (s *Statistics) isPossibleColumn(column Column, recordCount float64, sums []float64, tolerance float64) bool {
	arePartsOfRecords := func(counts []float64) bool {
		return len(counts) == 0 || slices.Min(counts) >= 0 && floats.Sum(counts) <= recordCount+tolerance
	}
	if !column.isNumeric() {
		return arePartsOfRecords(sums)
	}
	if !arePartsOfRecords(sums[:firstMomentIndex]) || !arePartsOfRecords(sums[firstBinIndex:column.countValues()]) {
		return false
	}
	count, limbs := recordCount-sums[missingIndex], sums[column.countValues():]
	switch {
	case !column.HasDeclaredRange && !s.isBounded() && count > 0:
		return true
	case max(math.Abs(sums[firstMomentIndex]), math.Abs(sums[secondMomentIndex])) > count+2*tolerance:
		return false
	case len(limbs) == 0 || count <= 0:
		return floats.Norm(limbs, math.Inf(1)) == 0
	}
	exactSums := make([]noisySum, len(limbs))
	for i, limb := range limbs {
		exactSums[i].value = limb
	}
	mean, deviation := column.decodeExactMoments(exactSums, count)
	maxError := column.getRadius() * tolerance / recordCount
	return slices.Min(limbs[sumLimbCount:]) >= 0 && math.Abs(mean-column.clampValue(mean)) <= maxError && deviation <= column.getRadius()+maxError
}
