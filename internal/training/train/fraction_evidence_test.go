package train

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSampleRangeDoesNotMakeAFractionOfANumberThatTheFileContradicts(t *testing.T) {
	const sample = "x,z,y\n2,2,0\n6,6,1\n"
	for _, c := range []struct{ keys, rows, refusedLine string }{
		{"", "6;1;0\n9;1;1\n1,200;1;0", "line 4"},
		{"", "1.200;1;0\n6;1;1", "line 2"},
		{"", "6.5;1;0\n1,200;1;1", "line 3"},
		{"", "1,200;2.5;1", "line 2"},
		{"", "1,200;1;1", ""},
		{"", "1,200;1;1\n2,345;1;0\nNA;1;0\n-999;1;0", ""},
		{"", "850;1;0\n920;1;1\n1,200;1;0", "line 4"},
		{"", "850;1;0\n920;1;1\n1,234;1;0", "line 4"},
		{"", "1,234.5;1;0\n1,200;1;1", "line 3"},
		{"", "1.234,5;1;0\n1,200;1;1", ""},
		{"", "6;1;0\n1,200;1;1\n0,875;1;1", ""},
		{"", "6;2.5;0\n1.200;1;1", ""},
		{"decimal_separator: ','", "6;1;0\n1,200;1;1", ""},
		{"ranges: {x: [0, 50]}", "6;1;0\n1,200;1;1", ""},
	} {
		spec, err := buildSampleSpec(t, sample, c.keys)
		require.NoError(t, err)
		_, err = spec.LoadFile(writeFile(t, "x;z;y\n"+c.rows))
		if c.refusedLine == "" {
			require.NoError(t, err, c)
		} else {
			require.ErrorContains(t, err, c.refusedLine+`: column "x": the separator`, c)
		}
	}
}

func TestIneligibleRowsContradictAFractionButNeedNoEvidence(t *testing.T) {
	spec, err := buildSampleSpec(t, "x,y\n2,0\n6,1\n", "")
	require.NoError(t, err)
	for text, isRefused := range map[string]bool{"x < 5": true, "x > 5": false} {
		criterion, err := protocol.ParseCriterion(text)
		require.NoError(t, err)
		_, err = spec.LoadFile(writeFile(t, "x;y\n6;0\n9;1\n1,200;0"), criterion)
		require.Equal(t, isRefused, err != nil, "%s: %v", text, err)
	}
}

func TestPredictionRefusesAFractionThatTheFileContradicts(t *testing.T) {
	file, err := Definition{Architecture: "linear", SampleData: writeFile(t, "x,y\n2,0\n6,1\n"), Label: "y"}.BuildInitialModel("")
	require.NoError(t, err)
	predictor, err := NewPredictor(file)
	require.NoError(t, err)
	path, ignoreBatch := writeFile(t, "x;y\n1,200;1\n6;0"), func([]Prediction) error { return nil }
	_, err = predictor.PredictFile(t.Context(), path, PredictOptions{}, ignoreBatch)
	require.ErrorContains(t, err, `line 2: column "x": the separator in "1,200"`)
	_, err = predictor.PredictFile(t.Context(), path, PredictOptions{DecimalSeparator: ","}, ignoreBatch)
	require.NoError(t, err)
}

func TestThreeDecimalsAreReadUnlessTheFileContradictsThem(t *testing.T) {
	spec, err := buildSampleSpec(t, "x,z,y\n0.612,60,0\n0.975,75,1\n0.812,90,0\n", "")
	require.NoError(t, err)
	for rows, isRefused := range map[string]bool{
		"0.853;70;0": false, "1.104;70;0": false, "1.020;70;0": false, "1.125;70;0\n0;70;1\n2.375;70;0": false,
		"1.125;70;0\n2;70,5;1": true, "1;85;0\n1;1,234;1": true,
	} {
		_, err = spec.LoadFile(writeFile(t, "x;z;y\n"+rows))
		require.Equal(t, isRefused, err != nil, "%s: %v", rows, err)
	}
}

// The file's author means 1200 and 2345.
func TestKnownBugFileWithOnlyAmbiguousNumbersIsReadByTheSampleRange(t *testing.T) {
	spec, err := buildSampleSpec(t, "x,z,y\n2,2,0\n6,6,1\n", "")
	require.NoError(t, err)
	actual, err := spec.LoadFile(writeFile(t, "x;z;y\n1,200;1;1\n2,345;1;0"))
	require.NoError(t, err, "if the file is now refused, update sample-range-reads-thousands-as-fraction.md")
	fractions, err := spec.LoadFile(writeFile(t, "x,z,y\n1.2,1,1\n2.345,1,0"))
	require.NoError(t, err)
	require.Equal(t, readFields(spec, fractions), readFields(spec, actual))
}
