package train

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestLoadSignedFileReadsOnlySignedColumns(t *testing.T) {
	const text = "steps,hiv,y\n900,1,0\n700,0,1\n"
	spec, err := buildSampleSpec(t, text, `fields: {step_count: ["step*"], outcome: [y]}`)
	require.NoError(t, err)
	signed := spec.ListFieldColumns()
	require.Equal(t, map[string][]string{"step_count": {"steps"}, "outcome": {"y"}}, signed)
	table, err := spec.LoadSignedFile(writeFile(t, text), signed)
	require.NoError(t, err)
	require.Equal(t, FieldValues{"steps": {900, 700}}, table.ReadField("step_count"))

	spec.ColumnOrder = []string{"", "steps", "y"}
	_, err = spec.LoadSignedFile(writeFile(t, "900,1,0\n"), signed)
	require.ErrorContains(t, err, "add a header row")

	spec, err = buildSampleSpec(t, text, `fields: {step_count: ["*"]}`)
	require.NoError(t, err)
	_, err = spec.LoadSignedFile(writeFile(t, text), signed)
	require.ErrorContains(t, err, `model reads column "hiv" as field "step_count"`)
}

// The release 116244a built the model from sampleText.
func TestSpecVersion1ReadsItsSample(t *testing.T) {
	file, err := os.ReadFile("testdata/spec-version-1.safetensors")
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	spec, err := ParseSpec(model)
	require.NoError(t, err)
	for _, text := range []string{sampleText, "_age,BP__high,bp_low,diagnosis\n40,120.5,80,well\n60,140,,ill\n", "p1,40,120.5,80,well\np2,60,140,,ill\n"} {
		table, err := spec.LoadFile(writeFile(t, text))
		require.NoError(t, err)
		require.Equal(t, []float32{-1, -1, 0, 1, 1, 0}, spec.NewEvaluator(table).examples.Inputs)
	}
}
