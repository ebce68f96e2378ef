package schedule

import "time"

const (
	// MinBacklogBytes is the size from which a download counts toward the backlog. Smaller
	// ones fill a link only with enough handshakes for the congestionDetector.
	MinBacklogBytes = 64 << 10
	// Fewer than minPendingCount downloads may all wait for their devices' own links.
	minPendingCount = 8
	// deliveryFraction of a round's remaining time is for downloads, and the rest for training and uploads.
	deliveryFraction = 2.0 / 3
	// The delivery rate is a mean over at least minDeliveryTime, and at most maxDeliveryTime.
	minDeliveryTime, maxDeliveryTime = 1500 * time.Millisecond, 30 * time.Second
)

// DownloadLoad describes the downloads of at least MinBacklogBytes.
type DownloadLoad struct {
	// DeliveredBytes were acknowledged during the interval. At its end, PendingCount downloads have PendingBytes left.
	DeliveredBytes, PendingBytes int64
	PendingCount                 int
}

// backlogControl refuses a download that would end too late for its round. Downloads share
// the link equally, so beyond its capacity they would all be late, and not only the last ones.
type backlogControl struct {
	DownloadLoad
	// busyTime is the time since no download was pending. recentRate and meanRate are in bytes per second.
	busyTime             time.Duration
	recentRate, meanRate float64
	// rate is 0 while it is unknown. It outlasts a busy period with wasSaturated, because a small cohort arrives within minDeliveryTime.
	rate         float64
	wasSaturated bool
	// hadBacklog is set once the busy period has had minPendingCount downloads. Only such a period can show that the link suffices.
	hadBacklog bool
	// remainingTime is that until the last close of an admitted download's round.
	remainingTime time.Duration
	// limit has no Saturated time, so it reduces no appointments: a refusal costs little beside such a download.
	limit Limit
}

func (b *backlogControl) addSample(load DownloadLoad, interval time.Duration) {
	b.limit.recordSlack(interval)
	wasBusy := b.PendingCount > 0
	b.DownloadLoad, b.remainingTime = load, max(b.remainingTime-interval, 0)
	if !wasBusy && load.PendingCount == 0 {
		return
	}
	b.busyTime, b.hadBacklog = b.busyTime+interval, b.hadBacklog || load.PendingCount >= minPendingCount
	sampleRate := float64(load.DeliveredBytes) / interval.Seconds()
	b.recentRate += (sampleRate - b.recentRate) / 2
	b.meanRate += (sampleRate - b.meanRate) * min(interval.Seconds()/min(b.busyTime, maxDeliveryTime).Seconds(), 1)
	switch {
	case b.busyTime < minDeliveryTime || load.PendingCount < minPendingCount:
		if b.rate > 0 && (load.PendingCount == 0 || b.busyTime >= minDeliveryTime) {
			b.rate = max(b.rate, b.meanRate)
		}
	case b.wasSaturated:
		b.rate = b.meanRate // recentRate varies with the share of the other aggregators on the link.
	default:
		b.rate = max(b.recentRate, b.meanRate)
	}
	if b.checkDelivery(b.remainingTime); load.PendingCount == 0 {
		if b.hadBacklog && !b.wasSaturated {
			b.rate = 0
		}
		b.busyTime, b.hadBacklog, b.wasSaturated = 0, false, false
	}
}

// checkDelivery reports whether the pending downloads end in time for a close in remainingTime. It also sets wasSaturated.
func (b *backlogControl) checkDelivery(remainingTime time.Duration) bool {
	if b.rate == 0 || b.PendingCount < minPendingCount || float64(b.PendingBytes) <= b.rate*deliveryFraction*remainingTime.Seconds() {
		return true
	}
	// Once most bytes are delivered, the rest may only be those of the slowest devices.
	b.wasSaturated = b.wasSaturated || float64(b.PendingBytes) > b.meanRate*b.busyTime.Seconds()
	return false
}

// HasDownloadCapacity reports whether a download would end in time for a round that closes in remainingTime.
func (m *Meter) HasDownloadCapacity(remainingTime time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	hasCapacity := m.backlog.checkDelivery(remainingTime)
	if !hasCapacity {
		m.backlog.limit = Limit{Rate: m.backlog.rate}
	}
	return hasCapacity
}

// RecordDownload adds a download for a round that closes in remainingTime to the backlog, until the next Sample reports it.
func (m *Meter) RecordDownload(byteCount int, remainingTime time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.backlog.PendingCount++
	m.backlog.PendingBytes += int64(byteCount)
	m.backlog.remainingTime = max(m.backlog.remainingTime, remainingTime)
}
