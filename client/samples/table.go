package samples

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/client/samples/ucum"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Table has the records of a study, latest first, before its criteria are applied. A missing value is empty, and numbers have a decimal point.
type Table struct {
	// Columns are sorted.
	Columns []string
	Rows    [][]string
}

// MissingDataError means that the store cannot supply a column now. It says nothing about eligibility.
type MissingDataError struct{ Column, Code, Reason string }

func (e *MissingDataError) Error() string {
	return fmt.Sprintf("column %q (LOINC %s) %s", e.Column, e.Code, e.Reason)
}

// row is the day of a record, and any segment that it is for.
type row struct {
	day       day
	segment   []float32
	recording interval
}

// interval is the time of a recording, in Unix milliseconds.
type interval struct{ startMs, endMs int64 }

// ReadTable computes the records of terms, which must be signed ones or narrower. It omits a row without a sample in any window.
// It returns a *MissingDataError before CommitSamples, if no row remains, and if a column of a criterion has no value in any row.
func (s *Store) ReadTable(terms *protocol.Terms) (table *Table, err error) {
	if err := terms.Validate(); err != nil {
		return nil, err
	} else if !terms.HasSamples() {
		return nil, errors.New("the terms define no column from samples")
	}
	err = s.runTransaction(func(t *transaction) error {
		syncDay := t.SyncDay
		for _, source := range terms.Samples.Sources {
			firstDay := getFirstDay(terms.Samples, source, s.today)
			if !t.hasHistory(source.Code, firstDay) {
				return &MissingDataError{source.Column, source.Code, "lacks its history: the app must list the requests, add their samples, and commit them"}
			} else if defect, found := t.Defects[source.Code]; found && defect.Day >= firstDay {
				return &MissingDataError{source.Column, source.Code, "has an unusable sample: " + defect.Reason}
			}
			if source.NeedsCompleteWindow() {
				syncDay = min(syncDay, t.getSyncDay(source.Code))
			}
		}
		lagDays := min(max(0, s.today-syncDay), day(terms.Samples.GetMaxLagDays()))
		table, err = tableBuilder{s.files, t, terms, s.today, s.today - 1 - lagDays}.buildTable()
		return err
	})
	return table, err
}

type tableBuilder struct {
	files *directory
	*transaction
	terms *protocol.Terms
	today day
	// lastDay is the day of the first row, unless the rows are segments.
	lastDay day
}

func (b tableBuilder) buildTable() (*Table, error) {
	rows, err := b.listRows()
	if err != nil {
		return nil, err
	}
	table, isKept := &Table{Columns: b.terms.ListColumnNames(), Rows: make([][]string, len(rows))}, make([]bool, len(rows))
	for i := range rows {
		table.Rows[i] = make([]string, len(table.Columns))
	}
	// The first source with a window is the one that an empty table lacks.
	sources := b.terms.Samples.Sources
	firstWindowed := slices.IndexFunc(sources, func(source protocol.SampleSource) bool { return source.WindowDays > 0 })
	for _, source := range sources {
		hasSample, err := b.fillColumns(table, rows, source)
		if err != nil {
			return nil, fmt.Errorf("column %q: %w", source.Column, err)
		}
		for i := range hasSample {
			isKept[i] = isKept[i] || hasSample[i] && (source.WindowDays > 0 || firstWindowed < 0)
		}
	}
	var kept [][]string
	for i, record := range table.Rows {
		if isKept[i] {
			kept = append(kept, record)
		}
	}
	if table.Rows = kept; len(kept) == 0 {
		return nil, b.newEmptyColumnError(sources[max(0, firstWindowed)])
	}
	return table, b.checkEmptyColumns(table)
}

func (b tableBuilder) newEmptyColumnError(source protocol.SampleSource) error {
	if source.WindowDays == 0 {
		return &MissingDataError{source.Column, source.Code, "has no value"}
	} else if b.getSyncDay(source.Code) < b.today {
		return &MissingDataError{source.Column, source.Code, "has no value in its window, and the samples end on " + b.getSyncDay(source.Code).getMidnight().Format(time.DateOnly) + ": supply newer ones"}
	}
	return &MissingDataError{source.Column, source.Code, "has no usable sample in its window, which ends before today"}
}

// checkEmptyColumns keeps an absent column from deciding eligibility, because a health store without permission also
// returns no sample. It also refuses a total that is missing in every row because the samples are outdated.
func (b tableBuilder) checkEmptyColumns(table *Table) error {
	for _, source := range b.terms.Samples.Sources {
		index, _ := slices.BinarySearch(table.Columns, source.Column)
		isOutdated := source.NeedsCompleteWindow() && b.lastDay-day(source.OffsetDays) >= b.getSyncDay(source.Code)
		if (isOutdated || slices.ContainsFunc(b.terms.Criteria, func(c protocol.Criterion) bool { return c.Column == source.Column })) &&
			!slices.ContainsFunc(table.Rows, func(record []string) bool { return record[index] != "" }) {
			return b.newEmptyColumnError(source)
		}
	}
	return nil
}

func (b tableBuilder) listRows() (rows []row, err error) {
	table := b.terms.Samples
	source, hasSegment := table.FindSegment()
	if !hasSegment {
		for i := range day(table.RowCount) {
			rows = append(rows, row{day: b.lastDay - i*day(table.StepDays)})
		}
		return rows, nil
	}
	err = b.scanEntries(source, func(recording entry) {
		var latest []row
		for _, segment := range cutSegments(recording, source, int(table.RowCount)) {
			latest = append(latest, row{recording.getDay(), segment, interval{recording.startMs, recording.endMs}})
		}
		rows = append(latest, rows[:min(len(rows), int(table.RowCount)-len(latest))]...)
	})
	if err == nil && len(rows) == 0 {
		err = b.newEmptyColumnError(source)
	}
	return rows, err
}

// fillColumns reports for each row whether source has a sample for it.
func (b tableBuilder) fillColumns(table *Table, rows []row, source protocol.SampleSource) (hasSample []bool, err error) {
	hasSample = make([]bool, len(rows))
	if source.Aggregate == protocol.AggregateSegment {
		for position, name := range source.ListColumnNames() {
			index, _ := slices.BinarySearch(table.Columns, name)
			for i, r := range rows {
				table.Rows[i][index], hasSample[i] = formatNumber(float64(r.segment[position]), 32), true
			}
		}
		return hasSample, nil
	}
	firstDay, lastDay := b.getDays(source)
	values := &series{source: source, firstDay: firstDay, days: make([]summary, lastDay-firstDay+1), recordings: map[day][]interval{}, atRecording: map[interval]entry{}}
	for _, r := range rows {
		if r.segment != nil && !slices.Contains(values.recordings[r.day], r.recording) {
			values.recordings[r.day] = append(values.recordings[r.day], r.recording)
		}
	}
	if err := b.scanEntries(source, values.addEntry); err != nil {
		return nil, err
	}
	values.endNight()
	index, _ := slices.BinarySearch(table.Columns, source.Column)
	for i, r := range rows {
		table.Rows[i][index], hasSample[i] = values.computeCell(r, b.getSyncDay(source.Code))
	}
	return hasSample, nil
}

// getDays returns the first and the last day that any row reads for source.
func (b tableBuilder) getDays(source protocol.SampleSource) (firstDay, lastDay day) {
	if protocol.IsConstantCode(source.Code) {
		return 0, 0
	}
	lastDay = b.lastDay - day(source.OffsetDays)
	if segment, found := b.terms.Samples.FindSegment(); found && segment != source {
		lastDay -= day(segment.OffsetDays)
	}
	unusedLagDays := day(b.terms.Samples.GetMaxLagDays()) - (b.today - 1 - b.lastDay)
	return getFirstDay(b.terms.Samples, source, b.today) + unusedLagDays, lastDay
}

// scanEntries is the only reader of samples for a table. It passes the distinct entries of the source's code and days to
// handle, in the column's unit and in the order of their ends. Only a segment, a count and a date get waveforms, and a segment nothing else.
func (b tableBuilder) scanEntries(source protocol.SampleSource, handle func(entry)) error {
	firstDay, lastDay := b.getDays(source)
	declaration := getDeclaration(b.terms, source)
	acceptsAny := source.Aggregate == protocol.AggregateCount || source.Aggregate == protocol.AggregateDate
	for _, id := range b.blocks[b.files.derivePrefix(source.Code)] {
		if !id.mayHaveDays(firstDay, lastDay) {
			continue
		}
		entries, err := b.files.readBlock(id)
		entries = slices.DeleteFunc(entries, func(e entry) bool {
			return e.getDay() < firstDay || e.getDay() > lastDay || !acceptsAny && (e.detail.Waveform != nil) != (source.Aggregate == protocol.AggregateSegment)
		})
		if err == nil && source.NeedsUnit(declaration.Type) {
			entries, err = convertEntries(entries, source.Code, declaration.Unit)
		} else if unit := FindKind(source.Code).Unit; err == nil && acceptsAny && unit != "" {
			// One measurement may be stored in two units. One that cannot be converted still counts.
			entries, _ = convertEntries(entries, source.Code, unit)
		}
		if err != nil {
			return err
		}
		for _, e := range entries {
			handle(e)
		}
	}
	return nil
}

// convertEntries also removes the duplicates that the conversion reveals. It leaves an entry that it cannot convert, and returns its error.
func convertEntries(entries []entry, code, unit string) (_ []entry, lastErr error) {
	conversions, converted := map[*detail]ucum.Conversion{}, &detail{Unit: unit}
	for i, e := range entries {
		if e.detail.Unit == unit {
			continue
		}
		conversion, found := conversions[e.detail]
		if !found {
			var err error
			if conversion, err = e.detail.newConversion(code, unit); err != nil {
				lastErr = err
				continue
			}
			conversions[e.detail] = conversion
		}
		if e.detail.Waveform == nil {
			entries[i].value, entries[i].detail = conversion.ConvertValue(e.value), converted
			continue
		}
		entries[i].detail = &detail{Unit: unit, Waveform: make([]float32, len(e.detail.Waveform))}
		for position, value := range e.detail.Waveform {
			entries[i].detail.Waveform[position] = float32(conversion.ConvertValue(float64(value)))
		}
	}
	if len(conversions) > 0 {
		entries = removeDuplicates(entries)
	}
	return entries, lastErr
}
