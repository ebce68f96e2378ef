package train

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// minUnsignedValue separates the values of unsigned columns from those of signed ones.
const minUnsignedValue = 500

// generateExport returns a header and rows, in a random column order, and possibly with a defect.
func generateExport(random *rand.Rand) (text string) {
	names := []string{"T", "age", "y", "t", "hiv", "clinic", "note"}
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if random.IntN(4) == 0 {
		names = names[1:]
	}
	ending := []string{"\n", "\n", ",\n"}[random.IntN(3)]
	if text = strings.Join(names, ",") + ending; random.IntN(8) == 0 {
		text = "other_" + strings.Join(names, ",other_") + ending
	}
	for range 1 + random.IntN(3) {
		var row []string
		for _, name := range names {
			cell := strconv.Itoa(20 + random.IntN(60))
			switch name {
			case "t", "hiv":
				cell = strconv.Itoa(minUnsignedValue + random.IntN(100))
			case "clinic":
				cell = []string{"Hue", "Hue", `"Hue, 2"`, "Hue, 2", "1,5"}[random.IntN(5)]
			case "note":
				cell = ""
			}
			row = append(row, cell)
		}
		text += strings.Join(row, ",") + ending
	}
	return text
}

func TestNoValueOfAnUnsignedColumnIsLoaded(t *testing.T) {
	spec, err := buildSampleSpec(t, "T,t,y\n36,500,20.5\n38,510,30.5\n", "fields: {vitals: [T, y]}")
	require.NoError(t, err)
	random, loadedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 3000 {
		text, criteria := generateExport(random), []protocol.Criterion{{Column: "age", Operator: ">=", Value: "30"}}[:random.IntN(2)]
		if random.IntN(2) == 0 {
			text += generateExport(random)
		}
		table, err := spec.LoadSignedFile(writeFile(t, text), spec.ListFieldColumns(), criteria...)
		if err != nil {
			require.Regexp(t, `line \d+|no row`, err.Error(), text)
			continue
		}
		loadedCount++
		require.False(t, slices.ContainsFunc(slices.Concat(table.values...), func(value float32) bool { return value >= minUnsignedValue }), text)
	}
	require.Greater(t, loadedCount, 300)
}

func TestAnotherLetterCaseMatchesUnlessTheSampleHasBoth(t *testing.T) {
	for header, isRead := range map[string]bool{"T,other,y": true, "T,t,y": false} {
		spec, err := buildSampleSpec(t, header+"\n36,500,0\n38,510,1\n", "fields: {vitals: [T, y]}")
		require.NoError(t, err)
		_, err = spec.LoadSignedFile(writeFile(t, "t,Y\n37,0\n"), spec.ListFieldColumns())
		require.Equal(t, isRead, err == nil, "%s: %v", header, err)
	}
}

func TestCriterionDropsNoHeaderAndNoNumberWithAUnit(t *testing.T) {
	definition := Definition{Label: "y > 0", Ranges: map[string][]float64{"x": {0, 9}}}
	for _, row := range []string{"age,y,x", "age,hiv,y", "tuoi,nang,nga", "55 y,1,1", ">89,1,1"} {
		_, err := loadColumn(t, definition, "age,x,y\n50,1,1\n"+row+"\n50,2,1\n", "x", "age >= 40")
		require.ErrorContains(t, err, "line 3: ", row)
	}
	for _, criterion := range []string{"age >= 40", "age = 50"} {
		for _, row := range []string{"age,hiv,y,2024", "age,hiv,y", "age,hiv,,", "age,2025,y,z"} {
			_, err := loadColumn(t, definition, "age,x,y,2024\n50,1,1,1\n"+row+"\n50,2,1,1\n", "x", criterion)
			require.ErrorContains(t, err, "line 3: row is another header", "%s: %s", criterion, row)
		}
	}
	_, err := loadColumn(t, definition, "x,y,first,second\n1,1,none,none\nNA,NA,y,x\n", "x")
	require.NoError(t, err)
	values, err := loadColumn(t, definition, "age,x,y\n50,1,1\nrefused,NA,NA\n30,broken,1\n", "x", "age >= 40")
	require.NoError(t, err)
	require.Equal(t, []string{"1"}, values)
}

func TestAmbiguousNumberFollowsOnlyTheMagnitudeOfItsOwnColumn(t *testing.T) {
	spec, err := buildSampleSpec(t, "x,y\n1,260000\n2,120000\n", "label: y < 150000")
	require.NoError(t, err)
	for _, text := range []string{"x;y\n1;250,000\n", "x;y\n1,500;250,123\n"} {
		_, err = spec.LoadFile(writeFile(t, text))
		require.ErrorContains(t, err, `line 2: column "y": the separator`, text)
	}
	spec, err = buildSampleSpec(t, "x,y\n1,5.5\n2,8.5\n", "{label: y < 7.5, ranges: {y: [4, 14]}}")
	require.NoError(t, err)
	table, err := spec.LoadFile(writeFile(t, "x;y\n1;7,125\n"))
	require.NoError(t, err)
	require.Equal(t, []float32{1}, table.ReadField("y")["y"])
}

func TestCodesOfAMeasurementAreComparedAsNumbers(t *testing.T) {
	for _, c := range []struct{ code, separator, cell, expected string }{
		{"-99.9", ",", "-99,9", ""}, {"-99.9", ",", "-99.9", ""}, {"999.9", ".", "999.90", ""}, {"999.9", "", "999,90", ""},
		{"-9999", ".", "-9,999", ""}, {"99", ".", "99,000", "99000"}, {"99", ",", "99.000", "99000"}, {"-999", "", "-999.000", ""},
	} {
		definition := Definition{Label: "y > 0", Ranges: map[string][]float64{"x": {0, 50_000}}, MissingValues: MissingValues{"x": {c.code}}, DecimalSeparator: c.separator}
		values, err := loadColumn(t, definition, "x;y\n"+c.cell+";1\n", "x")
		require.NoError(t, err, c)
		require.Equal(t, []string{c.expected}, values, c)
	}
	_, err := loadColumn(t, Definition{Label: "y > 0", Ranges: map[string][]float64{"x": {0, 50}}, MissingValues: MissingValues{"x": {"-9999"}}}, "x;y\n-9,999;1\n", "x")
	require.ErrorContains(t, err, "may separate decimals or thousands")
}

func TestCategoryWithAThousandsSeparatorIsNotAnotherCategory(t *testing.T) {
	definition := Definition{Label: "y > 0", Categories: map[string][]string{"dose": {"1", "500", "1000"}}}
	_, err := loadColumn(t, definition, "dose;y\n1,000;1\n", "dose")
	require.ErrorContains(t, err, `"1,000" may separate decimals or thousands`)
	for separator, expected := range map[string]string{".": "1000", ",": "1"} {
		definition.DecimalSeparator = separator
		values, err := loadColumn(t, definition, "dose;y\n1,000;1\n", "dose")
		require.NoError(t, err)
		require.Equal(t, []string{expected}, values)
	}
}

func TestManyOrPaddedIdentifiersAreNoFeature(t *testing.T) {
	for format, step := range map[string]int{"%d,%d\n": 1, "%08d,%d\n": 60_013} {
		var text strings.Builder
		for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(1500) {
			fmt.Fprintf(&text, format, number*step, number%2)
		}
		_, err := buildSampleSpec(t, "chart,y\n"+text.String(), "")
		require.ErrorContains(t, err, "may be an identifier", format)
	}
}

func TestCodeOfAllColumnsMeetsNoCriterionOnAnUnreadColumn(t *testing.T) {
	definition := Definition{Label: "y > 0", Ranges: map[string][]float64{"x": {0, 9}}, MissingValues: MissingValues{"*": {"-999"}}}
	values, err := loadColumn(t, definition, "age,x,y\n10,1,1\n-999.0,2,1\n", "x", "age < 18")
	require.NoError(t, err)
	require.Equal(t, []string{"1"}, values)
}

func TestConventionalCodeIsMissingUnlessTheColumnExpectsIt(t *testing.T) {
	for _, c := range []struct {
		minimum, maximum float64
		cell, expected   string
	}{
		{10, 60, "999", ""}, {10, 60, "999.9", ""}, {10, 60, "-999.9", ""}, {10, 200, "999", ""}, {100, 500, "-99", ""}, {0, 30000, "-9999", ""},
		{10, 500, "999", "999"}, {10, 40, "99.9", "99.9"}, {-500, 500, "-99", "-99"}, {0, 5, "-2.6", "-2.6"},
	} {
		values, err := loadColumn(t, Definition{Label: "y > 0", Ranges: map[string][]float64{"x": {c.minimum, c.maximum}}}, "x,y\n"+c.cell+",1\n", "x")
		require.NoError(t, err, c)
		require.Equal(t, []string{c.expected}, values, c)
	}
}

func TestTitlesOfLaterSectionsAreSkippedAndTruncatedRowsAreNot(t *testing.T) {
	definition := Definition{Label: "y > 0", Ranges: map[string][]float64{"x": {0, 9}}}
	for _, titles := range [][2]string{{"Name\n---,Pump", "---,Sensor"}, {"March\nWard A", "April\nWard A"}, {"---,Pump,", "---,Sensor,"}} {
		values, err := loadColumn(t, definition, titles[0]+"\nday,x,y\n1,2,1\n"+titles[1]+"\nday,x,y\n2,3,1\n", "x")
		require.NoError(t, err, titles)
		require.Equal(t, []string{"2", "3"}, values, titles)
	}
	for _, text := range []string{"---,Pump\nday,x,y\n1,2\nday,x,y\n2,3,1\n", "---,Pump\nday,x,y\n---,Pump\n2,3,1\n"} {
		_, err := loadColumn(t, definition, text, "x")
		require.ErrorContains(t, err, "line 3: row has 2 cells", text)
	}
}
