package train

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// defineSparseSample returns a private model whose column "finding" has firstCells, and then repeats otherCells up to rowCount rows.
func defineSparseSample(t *testing.T, rowCount int, firstCells []string, otherCells ...string) Definition {
	var text strings.Builder
	text.WriteString("finding,y\n")
	for i, cell := range slices.Concat(firstCells, slices.Repeat(otherCells, rowCount))[:rowCount] {
		fmt.Fprintf(&text, "%s,%d\n", cell, i%2)
	}
	return Definition{Architecture: "logistic", SampleData: writeFile(t, text.String()), Label: "y"}.AddPrivateDefaults()
}

func TestColumnWhoseScaleDependsOnSingleRowsNeedsARange(t *testing.T) {
	raisedCells := []string{"0.071", "0.074", "0.077", "0.08"}
	extremeCells := append(slices.Repeat([]string{"20", "40", "30"}, 4), "740000")
	for name, test := range map[string]struct {
		definition Definition
		maximum    float64
		// scaleCount is the width of the range, in scales.
		scaleCount float64
	}{
		"otherwise constant":        {defineSparseSample(t, 200, raisedCells, "0"), 0.12, 6},
		"otherwise nearly constant": {defineSparseSample(t, 200, raisedCells, "0", "0.001"), 0.12, 24},
		"13 cells":                  {defineSparseSample(t, 200, extremeCells, ""), 1.2e6, 24},
		"2 cells":                   {defineSparseSample(t, 200, []string{"20", "35"}, ""), 120, 6},
		"1 cell":                    {defineSparseSample(t, 200, []string{"35"}, ""), 120, 6},
		"13 rows":                   {defineSparseSample(t, 13, extremeCells), 1.2e6, 24},
	} {
		_, err := test.definition.BuildSpec("")
		require.ErrorContains(t, err, `column "finding": single rows`, name)
		require.ErrorContains(t, err, "under ranges", name)
		test.definition.Ranges = map[string][]float64{"finding": {0, test.maximum}}
		spec, err := test.definition.BuildSpec("")
		require.NoError(t, err, name)
		require.InEpsilon(t, test.maximum/test.scaleCount, spec.Features[0].Scale, 1e-6, name)
	}
}

func TestScaleWithARangeDoesNotShowAnExtremeRow(t *testing.T) {
	for maximum, otherCells := range map[float64][]string{1: {"0"}, 0.12: {"0", "0.001"}, 200: {"20", "40"}, 1e6: {"20", "40"}} {
		var features [][]Column
		for _, cell := range []string{otherCells[0], formatNumber(float32(maximum))} {
			definition := defineSparseSample(t, 200, []string{cell}, otherCells...)
			definition.Ranges = map[string][]float64{"finding": {0, maximum}}
			spec, err := definition.BuildSpec("")
			require.NoError(t, err)
			features = append(features, spec.Features)
		}
		require.Equal(t, features[0], features[1], maximum)
	}
}

func TestWordOfOneRowInASparseColumnNeedsCategories(t *testing.T) {
	definition := defineSparseSample(t, 200, []string{"huntington", "hiv"}, "")
	_, err := definition.BuildSpec("")
	require.ErrorContains(t, err, `column "finding": only one row has`)
	require.ErrorContains(t, err, "under categories")
	definition.Categories = map[string][]string{"finding": {"asthma", "hiv", "huntington"}}
	_, err = definition.BuildSpec("")
	require.NoError(t, err)
}

func TestOrdinaryColumnsOfAPrivateSampleNeedNoRange(t *testing.T) {
	for name, test := range map[string]struct {
		definition    Definition
		expectedScale float32
	}{
		"rare 1":         {defineSparseSample(t, 200, []string{"1"}, "0"), 1},
		"rare 2":         {defineSparseSample(t, 200, []string{"2", "2"}, "1"), 0.5},
		"rare yes":       {defineSparseSample(t, 200, []string{"yes"}, "no"), 1},
		"6 nonzero rows": {defineSparseSample(t, 200, slices.Repeat([]string{"0.075"}, 6), "0"), 0.0137},
		"2 rows":         {defineSparseSample(t, 2, []string{"40", "72"}), 32},
		"3 rows":         {defineSparseSample(t, 3, []string{"50", "51", "70"}), 16},
	} {
		spec, err := test.definition.BuildSpec("")
		require.NoError(t, err, name)
		require.InEpsilon(t, test.expectedScale, spec.Features[0].Scale, 0.01, name)
	}
}
