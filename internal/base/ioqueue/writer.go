package ioqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/watchdog"
)

const (
	// writeTimeout lets a record reach a working destination before a crash that follows it.
	writeTimeout = 10 * time.Millisecond
	// flushTimeout delays the exit of a process whose destination is blocked.
	flushTimeout = 2 * time.Second
)

// Writer never fails, and blocks for at most writeTimeout. It drops the records that exceed its queue, or that Destination refuses.
type Writer struct {
	Destination io.Writer
	// ReportDrops, unless nil, is called once Destination accepts a record after drops. It may call Write.
	ReportDrops func(recordCount int64)

	queue        Queue
	droppedCount atomic.Int64
	// skipsQueuedRecords is set once FlushRecords has timed out.
	skipsQueuedRecords atomic.Bool
}

func (w *Writer) Write(record []byte) (int, error) {
	record = bytes.Clone(record)
	if !w.queue.RunTask(writeTimeout, func() { w.writeRecord(record) }) {
		w.droppedCount.Add(1)
	}
	return len(record), nil
}

func (w *Writer) writeRecord(record []byte) {
	if w.skipsQueuedRecords.Load() {
		return
	}
	if _, err := w.Destination.Write(record); err != nil {
		w.droppedCount.Add(1)
	} else if w.ReportDrops != nil && w.droppedCount.Load() > 0 && w.queue.countTasks() == 1 {
		w.ReportDrops(w.droppedCount.Swap(0))
	}
}

// FlushRecords must be the last call. It writes the queued records and then lastRecord, which may be empty.
// If Destination is slow, lastRecord replaces the records that remain after flushTimeout.
func (w *Writer) FlushRecords(lastRecord string) {
	w.skipsQueuedRecords.Store(!watchdog.WaitForSignal(w.queue.WatchCompletion(), flushTimeout))
	if lastRecord == "" {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		<-w.queue.WatchCompletion()
		_, _ = io.WriteString(w.Destination, lastRecord) // No other destination exists for the error.
	}()
	watchdog.WaitForSignal(done, flushTimeout)
}
