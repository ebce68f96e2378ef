package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestPayloadIsCompactOnlyWhereTheModelAllowsIt(t *testing.T) {
	const count = tensor.MinLargeParameterCount
	exactModel, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{0}, map[string]string{tensor.TransferMetadataKey: "exact"})
	require.NoError(t, err)
	getPayloadSize := func(task protocol.Task, encodings protocol.Encodings) int {
		task.ParameterCount = count
		selection := &Selection{Assignment: &protocol.Assignment{Task: task}, Encodings: encodings}
		return len(selection.CompactPayload(make([]byte, 2*count), 0))
	}
	require.Equal(t, count/128*130, getPayloadSize(protocol.Task{}, 0))
	require.Equal(t, count/128*130, getPayloadSize(protocol.Task{Charge: 1}, protocol.EncodingCompactUpdates))
	require.Equal(t, 2*count, getPayloadSize(protocol.Task{Charge: 1}, 0))
	require.Equal(t, 2*count, getPayloadSize(protocol.Task{Charge: 1, QueryKind: "statistics/1"}, protocol.AllEncodings))
	require.Equal(t, 2*count, getPayloadSize(protocol.Task{Model: exactModel}, protocol.AllEncodings))
}
