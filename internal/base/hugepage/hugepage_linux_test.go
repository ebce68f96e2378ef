package hugepage

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestLaterAllocationsAreAdvisedAndTheReservationIsNotResident(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const growthBytes = 1 << 30
	AdviseExecutable()
	AdviseHeap(growthBytes)
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.Stat()
	require.NoError(t, err)
	require.Less(t, status.ResidentMemory(), growthBytes/4)

	object := make([]byte, 32<<20)
	defer runtime.KeepAlive(object)
	mapping := findMapping(listMappings(), uintptr(unsafe.Pointer(&object[len(object)-1])))
	details, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	_, flags, _ := strings.Cut(string(details), fmt.Sprintf("%x-%x ", mapping.StartAddr, mapping.EndAddr))
	_, flags, _ = strings.Cut(flags, "VmFlags:")
	flags, _, _ = strings.Cut(flags, "\n")
	require.Contains(t, strings.Fields(flags), "hg")
}
