package slowlink

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// SendBufferBytes is how far a Write may run ahead of the link, as with a socket's send buffer.
	SendBufferBytes = 64 << 10
	minSegmentBytes = 1460
	// segmentDuration merges the packets of a fast link, which bounds the rate of timers.
	segmentDuration = 5 * time.Millisecond
)

// Transmitter is one direction of a link. Its streams share the bit rate. It is safe for concurrent use.
type Transmitter struct {
	// KilobitsPerSecond is the bit rate. 0 means unlimited.
	KilobitsPerSecond float64
	// DeliveredByteCount counts the bytes that the streams have written to their destinations.
	DeliveredByteCount atomic.Uint64

	mutex    sync.Mutex
	idleTime time.Time
}

// reserveInterval returns the earliest unreserved interval in which byteCount bytes can be sent.
func (t *Transmitter) reserveInterval(byteCount int) (start, end time.Time) {
	if start = time.Now(); t.KilobitsPerSecond == 0 {
		return start, start
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.idleTime.After(start) {
		start = t.idleTime
	}
	t.idleTime = start.Add(time.Duration(float64(8*byteCount) / t.KilobitsPerSecond * float64(time.Millisecond)))
	return start, t.idleTime
}

func (t *Transmitter) getSegmentBytes() int {
	if t.KilobitsPerSecond == 0 {
		return SendBufferBytes
	}
	return max(minSegmentBytes, int(t.KilobitsPerSecond*1000/8*segmentDuration.Seconds()))
}

// segment is data in flight. The last segment of a stream is empty.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// Stream is one direction of one connection. Its two methods run concurrently, once each.
type Stream struct {
	transmitter *Transmitter
	inFlight    chan segment
}

// NewStream returns a stream that holds up to maxSegmentCount segments of at most SendBufferBytes.
func (t *Transmitter) NewStream(maxSegmentCount int) Stream {
	return Stream{t, make(chan segment, maxSegmentCount)}
}

// TransmitSegments reads source at the bit rate, until source or ctx ends. getDelay returns the current one-way delay.
func (s Stream) TransmitSegments(ctx context.Context, source io.Reader, getDelay func() time.Duration) {
	transmitSegment := func(data []byte) bool {
		start, end := s.transmitter.reserveInterval(len(data))
		select {
		case s.inFlight <- segment{data, end.Add(getDelay())}:
			return sleepUntil(ctx, start)
		case <-ctx.Done():
			return false
		}
	}
	for bufferBytes := minSegmentBytes; ; {
		buffer := make([]byte, bufferBytes)
		count, err := source.Read(buffer)
		for data := range slices.Chunk(buffer[:count], s.transmitter.getSegmentBytes()) {
			if !transmitSegment(data) {
				return
			}
		}
		if err != nil {
			transmitSegment(nil)
			return
		}
		// An idle connection holds only a small buffer.
		if bufferBytes = minSegmentBytes; count == len(buffer) {
			bufferBytes = SendBufferBytes
		}
	}
}

// DeliverSegments writes each segment to destination at its arrival time, until the stream or ctx ends.
// waitUntilOpen, if not nil, can block each delivery, and ends the stream by returning false.
func (s Stream) DeliverSegments(ctx context.Context, destination io.Writer, waitUntilOpen func() bool) {
	for {
		select {
		case next := <-s.inFlight:
			if !sleepUntil(ctx, next.arrivalTime) || (waitUntilOpen != nil && !waitUntilOpen()) || len(next.data) == 0 {
				return
			}
			// After a write error, the opposite stream ends and closes the source.
			count, _ := destination.Write(next.data)
			s.transmitter.DeliveredByteCount.Add(uint64(count))
		case <-ctx.Done():
			return
		}
	}
}

// sleepUntil returns false if ctx ends before wakeTime.
func sleepUntil(ctx context.Context, wakeTime time.Time) bool {
	duration := time.Until(wakeTime)
	return duration <= 0 || timeutil.Sleep(ctx, duration) == nil
}
