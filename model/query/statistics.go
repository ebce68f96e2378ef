package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/cells"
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
	// OmitsExactMoments selects KindStatistics, which every device knows, even if a column has a wide range.
	OmitsExactMoments bool `json:"-"`
}

// Column is categorical if it has Categories, and otherwise numeric.
type Column struct {
	// Name is one of the columns in the terms.
	Name string `json:"name"`
	Range
	// BinCount divides Range into equal bins. The first and the last also count the values beyond it.
	BinCount   int      `json:"bins,omitzero"`
	Categories []string `json:"categories,omitempty"`
	// HasDeclaredRange makes a number beyond Range missing, unless a RecordLimit clamps it. It still counts in a bin,
	// so with a positive BinCount the sums show how many there are.
	HasDeclaredRange bool `json:"-"`
}

// MarshalJSON encodes HasDeclaredRange as an empty list of categories. Released devices read that
// as an ordinary numeric column, whereas they would skip a query with a new key or kind.
func (c Column) MarshalJSON() ([]byte, error) {
	type plainColumn Column
	if !c.HasDeclaredRange || !c.isNumeric() {
		return json.Marshal(plainColumn(c))
	}
	return json.Marshal(struct {
		plainColumn
		Categories []string `json:"categories"`
	}{plainColumn(c), []string{}})
}

// decodeDeclaredRanges is the inverse of Column.MarshalJSON.
func (s *Statistics) decodeDeclaredRanges() {
	for i, column := range s.Columns {
		if column.Categories != nil && column.isNumeric() {
			s.Columns[i].Categories, s.Columns[i].HasDeclaredRange = nil, true
		}
	}
}

func (c Column) excludesValue(value float64, limit RecordLimit) bool {
	return c.HasDeclaredRange && !limit.isBounded() && value != c.clampValue(value)
}

// GetKind implements Definition.
func (s *Statistics) GetKind() string {
	if slices.ContainsFunc(s.Columns, s.hasExactMoments) {
		return KindExactStatistics
	}
	return KindStatistics
}

func (s *Statistics) hasExactMoments(column Column) bool {
	return !s.OmitsExactMoments && !s.isBounded() && column.isNumeric() && column.Max-column.Min > maxNormalizedWidth
}

func (s *Statistics) countColumnValues(column Column) int {
	if s.hasExactMoments(column) {
		return column.countValues() + exactMomentValueCount
	}
	return column.countValues()
}

// CountValues implements Definition.
func (s *Statistics) CountValues() int {
	count := 1
	for _, column := range s.Columns {
		count += s.countColumnValues(column)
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
	return CheckSignedColumns(s, terms)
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
// ListColumnNames. In a numeric column, a cell that is neither missing nor a number with a decimal point is an error.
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
			if column.isNumeric() && isMalformedNumber(cell) {
				return nil, fmt.Errorf("column %q has a cell with text or a decimal comma, expected a number with a decimal point, or a declared missing value", column.Name)
			}
			column.addCell(sums, cell, s.RecordLimit)
		}
		values = append(values, sums...)
		if s.hasExactMoments(column) {
			values = column.appendExactMoments(values, cells)
		}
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

func isMalformedNumber(cell string) bool {
	_, isNumber := protocol.ParseCellNumber(cell)
	return !isNumber && !cells.IsUnknown(cell)
}

// ClearMissingCells returns a copy of cellsByColumn in which the cells that declarations make missing or implausible are empty.
func ClearMissingCells(cellsByColumn map[string][]string, declarations []cells.Column) (_ map[string][]string, err error) {
	cleared := maps.Clone(cellsByColumn)
	for _, declaration := range declarations {
		if column, found := cleared[declaration.Name]; found && err == nil {
			cleared[declaration.Name], err = declaration.ClearMissingCells(column)
		}
	}
	return cleared, err
}

func (c Column) addCell(sums []float64, cell string, limit RecordLimit) {
	categoryIndex := cells.FindValue(c.Categories, cell)
	switch value, isNumber := protocol.ParseCellNumber(cell); {
	case categoryIndex < 0 && cells.IsMissing(cell) || c.isNumeric() && !isNumber:
		sums[missingIndex]++
	case !c.isNumeric():
		// An index of -1 selects otherCategoryIndex.
		sums[firstCategoryIndex+categoryIndex]++
	default:
		if c.BinCount > 0 {
			sums[firstBinIndex+c.findBin(value)]++
		}
		if c.excludesValue(value, limit) {
			sums[missingIndex]++
			return
		}
		// The second moment has the range [-1, 1] too, which halves its noise.
		normalized := c.normalizeValue(value, limit)
		sums[firstMomentIndex] += normalized
		sums[secondMomentIndex] += 2*normalized*normalized - 1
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
	// OutOfRangeCount is the part of MissingCount that is beyond a declared range. The first and the last of Bins count it too.
	OutOfRangeCount float64 `json:"out_of_range_count,omitzero"`
	// Mean and Deviation, that of the population, are nil for a categorical column, or if too few records have a value.
	Mean      *Estimate `json:"mean"`
	Deviation *Estimate `json:"deviation"`
	// Bins are the intervals in ascending order, or the categories followed by "(other)".
	Bins []NamedEstimate `json:"bins"`
}

func (s *Statistics) fillReport(report *Report, recordCount noisySum, sums []noisySum) {
	for _, column := range s.Columns {
		summary := ColumnSummary{Name: column.Name, MissingCount: *sums[missingIndex].estimatePart(recordCount), Bins: column.listBins(sums, recordCount)}
		count := countPresentValues(recordCount, sums)
		if column.HasDeclaredRange && !s.isBounded() && column.BinCount > 0 {
			summary.OutOfRangeCount = max(0, math.Round(addSums(sums[firstBinIndex:column.countValues()]...).value-count.value))
		}
		if summary.Mean, summary.Deviation, _ = s.summarizeMoments(column, sums, count); summary.Mean != nil && count.variance > 0 {
			summary.Deviation = summary.Deviation.coverInterval(column.findDeviationInterval(sums, count))
		}
		report.Columns, sums = append(report.Columns, summary), sums[s.countColumnValues(column):]
	}
}

// computeStandardization takes the arguments of fillReport. Stored models depend on its result, which must never change.
func (s *Statistics) computeStandardization(recordCount noisySum, sums []noisySum) map[string]Standardization {
	byColumn := make(map[string]Standardization)
	for _, column := range s.Columns {
		if column.isNumeric() {
			_, _, byColumn[column.Name] = s.summarizeMoments(column, sums, countPresentValues(recordCount, sums))
		}
		sums = sums[s.countColumnValues(column):]
	}
	return byColumn
}

func countPresentValues(recordCount noisySum, sums []noisySum) noisySum {
	return addSums(recordCount, sums[missingIndex].scaleSum(-1))
}

func (s *Statistics) summarizeMoments(column Column, sums []noisySum, count noisySum) (mean, deviation *Estimate, _ Standardization) {
	switch {
	case !column.isNumeric() || !count.isSignificant():
		return nil, nil, column.AssumeStandardization()
	case s.hasExactMoments(column):
		mean, deviation := column.decodeExactMoments(sums[column.countValues():], count.value)
		return &Estimate{Value: mean}, &Estimate{Value: deviation}, newStandardization(mean, deviation, 0, column.Range)
	}
	return column.estimateMoments(sums, count, s.RecordLimit)
}

// findDeviationInterval returns a 95% interval. For a known mean, the variance is a ratio
// that is linear in the sums, so this is the union of its intervals over the possible means.
func (c Column) findDeviationInterval(sums []noisySum, count noisySum) Range {
	const stepCount = 8
	means := noisyRatio{}.addTerm(sums[firstMomentIndex], 1, 0).addTerm(count, 0, 1).findInterval(Range{-1, 1})
	minVariance, maxVariance := 1.0, 0.0
	for i := 0.0; i <= stepCount; i++ {
		mean := means.Min + (means.Max-means.Min)*i/stepCount
		variance := noisyRatio{}.addTerm(sums[secondMomentIndex], 0.5, 0).addTerm(sums[firstMomentIndex], -2*mean, 0).addTerm(count, 0.5+mean*mean, 1)
		interval := variance.findInterval(Range{0, 1})
		minVariance, maxVariance = min(minVariance, interval.Min), max(maxVariance, interval.Max)
	}
	return Range{c.getRadius() * math.Sqrt(minVariance), c.getRadius() * math.Sqrt(maxVariance)}
}

func (c Column) estimateMoments(sums []noisySum, count noisySum, limit RecordLimit) (mean, deviation *Estimate, _ Standardization) {
	const minRelativeScale = 1e-6
	mean, radius := c.estimateMean(sums[firstMomentIndex], count, limit), c.getRadius()
	variance := propagateNoise(func(x []float64) float64 {
		normalizedMean, meanSquare := x[1]/x[0], (x[2]/x[0]+1)/2
		return radius * radius * (meanSquare - normalizedMean*normalizedMean)
	}, count, sums[firstMomentIndex], sums[secondMomentIndex])
	deviation = variance.computeRoot()
	scale := deviation.Value
	if count.variance > 0 {
		// A variance of at least its standard error keeps noise from inflating an input.
		scale = max(scale, math.Sqrt(variance.Margin/privacy.MarginDeviations))
	}
	if limit.isBounded() {
		// Values in a range cannot have a larger deviation at that mean (the Bhatia-Davis inequality).
		// The mean is uncertain too, so the interval keeps its ends.
		possible := min(deviation.Value, math.Sqrt((c.Max-mean.Value)*(mean.Value-c.Min)))
		upperEnd := math.Sqrt(max(variance.Value, 0) + variance.Margin)
		deviation = Range{0, radius}.clampEstimate(&Estimate{possible, max(deviation.Margin, upperEnd-possible)})
	}
	return mean, deviation, newStandardization(mean.Value, scale, minRelativeScale*radius, c.Range)
}

func (c Column) listBins(sums []noisySum, recordCount noisySum) []NamedEstimate {
	bins := []NamedEstimate{}
	addBin := func(name string, index int) {
		bins = append(bins, NamedEstimate{name, sums[index].estimatePart(recordCount)})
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
