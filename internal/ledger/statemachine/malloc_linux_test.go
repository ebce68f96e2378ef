//go:build cgo && !race

package statemachine

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// The test measures the memory of the whole process, so it runs in one of its own.
func TestFreedCacheBlocksDoNotStayResident(t *testing.T) {
	const childVariable = "FEDFENCE_TEST_MEMORY"
	if os.Getenv(childVariable) == "" {
		testprogram.SkipIfShort(t)
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		t.Logf("%s", output)
		require.NoError(t, err)
		return
	}
	const scanCount = 12
	group := workload.StudyGroup{Name: "study", EnrolledCount: 20_000, CohortSize: 100, ParameterCount: 1, RoundSeconds: 1}
	g := newGeneratedStudy(t, loadCommons(t), group, lastingPrivacy)
	for range group.EnrolledCount {
		g.addPatient()
	}
	db := g.ledger.current.Load().db
	// startScanThread returns a function that fills the block cache, always on the same new thread.
	startScanThread := func(ctx context.Context) func() {
		requests, results := make(chan struct{}), make(chan struct{})
		context.AfterFunc(ctx, func() { close(requests) })
		go func() {
			runtime.LockOSThread()
			for range requests {
				if iterator, err := db.NewIter(nil); assert.NoError(t, err) {
					for iterator.First(); iterator.Valid(); {
						iterator.Next()
					}
					assert.NoError(t, iterator.Close())
				}
				results <- struct{}{}
			}
		}()
		return func() {
			requests <- struct{}{}
			<-results
		}
	}
	readResidentBytes := func() int64 {
		debug.FreeOSMemory()
		process, err := procfs.Self()
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		return int64(status.RssAnon)
	}
	var firstBytes, maxCacheBytes int64
	for index := range scanCount {
		// The compaction replaces the table files, which frees their cache blocks.
		for range 100 {
			g.addPatient()
		}
		require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		startScanThread(t.Context())()
		if maxCacheBytes = max(maxCacheBytes, db.Metrics().BlockCache.Size); index == 0 {
			firstBytes = readResidentBytes()
		}
	}
	// Trims are rate-limited, and one follows the last deletion of a table.
	require.Eventually(t, func() bool { return readResidentBytes()-firstBytes < 3*maxCacheBytes }, time.Minute, 100*time.Millisecond)
	t.Logf("anonymous memory grew by %d KiB with a block cache of at most %d KiB", (readResidentBytes()-firstBytes)>>10, maxCacheBytes>>10)
}
