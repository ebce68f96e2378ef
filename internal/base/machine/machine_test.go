package machine

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestCoreSetsOverlapOnlyOnOneKernel(t *testing.T) {
	cores := CoreSet{"a", []uint64{0, 1}}
	require.True(t, cores.Overlaps(CoreSet{"a", []uint64{1, 2}}))
	require.False(t, cores.Overlaps(CoreSet{"a", []uint64{2, 3}}))
	require.False(t, cores.Overlaps(CoreSet{"b", []uint64{0, 1}}))
	require.Equal(t, runtime.GOOS == "linux", ReadCoreSet().Overlaps(ReadCoreSet()))
}

func TestUtilizationCountsOnlyTheOwnCoresSinceTheLastCall(t *testing.T) {
	meter := UtilizationMeter{Cores: CoreSet{Indexes: []uint64{1}}}
	meter.addCounters(map[int64]procfs.CPUStat{1: {Idle: 100}})
	require.InDelta(t, 0.75, meter.addCounters(map[int64]procfs.CPUStat{0: {Idle: 4}, 1: {Idle: 100, Iowait: 1, Nice: 1, SoftIRQ: 1, Steal: 1}}), 1e-9)
}
