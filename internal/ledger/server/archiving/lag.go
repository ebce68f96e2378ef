package archiving

import (
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// maxLagSampleCount bounds a lagMeter during a long outage. Beyond it, the lag is an upper bound.
	maxLagSampleCount = 4096
	// A record waits at most maxTimeoutCount timeouts for an archive that makes progress.
	maxTimeoutCount = 2
)

// lagMeter remembers when it first saw each position that is not archived.
type lagMeter struct {
	clock timeutil.RunningClock

	mutex   sync.Mutex
	samples []lagSample
	// progressTime is the value of clock when archivedPosition last rose.
	archivedPosition uint64
	progressTime     time.Duration
}

type lagSample struct {
	position    uint64
	time        time.Time
	runningTime time.Duration
}

// lag describes the wait of the first record that the archive lacks. It is zero if there is none.
type lag struct {
	age time.Duration
	// runningAge omits the pauses of this process, and stallDuration also the time before the archive's last progress.
	runningAge, stallDuration time.Duration
}

func (l lag) exceedsTimeout(timeout time.Duration) bool {
	return l.stallDuration >= timeout || l.runningAge >= maxTimeoutCount*timeout
}

func (m *lagMeter) measureLag(appliedPosition, archivedPosition uint64) lag {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.clock.ReadTime()
	if archivedPosition > m.archivedPosition {
		m.progressTime = now
	}
	m.archivedPosition = archivedPosition
	if count := len(m.samples); count == maxLagSampleCount {
		m.samples[count-1].position = appliedPosition
	} else if count == 0 || m.samples[count-1].position < appliedPosition {
		m.samples = append(m.samples, lagSample{appliedPosition, time.Now(), now})
	}
	if m.samples = slices.DeleteFunc(m.samples, func(sample lagSample) bool { return sample.position <= archivedPosition }); len(m.samples) == 0 {
		return lag{}
	}
	first := m.samples[0]
	return lag{time.Since(first.time), now - first.runningTime, now - max(first.runningTime, m.progressTime)}
}
