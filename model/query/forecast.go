package query

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Assumptions describe a round before it runs. They come from no patient's records.
type Assumptions struct {
	// PatientCount is the number of devices that answer, with one record each.
	PatientCount float64
	// NoiseDeviation is that of a round, in clip norms, and 0 without privacy.
	NoiseDeviation float64
	// Scores are those of typical records, for a ScoreDefinition.
	Scores Scores
	// Hazards has one probability for each interval of a Survival. By default, about a fifth of the records have an event.
	Hazards []float64
}

// PredictReport returns the report, with its margins, that roundCount rounds of a valid definition
// would give under assumptions. Only the rounds of a Ranking pool their results.
func PredictReport(definition Definition, assumptions Assumptions, roundCount int) (*Report, error) {
	values, err := definition.predictValues(assumptions)
	if err != nil {
		return nil, err
	}
	result := tensor.QueryResult{Kind: definition.GetKind(), NoiseDeviation: assumptions.NoiseDeviation, ContributorCount: uint64(math.Ceil(assumptions.PatientCount)) + 1}
	for _, value := range values {
		result.Sums = append(result.Sums, tensor.FixedWidthFloat(assumptions.PatientCount*value))
	}
	scored, isScored := definition.(ScoreDefinition)
	if roundCount <= 1 || !isScored {
		return newReport(definition, result), nil
	}
	if result.Definition, err = json.Marshal(definition); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(result)
	if err != nil {
		return nil, err
	}
	return PredictReport(ContinueRanking(scored, map[string]string{tensor.QueryResultKey: string(encoded)}, nil), assumptions, roundCount-1)
}

func (e *Evaluation) predictValues(assumptions Assumptions) ([]float64, error) {
	count := assumptions.Scores.RecordCount
	values, err := e.ComputeValues(assumptions.Scores)
	return scaleValues(values, 1/(float64(count)*e.computeRecordWeight(count))), err
}

// predictValues assumes that no value is missing, and that each column is as NewVariable describes it.
func (s *Statistics) predictValues(Assumptions) ([]float64, error) {
	const recordCount = 200
	cellsByColumn := map[string][]string{}
	for _, column := range s.Columns {
		for _, value := range DrawValues([]Variable{NewVariable(column)}, recordCount)[column.Name] {
			cell := strconv.FormatFloat(value, 'f', -1, 64)
			if !column.isNumeric() {
				cell = column.Categories[int(value)]
			}
			cellsByColumn[column.Name] = append(cellsByColumn[column.Name], cell)
		}
	}
	values, err := s.ComputeValues(cellsByColumn)
	return scaleValues(values, 1/(recordCount*s.computeRecordWeight(recordCount))), err
}

// Margin is the half-width of a figure's 95% interval.
type Margin struct {
	Name string `json:"name"`
	// Value is nil if too few records exist for the figure.
	Value *float64 `json:"margin"`
	// IsFactor marks a ratio, whose interval is from the ratio divided by Value to the ratio times Value.
	IsFactor bool `json:"factor,omitzero"`
}

// String returns "-" for a nil Value.
func (m Margin) String() string {
	switch {
	case m.Value == nil:
		return "-"
	case m.IsFactor:
		return fmt.Sprintf("×/÷ %.4g", *m.Value)
	case *m.Value >= 100:
		return fmt.Sprintf("± %.0f", *m.Value)
	}
	return fmt.Sprintf("± %.2g", *m.Value)
}

// ListMargins returns the margin of each figure of ListRows.
func (r *Report) ListMargins() (margins []Margin) {
	for _, figure := range r.listFigures() {
		margin := Margin{Name: figure.name, IsFactor: figure.isRatio}
		switch {
		case figure.estimate != nil:
			margin.Value = &figure.estimate.Margin
		case figure.interval == nil:
		case figure.isRatio:
			margin.Value = new(min(figure.interval.Upper/max(figure.interval.Value, math.SmallestNonzeroFloat64), math.MaxFloat64))
		default:
			margin.Value = new(max(figure.interval.Upper-figure.interval.Value, figure.interval.Value-figure.interval.Lower))
		}
		margins = append(margins, margin)
	}
	return margins
}
