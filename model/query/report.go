package query

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Report is the result of a query. Statistics have Columns, a Regression has Fit, a Survival has Curves,
// Subgroups have Groups, and any other evaluation has Metrics and perhaps the fields after it.
type Report struct {
	Kind             string `json:"kind"`
	ContributorCount uint64 `json:"contributor_count"`
	RecordLimit
	RecordCount Estimate        `json:"record_count"`
	Columns     []ColumnSummary `json:"columns,omitempty"`
	Fit         *Fit            `json:"fit,omitempty"`
	Curves      []SurvivalCurve `json:"curves,omitempty"`
	Groups      []GroupReport   `json:"groups,omitempty"`
	Metrics     []NamedEstimate `json:"metrics,omitempty"`
	Classes     []ClassSummary  `json:"classes,omitempty"`
	// Calibration has, for each interval of the predicted probability, the share of those predictions that were true.
	Calibration []NamedEstimate `json:"calibration,omitempty"`
	// ClampedShares has, for each metric, the share of the records whose device's mean was outside the metric's range.
	ClampedShares []NamedEstimate `json:"clamped_shares,omitempty"`
	// PooledRoundCount is the number of consecutive versions that the metrics of a Ranking come from.
	PooledRoundCount int `json:"pooled_rounds,omitzero"`
}

// ParseReport returns the result in the file of a version that a query published.
func ParseReport(file []byte) (*Report, error) {
	metadata, err := tensor.ReadMetadata(file)
	if err != nil {
		return nil, err
	}
	definition, result, err := parseVersionResult(metadata)
	if err != nil {
		return nil, err
	}
	if err := removeRoundsOfOtherModels(listRankings(definition), file); err != nil {
		return nil, err
	}
	return newReport(definition, result), nil
}

func parseVersionResult(metadata map[string]string) (Definition, tensor.QueryResult, error) {
	encoded, ok := metadata[tensor.QueryResultKey]
	if !ok {
		return nil, tensor.QueryResult{}, errors.New("version is not the result of a query")
	}
	return parseResult(encoded)
}

func parseResult(encoded string) (Definition, tensor.QueryResult, error) {
	result, err := tensor.ParseQueryResult(encoded)
	if err != nil {
		return nil, result, err
	}
	if result.Kind != kindRegressionVersion1 {
		definition, err := ParseDefinition(result.Kind, result.Definition, len(result.Sums))
		return definition, result, err
	}
	definition, err := decodeDefinition(&Regression{isVersion1: true}, result.Definition, len(result.Sums))
	if err != nil {
		// The first results of cluster version 4 lack the number of devices with a complete record.
		result.Sums = append(result.Sums, tensor.FixedWidthFloat(result.ContributorCount))
		definition, err = decodeDefinition(&Regression{isVersion1: true}, result.Definition, len(result.Sums))
	}
	return definition, result, err
}

func newReport(definition Definition, result tensor.QueryResult) *Report {
	sums := decodeSums(definition, result)
	report := &Report{Kind: result.Kind, ContributorCount: result.ContributorCount, RecordLimit: definition.getRecordLimit()}
	report.RecordCount = sums[0].estimateCount()
	definition.fillReport(report, sums[0], sums[1:])
	return report
}

func decodeSums(definition Definition, result tensor.QueryResult) []noisySum {
	// A device's digits have a resolution of 2^-45. Each of its additions rounds to 2^-53 of the running sum.
	const digitError, additionError = 0x1p-44, 0x1p-53
	sums, scale := make([]noisySum, len(result.Sums)), definition.computeScale()
	deviation, recordCount := result.NoiseDeviation/scale, math.Abs(float64(result.Sums[0])/scale)
	for i, sum := range result.Sums {
		sums[i] = noisySum{value: float64(sum) / scale, variance: deviation * deviation}
		// Noise exceeds the rounding error by orders of magnitude.
		if deviation == 0 {
			sums[i].roundingError = recordCount * (digitError/scale + additionError*math.Abs(sums[i].value)/float64(max(result.ContributorCount, 1)))
		}
	}
	return sums
}

// Standardization turns a column's value into a model's input: (value - Mean) / Scale.
type Standardization struct{ Mean, Scale float64 }

// RangeDeviationCount is the assumed width of a Range, in standard deviations.
const RangeDeviationCount = 6

// AssumeStandardization is for a column of which only the range is known.
func (r Range) AssumeStandardization() Standardization {
	return Standardization{r.Min + r.getRadius(), (r.Max - r.Min) / RangeDeviationCount}
}

// newStandardization assumes the scale of bounds unless deviation exceeds minDeviation.
func newStandardization(mean, deviation, minDeviation float64, bounds Range) Standardization {
	if deviation <= minDeviation {
		deviation = bounds.AssumeStandardization().Scale
	}
	return Standardization{mean, deviation}
}

// ParseStandardization returns, by column name, what the persistent statistics in a model's metadata give. It is empty without them.
func ParseStandardization(metadata map[string]string) (map[string]Standardization, error) {
	encoded, ok := metadata[tensor.PersistentResultKey]
	if !ok {
		return nil, nil
	}
	definition, result, err := parseResult(encoded)
	statistics, isStatistics := definition.(*Statistics)
	if !isStatistics {
		return nil, err
	}
	sums := decodeSums(statistics, result)
	return statistics.computeStandardization(sums[0], sums[1:]), nil
}

// ListEstimates returns the numbers of the report, besides Fit and Curves, each with a name that needs no context.
func (r *Report) ListEstimates() []NamedEstimate {
	estimates := append([]NamedEstimate{{"records", &r.RecordCount}}, r.Metrics...)
	addEstimates := func(prefix string, added ...NamedEstimate) {
		for _, estimate := range added {
			estimates = append(estimates, NamedEstimate{prefix + estimate.Name, estimate.Estimate})
		}
	}
	addEstimates("clamped share: ", r.ClampedShares...)
	addEstimates("calibration: observed where predicted ", r.Calibration...)
	for _, column := range r.Columns {
		if column.Mean != nil {
			addEstimates(column.Name+": ", NamedEstimate{"mean", column.Mean}, NamedEstimate{"deviation", column.Deviation})
		}
		addEstimates(column.Name+": ", column.Bins...)
		addEstimates(column.Name+": ", NamedEstimate{"(missing)", &column.MissingCount})
	}
	for _, class := range r.Classes {
		prefix := "class " + class.Name + ": "
		addEstimates(prefix, NamedEstimate{"precision", class.Precision}, NamedEstimate{"recall", class.Recall}, NamedEstimate{"F1", class.F1})
		addEstimates(prefix+"predicted as ", class.Predictions...)
	}
	for _, group := range r.Groups {
		addEstimates(group.Name+": ", group.ListEstimates()...)
	}
	return estimates
}

// ListNotes returns the sentences that a reader of ListRows needs.
func (r *Report) ListNotes() []string {
	notes := []string{}
	if r.Fit != nil {
		notes = r.Fit.listNotes()
	}
	if r.Fit != nil || r.Curves != nil {
		notes = append(notes, "Parentheses have 95% confidence intervals, which include sampling error and any privacy noise.")
	}
	if r.PooledRoundCount > 1 {
		notes = append(notes, fmt.Sprintf("The metrics pool this version's round with the %d before it.", r.PooledRoundCount-1))
	}
	if r.RecordCount.Margin > 0 {
		notes = append(notes, "± is the 95% margin of the privacy noise, without sampling error. A dash means too few records for that noise.")
	} else if slices.ContainsFunc(r.ListEstimates(), func(e NamedEstimate) bool { return e.Estimate != nil && e.Margin > 0 }) {
		notes = append(notes, "± bounds the error of the AUC's bins, or the rounding error, which a narrower range lowers.")
	}
	if r.isBounded() && (r.Fit != nil || r.Curves != nil || r.PooledRoundCount > 0) {
		notes = append(notes, fmt.Sprintf("A device's records count as at most %d.", r.MaxRecordCount))
	} else if r.isBounded() {
		notes = append(notes, fmt.Sprintf("A device's records count as at most %d, and values are clamped to their ranges.", r.MaxRecordCount))
	}
	for _, column := range r.Columns {
		if column.OutOfRangeCount > 0 {
			notes = append(notes, fmt.Sprintf("Values of %q beyond its range: %.0f. They count as missing, and in the first or the last bin. A wider range includes them.",
				column.Name, column.OutOfRangeCount))
		}
	}
	shares := slices.Clone(r.ClampedShares)
	for _, group := range r.Groups {
		for _, share := range group.ClampedShares {
			shares = append(shares, NamedEstimate{group.Name + ": " + share.Name, share.Estimate})
		}
	}
	for _, share := range shares {
		if share.Value > share.Margin {
			notes = append(notes, fmt.Sprintf("The metric %q is biased, because values were clamped. Evaluate again with a wider range.", share.Name))
		}
	}
	return notes
}
