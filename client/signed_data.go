package client

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// addCriteriaColumns returns the columns that selectSignedData needs in order to return columns.
func addCriteriaColumns(columns []string, criteria []protocol.Criterion) []string {
	for _, criterion := range criteria {
		if !slices.Contains(columns, criterion.Column) {
			columns = append(slices.Clip(columns), criterion.Column)
		}
	}
	return columns
}

func hasNamedColumns(data reflect.Type) bool {
	return data.Kind() == reflect.Map && data.Key().Kind() == reflect.String
}

// checkRowSelection returns an error unless selectSignedData can apply criteria to a value of type F.
func checkRowSelection[F any](criteria []protocol.Criterion) error {
	if data := reflect.TypeFor[F](); len(criteria) > 0 && (!hasNamedColumns(data) || data.Elem().Kind() != reflect.Slice) {
		return MarkAppTooOld(fmt.Errorf("terms have eligibility criteria, and a field's type is %v, expected a map from each column to a slice of its values", data))
	}
	return nil
}

// selectSignedData returns the rows of data that meet criteria, with only columns. data is the app's answer to a request
// for requestedNames. Unless it is a map, it counts as those.
func selectSignedData[F any](data F, columns []string, criteria []protocol.Criterion, requestedNames []string) (selected F, err error) {
	table := reflect.ValueOf(data)
	if err := checkRowSelection[F](criteria); err != nil || len(columns) == 0 || !table.IsValid() || table.IsZero() {
		return data, err
	} else if !hasNamedColumns(table.Type()) {
		if !slices.Equal(requestedNames, columns) {
			return selected, MarkAppTooOld(fmt.Errorf("the values are a %T, expected a map with the columns %q, or ReadColumns", data, columns))
		}
		if err := checkColumns(table, columns); err != nil {
			return selected, MarkAppTooOld(err)
		}
		return data, nil
	}
	isEligible, err := matchRows(table, criteria)
	if err != nil {
		return selected, err
	}
	result := reflect.MakeMap(table.Type())
	for key, values := range table.Seq2() {
		if !slices.Contains(columns, key.String()) {
			continue
		} else if len(criteria) > 0 {
			if values, err = selectRows(values, isEligible); err != nil {
				return selected, fmt.Errorf("column %q: %w", key.String(), err)
			}
		}
		result.SetMapIndex(key, values)
	}
	// An app may lack some of columns, such as one that an amendment has added.
	if result.Len() == 0 && table.Len() > 0 {
		return selected, &cells.MissingColumnError{Column: columns[0], Err: fmt.Errorf("the map has none of the columns %q as a key", columns)}
	}
	if err := checkColumns(result, columns); err != nil {
		return selected, MarkAppTooOld(err)
	}
	selected, _ = reflect.TypeAssert[F](result)
	return selected, nil
}

// checkColumns returns an error if value has, at any depth, a string key that columns lacks or a type that can hide one.
func checkColumns(value reflect.Value, columns []string) (err error) {
	switch kind := value.Kind(); {
	// The kinds before reflect.Array are numbers, bool and that of nil.
	case kind < reflect.Array || kind == reflect.String:
	case kind == reflect.Struct && (value.NumField() == 0 || value.Type() == reflect.TypeFor[time.Time]()):
	case kind == reflect.Interface || kind == reflect.Pointer:
		return checkColumns(value.Elem(), columns)
	case kind == reflect.Map:
		for key, element := range value.Seq2() {
			if key.Kind() == reflect.Interface {
				key = key.Elem()
			}
			if key.Kind() == reflect.String && !slices.Contains(columns, key.String()) {
				return fmt.Errorf("the values have a %v with the unsigned column %q, expected one flat map by column", value.Type(), key.String())
			} else if err := checkColumns(element, columns); err != nil {
				return err
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := 0; i < value.Len() && err == nil && value.Type().Elem().Kind() >= reflect.Array; i++ {
			err = checkColumns(value.Index(i), columns)
		}
	default:
		return fmt.Errorf("the values have a %v, whose columns cannot be checked: return numbers, strings or times in a slice or a map by column", value.Type())
	}
	return err
}

func matchRows(table reflect.Value, criteria []protocol.Criterion) ([]bool, error) {
	if len(criteria) == 0 || table.Len() == 0 {
		return nil, nil
	}
	columns := make([]reflect.Value, len(criteria))
	for i, criterion := range criteria {
		if columns[i] = table.MapIndex(reflect.ValueOf(criterion.Column).Convert(table.Type().Key())); !columns[i].IsValid() {
			return nil, &cells.MissingColumnError{Column: criterion.Column, Err: fmt.Errorf("records lack the column %q", criterion.Column)}
		} else if columns[i].Len() != columns[0].Len() {
			return nil, fmt.Errorf("column %q has %d values, expected %d", criterion.Column, columns[i].Len(), columns[0].Len())
		}
	}
	matcher, isEligible := protocol.NewMatcher(criteria, cells.DecimalPoint), make([]bool, columns[0].Len())
	for row := range isEligible {
		var err error
		if isEligible[row], err = matcher.MatchesRecord(func(i int) (string, error) { return formatCell(columns[i].Index(row)) }); err != nil {
			return nil, err
		}
	}
	return isEligible, nil
}

func selectRows(values reflect.Value, isEligible []bool) (reflect.Value, error) {
	if values.Len() != len(isEligible) {
		return values, fmt.Errorf("it has %d values, and the columns of the criteria have %d", values.Len(), len(isEligible))
	}
	selected := reflect.MakeSlice(values.Type(), 0, 0)
	for row := range isEligible {
		if isEligible[row] {
			selected = reflect.Append(selected, values.Index(row))
		}
	}
	return selected, nil
}

// formatCell returns "" for nil, NaN and the infinities. A float32 counts as the number that it prints as.
func formatCell(cell reflect.Value) (string, error) {
	switch kind := cell.Kind(); {
	case !cell.IsValid() || cell.CanFloat() && (math.IsNaN(cell.Float()) || math.IsInf(cell.Float(), 0)):
		return "", nil
	case kind == reflect.Interface || kind == reflect.Pointer:
		return formatCell(cell.Elem())
	case cell.CanFloat():
		return strconv.FormatFloat(cell.Float(), 'f', -1, cell.Type().Bits()), nil
	case cell.CanInt() || cell.CanUint() || kind == reflect.String || kind == reflect.Bool:
		return fmt.Sprint(cell.Interface()), nil
	}
	return "", fmt.Errorf("a cell is a %v, expected a number, a string or a bool", cell.Type())
}

// readSignedField returns the only data that a Trainer gets.
func (p *Participant[F]) readSignedField(field protocol.Field, criteria []protocol.Criterion) (F, error) {
	values, err := p.readField(field, criteria)
	if err != nil || p.RecordFilter != nil {
		return values, err
	}
	requestedNames := field.Columns
	if p.ReadColumns == nil {
		requestedNames = []string{field.Name}
	}
	values, err = selectSignedData(values, field.Columns, criteria, requestedNames)
	return values, wrapReadError(field, err)
}

// readSignedRecords is ReadRecords for the eligible records.
func (p *Participant[F]) readSignedRecords(ctx context.Context, task *TrainingTask[F], columns []string) (map[string][]string, error) {
	if p.RecordFilter != nil {
		return p.ReadRecords(ctx, task, columns)
	}
	records, err := p.ReadRecords(ctx, task, addCriteriaColumns(columns, task.Criteria))
	if err != nil {
		return nil, err
	}
	return selectSignedData(records, columns, task.Criteria, columns)
}
