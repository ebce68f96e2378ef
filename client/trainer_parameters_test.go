package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestTrainedParametersKeepAVarianceFarBelowItsParent(t *testing.T) {
	file, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}, {Name: "running_var", Shape: []uint64{3}}},
		[]float32{2, 1e10, 1e6, 1e5}, map[string]string{tensor.KindsMetadataKey: `{"running_var": "variance"}`})
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	selection := &Selection{device: &Device{key: absentKey{}, client: new(Client)}, Assignment: &protocol.Assignment{Task: protocol.Task{ClipNorm: 1, MaxWeight: 1}}}
	_, err = selection.EncodeUpdate(model, Update{Parameters: []float32{1}})
	require.ErrorContains(t, err, "returned 1 parameters, expected 4")

	_, err = selection.EncodeUpdate(model, Update{Delta: []float32{0, 0, 0, 0.01 - 1e5}})
	require.ErrorContains(t, err, "return Update.Parameters")
	_, err = selection.EncodeUpdate(model, Update{Delta: []float32{0, -9e9, 0, 1}})
	require.NoError(t, err)

	trained := []float32{2.5, 0.01, 0.01, 0.01}
	copy(model.Parameters, trained)
	upload, err := selection.EncodeUpdate(model, Update{Parameters: model.Parameters})
	require.NoError(t, err)
	format := tensor.UpdateFormat{ParameterCount: 4, StatisticCount: 3, ClipNorm: 1}
	sum := format.NewSum()
	format.AddUpdate(sum, upload.Payload, upload.ScaleExponent, 1)
	file, err = model.ApplyAggregate(sum, 1, format, nil)
	require.NoError(t, err)
	next, err := tensor.ParseModel(file)
	require.NoError(t, err)
	require.InDeltaSlice(t, trained, next.Parameters, 1e-4)
}
