package train

import (
	"math"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/graph/onnx"
)

// In the lookup of a category, these stand for the states that are not valid. Older runtimes mishandle NaN in an attribute.
const (
	missingIndex    = -1
	undeclaredIndex = -2
)

// missingSpellings are candidates for a lookup. The column's reader decides what each means.
var missingSpellings = []string{
	"", "?", "na", "n/a", "#n/a", "nan", "NaN", "null", "unk", "unknown", "missing", "not known", "not reported", "not recorded", "not available",
	".", "--", "---", "–", "—", "#value!", "#div/0!", "#ref!", "#name?", "#num!", "#null!",
}

// EncodeONNX returns a model that computes the predictions from one input per column. docs/reference/export.md specifies it.
func (p *Predictor) EncodeONNX(metadata map[string]string) ([]byte, error) {
	builder := onnx.NewBuilder()
	features, rowFactors, err := p.addColumns(builder)
	if err != nil {
		return nil, err
	}
	inputs, err := builder.AddProgram(p.network.Preprocessing, nil, features)
	if err != nil {
		return nil, err
	}
	outputs, err := builder.AddProgram(p.network.Program, p.parameters, inputs)
	if err != nil {
		return nil, err
	}
	p.addOutputs(builder, outputs, rowFactors)
	return builder.EncodeModel(p.DescribeTask(), metadata), nil
}

// addColumns returns the inputs of Network.Preprocessing, and for each row 1, or NaN if it has an undeclared category.
func (p *Predictor) addColumns(b *onnx.Builder) (features, rowFactors string, err error) {
	var numberReaders, categoryReaders []columnReader
	var numbers, categories []string
	var numberIndexes, categoryIndexes []int
	for i, column := range p.columns {
		reader, err := p.spec.newColumnReader(column, cells.DecimalPoint)
		switch {
		case err != nil:
			return "", "", err
		case len(reader.categories) == 0:
			numberReaders, numbers, numberIndexes = append(numberReaders, reader), append(numbers, b.AddInput(column.Name, onnx.Double)), append(numberIndexes, i)
		default:
			categoryReaders, categories, categoryIndexes = append(categoryReaders, reader), append(categories, b.AddInput(column.Name, onnx.String)), append(categoryIndexes, i)
		}
	}
	var parts []string
	one, notANumber := b.AddScalar(1), b.AddScalar(float32(math.NaN()))
	if rowFactors = one; len(numbers) > 0 {
		values := stackColumns(b, numbers)
		parts = append(parts, b.AddNode("Where", addValidityCheck(b, values, numberReaders), b.AddCast(values, onnx.Float), notANumber))
	}
	if len(categories) > 0 {
		for i := range categories {
			categories[i] = b.AddLookup(categories[i], categoryReaders[i].listSpellings(), undeclaredIndex)
		}
		indexes := stackColumns(b, categories)
		parts = append(parts, b.AddNode("Where", b.AddNode("Less", indexes, b.AddScalar(0)), notANumber, indexes))
		minimum := b.AddNodeWithAttributes("ReduceMin", []string{indexes}, onnx.NewIntegers("axes", 1))
		rowFactors = b.AddNode("Where", b.AddNode("Less", minimum, b.AddScalar(missingIndex)), notANumber, one)
	}
	positions := make([]int, len(p.columns))
	for position, index := range slices.Concat(numberIndexes, categoryIndexes) {
		positions[index] = position
	}
	return b.AddGather(b.AddConcatenation(parts...), selectElements(positions, p.columnIndexes)), rowFactors, nil
}

func stackColumns(b *onnx.Builder, columns []string) string {
	reshaped := make([]string, len(columns))
	for i, column := range columns {
		reshaped[i] = b.AddReshape(column, 1)
	}
	return b.AddConcatenation(reshaped...)
}

// addValidityCheck returns whether each of values is plausible and no missing code. It compares doubles, as cells.Reader does.
func addValidityCheck(b *onnx.Builder, values string, readers []columnReader) string {
	var minima, maxima []float64
	var codeRows [][]float64
	for i, reader := range readers {
		low, high := -math.MaxFloat32, math.MaxFloat32
		if declaration := reader.declaration; declaration.HasRange() {
			low, high = max(low, declaration.Min), min(high, declaration.Max)
		}
		minima, maxima = append(minima, low), append(maxima, high)
		for row, code := range slices.DeleteFunc(reader.ListMissingNumbers(), func(code float64) bool { return code < low || code > high }) {
			if row == len(codeRows) {
				codeRows = append(codeRows, slices.Repeat([]float64{math.Inf(1)}, len(readers)))
			}
			codeRows[row][i] = code
		}
	}
	isValid := b.AddNode("And", b.AddNode("GreaterOrEqual", values, b.AddDoubles(minima...)), b.AddNode("LessOrEqual", values, b.AddDoubles(maxima...)))
	for _, codes := range codeRows {
		isValid = b.AddNode("And", isValid, b.AddNode("Not", b.AddNode("Equal", values, b.AddDoubles(codes...))))
	}
	return isValid
}

// listSpellings returns the index of a category, or missingIndex, for the usual spellings that the reader accepts.
func (r *columnReader) listSpellings() map[string]float32 {
	indexes, titleCase := map[string]float32{}, cases.Title(language.Und)
	for _, text := range slices.Concat(r.categories, r.declaration.MissingCodes, missingSpellings) {
		upper := strings.ToUpper(text)
		for _, spelling := range []string{text, text + ".0", norm.NFD.String(text), strings.ToLower(text), upper, titleCase.String(text), upper[:min(1, len(upper))] + text[min(1, len(text)):]} {
			switch index, state, err := r.parseCell(spelling); {
			case err == nil && state == cells.Valid:
				indexes[spelling] = float32(index)
			case err == nil && state == cells.Missing:
				indexes[spelling] = missingIndex
			}
		}
	}
	return indexes
}

// addOutputs is convertOutputs in ONNX.
func (p *Predictor) addOutputs(b *onnx.Builder, outputs, rowFactors string) {
	switch s, size := p.spec, p.network.Program.OutputSize; {
	case s.Survival != nil:
		sums := b.AddNode("CumSum", b.AddNode("Softplus", outputs), b.AddCast(b.AddScalar(1), onnx.Int64))
		risks := b.AddNode("Sub", b.AddScalar(1), b.AddNode("Exp", b.AddNode("Neg", sums)))
		b.AddOutput("risks", b.AddNode("Mul", risks, rowFactors), onnx.Float, size)
	case len(s.Classes) > 0:
		if size == 1 {
			outputs = b.AddNode("Pad", outputs, b.AddIntegers(0, 1, 0, 0))
		}
		probabilities := b.AddNode("Mul", b.AddNode("Softmax", outputs), rowFactors)
		// A row of NaN gets an empty class, which follows the others.
		isUndefined := b.AddNode("IsNaN", b.AddGather(probabilities, []int{0}))
		indexes := b.AddNode("Where", isUndefined, b.AddIntegers(len(s.Classes)), b.AddNodeWithAttributes("ArgMax", []string{probabilities}, onnx.NewInteger("axis", 1)))
		b.AddOutput(predictionName, b.AddNode("Gather", b.AddStrings(append(slices.Clip(s.Classes), "")...), b.AddReshape(indexes)), onnx.String)
		b.AddOutput("probabilities", probabilities, onnx.Float, len(s.Classes))
	default:
		labels := b.AddNode("Add", b.AddNode("Mul", outputs, b.AddScalar(s.Label.Scale)), b.AddScalar(s.Label.Mean))
		b.AddOutput(predictionName, b.AddReshape(b.AddNode("Mul", labels, rowFactors)), onnx.Float)
	}
}
