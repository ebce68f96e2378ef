package query

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// recordNorm bounds one record's values, besides its count of 1. The count thus takes only 1/17 of the squared norm.
const recordNorm, maxSquaredRecordNorm = 4, 1 + recordNorm*recordNorm

// Variable is a column of a Regression or of a Survival.
type Variable struct {
	Name string `json:"name"`
	// Categories are empty for a number. The first is the reference. An outcome has two, and the second is the event.
	Categories []string `json:"categories,omitempty"`
	// Centers and Scales standardize the number, or the indicator of each category after the first. A binary outcome has none.
	Centers []float64 `json:"centers,omitempty"`
	Scales  []float64 `json:"scales,omitempty"`
}

// NewVariable assumes the center and the scale of a column from its range, or from equally frequent categories.
func NewVariable(column Column) Variable {
	if column.isNumeric() {
		assumed := column.AssumeStandardization()
		return Variable{Name: column.Name, Centers: []float64{assumed.Mean}, Scales: []float64{assumed.Scale}}
	}
	count := len(column.Categories)
	return Variable{column.Name, column.Categories, slices.Repeat([]float64{1 / float64(count)}, count-1), slices.Repeat([]float64{0.5}, count-1)}
}

func (v Variable) validateInputs() error {
	count := max(1, len(v.Categories)-1)
	if len(v.Categories) == 1 || len(v.Centers) != count || len(v.Scales) != count || !(slices.Min(v.Scales) > 0) {
		return fmt.Errorf("column %q needs a center and a positive scale for its number, or for each category after the first", v.Name)
	}
	return checkDistinctNames("category", v.Categories)
}

func (v Variable) validateEvent() error {
	if len(v.Categories) != 2 || len(v.Centers)+len(v.Scales) > 0 {
		return fmt.Errorf("outcome %q has %d categories, expected 2, and no centers or scales", v.Name, len(v.Categories))
	}
	return checkDistinctNames("category", v.Categories)
}

// appendInputs takes a number, or the index of a category.
func (v Variable) appendInputs(inputs []float64, value float64) []float64 {
	for i, center := range v.Centers {
		input := value
		if len(v.Categories) > 0 {
			if input = 0; int(value) == i+1 {
				input = 1
			}
		}
		inputs = append(inputs, (input-center)/v.Scales[i])
	}
	return inputs
}

// parseCell returns a number or the index of a category, or NaN for a missing value.
// Any other text is an error, because leaving out one spelling would bias the rest.
func (v Variable) parseCell(cell string) (float64, error) {
	if index := cells.FindValue(v.Categories, cell); index >= 0 {
		return float64(index), nil
	}
	if number, isNumber := protocol.ParseCellNumber(cell); isNumber && len(v.Categories) == 0 {
		return number, nil
	}
	if cells.IsUnknown(cell) {
		return math.NaN(), nil
	}
	return 0, fmt.Errorf("column %q has a cell that is neither missing, nor a number with a decimal point or one of the query's categories", v.Name)
}

// parseCompleteRecords returns the values of variables in each record that has all of them, with the record's index.
func parseCompleteRecords(cellsByColumn map[string][]string, variables []Variable) (records [][]float64, indexes []int, err error) {
	recordCount := len(cellsByColumn[variables[0].Name])
	for _, variable := range variables {
		if column, ok := cellsByColumn[variable.Name]; !ok || len(column) != recordCount {
			return nil, nil, fmt.Errorf("column %q is absent, or does not have %d cells", variable.Name, recordCount)
		}
	}
	for index := range recordCount {
		values := make([]float64, len(variables))
		for i, variable := range variables {
			if values[i], err = variable.parseCell(cellsByColumn[variable.Name][index]); err != nil {
				return nil, nil, err
			}
		}
		if !slices.ContainsFunc(values, math.IsNaN) {
			records, indexes = append(records, values), append(indexes, index)
		}
	}
	return records, indexes, nil
}

func listVariableNames(variables []Variable) (names []string) {
	for _, variable := range variables {
		names = append(names, variable.Name)
	}
	return names
}

// FollowUp divides the time until an event or censoring into intervals. Each includes its end, and the first begins at 0.
type FollowUp struct {
	TimeColumn   string    `json:"time"`
	IntervalEnds []float64 `json:"intervals"`
}

func (f *FollowUp) validateIntervals() error {
	if ends := f.IntervalEnds; len(ends) == 0 || len(ends) > MaxBinCount || !(ends[0] > 0) || !isIncreasing(ends) {
		return fmt.Errorf("intervals are %.20v, expected 1 to %d increasing positive ends", ends, MaxBinCount)
	}
	return nil
}

func isIncreasing(values []float64) bool {
	return slices.IsSorted(values) && len(slices.Compact(slices.Clone(values))) == len(values)
}

// locateTime returns the last interval of a record, and the fraction of it that counts as at risk. A later event is censored at the last end.
func (f *FollowUp) locateTime(time float64, hasEvent bool) (index int, fraction float64, isEvent bool) {
	index, _ = slices.BinarySearch(f.IntervalEnds, time)
	var start float64
	switch {
	case index == len(f.IntervalEnds):
		return index - 1, 1, false
	case hasEvent:
		return index, 1, true
	case index > 0:
		start = f.IntervalEnds[index-1]
	}
	return index, (time - start) / (f.IntervalEnds[index] - start), false
}

// Grouping divides records by a column. A last group has those whose cell is missing or in no other group.
type Grouping struct {
	Name       string   `json:"name"`
	Categories []string `json:"categories,omitempty"`
	// CutPoints replace Categories for a number. Each is the lowest value of a group.
	CutPoints []float64 `json:"cut_points,omitempty"`
}

// MaxGroupCount bounds the groups of a Grouping, besides the last.
const MaxGroupCount = 32

func (g *Grouping) validateGroups() error {
	if count := g.CountGroups() - 1; (len(g.Categories) == 0) == (len(g.CutPoints) == 0) || count > MaxGroupCount || !isIncreasing(g.CutPoints) {
		return fmt.Errorf("column %q has %d groups, expected up to %d, from either categories or increasing cut points", g.Name, count, MaxGroupCount)
	}
	return checkDistinctNames("category", g.Categories)
}

// CountGroups includes the last group. A nil Grouping has only that one.
func (g *Grouping) CountGroups() int {
	if g == nil {
		return 1
	}
	return max(len(g.Categories), len(g.CutPoints)+1) + 1
}

func (g *Grouping) findGroup(cell string) int {
	if index := cells.FindValue(g.Categories, cell); index >= 0 {
		return index
	}
	if number, isNumber := protocol.ParseCellNumber(cell); isNumber && len(g.CutPoints) > 0 {
		return sort.Search(len(g.CutPoints), func(i int) bool { return g.CutPoints[i] > number })
	}
	return g.CountGroups() - 1
}

func (g *Grouping) formatGroup(index int) string {
	switch {
	case g == nil:
		return ""
	case index == g.CountGroups()-1:
		return g.Name + " (other)"
	case len(g.Categories) > 0:
		return g.Name + " = " + g.Categories[index]
	case index == 0:
		return fmt.Sprintf("%s < %.9g", g.Name, g.CutPoints[0])
	case index == len(g.CutPoints):
		return fmt.Sprintf("%s >= %.9g", g.Name, g.CutPoints[index-1])
	}
	return fmt.Sprintf("%s %.9g to < %.9g", g.Name, g.CutPoints[index-1], g.CutPoints[index])
}

// isReported omits the last group unless its recordCount exceeds the noise.
func (g *Grouping) isReported(index int, recordCount noisySum) bool {
	return g == nil || index < g.CountGroups()-1 || recordCount.isSignificant()
}
