package generator

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestTruncatedOrChangedDownloadIsAnError(t *testing.T) {
	t.Parallel()
	for _, parameterCount := range []int{100, tensor.MinLargeParameterCount} {
		var definition workload.Study
		definition.ParameterCount = parameterCount
		file, err := setup.BuildInitialModel(1, definition)
		require.NoError(t, err)
		download, hash := tensor.DownloadFormat{NoiseDeviation: 1}.EncodeDownload(file), sha256.Sum256(file)
		changed := bytes.Clone(download)
		changed[len(changed)-2]++

		var v downloadVerifier
		require.Error(t, v.verifyDownload(&protocol.Task{Model: nil, ParentModelHash: hash}, parameterCount))
		require.Error(t, v.verifyDownload(&protocol.Task{Model: download[:len(download)/2], ParentModelHash: hash}, parameterCount))
		require.NoError(t, v.verifyDownload(&protocol.Task{Model: download, ParentModelHash: hash}, parameterCount))
		require.ErrorContains(t, v.verifyDownload(&protocol.Task{Model: changed, ParentModelHash: hash}, parameterCount), "differs from an earlier one")
		require.NoError(t, v.verifyDownload(&protocol.Task{Model: download, ParentModelHash: hash}, parameterCount))
	}
}

func TestRoundedDownloadOfAnotherVersionIsAnError(t *testing.T) {
	t.Parallel()
	const parameterCount, noiseDeviation = 4096, 0.02
	var versions [][]byte
	parameters, random := make([]float32, parameterCount), rand.New(rand.NewPCG(1, 2))
	for _, deviation := range []float64{1, noiseDeviation, 1} {
		for i := range parameters {
			parameters[i] += float32(deviation * random.NormFloat64())
		}
		file, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{parameterCount}}}, parameters, nil)
		require.NoError(t, err)
		versions = append(versions, file)
	}
	for number, file := range versions {
		var v downloadVerifier
		download := tensor.DownloadFormat{NoiseDeviation: 2 * noiseDeviation}.EncodeDownload(file)
		require.NoError(t, v.verifyDownload(&protocol.Task{Model: download, ParentVersion: 1}, parameterCount))
		err := v.compareLatestDownloads(func(number uint64) ([]byte, error) { return versions[number], nil })
		require.Equal(t, number == 1, err == nil, "download of version %d: %v", number, err)
	}
}
