package studyfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const defaultSegmentCount = 100

// samplesDefinition is the key terms.samples.
type samplesDefinition struct {
	RowCount smallNumber                 `yaml:"rows"`
	Step     dayCount                    `yaml:"step"`
	Columns  map[string]sourceDefinition `yaml:"columns"`
}

type sourceDefinition struct {
	Code      string      `yaml:"code"`
	Unit      string      `yaml:"unit"`
	Aggregate string      `yaml:"aggregate"`
	Window    dayCount    `yaml:"window"`
	Offset    dayCount    `yaml:"offset"`
	Length    smallNumber `yaml:"length"`
	RateHz    smallNumber `yaml:"rate"`
}

// smallNumber is 0 only if the key is absent.
type smallNumber uint16

func (n *smallNumber) UnmarshalYAML(node *yaml.Node) error {
	value, err := parseWholeNumber(node, 1, math.MaxUint16)
	*n = smallNumber(value)
	return err
}

// dayCount is written with its unit, as in 30d.
type dayCount uint16

func (c *dayCount) UnmarshalYAML(node *yaml.Node) error {
	for _, suffix := range []string{"d", "day", "days"} {
		digits, found := strings.CutSuffix(node.Value, suffix)
		if value, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 16); found && err == nil {
			*c = dayCount(value)
			return nil
		}
	}
	return fmt.Errorf("line %d: value is %q, expected a whole number of days, such as 30d", node.Line, node.Value)
}

// resolveSamples builds d.samples, and states the type and the unit of its columns under terms.columns.
func (d *definition) resolveSamples() error {
	stated := d.Terms.Samples
	if stated == nil {
		return nil
	} else if len(stated.Columns) == 0 {
		return checkRequiredKeys(map[string]bool{"terms.samples.columns": true})
	}
	if d.Terms.Columns == nil {
		d.Terms.Columns = train.ColumnDefinitions{}
	}
	d.samples = protocol.SampleTable{RowCount: uint16(cmp.Or(stated.RowCount, 1)), StepDays: uint16(cmp.Or(stated.Step, 1))}
	for _, name := range slices.Sorted(maps.Keys(stated.Columns)) {
		source, err := d.declareSource(cells.CleanText(name), stated.Columns[name])
		if err == nil && source.Aggregate == protocol.AggregateSegment {
			defaultCount := min(defaultSegmentCount, protocol.MaxSampleCellCount/(int(source.Length)+protocol.MaxSampleSourceCount))
			d.samples.RowCount, d.samples.StepDays = cmp.Or(uint16(stated.RowCount), uint16(defaultCount)), uint16(stated.Step)
			err = d.expandSegment(source)
		}
		if err != nil {
			return fmt.Errorf("terms.samples.columns.%s: %w", name, err)
		}
		d.samples.Sources = append(d.samples.Sources, source)
	}
	return nil
}

func (d *definition) declareSource(name string, stated sourceDefinition) (protocol.SampleSource, error) {
	kind := samples.FindKind(stated.Code)
	source := protocol.SampleSource{
		Column: name, Code: kind.Code, Aggregate: stated.Aggregate,
		WindowDays: uint16(stated.Window), OffsetDays: uint16(stated.Offset), Length: uint16(stated.Length), RateHz: uint16(stated.RateHz),
	}
	if protocol.IsConstantCode(kind.Code) {
		source.Aggregate = cmp.Or(source.Aggregate, protocol.AggregateLatest)
	}
	if err := protocol.ValidateLOINC(kind.Code); err != nil {
		return source, fmt.Errorf("%w, or a name such as heart_rate", err)
	}
	unit, columnType := cmp.Or(stated.Unit, d.Terms.Columns[name].Unit, kind.Unit), cells.TypeNumber
	switch isLatest := source.Aggregate == protocol.AggregateLatest; {
	case source.Aggregate == protocol.AggregateDate || isLatest && kind.Code == protocol.BirthDateCode:
		columnType = cells.TypeDate
	case isLatest && unit == "":
		columnType = ""
	}
	if !source.NeedsUnit(columnType) {
		unit = stated.Unit
	}
	if err := checkAggregate(kind, source, unit, columnType); err != nil {
		return source, err
	}
	for _, columnName := range source.ListColumnNames() {
		column := d.Terms.Columns[columnName]
		if column.Type, column.Unit = cmp.Or(column.Type, columnType), unit; columnType != "" && column.MissingValues == nil {
			column.MissingValues = []string{} // 9999 steps are no missing code.
		}
		d.Terms.Columns[columnName] = column
	}
	return source, nil
}

// checkAggregate refuses a definition that would give every device a meaningless or a missing value.
func checkAggregate(kind samples.Kind, source protocol.SampleSource, unit, columnType string) (err error) {
	isTotal := source.Aggregate == protocol.AggregateSum || source.Aggregate == protocol.AggregateDailySum
	switch {
	case source.Aggregate == "":
		err = checkRequiredKeys(map[string]bool{"aggregate": true})
	case source.Aggregate == protocol.AggregateSegment && (source.Length == 0 || source.RateHz == 0):
		err = checkRequiredKeys(map[string]bool{"length": source.Length == 0, "rate": source.RateHz == 0})
	case !source.NeedsUnit(columnType) && unit != "":
		err = fmt.Errorf("unit is %q, but the aggregate %s has none", unit, source.Aggregate)
	case !source.NeedsUnit(columnType) || kind.Name == "":
	case kind.IsCumulative != isTotal:
		err = fmt.Errorf("aggregate is %s, but sum and daily_sum are for totals such as steps, and mean, min, max and latest for readings such as heart_rate", source.Aggregate)
	case (kind.Code == samples.ECGCode) != (source.Aggregate == protocol.AggregateSegment) || kind.Unit == "":
		err = fmt.Errorf("aggregate is %s, which %s cannot have", source.Aggregate, kind.Name)
	default:
		_, err = kind.NewConversion(kind.Unit, unit)
	}
	return err
}

// expandSegment makes the columns of a segment one default field, and lets a model without sample_data name them with the pattern NAME_*.
func (d *definition) expandSegment(source protocol.SampleSource) error {
	model, pattern := &d.Model.Definition, source.Column+"_*"
	model.SegmentNames = map[string]string{}
	for _, name := range source.ListColumnNames() {
		model.SegmentNames[name] = source.Column
	}
	if model.SampleData != "" || model.Ranges[pattern] == nil {
		return nil
	}
	for _, name := range source.ListColumnNames() {
		model.Ranges[name] = model.Ranges[pattern]
	}
	delete(model.Ranges, pattern)
	if i := slices.Index(model.Inputs, pattern); i >= 0 {
		model.Inputs = slices.Replace(model.Inputs, i, i+1, source.ListColumnNames()...)
	} else if model.Layers != nil || d.Model.File != "" {
		return errors.New("model.inputs must list " + pattern + ", so that the graph reads the values in the order of time")
	}
	return nil
}
