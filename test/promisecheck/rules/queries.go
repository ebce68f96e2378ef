package rules

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// maxQueryError allows for the float64 rounding of sums below 2^50. One update adds about 2^38.
const maxQueryError = 1

// splitModel returns the header of a safetensors file with its length, and the data of the tensors.
func splitModel(model []byte) (header, data []byte) {
	if len(model) < 8 {
		return nil, nil
	}
	size := 8 + min(binary.LittleEndian.Uint64(model), uint64(len(model)-8))
	return model[:size], model[size:]
}

// parseQuerySums returns nil unless the metadata of model has the result of a query.
func parseQuerySums(model []byte) []float64 {
	var file struct {
		Metadata map[string]string `json:"__metadata__"`
	}
	var result struct {
		Sums []float64 `json:"sums"`
	}
	header, _ := splitModel(model)
	if header == nil || json.Unmarshal(header[8:], &file) != nil || json.Unmarshal([]byte(file.Metadata["fedfence.query_result"]), &result) != nil {
		return nil
	}
	return result.Sums
}

// sumQueryValues implements "Queries" of docs/reference/device-protocol.md.
func sumQueryValues(uploads []trace.Upload, valueCount int, isPrivate bool) []float64 {
	sums, digitCount, unit := make([]float64, valueCount), trace.DigitCount, float64(1<<30)
	if isPrivate {
		digitCount, unit = 1, 1.0/math.MaxInt16
	}
	digitSums := make([]int64, valueCount*digitCount)
	for _, upload := range uploads {
		for i, digit := range trace.GenerateUpdate(upload.Seed, len(digitSums)) {
			digitSums[i] += int64(digit)
		}
	}
	for i, sum := range slices.Backward(digitSums) {
		sums[i/digitCount] += math.Ldexp(float64(sum)*unit, -15*(i%digitCount))
	}
	return sums
}

// checkQuery compares the version of a query with the vectors of its manifest.
func (c *checker) checkQuery(s *study, version *v1.Version, choices [][]trace.Upload) {
	actual, parent, isServed := c.getServedModels(s, version)
	if !isServed {
		return
	}
	_, actualData := splitModel(actual)
	_, parentData := splitModel(parent)
	sums, valueCount := parseQuerySums(actual), int(getElement(s.rounds, version.GetRound()-1).GetQuery().GetValueCount())
	if !c.expectCondition("queries/keep-tensors", bytes.Equal(actualData, parentData) && len(sums) == valueCount,
		"study %d version %d lacks its parent's tensors, or %d sums", s.GetId(), version.GetNumber(), valueCount) {
		return
	}
	if version.GetCharge() > 0 {
		for i, expected := range sumQueryValues(selectFirstChoices(choices), valueCount, true) {
			sums[i] -= expected
		}
		c.checkNoise(s, version, sums, 1)
		c.report.Counts["log/private-queries"]++
		return
	}
	c.expectCondition("queries/sum", matchesAnyChoice(choices, nil, func(uploads []trace.Upload) bool {
		return slices.EqualFunc(sums, sumQueryValues(uploads, valueCount, false), func(a, b float64) bool { return math.Abs(a-b) <= maxQueryError })
	}), "study %d version %d is not the sum of its manifest's vectors", s.GetId(), version.GetNumber())
}
