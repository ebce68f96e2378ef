package tensor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A standardization reads no weight, so its download need not exceed that of training.
func TestKnownBugQueryDownloadsFourTimesAsMuchAsPrivateTraining(t *testing.T) {
	const charge, cohortSize, parameterCount = 5_000_000, 200, 8707
	file, _ := buildSineModel(t, parameterCount, 0.25, nil)
	training := NewDownloadFormat(UpdateFormat{ClipNorm: 1, Charge: charge, ParameterCount: parameterCount}, cohortSize, nil).EncodeDownload(file)
	query := NewDownloadFormat(NewQueryFormat(10, charge), cohortSize, nil).EncodeDownload(file)
	require.Greater(t, len(query), 3*len(training), "if the download is now smaller, update initial-query-blocks-training.md")
}
