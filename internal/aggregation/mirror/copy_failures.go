package mirror

import (
	"sync"
	"time"
)

// copyRetryInterval is for how long a peer that answers, and takes no copies, is avoided after each failure.
const copyRetryInterval = 2 * time.Second

// copyFailures finds the peers that answer small calls and fail batches of copies, as with a full disk. The zero value is empty.
type copyFailures struct {
	mutex  sync.Mutex
	series map[string]failureSeries
}

// failureSeries describes the failed batches since a peer last took copies.
type failureSeries struct {
	startTime, endTime time.Time
	// isPeerLinked is set once the peer has answered between two failures, which one partition cannot explain.
	isPeerLinked bool
}

// recordBatch takes the time of the peer's last answer before the batch was sent.
func (f *copyFailures) recordBatch(name string, isConfirmed bool, activityTime, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isConfirmed {
		delete(f.series, name)
		return
	}
	if f.series == nil {
		f.series = make(map[string]failureSeries)
	}
	series, isKnown := f.series[name]
	if !isKnown {
		series.startTime = now
	}
	series.endTime, series.isPeerLinked = now, series.isPeerLinked || activityTime.After(series.startTime)
	f.series[name] = series
}

func (f *copyFailures) getSeries(name string) failureSeries {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.series[name]
}
