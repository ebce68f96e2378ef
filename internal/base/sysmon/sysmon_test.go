package sysmon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALightlyLoadedProcessWithThreeProcessorsSparesOne(t *testing.T) {
	require.True(t, shouldOccupyProcessor(4, 1.4))
	require.False(t, shouldOccupyProcessor(4, 1.6))
	require.False(t, shouldOccupyProcessor(4, 0.03))
	require.False(t, shouldOccupyProcessor(2, 0.1))
}
