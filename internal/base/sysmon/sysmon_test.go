package sysmon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALightlyLoadedProcessWithThreeProcessorsSparesOne(t *testing.T) {
	require.True(t, hasSpareProcessor(4, 1400*time.Millisecond, time.Second))
	require.False(t, hasSpareProcessor(4, 1600*time.Millisecond, time.Second))
	require.False(t, hasSpareProcessor(2, 0, time.Second))
}
