package checker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestFedAdamStepDetectsAnyChangedValue(t *testing.T) {
	s := &study{parameterCount: 1, config: &fedfencev1.RoundConfig{ClipNorm: tensor.MaxQuantized, FedAdam: tensor.NewFedAdam()}}
	s.config.FedAdam.Beta1, s.config.FedAdam.DecayVersions = 0.9, 2
	r := &round{study: s, config: s.config}
	file, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{1}, nil)
	require.NoError(t, err)
	initial, err := tensor.PrepareStudy(file, s.config)
	require.NoError(t, err)
	file = initial.File
	for version, mean := range []int64{3, -7, 5} {
		parent, err := parseModel(file, uint64(version), s.countStoredValues())
		require.NoError(t, err)
		parsed, err := tensor.ParseModel(file)
		require.NoError(t, err)
		file, err = parsed.ApplyAggregate(tensor.Sum{mean}, 1, tensor.NewUpdateFormat(s.config, 1, 0), tensor.DecayFedAdam(s.config.FedAdam, parent.version))
		require.NoError(t, err)
		child, err := parseModel(file, parent.version+1, s.countStoredValues())
		require.NoError(t, err)
		require.True(t, r.isOptimizerStep(parent, child, 0, float64(mean)))
		require.False(t, r.isOptimizerStep(parent, child, 0, float64(mean+1)))
		for coordinate := range s.countStoredValues() {
			changed := &model{data: bytes.Clone(child.data)}
			changed.data[float32Size*coordinate] ^= 1
			require.False(t, r.isOptimizerStep(parent, changed, 0, float64(mean)), "coordinate %d", coordinate)
		}
	}
}
