package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// typedTermsTag is the domain tag of terms that declare their columns.
const typedTermsTag = "fedfence/terms/2"

// MaxValueCount bounds the values, and the missing codes, of one column.
const MaxValueCount = 1000

// ColumnGroup is the declaration that several columns share. Its Name is that of the first.
type ColumnGroup struct {
	cells.Column

	Names []string
}

// HasTypedColumns reports whether a terms document has format 2.
func HasTypedColumns(document []byte) bool {
	in := cryptobyte.String(document)
	var tag string
	return readString(&in, &tag) && tag == typedTermsTag
}

// ListColumnNames returns the sorted columns of the fields and of the criteria.
func (t *Terms) ListColumnNames() (names []string) {
	for _, field := range t.Fields {
		names = append(names, field.Columns...)
	}
	for _, criterion := range t.Criteria {
		names = append(names, criterion.Column)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// GroupColumns returns each distinct declaration once, in the order of the first names.
func (t *Terms) GroupColumns() (groups []ColumnGroup) {
	indexes := map[string]int{}
	for _, column := range t.cloneSorted().Columns {
		key := string(appendDeclaration(nil, column))
		if _, found := indexes[key]; !found {
			indexes[key], groups = len(groups), append(groups, ColumnGroup{Column: column})
		}
		groups[indexes[key]].Names = append(groups[indexes[key]].Names, column.Name)
	}
	return groups
}

// attachDeclarations requires sorted Columns.
func (t *Terms) attachDeclarations() {
	for i, criterion := range t.Criteria {
		if column, found := cells.FindColumn(t.Columns, criterion.Column); found {
			t.Criteria[i].Declaration = &column
		} else {
			t.Criteria[i].IsNumeric = criterion.MayBeCode() && !slices.Contains(t.Criteria, NewCodeCriterion(criterion.Column))
		}
	}
}

// appendTypedParts appends what format 2 adds: the declarations, and the extensions.
func (t *Terms) appendTypedParts(out []byte) []byte {
	out = appendList(out, t.GroupColumns(), func(out []byte, group ColumnGroup) []byte {
		return appendDeclaration(appendList(out, group.Names, appendText), group.Column)
	})
	return t.appendExtensions(out)
}

func appendDeclaration(out []byte, column cells.Column) []byte {
	out = appendList(appendText(appendText(out, column.Type), column.Unit), column.Values, appendText)
	for _, bound := range []float64{column.Min, column.Max} {
		out = bigEndian.AppendUint64(out, math.Float64bits(cmp.Or(bound, 0))) // -0 becomes 0.
	}
	return appendBool(appendText(appendList(out, column.MissingCodes, appendText), column.DecimalSeparator), column.HasExactName)
}

func (t *Terms) readTypedParts(in *cryptobyte.String) error {
	var groups []ColumnGroup
	if !readList(in, &groups, readColumnGroup) {
		return errors.New("terms document is truncated in its declarations")
	}
	for _, group := range groups {
		for _, group.Name = range group.Names {
			t.Columns = append(t.Columns, group.Column)
		}
	}
	cells.SortColumns(t.Columns)
	return t.readExtensions(in)
}

func readColumnGroup(in *cryptobyte.String, group *ColumnGroup) bool {
	var minBits, maxBits uint64
	ok := readList(in, &group.Names, readText) && readText(in, &group.Type) && readText(in, &group.Unit) && readList(in, &group.Values, readText) &&
		in.ReadUint64(&minBits) && in.ReadUint64(&maxBits) &&
		readList(in, &group.MissingCodes, readText) && readText(in, &group.DecimalSeparator) && readBool(in, &group.HasExactName)
	group.Min, group.Max = math.Float64frombits(minBits), math.Float64frombits(maxBits)
	return ok
}

func (t *Terms) validateDeclarations() error {
	// A group is encoded once, so the size of the document does not bound the work for its columns.
	const maxExpandedSize = 16 * MaxTermsSize
	if len(t.Columns) == 0 && t.ModelGraph != (ModelGraph{}) {
		return errors.New("a model graph needs declared columns")
	} else if len(t.Columns) == 0 {
		return nil
	}
	names, isDeclared, expandedSize := t.ListColumnNames(), map[string]bool{}, 0
	for _, column := range t.Columns {
		if _, found := slices.BinarySearch(names, column.Name); !found || isDeclared[column.Name] {
			return fmt.Errorf("column %.80q is declared twice, or is in no field and no criterion", column.Name)
		}
		if err := validateDeclaration(column); err != nil {
			return fmt.Errorf("column %q: %w", column.Name, err)
		}
		if expandedSize += len(appendDeclaration(nil, column)); expandedSize > maxExpandedSize {
			return fmt.Errorf("declarations exceed the limit of %d bytes, with each column counted separately", maxExpandedSize)
		}
		if column.Type == cells.TypeText && slices.ContainsFunc(t.Criteria, func(c Criterion) bool { return c.Column == column.Name && c.IsOrdering() }) {
			return fmt.Errorf("column %q has the type text, which a criterion cannot order", column.Name)
		}
		isDeclared[column.Name] = true
	}
	if i := slices.IndexFunc(names, func(name string) bool { return !isDeclared[name] }); i >= 0 {
		return fmt.Errorf("column %q has no declaration", names[i])
	}
	return nil
}

func validateDeclaration(c cells.Column) error {
	switch {
	case c.Type != cells.TypeNumber && c.Type != cells.TypeCategory && c.Type != cells.TypeText && c.Type != cells.TypeDate:
		return fmt.Errorf("type is %.40q, but this release knows only number, category, text and date", c.Type)
	case (c.Type == cells.TypeCategory) != (len(c.Values) > 0):
		return fmt.Errorf("type is %s with %d values, but a category, and only a category, lists its values", c.Type, len(c.Values))
	case c.HasRange() && (c.Type != cells.TypeNumber || !(c.Min < c.Max) || math.IsInf(c.Min, 0) || math.IsInf(c.Max, 0)):
		return fmt.Errorf("range is [%v, %v] for the type %s, expected a finite minimum below the maximum of a number", c.Min, c.Max, c.Type)
	}
	return cmp.Or(cells.ValidateDecimalSeparator(c.DecimalSeparator), ValidateText("unit", c.Unit, 0, MaxColumnNameSize),
		validateValues("values", c.Values), validateValues("missing codes", c.MissingCodes))
}

func validateValues(name string, values []string) error {
	if len(values) > MaxValueCount || len(slices.Compact(slices.Sorted(slices.Values(values)))) < len(values) {
		return fmt.Errorf("%s have %d elements, expected at most %d, all distinct", name, len(values), MaxValueCount)
	}
	for _, value := range values {
		if err := ValidateText("one of the "+name, value, 0, MaxLabelSize); err != nil {
			return err
		}
	}
	return nil
}

// compareDeclarations leaves an added or removed column to the difference of its field or criterion.
func (l *differenceList) compareDeclarations(previous, next *Terms) {
	previousNames := previous.ListColumnNames()
	for _, name := range next.ListColumnNames() {
		if _, wasListed := slices.BinarySearch(previousNames, name); !wasListed {
			continue
		}
		signed, wasDeclared := cells.FindColumn(previous.Columns, name)
		column, _ := cells.FindColumn(next.Columns, name)
		// A device decides on eligibility once per grant, so the meaning of a criterion cannot change in either direction.
		isCompared := slices.ContainsFunc(next.Criteria, func(c Criterion) bool { return c.Column == name })
		l.compareValues("columns."+name, FormatDeclaration(signed), FormatDeclaration(column), selectKind(!isCompared && (!wasDeclared || includesCells(signed, column))))
	}
}

// includesCells reports whether next gives cells the same meaning as signed, and accepts no others. Their lists are sorted.
func includesCells(signed, next cells.Column) bool {
	return signed.Type == next.Type && signed.Unit == next.Unit && signed.DecimalSeparator == next.DecimalSeparator && signed.HasExactName == next.HasExactName &&
		(!signed.HasRange() || next.HasRange() && signed.Min <= next.Min && next.Max <= signed.Max) &&
		includesAll(signed.Values, next.Values) && includesAll(next.MissingCodes, signed.MissingCodes)
}

func includesAll(sorted, others []string) bool {
	return !slices.ContainsFunc(others, func(other string) bool {
		_, found := slices.BinarySearch(sorted, other)
		return !found
	})
}

// FormatDeclaration describes a column without its name. It gives distinct declarations distinct strings, and the zero Column the empty one.
func FormatDeclaration(column cells.Column) string {
	text := column.Type
	if column.Unit != "" {
		text += " in " + quoteOperand(column.Unit)
	}
	if column.HasRange() {
		text += " from " + strconv.FormatFloat(column.Min, 'f', -1, 64) + " to " + strconv.FormatFloat(column.Max, 'f', -1, 64)
	}
	if len(column.Values) > 0 {
		text += " of " + joinOperands(column.Values)
	}
	if len(column.MissingCodes) > 0 {
		text += "; missing: " + joinOperands(column.MissingCodes)
	}
	if column.DecimalSeparator != "" {
		text += "; decimal separator " + strconv.Quote(column.DecimalSeparator)
	}
	if column.HasExactName {
		text += "; exact name"
	}
	return text
}

func joinOperands(values []string) string {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = quoteOperand(value)
	}
	return strings.Join(quoted, ", ")
}
