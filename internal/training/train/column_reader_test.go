package train

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// loadColumn returns one column of the rows of text that meet the criteria.
func loadColumn(t *testing.T, definition Definition, text, column string, criterionTexts ...string) ([]string, error) {
	definition.Architecture = "linear"
	spec, err := definition.BuildSpec("")
	require.NoError(t, err)
	var criteria []protocol.Criterion
	for _, criterionText := range criterionTexts {
		criterion, err := protocol.ParseCriterion(criterionText)
		require.NoError(t, err)
		criteria = append(criteria, criterion)
	}
	table, err := spec.LoadFile(writeFile(t, text), criteria...)
	if err != nil {
		return nil, err
	}
	cellsByColumn, err := spec.formatCells(table, []string{column})
	return cellsByColumn[column], err
}

func TestCriteriaReadNumbersAsFeaturesDo(t *testing.T) {
	const text = "Steps,y\n\"12,400\",1\n\"8,150\",1\n640,1\n0,1\n"
	definition := Definition{Label: "y", Ranges: map[string][]float64{"Steps": {0, 30000}, "y": {0, 2}}}
	_, err := loadColumn(t, definition, text, "Steps", "Steps >= 100")
	require.ErrorContains(t, err, `"12,400" may separate decimals or thousands`)

	definition.DecimalSeparator = "."
	steps, err := loadColumn(t, definition, text, "Steps", "Steps >= 100")
	require.NoError(t, err)
	require.Equal(t, []string{"12400", "8150", "640"}, steps)

	definition.MissingValues = MissingValues{"Steps": {"0"}}
	steps, err = loadColumn(t, definition, text, "Steps", "Steps < 1000")
	require.NoError(t, err)
	require.Equal(t, []string{"640"}, steps)
}

func TestModelCannotContradictTheNumbersOfACriterion(t *testing.T) {
	definition := Definition{Label: "y", Ranges: map[string][]float64{"x": {0, 2}, "y": {0, 2}}, DecimalSeparator: ","}
	_, err := loadColumn(t, definition, "dose,x,y\n1.125,1,1\n0.5,1,1\n", "x", "dose > 100")
	require.ErrorContains(t, err, `"0.5" is not a number with the decimal separator ","`)
}

func TestCodesAreComparedExactly(t *testing.T) {
	codes := []string{"01882", "1882", "345.1", "345.10", "250.0", "250.00"}
	text, counts := "dx,y\n", []float64{2, 6, 1, 3, 4, 5}
	for i, code := range codes {
		text += strings.Repeat(code+",1\n", int(counts[i]))
	}
	definition := Definition{Label: "y", Ranges: map[string][]float64{"y": {0, 2}}, Categories: map[string][]string{"dx": codes}}
	column, err := loadColumn(t, definition, text, "dx")
	require.NoError(t, err)
	values, err := (&query.Statistics{Columns: []query.Column{{Name: "dx", Categories: codes}}}).ComputeValues(map[string][]string{"dx": column})
	require.NoError(t, err)
	require.Equal(t, counts, values[len(values)-len(codes):])
	for i, code := range codes {
		selected, err := loadColumn(t, definition, text, "dx", "dx = "+code)
		require.NoError(t, err)
		require.Len(t, selected, int(counts[i]), code)
	}
}

func TestUnknownLabelIsNeitherTrueNorFalse(t *testing.T) {
	loadLabels := func(label, rows string) ([]string, error) {
		return loadColumn(t, Definition{Label: label, Ranges: map[string][]float64{"x": {0, 2}}}, "x,relapse\n"+rows, "relapse")
	}
	for label, expected := range map[string][]string{"relapse = Yes": {"true", "false"}, "relapse != Yes": {"false", "true"}} {
		labels, err := loadLabels(label, "1,Yes\n1,UNK\n1,No\n1,Not reported\n")
		require.NoError(t, err)
		require.Equal(t, expected, labels)
	}
	for label, cell := range map[string]string{"relapse = Yes": "Pending", "relapse = Y": "Yes", "relapse = Early": "early", "relapse = 1": "01"} {
		_, err := loadLabels(label, "1,"+cell+"\n")
		require.ErrorContains(t, err, `line 2: column "relapse": "`+cell+`"`, label)
	}
}

func TestShortRowIsAnErrorUnlessACriterionExcludesIt(t *testing.T) {
	const text = "Event Type,glucose,y\nFirstName,\nAlert,250\nEGV,104,1\nEGV,98,1\n"
	definition := Definition{Label: "y", Ranges: map[string][]float64{"glucose": {40, 400}, "y": {0, 2}}}
	glucose, err := loadColumn(t, definition, text, "glucose", "y > 0", "Event Type = EGV")
	require.NoError(t, err)
	require.Equal(t, []string{"104", "98"}, glucose)
	_, err = loadColumn(t, definition, text+"EGV,101\n", "glucose", "y > 0", "Event Type = EGV")
	require.ErrorContains(t, err, "line 6: row has 2 cells")
}

func TestComparisonsThatCannotMatchAreRefused(t *testing.T) {
	spec, err := Definition{
		Architecture: "linear", Label: "y", Ranges: map[string][]float64{"y": {0, 2}},
		Categories: map[string][]string{"dx": {"250", "250.0", "345.1"}, "sex": {"F", "M"}},
	}.BuildSpec("")
	require.NoError(t, err)
	for text, isValid := range map[string]bool{
		"dx = 250.0": true, "dx = 250": true, "dx = 345.10": false, "sex != UNK": true, "sex != Female": false, "y = 1": true, "y = 1.5": true, "y = 999": false, "sex > 1": false, "y != true": false, "y != UNK": true,
	} {
		criterion, err := protocol.ParseCriterion(text)
		require.NoError(t, err)
		_, err = Definition{}.InferColumns("", spec, &protocol.Terms{Criteria: []protocol.Criterion{criterion}}, nil)
		require.Equal(t, isValid, err == nil, "%s: %v", text, err)
	}
	require.NoError(t, spec.CheckCategories("y", []string{"0", "1.5"}))
	require.ErrorContains(t, spec.CheckCategories("y", []string{"1882", "01882"}), `cannot count the code "01882"`)
	require.ErrorContains(t, spec.CheckCategories("sex", []string{"F", "m"}), `"m" is not one of`)
}

func TestInequalityExcludesItsValueWithADecimalComma(t *testing.T) {
	definition := Definition{Label: "y", Ranges: map[string][]float64{"x": {0, 2}, "y": {0, 2}}}
	values, err := loadColumn(t, definition, "dose;x;y\n0,5;1;1\n1,5;2;1\n", "x", "dose != 0.5")
	require.NoError(t, err)
	require.Equal(t, []string{"2"}, values)
}

func TestLabelComparesALongCodeExactly(t *testing.T) {
	definition := Definition{Label: "concept = 45000004", Ranges: map[string][]float64{"x": {0, 2}}}
	labels, err := loadColumn(t, definition, "x,concept\n1,45000003\n1,45000004\n1,45000005\n", "concept")
	require.NoError(t, err)
	require.Equal(t, []string{"false", "true", "false"}, labels)
}

func TestEqualityComparesANumberByValue(t *testing.T) {
	definition := Definition{Label: "y = 1", Ranges: map[string][]float64{"x": {0, 2}}}
	labels, err := loadColumn(t, definition, "other,x,y\n0.00e+00,1,1.00e+00\n1.00e+00,1,1.00e+00\n0.00e+00,1,0.00e+00\n", "y", "other != 1")
	require.NoError(t, err)
	require.Equal(t, []string{"true", "false"}, labels)
	definition.Ranges["y"] = []float64{0, 23}
	labels, err = loadColumn(t, definition, "x,y\n1,01\n1,10\n", "y")
	require.NoError(t, err)
	require.Equal(t, []string{"true", "false"}, labels)
}

func TestEqualityRefusesANumberWhoseReadingsDisagree(t *testing.T) {
	for _, c := range []struct{ value, rows, expected string }{
		{"1000", "1.000;1\n500;1", ""}, {"1", "1.000;1\n500;1", ""}, {"1000", "1.000;1.234,5", ""},
		{"1", "1.000;1", ""}, {"500", "1.000;1\n500;1", "false"}, {"250.001", "250.001;1\n401;1", "true"},
	} {
		definition, text := Definition{Label: "dose = " + c.value, Ranges: map[string][]float64{"x": {0, 2}}}, "dose;x\n"+c.rows
		labels, labelErr := loadColumn(t, definition, text, "dose")
		definition.Label = "y > 0"
		_, err := loadColumn(t, definition, "y;"+strings.ReplaceAll(text, "\n", "\n1;"), "x", "dose = "+c.value)
		if c.expected == "" {
			require.ErrorContains(t, labelErr, `line 2: column "dose": the separator`, c)
			require.Regexp(t, `line 2: eligibility criterion "dose = .*": the separator`, err, c)
			continue
		}
		require.NoError(t, labelErr, c)
		require.NoError(t, err, c)
		require.Equal(t, c.expected, labels[0], c)
	}
}

func TestAmbiguousNumberNeedsExactlyOnePlausibleReading(t *testing.T) {
	for _, c := range []struct {
		keys, rows string
		isRefused  bool
	}{{"ranges: {x: [0, 5000]}", "1,234;1", true}, {"", "6;0\n1,200;1", true}, {"ranges: {x: [0, 50]}", "6;0\n1,234;1", false}, {"", "1,200;1", false}} {
		spec, err := buildSampleSpec(t, "x,y\n2,0\n6,1\n", c.keys)
		require.NoError(t, err)
		_, err = spec.LoadFile(writeFile(t, "x;y\n"+c.rows))
		require.Equal(t, c.isRefused, err != nil, "%v: %v", c, err)
	}
	labels, err := loadColumn(t, Definition{Label: "y > 0", Ranges: map[string][]float64{"x": {10, 60}}}, "x;y\n27.5;0\n31.2;1,200\n", "y")
	require.NoError(t, err)
	require.Equal(t, []string{"false", "true"}, labels)
}

func TestCriterionOnTheColumnOfASignLabelNeedsEvidenceForTheSeparator(t *testing.T) {
	definition := Definition{Label: "dose > 0", Ranges: map[string][]float64{"x": {0, 2}}}
	_, err := loadColumn(t, definition, "x;dose\n1;0\n1;1,125\n1;7,125\n", "x", "dose > 5")
	require.ErrorContains(t, err, `line 3: eligibility criterion "dose > 5": the separator`)
}

func TestOtherSpellingOfAComparedValueIsRefusedUnlessAnotherCriterionExcludesItsRow(t *testing.T) {
	const text = "diabetic,chol,y\nyes,200,1\nYes,400,0\nno,100,0\n"
	definition := Definition{Label: "y > 0", Ranges: map[string][]float64{"chol": {100, 500}}}
	_, err := loadColumn(t, definition, text, "chol", "diabetic = yes")
	require.ErrorContains(t, err, `line 3: eligibility criterion "diabetic = yes": "Yes" may be another spelling of "yes"`)
	values, err := loadColumn(t, definition, text, "chol", "diabetic = yes", "chol < 300")
	require.NoError(t, err)
	require.Equal(t, []string{"200"}, values)

	definition.Categories = map[string][]string{"genotype": {"AA", "Aa"}}
	values, err = loadColumn(t, definition, "genotype,chol,y\nAA,200,1\nAa,400,0\n", "chol", "genotype = AA")
	require.NoError(t, err)
	require.Equal(t, []string{"200"}, values)
}
