package machine

import (
	"runtime"
	"testing"
	"time"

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
	meter.addCounters("cpu  0 0 0 100 0 0 0 0 0 0\ncpu1 0 0 0 100 0 0 0 0 0 0\n")
	// The last two columns are parts of the first two.
	require.InDelta(t, 0.75, meter.addCounters("cpu  0 1 0 104 1 0 1 1 0 1\ncpu0 0 0 0 4 0 0 0 0 0 0\ncpu1 0 1 0 100 1 0 1 1 0 1\nintr 1 9\n"), 1e-9)
}

func TestBusyProcessIsMeasured(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has /proc/stat")
	}
	meter := UtilizationMeter{Cores: ReadCoreSet()}
	meter.MeasureUtilization()
	for startTicks, deadline := meter.busyTicks, time.Now().Add(time.Minute); meter.busyTicks == startTicks; meter.MeasureUtilization() {
		require.True(t, time.Now().Before(deadline))
	}
}
