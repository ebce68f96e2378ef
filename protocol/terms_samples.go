package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// Values of SampleSource.Aggregate.
const (
	AggregateMean   = "mean"
	AggregateMin    = "min"
	AggregateMax    = "max"
	AggregateLatest = "latest"
	AggregateCount  = "count"
	// AggregateSum counts overlapping samples once, and AggregateDailySum is its mean over the days with a sample.
	AggregateSum      = "sum"
	AggregateDailySum = "daily_sum"
	// AggregateDate is the date of the latest sample.
	AggregateDate = "date"
	// AggregateAge is the number of whole years since BirthDateCode.
	AggregateAge = "age"
	// AggregateSegment is a piece of a waveform.
	AggregateSegment = "segment"
)

// The LOINC codes whose value has no time, and therefore no window.
const (
	BirthDateCode = "21112-8"
	SexCode       = "46098-0"
)

// Limits of a SampleTable.
const (
	MaxSampleSourceCount = 128
	MaxSampleDayCount    = 36_600
	MaxSampleCellCount   = 1 << 20
	// maxSampleLagDays is part of the meaning of signed terms, and the portal states it.
	maxSampleLagDays = 7
)

var (
	loincPattern = regexp.MustCompile(`^[1-9][0-9]{0,6}-[0-9]$`)
	// aggregateTypes has the column types that each aggregate can fill. The first is the default.
	aggregateTypes = map[string][]string{
		AggregateMean: {cells.TypeNumber}, AggregateMin: {cells.TypeNumber}, AggregateMax: {cells.TypeNumber}, AggregateCount: {cells.TypeNumber},
		AggregateSum: {cells.TypeNumber}, AggregateDailySum: {cells.TypeNumber}, AggregateAge: {cells.TypeNumber}, AggregateSegment: {cells.TypeNumber},
		AggregateDate: {cells.TypeDate}, AggregateLatest: {cells.TypeNumber, cells.TypeCategory, cells.TypeText, cells.TypeDate},
	}
)

// SampleTable defines the records of a study from timestamped samples. Without Sources, the app supplies records.
type SampleTable struct {
	// RowCount rows are StepDays apart, and the first is that of yesterday. With a segment, there
	// is a row for each segment instead, RowCount is their limit, and StepDays is 0.
	RowCount uint16 `json:"row_count"`
	StepDays uint16 `json:"step_days"`
	// Sources define every column of the terms. ParseTerms sorts them by column.
	Sources []SampleSource `json:"sources"`
}

// SampleSource defines one column. The unit is that of the column's declaration.
type SampleSource struct {
	Column string `json:"column"`
	// Code is a LOINC code.
	Code      string `json:"code"`
	Aggregate string `json:"aggregate"`
	// The window has WindowDays calendar days, and ends OffsetDays before the day of the row. That of a segment ends OffsetDays before yesterday.
	WindowDays uint16 `json:"window_days"`
	OffsetDays uint16 `json:"offset_days"`
	// A segment has Length values at RateHz, in the columns COLUMN_0, COLUMN_1 and so on.
	Length uint16 `json:"length,omitempty"`
	RateHz uint16 `json:"rate_hz,omitempty"`
}

// HasSamples reports whether the terms define their columns from samples.
func (t *Terms) HasSamples() bool { return len(t.Samples.Sources) > 0 }

// IsConstantCode reports whether a code's value has no time.
func IsConstantCode(code string) bool { return code == BirthDateCode || code == SexCode }

// ValidateLOINC checks the syntax and the check digit of a code.
func ValidateLOINC(code string) error {
	sum, digits := 0, strings.Replace(code, "-", "", 1)
	for i := range len(digits) {
		weighted := int(digits[len(digits)-1-i]-'0') << (i % 2)
		sum += weighted/10 + weighted%10
	}
	if !loincPattern.MatchString(code) || sum%10 != 0 {
		return fmt.Errorf("code is %.60q, expected a LOINC code with its check digit, such as 8867-4", code)
	}
	return nil
}

// ListColumnNames returns Column, or the columns of a segment.
func (s SampleSource) ListColumnNames() (names []string) {
	if s.Aggregate != AggregateSegment {
		return []string{s.Column}
	}
	for i := range int(s.Length) {
		names = append(names, s.Column+"_"+strconv.Itoa(i))
	}
	return names
}

// NeedsUnit reports whether a column of the given type holds measured values.
func (s SampleSource) NeedsUnit(columnType string) bool {
	return columnType == cells.TypeNumber && s.Aggregate != AggregateCount && s.Aggregate != AggregateAge
}

// FindSegment returns the source whose aggregate is AggregateSegment.
func (t SampleTable) FindSegment() (SampleSource, bool) {
	if i := slices.IndexFunc(t.Sources, func(s SampleSource) bool { return s.Aggregate == AggregateSegment }); i >= 0 {
		return t.Sources[i], true
	}
	return SampleSource{}, false
}

// GetMaxLagDays returns how many days before yesterday the first row may be, on a device whose samples end earlier.
// It is 0 unless a column needs every day of its window. The rows of a segment have the days of their recordings.
func (t SampleTable) GetMaxLagDays() int {
	if t.StepDays > 0 && slices.ContainsFunc(t.Sources, SampleSource.NeedsCompleteWindow) {
		return maxSampleLagDays
	}
	return 0
}

// NeedsCompleteWindow reports whether the aggregate would be too small if a day of its window lacked samples.
func (s SampleSource) NeedsCompleteWindow() bool {
	return s.Aggregate == AggregateSum || s.Aggregate == AggregateCount
}

// CountDays returns the age, in days before today, of the oldest sample that any row reads for source.
func (t SampleTable) CountDays(source SampleSource) int {
	dayCount := int(source.WindowDays) + int(source.OffsetDays)
	if source.WindowDays == 0 || source.Aggregate == AggregateSegment {
		return dayCount
	} else if segment, found := t.FindSegment(); found {
		return dayCount + t.CountDays(segment) - 1
	}
	return dayCount + (int(t.RowCount)-1)*int(t.StepDays) + t.GetMaxLagDays()
}

// String describes a source without its column. Distinct sources have distinct strings.
func (s SampleSource) String() string {
	text := s.Aggregate + " of LOINC " + s.Code
	if s.Aggregate == AggregateSegment {
		text += fmt.Sprintf(", %d values at %d Hz", s.Length, s.RateHz)
	}
	if s.WindowDays > 0 {
		text += fmt.Sprintf(", window %dd", s.WindowDays)
	}
	if s.OffsetDays > 0 {
		text += fmt.Sprintf(", offset %dd", s.OffsetDays)
	}
	return text
}

// FormatRows describes RowCount and StepDays. It is empty without Sources.
func (t SampleTable) FormatRows() string {
	switch {
	case len(t.Sources) == 0:
		return ""
	case t.StepDays == 0:
		return fmt.Sprintf("the latest %d segments", t.RowCount)
	case t.GetMaxLagDays() > 0:
		return fmt.Sprintf("%d, every %dd, up to the last complete day, at most %dd before yesterday", t.RowCount, t.StepDays, t.GetMaxLagDays())
	}
	return fmt.Sprintf("%d, every %dd, up to yesterday", t.RowCount, t.StepDays)
}

func (l *differenceList) compareSamples(previous, next SampleTable) {
	l.compareValues("samples.rows", previous.FormatRows(), next.FormatRows(), DifferenceWidening)
	texts, columns := map[string][2]string{}, []string(nil)
	for side, table := range []SampleTable{previous, next} {
		for _, source := range table.Sources {
			pair, found := texts[source.Column]
			if pair[side] = source.String(); !found {
				columns = append(columns, source.Column)
			}
			texts[source.Column] = pair
		}
	}
	for _, column := range columns {
		l.compareValues("samples.columns."+column, texts[column][0], texts[column][1], DifferenceWidening)
	}
}

func (t *Terms) validateSamples() error {
	table := t.Samples
	if !t.HasSamples() {
		return nil
	} else if len(table.Sources) > MaxSampleSourceCount || len(t.Columns) == 0 {
		return fmt.Errorf("samples have %d sources and %d declared columns, expected 1 to %d sources, and their declarations", len(table.Sources), len(t.Columns), MaxSampleSourceCount)
	}
	segment, hasSegment := table.FindSegment()
	if table.RowCount == 0 || int(table.RowCount)*len(t.Columns) > MaxSampleCellCount || hasSegment != (table.StepDays == 0) {
		return fmt.Errorf("samples have %d rows with a step of %d days, expected 1 to %d rows, and a step unless a column is a segment", table.RowCount, table.StepDays, min(math.MaxUint16, MaxSampleCellCount/len(t.Columns)))
	}
	remaining := map[string]cells.Column{}
	for _, column := range t.Columns {
		remaining[column.Name] = column
	}
	for i, source := range table.Sources {
		err := table.validateSource(source)
		if source.Aggregate == AggregateSegment && source != segment || slices.ContainsFunc(table.Sources[:i], func(s SampleSource) bool { return s.Column == source.Column }) {
			err = errors.New("it is a second segment, or a second source of that name")
		}
		if err != nil {
			return fmt.Errorf("samples of column %.80q: %w", source.Column, err)
		}
		if err := source.removeColumns(remaining); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(t.Columns, func(c cells.Column) bool { return remaining[c.Name].Name != "" }); i >= 0 {
		return fmt.Errorf("column %q has no code: if one column comes from samples, all must", t.Columns[i].Name)
	}
	return nil
}

func (t SampleTable) validateSource(s SampleSource) error {
	isSegment := s.Aggregate == AggregateSegment
	switch {
	case aggregateTypes[s.Aggregate] == nil:
		return fmt.Errorf("aggregate is %.40q, expected mean, min, max, latest, count, sum, daily_sum, date, age or segment", s.Aggregate)
	case s.Aggregate == AggregateAge && s.Code != BirthDateCode:
		return fmt.Errorf("aggregate age needs the code %s", BirthDateCode)
	case IsConstantCode(s.Code) && (s.WindowDays != 0 || s.OffsetDays != 0 || s.Aggregate != AggregateLatest && s.Aggregate != AggregateAge):
		return fmt.Errorf("code %s has one value without a time, so it takes no window or offset, and the aggregate latest or age", s.Code)
	case !IsConstantCode(s.Code) && (s.WindowDays == 0 || t.CountDays(s) > MaxSampleDayCount):
		return fmt.Errorf("window has %d days, expected at least 1, and at most %d with its offset and all rows", s.WindowDays, MaxSampleDayCount)
	case isSegment != (s.Length > 0) || isSegment != (s.RateHz > 0):
		return fmt.Errorf("length is %d and rate is %d, but a segment, and only a segment, has both", s.Length, s.RateHz)
	}
	return ValidateLOINC(s.Code)
}

// removeColumns checks the declarations of the source's columns, and removes them from declarations.
func (s SampleSource) removeColumns(declarations map[string]cells.Column) error {
	names := s.ListColumnNames()
	unit := declarations[names[0]].Unit
	for _, name := range names {
		switch column, found := declarations[name]; {
		case !found:
			return fmt.Errorf("column %.80q has samples, but is in no field and no criterion", name)
		case !slices.Contains(aggregateTypes[s.Aggregate], column.Type):
			return fmt.Errorf("column %q has the type %s, but the aggregate %s gives a %s", name, column.Type, s.Aggregate, aggregateTypes[s.Aggregate][0])
		case column.Unit != unit || unit == "" && s.NeedsUnit(column.Type):
			return fmt.Errorf("column %q has the unit %q, expected a UCUM code such as /min, and the same one within a segment", name, column.Unit)
		}
		delete(declarations, name)
	}
	return nil
}

func (t SampleTable) encodeValue() []byte {
	return appendList(bigEndian.AppendUint16(bigEndian.AppendUint16(nil, t.RowCount), t.StepDays), t.Sources, func(out []byte, s SampleSource) []byte {
		out = appendText(appendText(appendText(out, s.Column), s.Code), s.Aggregate)
		for _, number := range []uint16{s.WindowDays, s.OffsetDays, s.Length, s.RateHz} {
			out = bigEndian.AppendUint16(out, number)
		}
		return out
	})
}

func (t *SampleTable) readValue(in *cryptobyte.String) bool {
	return in.ReadUint16(&t.RowCount) && in.ReadUint16(&t.StepDays) && readList(in, &t.Sources, func(in *cryptobyte.String, s *SampleSource) bool {
		return readText(in, &s.Column) && readText(in, &s.Code) && readText(in, &s.Aggregate) &&
			in.ReadUint16(&s.WindowDays) && in.ReadUint16(&s.OffsetDays) && in.ReadUint16(&s.Length) && in.ReadUint16(&s.RateHz)
	})
}

func (t SampleTable) sortSources() {
	slices.SortFunc(t.Sources, func(a, b SampleSource) int { return cmp.Compare(a.Column, b.Column) })
}
