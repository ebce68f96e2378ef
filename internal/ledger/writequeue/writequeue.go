// Package writequeue takes the memtable inserts of a Pebble database off its writer's goroutine.
//
// Batches commit in the order of their queueing. Every read, snapshot and flush first commits the batches
// that were queued before it, so only a crash shows the delay, and it loses a suffix of whole batches.
package writequeue

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// From backgroundBytes, another goroutine commits the queue. Less waits for the next read, which saves a wakeup.
	backgroundBytes = 16 << 10
	// maxQueuedBytes is about 40 ms of inserts, and bounds the wait of a read.
	maxQueuedBytes = 1 << 20
)

// DB is safe for concurrent use. Its field DB ignores the queue.
type DB struct {
	*pebble.DB
	// queuedCount and finishedCount are the numbers of tasks since New.
	queuedCount, finishedCount atomic.Uint64
	// failure is that of the first commit that failed. No later batch commits.
	failure    atomic.Pointer[error]
	background sync.WaitGroup
	// runMutex is held while a task runs.
	runMutex sync.Mutex

	// mutex guards the remaining fields.
	mutex                 sync.Mutex
	tasks                 []task
	queuedBytes           int
	isRunningInBackground bool
}

// task has one of its fields.
type task struct {
	batch    *pebble.Batch
	snapshot **pebble.Snapshot
}

// New takes ownership of db.
func New(db *pebble.DB) *DB { return &DB{DB: db} }

// QueueBatch takes ownership of batch, and returns its number for IsCommitted. It waits while the queue is full.
// Its error may be that of an earlier batch.
func (d *DB) QueueBatch(batch *pebble.Batch) (number uint64, _ error) {
	d.mutex.Lock()
	d.tasks, d.queuedBytes, number = append(d.tasks, task{batch: batch}), d.queuedBytes+batch.Len(), d.queuedCount.Add(1)
	if d.queuedBytes >= backgroundBytes && !d.isRunningInBackground {
		d.isRunningInBackground = true
		d.background.Go(d.runInBackground)
	}
	for d.queuedBytes > maxQueuedBytes && len(d.tasks) > 1 {
		d.mutex.Unlock()
		_ = d.finishTasks(min(d.finishedCount.Load()+1, number)) // getFailure returns it.
		d.mutex.Lock()
	}
	d.mutex.Unlock()
	return number, d.getFailure()
}

// IsCommitted reports whether the field DB has the batch with that number.
func (d *DB) IsCommitted(number uint64) bool { return number <= d.finishedCount.Load() }

// QueueSnapshot does not wait. The caller must call its result, which returns a snapshot with exactly the batches that were queued before.
func (d *DB) QueueSnapshot() (await func() (*pebble.Snapshot, error)) {
	var snapshot *pebble.Snapshot
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tasks = append(d.tasks, task{snapshot: &snapshot})
	number := d.queuedCount.Add(1)
	return func() (*pebble.Snapshot, error) {
		if err := d.finishTasks(number); err != nil {
			return nil, errors.Join(err, snapshot.Close())
		}
		return snapshot, nil
	}
}

func (d *DB) runInBackground() {
	for isRunning := true; isRunning; {
		_ = d.commitQueue() // Every later call returns it.
		d.mutex.Lock()
		isRunning = d.queuedBytes >= backgroundBytes
		d.isRunningInBackground = isRunning
		d.mutex.Unlock()
	}
}

func (d *DB) commitQueue() error { return d.finishTasks(d.queuedCount.Load()) }

// finishTasks runs tasks on the caller's goroutine, or waits for another's, until count of them have finished.
func (d *DB) finishTasks(count uint64) error {
	for d.finishedCount.Load() < count {
		d.runMutex.Lock()
		if d.finishedCount.Load() < count {
			d.runFirstTask()
		}
		d.runMutex.Unlock()
	}
	return d.getFailure()
}

func (d *DB) runFirstTask() {
	defer d.finishedCount.Add(1)
	d.mutex.Lock()
	first := d.tasks[0]
	d.tasks[0], d.tasks = task{}, d.tasks[1:]
	if first.batch != nil {
		d.queuedBytes -= first.batch.Len()
	}
	d.mutex.Unlock()
	if first.batch == nil {
		*first.snapshot = d.DB.NewSnapshot()
		return
	}
	err := d.getFailure()
	if err == nil {
		err = first.batch.Commit(pebble.NoSync)
	}
	if err := cmp.Or(err, first.batch.Close()); err != nil {
		d.failure.Store(&err)
	}
}

func (d *DB) getFailure() error {
	if err := d.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Get implements pebble.Reader.
func (d *DB) Get(key []byte) ([]byte, io.Closer, error) {
	if err := d.commitQueue(); err != nil {
		return nil, nil, err
	}
	return d.DB.Get(key)
}

// NewIter implements pebble.Reader.
func (d *DB) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return d.NewIterWithContext(context.Background(), options)
}

// NewIterWithContext implements pebble.Reader.
func (d *DB) NewIterWithContext(ctx context.Context, options *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := d.commitQueue(); err != nil {
		return nil, err
	}
	return d.DB.NewIterWithContext(ctx, options)
}

// NewSnapshot is QueueSnapshot and its wait.
func (d *DB) NewSnapshot() (*pebble.Snapshot, error) { return d.QueueSnapshot()() }

// AsyncFlush is that of Pebble, with the queued batches. It waits while Pebble stalls writes.
func (d *DB) AsyncFlush() (<-chan struct{}, error) {
	if err := d.commitQueue(); err != nil {
		return nil, err
	}
	return d.DB.AsyncFlush()
}

// Close drops the queue, as Pebble without a write-ahead log drops its memtables. It must not overlap another call.
func (d *DB) Close() error {
	d.failure.CompareAndSwap(nil, new(pebble.ErrClosed))
	_ = d.commitQueue() // It only releases the batches.
	d.background.Wait()
	return d.DB.Close()
}
