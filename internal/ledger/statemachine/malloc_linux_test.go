//go:build cgo && !race

package statemachine

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// This is an expected failure: it passes while journal/bugs/replica-memory-grows-with-cgo.md is open.
func TestKnownBugFreedCacheBlocksStayResident(t *testing.T) {
	if os.Getenv("CASE_DIRECTORY") == "" {
		t.Skip("it measures the memory of the whole process, so only test/knownbugs/run starts it")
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
	var scanDatabase func()
	var residentBytes [scanCount]int64
	var maxCacheBytes int64
	for index := range scanCount {
		if index == 0 || os.Getenv("CASE_CONTROL") != "1" {
			scanDatabase = startScanThread(t.Context())
		}
		// The compaction replaces the table files, which frees their cache blocks.
		for range 100 {
			g.addPatient()
		}
		require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		scanDatabase()
		debug.FreeOSMemory()
		process, err := procfs.Self()
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		residentBytes[index], maxCacheBytes = int64(status.RssAnon), max(maxCacheBytes, db.Metrics().BlockCache.Size)
	}
	growthBytes := residentBytes[scanCount-1] - residentBytes[0]
	t.Logf("anonymous memory grew by %d KiB with a block cache of at most %d KiB", growthBytes>>10, maxCacheBytes>>10)
	require.Greater(t, growthBytes, 3*maxCacheBytes, "the memory is now bounded")
}
