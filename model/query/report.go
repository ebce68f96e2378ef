package query

import (
	"errors"
	"fmt"
	"math"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Report is the result of a query. Statistics have Columns, and an evaluation has Metrics and perhaps Classes.
type Report struct {
	Kind             string `json:"kind"`
	ContributorCount uint64 `json:"contributor_count"`
	RecordLimit
	RecordCount Estimate        `json:"record_count"`
	Columns     []ColumnSummary `json:"columns,omitempty"`
	Metrics     []NamedEstimate `json:"metrics,omitempty"`
	Classes     []ClassSummary  `json:"classes,omitempty"`

	standardization map[string]Standardization
}

// ParseReport returns the result in the file of a version that a query published.
func ParseReport(file []byte) (*Report, error) {
	metadata, err := tensor.ReadMetadata(file)
	if err != nil {
		return nil, err
	}
	encoded, ok := metadata[tensor.QueryResultKey]
	if !ok {
		return nil, errors.New("version is not the result of a query")
	}
	return parseResult(encoded)
}

func parseResult(encoded string) (*Report, error) {
	result, err := tensor.ParseQueryResult(encoded)
	if err != nil {
		return nil, err
	}
	definition, err := ParseDefinition(result.Kind, result.Definition, len(result.Sums))
	if err != nil {
		return nil, err
	}
	sums, scale := make([]noisySum, len(result.Sums)), definition.computeScale()
	deviation := result.NoiseDeviation / scale
	for i, sum := range result.Sums {
		sums[i] = noisySum{float64(sum) / scale, deviation * deviation}
	}
	report := &Report{Kind: result.Kind, ContributorCount: result.ContributorCount, RecordLimit: definition.getRecordLimit()}
	report.RecordCount = sums[0].estimateCount()
	definition.fillReport(report, sums[0], sums[1:])
	return report, nil
}

// Standardization turns a column's value into a model's input: (value - Mean) / Scale.
type Standardization struct{ Mean, Scale float64 }

// RangeDeviationCount is the assumed width of a Range, in standard deviations.
const RangeDeviationCount = 6

// AssumeStandardization is for a column of which only the range is known.
func (r Range) AssumeStandardization() Standardization {
	return Standardization{r.Min + r.getRadius(), (r.Max - r.Min) / RangeDeviationCount}
}

// newStandardization takes a variance of at least its standard error, so that noise cannot inflate an input.
func newStandardization(mean float64, variance *Estimate, bounds Range) Standardization {
	const minRelativeScale = 1e-6
	scale := math.Sqrt(max(variance.Value, variance.Margin/privacy.MarginDeviations))
	if scale < minRelativeScale*bounds.getRadius() {
		scale = bounds.AssumeStandardization().Scale
	}
	return Standardization{mean, scale}
}

// ParseStandardization returns, by column name, what the persistent statistics in a model's metadata give. It is empty without them.
func ParseStandardization(metadata map[string]string) (map[string]Standardization, error) {
	encoded, ok := metadata[tensor.PersistentResultKey]
	if !ok {
		return nil, nil
	}
	report, err := parseResult(encoded)
	if err != nil {
		return nil, err
	}
	return report.standardization, nil
}

// ListEstimates returns all numbers of the report, each with a name that needs no context.
func (r *Report) ListEstimates() []NamedEstimate {
	estimates := append([]NamedEstimate{{"records", &r.RecordCount}}, r.Metrics...)
	addEstimates := func(prefix string, added ...NamedEstimate) {
		for _, estimate := range added {
			estimates = append(estimates, NamedEstimate{prefix + estimate.Name, estimate.Estimate})
		}
	}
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
	return estimates
}

// ListNotes returns the sentences that a reader of ListEstimates needs.
func (r *Report) ListNotes() []string {
	notes := []string{}
	if r.RecordCount.Margin > 0 {
		notes = append(notes, "± is the 95% margin of the privacy noise, without sampling error. A dash means too few records for that noise.")
	}
	if r.isBounded() {
		notes = append(notes, fmt.Sprintf("A device's records count as at most %d, and values are clamped to their ranges.", r.MaxRecordCount))
	}
	return notes
}
