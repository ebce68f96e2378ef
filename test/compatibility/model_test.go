package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func (f *fixture) loadBuiltInModel(name string) (*tensor.Model, *train.Spec) {
	model, err := tensor.ParseModel(f.readFile(f.getPath(name)))
	require.NoError(f.t, err)
	spec, err := train.ParseSpec(model)
	require.NoError(f.t, err)
	return model, spec
}

// The expected values are those that the release computes.
func TestReleasedBuiltInModelsKeepTheirPredictions(t *testing.T) {
	f := extractFixture(t, version1Archive)
	model, spec := f.loadBuiltInModel(fedAdamHeadPath)
	require.Len(t, model.Parameters, parameterCount)
	table, err := spec.LoadFile(f.getPath("sample.csv"))
	require.NoError(t, err)
	require.InDeltaMapValues(t, map[string]float64{"high": 0.8699186991869918, "low": 0.9096045197740112}, spec.NewEvaluator(table).EvaluateParameters(model.Parameters).F1ByClass, 1e-9)

	model, spec = f.loadBuiltInModel("models/rare-arrhythmia-1.safetensors")
	require.Len(t, model.Parameters, 151)
	require.Equal(t, []string{"beat_labels", "ecg_waveform", "rr_intervals"}, spec.ListFields())
}
