package poller

import (
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// A client that waits also connects to another server. If that has a backlog too, the second connection only takes the link from
// the backlog's service, and a queue notice postpones it. See journal/decisions/bounded-retries.md.
const (
	// noticeDelay spares the connections that start at once. It is below a delayed acknowledgement, whose packet the notice replaces.
	noticeDelay = 20 * time.Millisecond
	// One in sampleStride connections gets no notice, and so still tries another server. If over a quarter of the newest
	// sampleCount of them are open after sampleDelay, the other servers have a backlog too.
	sampleStride = 16
	sampleCount  = 16
	sampleDelay  = time.Second
)

type noticeState uint8

const (
	noticeUndecided noticeState = iota
	noticeOmitted
	noticeSent
)

type noticeSender struct {
	// hasSharedBacklog is the result of the samples at checkTime.
	hasSharedBacklog bool
	checkTime        time.Time
	decisionCount    int
}

// sendQueueNotices skips the class admission.ConsentWrite, whose clients have not shown that they accept a notice.
func (q *ordinaryQueue) sendQueueNotices(now time.Time, formatNotice func(holdDelay time.Duration) []byte) {
	q.classes[admission.Revocation].sendQueueNotices(now, formatNotice)
	q.classes[admission.Read].sendQueueNotices(now, formatNotice)
}

func (c *pendingClass) sendQueueNotices(now time.Time, formatNotice func(holdDelay time.Duration) []byte) {
	s := &c.notices
	if now.Sub(s.checkTime) >= sweepInterval {
		s.checkTime, s.hasSharedBacklog = now, c.detectSharedBacklog(now)
	}
	for i := len(c.connections) - 1; i >= 0 && c.connections[i].notice == noticeUndecided; i-- {
		connection := &c.connections[i]
		if now.Sub(connection.acceptTime) < noticeDelay {
			continue
		}
		s.decisionCount++
		// After sampleDelay the client has its second connection.
		if connection.notice = noticeOmitted; s.hasSharedBacklog && s.decisionCount%sampleStride != 0 && now.Sub(connection.acceptTime) < sampleDelay {
			connection.notice = noticeSent
			sendMessage(connection.descriptor, formatNotice(c.estimateDrainTime(now)), 0)
		}
	}
}

// estimateDrainTime is the hold of a queue notice. If this server is then paused, the others are busy for as long.
func (c *pendingClass) estimateDrainTime(now time.Time) time.Duration {
	return time.Duration(float64(len(c.connections)) * float64(time.Second) / max(c.retries.GetServiceRate(now), minRetriesPerSecond))
}

func (c *pendingClass) detectSharedBacklog(now time.Time) bool {
	checkedCount, openCount := 0, 0
	for _, connection := range slices.Backward(c.connections) {
		if connection.notice == noticeSent || now.Sub(connection.acceptTime) < sampleDelay {
			continue
		}
		if !netconn.ReadTCPState(connection.descriptor).IsClosed {
			openCount++
		}
		if checkedCount++; checkedCount == sampleCount {
			break
		}
	}
	return openCount > sampleCount/4
}
