package replica

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"sync"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// snapshotRetryDelay keeps a failing transfer from creating a checkpoint on every heartbeat.
	snapshotRetryDelay = 500 * time.Millisecond
	// restoreWaitTimeout is how long a transfer waits for the restore of the previous one. Each refusal costs the sender a checkpoint.
	restoreWaitTimeout  = 5 * time.Second
	restorePollInterval = 50 * time.Millisecond
)

func (r *Replica) lockCore() {
	r.mutex.Lock()
	r.core.SetTime(time.Since(r.startedAt), r.config.Now().UnixMilli())
}

// stepCore gives the core an input and hands out its output. A stopped replica takes no input.
func (r *Replica) stepCore(input func()) {
	r.lockCore()
	defer r.mutex.Unlock()
	if r.lifetime.Err() != nil {
		return
	}
	defer func() {
		// The HTTP server recovers from the panic of a handler, but the core is no longer consistent.
		if value := recover(); value != nil {
			r.haltReplica(fmt.Errorf("panic: %v", value))
			panic(value)
		}
	}()
	input()
	output := r.core.TakeOutput()
	r.serving.Store(r.core.IsServing())
	r.applyQueueTime.Store(int64(r.core.GetApplyQueueTime()))
	r.backlogCount.Store(int64(r.core.CountBacklog()))
	r.publishArchiveProgress()
	for _, message := range output.Messages {
		r.transport.SendEnvelope(message.Address, message.Envelope)
	}
	if output.Write != nil {
		r.writes <- output.Write
	}
	if output.Apply != nil {
		r.applies <- output.Apply
	}
	if output.Flush {
		r.flushes <- struct{}{}
	}
	for _, task := range output.Snapshots {
		r.workers.Go(func() { r.sendSnapshot(task) })
	}
	for _, query := range output.Queries {
		r.workers.Go(func() { r.stepCore(query(r.ledger)) })
	}
	if output.Halt != nil {
		r.haltReplica(r.storage.MarkDiverged(output.Halt))
	}
	for _, response := range output.Responses {
		if waiter := r.waiters[response.Id]; waiter != nil {
			delete(r.waiters, response.Id)
			waiter <- response
		}
	}
	r.setDeadline(output.Deadline)
}

func (r *Replica) haltReplica(cause error) {
	r.config.Logger.Error("stopping the replica", "error", cause)
	r.stop(fmt.Errorf("%w: %w", ErrClosed, cause))
}

func (r *Replica) setDeadline(deadline time.Duration) {
	if deadline == r.deadline {
		return
	}
	if r.deadlineTimer != nil {
		r.deadlineTimer.Stop()
	}
	if r.deadline = deadline; deadline != 0 {
		r.deadlineTimer = time.AfterFunc(deadline-time.Since(r.startedAt), func() { r.stepCore(func() {}) })
	}
}

func (r *Replica) startWorkers() {
	startWorker(r, r.writes, r.writeLog)
	startWorker(r, r.applies, r.applyEntries)
	startWorker(r, r.flushes, r.flushLedger)
	if r.config.AdjustsCoreCount {
		// Started here, the governor's samples share the wakeups of the ticks.
		r.workers.Go(func() { governor.RunUntilDone(r.lifetime, governor.Latency) })
	}
	r.startPeriodicWorker(core.TickInterval, func() error {
		r.stepCore(func() {
			r.core.AdvanceTick()
			r.congestion.Store(new(r.core.GetCongestion()))
		})
		return nil
	})
	r.startPeriodicWorker(2*core.TickInterval, func() error {
		r.isLinkSaturated.Store(r.transport.DetectSaturation())
		return nil
	})
	r.startPeriodicWorker(maintenanceInterval, r.maintainDisk)
	r.startPeriodicWorker(maintenanceInterval, r.pollModels)
	r.workers.Go(r.scrubFiles)
	r.stepCore(r.core.AdvanceTick)
}

// startWorker runs each task until the replica stops. An error stops the replica.
func startWorker[Task any](r *Replica, tasks <-chan Task, run func(Task) error) {
	r.workers.Go(func() {
		for {
			select {
			case <-r.lifetime.Done():
				return
			case task := <-tasks:
				if err := run(task); err != nil {
					r.haltReplica(err)
					return
				}
			}
		}
	})
}

func (r *Replica) startPeriodicWorker(interval time.Duration, run func() error) {
	startWorker(r, time.Tick(interval), func(time.Time) error { return run() })
}

func (r *Replica) writeLog(task *core.WriteTask) error {
	if governor.IsReduced() {
		runtime.Gosched() // The sync occupies the only core, so the entry must first leave for the followers.
	}
	start := time.Now()
	if err := r.storage.RunWriteTask(task); err != nil {
		return err
	}
	r.metrics.writeSeconds.Observe(time.Since(start).Seconds())
	r.stepCore(r.core.FinishWrite)
	return nil
}

func (r *Replica) applyEntries(task *core.ApplyTask) error {
	results, err := r.storage.RunApplyTask(task)
	if err == nil {
		// No write is acknowledged with a new voter before its name is stored.
		r.storeKnownMembers(false)
		r.stepCore(func() { r.core.FinishApply(results) })
	}
	return err
}

func (r *Replica) flushLedger(struct{}) error {
	durableIndex, err := r.storage.FlushLedger(r.lifetime)
	if err != nil && r.lifetime.Err() == nil {
		r.config.Logger.Warn("flushing the ledger failed", "error", err)
	}
	r.stepCore(func() { r.core.FinishFlush(durableIndex) })
	return nil
}

func (r *Replica) maintainDisk() error {
	r.storage.AdjustBallast()
	r.storeKnownMembers(true)
	isReserved := r.storage.CheckDiskSpace(0) != nil
	r.stepCore(func() { r.core.SetDiskReserved(isReserved) })
	if err := r.storage.PrepareSegment(); err != nil {
		// The log allocates the segment itself when it needs it, and fails then.
		r.config.Logger.Warn("preparing a log segment failed", "error", err)
	}
	if err := r.storage.CheckLedger(); err != nil {
		return err
	}
	r.reportDamage(r.storage.GetSnapshotDamage())
	return r.checkLatentDamage()
}

func (r *Replica) pollModels() error {
	status := r.GetStatus()
	if !status.Serving || status.Member.Voter {
		return nil
	}
	isRepaired := r.config.AreModelsRepaired == nil || r.config.AreModelsRepaired()
	r.stepCore(func() { r.core.SetModelsRepaired(isRepaired) })
	return nil
}

type observedWriter struct {
	io.Writer
	beforeWrite func()
}

func (w observedWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.Writer.Write(data)
}

func (r *Replica) sendSnapshot(task core.SnapshotTask) {
	start := time.Now()
	err := r.transport.SendSnapshot(task.Address, func(stream io.ReadWriter) error {
		r.stepCore(r.core.BeginCheckpoint)
		var once sync.Once
		finishCheckpoint := func(isCreated bool) {
			once.Do(func() { r.stepCore(func() { r.core.FinishCheckpoint(isCreated) }) })
		}
		defer finishCheckpoint(false)
		// The first write follows the checkpoint.
		writer := observedWriter{r.transferPacer.WrapWriter(stream), func() { finishCheckpoint(true) }}
		return r.storage.SendSnapshot(r.lifetime, task, writer, stream)
	})
	if err == nil {
		r.metrics.sentSnapshots.Inc()
		r.config.Logger.Info("sent a snapshot", "address", task.Address, "duration", time.Since(start))
	} else {
		r.config.Logger.Warn("sending a snapshot failed", "address", task.Address, "error", err)
		_ = timeutil.Sleep(r.lifetime, snapshotRetryDelay)
	}
	r.stepCore(func() { r.core.FinishSnapshot(task, err == nil) })
}

func (r *Replica) isRestoringSnapshot() bool {
	isRestoring := true // A stopped replica takes no input.
	r.stepCore(func() { isRestoring = r.core.IsRestoringSnapshot() })
	return isRestoring
}

// prepareForSnapshot keeps received snapshots from accumulating in the space that the next one needs.
// It refuses a transfer during a long restore, and otherwise deletes the snapshots that the core has ignored.
func (r *Replica) prepareForSnapshot() error {
	for deadline := time.Now().Add(restoreWaitTimeout); r.isRestoringSnapshot() && time.Now().Before(deadline); {
		if err := timeutil.Sleep(r.lifetime, restorePollInterval); err != nil {
			return err
		}
	}
	isOnlyTransfer := r.snapshotMutex.TryLock()
	if isOnlyTransfer {
		defer r.snapshotMutex.Unlock()
	}
	if r.isRestoringSnapshot() {
		return errors.New("the previous snapshot is not restored yet")
	}
	if !isOnlyTransfer {
		return nil
	}
	return r.storage.RemoveSnapshotsThrough(math.MaxUint64)
}

// peerHandler keeps the methods of transport.Handler out of Replica's API.
type peerHandler struct{ replica *Replica }

func (h peerHandler) ReceiveEnvelopes(sender string, envelopes []*peerv1.Envelope) {
	h.replica.stepCore(func() {
		for _, envelope := range envelopes {
			h.replica.core.ReceiveEnvelope(sender, envelope)
		}
	})
}

func (h peerHandler) ReceiveSnapshot(sender string, reader *bufio.Reader, replies io.Writer) error {
	if err := h.replica.prepareForSnapshot(); err != nil {
		return err
	}
	h.replica.snapshotMutex.RLock()
	defer h.replica.snapshotMutex.RUnlock()
	header, err := h.replica.storage.ReceiveSnapshot(reader, replies)
	if err != nil {
		return err
	}
	if header.From != sender {
		return fmt.Errorf("snapshot names the sender %q, expected %q", header.From, sender)
	}
	h.replica.stepCore(func() { h.replica.core.ReceiveSnapshot(header) })
	return nil
}
