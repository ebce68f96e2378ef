package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestPayloadIsCompactOnlyWhereTheAggregatorAndTheModelAllowIt(t *testing.T) {
	const count = tensor.MinLargeParameterCount
	exactModel, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{0}, map[string]string{tensor.TransferMetadataKey: "exact"})
	require.NoError(t, err)
	getPayloadSize := func(isV2 bool, task protocol.Task) int {
		task.ParameterCount = count
		selection := &Selection{Assignment: &protocol.Assignment{Task: task}, isV2: isV2}
		return len(selection.CompactPayload(make([]byte, 2*count), 0))
	}
	require.Equal(t, count/128*130, getPayloadSize(true, protocol.Task{}))
	require.Equal(t, count/256*130, getPayloadSize(true, protocol.Task{Charge: 1}))
	require.Equal(t, 2*count, getPayloadSize(true, protocol.Task{Model: exactModel}))
	require.Equal(t, 2*count, getPayloadSize(false, protocol.Task{}))
}
