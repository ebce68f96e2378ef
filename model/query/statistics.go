package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// MaxBinCount bounds the bins or the categories of one column.
const MaxBinCount = 1000

// Indexes in the values of one column.
const (
	missingIndex = iota
	firstMomentIndex
	secondMomentIndex
	firstBinIndex

	otherCategoryIndex = missingIndex + 1
	firstCategoryIndex = missingIndex + 2
)

// Statistics asks for the number of records, and for a summary of each column.
type Statistics struct {
	RecordLimit
	Columns []Column `json:"columns"`
}

// Column is categorical if it has Categories, and otherwise numeric.
type Column struct {
	// Name is one of the columns in the terms.
	Name string `json:"name"`
	Range
	// BinCount divides Range into equal bins. The first and the last also count the values beyond it.
	BinCount   int      `json:"bins,omitzero"`
	Categories []string `json:"categories,omitempty"`
}

// GetKind implements Definition.
func (*Statistics) GetKind() string { return KindStatistics }

// CountValues implements Definition.
func (s *Statistics) CountValues() int {
	count := 1
	for _, column := range s.Columns {
		count += column.countValues()
	}
	return count
}

// ListColumnNames returns the columns that ComputeValues reads.
func (s *Statistics) ListColumnNames() []string {
	names := make([]string, len(s.Columns))
	for i, column := range s.Columns {
		names[i] = column.Name
	}
	return names
}

// CheckSignedColumns returns an error unless terms list every column of s.
func (s *Statistics) CheckSignedColumns(terms *protocol.Terms) error {
	isSigned := make(map[string]bool)
	for _, field := range terms.Fields {
		for _, name := range field.Columns {
			isSigned[name] = true
		}
	}
	for _, column := range s.Columns {
		if !isSigned[column.Name] {
			return fmt.Errorf("query names the column %q, which the terms do not list", column.Name)
		}
	}
	return nil
}

func (s *Statistics) validateFields() error {
	if len(s.Columns) == 0 {
		return errors.New("statistics have no column")
	}
	for _, column := range s.Columns {
		if count := column.BinCount + len(column.Categories); column.BinCount < 0 || max(count, column.BinCount) > MaxBinCount {
			return fmt.Errorf("column %q has %d bins or categories, expected 0 to %d", column.Name, count, MaxBinCount)
		}
		if err := column.Validate(); err != nil && column.isNumeric() {
			return fmt.Errorf("column %q: %w", column.Name, err)
		}
	}
	return checkDistinctNames("column", s.ListColumnNames())
}

func checkDistinctNames(noun string, names []string) error {
	isListed := make(map[string]bool)
	for _, name := range names {
		if isListed[name] {
			return fmt.Errorf("%s %q is listed twice", noun, name)
		}
		isListed[name] = true
	}
	return nil
}

func (s *Statistics) computeScale() float64 {
	maxSquaredNorm := 1 + len(s.Columns)
	for _, column := range s.Columns {
		if column.isNumeric() {
			maxSquaredNorm += 1 + min(column.BinCount, 1)
		}
	}
	return s.computeVectorScale(maxSquaredNorm)
}

// ComputeValues returns a device's vector. cellsByColumn has one cell per record for each of
// ListColumnNames. An empty cell is missing, and so is one that is not a number in a numeric column.
func (s *Statistics) ComputeValues(cellsByColumn map[string][]string) ([]float64, error) {
	recordCount := len(cellsByColumn[s.Columns[0].Name])
	values := []float64{float64(recordCount)}
	for _, column := range s.Columns {
		cells, ok := cellsByColumn[column.Name]
		if !ok || len(cells) != recordCount {
			return nil, fmt.Errorf("column %q is absent, or does not have %d cells", column.Name, recordCount)
		}
		sums := make([]float64, column.countValues())
		for _, cell := range cells {
			column.addCell(sums, cell, s.RecordLimit)
		}
		values = append(values, sums...)
	}
	return scaleValues(values, s.computeScale()*s.computeRecordWeight(recordCount)), nil
}

func (c Column) isNumeric() bool { return len(c.Categories) == 0 }

func (c Column) countValues() int {
	if c.isNumeric() {
		return firstBinIndex + c.BinCount
	}
	return firstCategoryIndex + len(c.Categories)
}

func (c Column) addCell(sums []float64, cell string, limit RecordLimit) {
	switch value, isNumber := protocol.ParseCellNumber(cell); {
	case cell == "" || c.isNumeric() && !isNumber:
		sums[missingIndex]++
	case !c.isNumeric():
		// An index of -1 selects otherCategoryIndex.
		sums[firstCategoryIndex+slices.IndexFunc(c.Categories, func(category string) bool { return protocol.AreCellsEqual(cell, category) })]++
	default:
		// The second moment has the range [-1, 1] too, which halves its noise.
		normalized := c.normalizeValue(value, limit)
		sums[firstMomentIndex] += normalized
		sums[secondMomentIndex] += 2*normalized*normalized - 1
		if c.BinCount > 0 {
			sums[firstBinIndex+c.findBin(value)]++
		}
	}
}

func (c Column) findBin(value float64) int {
	// The tolerance puts a decimal value that equals an edge, such as 0.3, in the bin that begins there.
	const tolerance = 1e-9
	return min(int((c.clampValue(value)-c.Min)/(c.Max-c.Min)*float64(c.BinCount)+tolerance), c.BinCount-1)
}

// ColumnSummary describes one column. Its counts are of records.
type ColumnSummary struct {
	Name         string   `json:"name"`
	MissingCount Estimate `json:"missing_count"`
	// Mean and Deviation, that of the population, are nil for a categorical column, or if too few records have a value.
	Mean      *Estimate `json:"mean"`
	Deviation *Estimate `json:"deviation"`
	// Bins are the intervals in ascending order, or the categories followed by "(other)".
	Bins []NamedEstimate `json:"bins"`
}

func (s *Statistics) fillReport(report *Report, recordCount noisySum, sums []noisySum) {
	report.standardization = make(map[string]Standardization)
	for _, column := range s.Columns {
		summary := ColumnSummary{Name: column.Name, MissingCount: sums[missingIndex].estimateCount(), Bins: column.listBins(sums)}
		count := noisySum{recordCount.value - sums[missingIndex].value, 2 * recordCount.variance}
		if column.isNumeric() && count.isSignificant() {
			summary.Mean = column.estimateMean(sums[firstMomentIndex], count)
			variance := propagateNoise(func(x []float64) float64 {
				radius, mean, meanSquare := column.getRadius(), x[1]/x[0], (x[2]/x[0]+1)/2
				return radius * radius * (meanSquare - mean*mean)
			}, count, sums[firstMomentIndex], sums[secondMomentIndex])
			summary.Deviation = variance.computeRoot()
			report.standardization[column.Name] = newStandardization(summary.Mean.Value, variance, column.Range)
		} else if column.isNumeric() {
			report.standardization[column.Name] = column.AssumeStandardization()
		}
		report.Columns, sums = append(report.Columns, summary), sums[column.countValues():]
	}
}

func (c Column) listBins(sums []noisySum) []NamedEstimate {
	bins := []NamedEstimate{}
	addBin := func(name string, index int) {
		bins = append(bins, NamedEstimate{name, new(sums[index].estimateCount())})
	}
	if !c.isNumeric() {
		for i, category := range c.Categories {
			addBin(category, firstCategoryIndex+i)
		}
		addBin("(other)", otherCategoryIndex)
		return bins
	}
	formatEdge := func(index int) string {
		return fmt.Sprintf("%.9g", (c.Min*float64(c.BinCount-index)+c.Max*float64(index))/float64(c.BinCount))
	}
	for i := range c.BinCount {
		name := formatEdge(i) + " to < " + formatEdge(i+1)
		switch {
		case c.BinCount == 1:
			name = "any"
		case i == 0:
			name = "< " + formatEdge(1)
		case i == c.BinCount-1:
			name = ">= " + formatEdge(i)
		}
		addBin(name, firstBinIndex+i)
	}
	return bins
}
