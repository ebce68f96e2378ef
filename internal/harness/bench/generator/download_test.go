package generator

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestTruncatedOrChangedDownloadIsAnError(t *testing.T) {
	t.Parallel()
	for _, parameterCount := range []int{100, tensor.MinLargeParameterCount} {
		var definition workload.Study
		definition.ParameterCount = parameterCount
		file, err := setup.BuildInitialModel(1, definition)
		require.NoError(t, err)
		download, hash := tensor.EncodeDownload(file), sha256.Sum256(file)
		changed := bytes.Clone(download)
		changed[len(changed)-2]++

		var v downloadVerifier
		require.Error(t, v.verifyDownload(nil, hash, parameterCount))
		require.Error(t, v.verifyDownload(download[:len(download)/2], hash, parameterCount))
		require.NoError(t, v.verifyDownload(download, hash, parameterCount))
		require.ErrorContains(t, v.verifyDownload(changed, hash, parameterCount), "differs from an earlier one")
		require.NoError(t, v.verifyDownload(download, hash, parameterCount))
	}
}
