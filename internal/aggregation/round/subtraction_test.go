package round

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestConsentStreamDoesNotWaitForASubtraction(t *testing.T) {
	f := newSmallFixture(t)
	f.config.RunInBackground = func(task func()) { go task() }
	require.Nil(t, f.sendUpload(f.newUpload(0, 1, 1)))
	r, results := f.getRound(1), make(chan error, 1)
	r.mu.Lock()
	go func() {
		results <- f.ApplyChanges(&fedfencev1.FollowResponse{Position: new(f.position + 1), Ended: []*fedfencev1.MandateRef{{StudyId: 1}}})
	}()
	require.Eventually(t, func() bool { return len(results) > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, <-results)
	r.mu.Unlock()
	require.Eventually(t, func() bool { return f.getSubtractionCount() == 1 }, time.Minute, time.Millisecond)
}

func (f *fixture) getSubtractionCount() uint64 {
	return f.GetProgress(&fedfencev1.GetProgressRequest{StudyId: 1, Round: 1}).GetSubtractionCount()
}

func TestQueuedSubtractionsDelayOnlyTheSum(t *testing.T) {
	f := newSmallFixture(t)
	f.config.RunInBackground = func(func()) {}
	require.Nil(t, f.sendUpload(f.newUpload(0, 1, 1)))
	require.Nil(t, f.sendUpload(f.newUpload(1, 1, 10)))
	f.revokeMandate(0)
	_, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1, BitmapsOnly: true})
	require.NoError(t, err)
	require.Zero(t, f.getSubtractionCount())
	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1})
	require.NoError(t, err)
	require.Equal(t, tensor.Sum{10, 10, 10, 10}.AppendEncoding(nil), response.GetSum())
}

// collectBesideGoroutine collects a sum without omittedCount updates on one core, while another goroutine runs for batchTime between its yields.
func collectBesideGoroutine(tb testing.TB, a *Aggregator, omittedCount int, batchTime time.Duration) (batchCount int) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	omitted := consent.MarshalBitmap(roaring.BitmapOf(a.getRound(1).contributors.ToArray()[:omittedCount]...))
	var isCollected atomic.Bool
	var batches sync.WaitGroup
	batches.Go(func() {
		for ; !isCollected.Load(); batchCount++ {
			for startTime := time.Now(); time.Since(startTime) < batchTime; {
			}
			runtime.Gosched()
		}
	})
	_, err := a.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1, Omitted: omitted})
	isCollected.Store(true)
	batches.Wait()
	require.NoError(tb, err)
	return batchCount
}

// On a saturated core, each yield waits for a batch of device requests.
func TestCollectionDoesNotYieldAfterEachSmallSubtraction(t *testing.T) {
	const omittedCount = 5000
	a := newStormCluster(t, 4).aggregators[getStormAggregatorName(0)]
	require.Less(t, collectBesideGoroutine(t, a, omittedCount, 0), omittedCount/2)
}

// BenchmarkCollectionOnSaturatedCore omits the 2% of updates that are duplicates in workloads/commons.json.
func BenchmarkCollectionOnSaturatedCore(b *testing.B) {
	a := newStormCluster(b, 4).aggregators[getStormAggregatorName(0)]
	for b.Loop() {
		collectBesideGoroutine(b, a, stormAcceptedCount/50, 5*time.Millisecond)
	}
}
