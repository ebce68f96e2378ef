package round

import (
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// Download is the transfer of one assignment to its device.
type Download struct {
	// RemainingTime is the time until the round's upload deadline.
	RemainingTime time.Duration
	// ReportLate records that the link, and not the device, delays the update. Any goroutine may call it.
	ReportLate func()
}

func (r *round) newDownload(mandate uint32, timeMs int64) Download {
	transfers := r.unfinishedTransfers // An idle connection must not keep the round's sum in memory.
	return Download{time.Duration(r.info.GetCloseTimeMs()-timeMs) * time.Millisecond, func() { transfers.addMandate(mandate) }}
}

// transferSet is a set of mandates. It has its own lock, because the round's lock is held during subtractions.
type transferSet struct {
	mu       sync.Mutex
	mandates roaring.Bitmap
}

func (s *transferSet) addMandate(mandate uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mandates.Add(mandate)
}

func (s *transferSet) removeMandate(mandate uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mandates.Remove(mandate)
}

func (s *transferSet) marshalMandates() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return consent.MarshalBitmap(&s.mandates)
}

func (r *round) countArrivalLocked(timeMs int64) {
	bucketCount := int64(len(r.arrivalCounts))
	index := (timeMs - r.info.GetOpenTimeMs()) * bucketCount / max(r.info.GetCloseTimeMs()-r.info.GetOpenTimeMs(), 1)
	r.arrivalCounts[min(max(index, 0), bucketCount-1)]++
}
