package replicasim

import (
	"bufio"
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
)

// maxSnapshotDuration bounds the simulated transfer of a snapshot.
const maxSnapshotDuration = 200 * time.Millisecond

// process is one run of a replica, from StartProcess to CrashProcess. It is the simulated host of the core.
type process struct {
	replica                *Replica
	startedAt, pausedUntil time.Duration
	storage                *storage.Storage
	core                   *core.Core
	callbacks              map[uint64]func(*peerv1.Response)
	// write is the task in flight, if any.
	write    *core.WriteTask
	deadline time.Duration
}

func (p *process) setTime() {
	c := p.replica.cluster
	p.core.SetTime(c.now-p.startedAt, c.GetTrueTimeMs()+p.replica.ClockOffset.Milliseconds())
}

func (p *process) scheduleInput(delay time.Duration, input func()) {
	p.replica.cluster.ScheduleAction(delay, func() { p.stepCore(input) })
}

// stepCore gives the core an input, unless the process has crashed, and carries out its output.
func (p *process) stepCore(input func()) {
	r, c := p.replica, p.replica.cluster
	if r.process != p {
		return
	}
	if c.now < p.pausedUntil {
		p.scheduleInput(p.pausedUntil-c.now, input)
		return
	}
	p.setTime()
	input()
	output := p.core.TakeOutput()
	if output.Halt != nil {
		p.haltProcess(output.Halt)
		return
	}
	for _, message := range output.Messages {
		p.sendMessage(message)
	}
	p.startStorageTasks(output)
	for _, task := range output.Snapshots {
		p.scheduleInput(p.replica.SnapshotDelay+c.DrawDuration(maxSnapshotDuration), func() { p.sendSnapshot(task) })
	}
	if output.Deadline != 0 && output.Deadline != p.deadline {
		p.scheduleInput(p.startedAt+output.Deadline-c.now, func() {})
	}
	p.deadline = output.Deadline
	for _, response := range output.Responses {
		if callback := p.callbacks[response.Id]; callback != nil {
			delete(p.callbacks, response.Id)
			// A callback may crash this process, so it runs outside the step.
			c.ScheduleAction(0, func() { callback(response) })
		}
	}
}

func (p *process) haltProcess(cause error) {
	r, err := p.replica, p.storage.MarkDiverged(cause)
	r.CrashProcess()
	if r.OnHalt != nil {
		r.OnHalt(err)
	} else {
		r.cluster.checkError(err)
	}
}

func (p *process) tickCore() {
	p.core.SetModelsRepaired(!p.replica.ModelsMissing)
	p.core.AdvanceTick()
	p.scheduleInput(core.TickInterval, p.tickCore)
}

func (p *process) sendMessage(message core.Message) {
	c, sender := p.replica.cluster, p.replica.Name
	p.replica.SentRequestCount += len(message.Envelope.Requests)
	recipient := c.findReplica(message.Address)
	if recipient == nil {
		return
	}
	for _, data := range message.Envelope.RaftMessages {
		p.replica.SentRaftMessageCount++
		recipient.ReceivedRaftBytes += len(data)
	}
	c.TransmitBytes(sender, recipient.Name, proto.Size(message.Envelope), func() {
		if target := recipient.process; target != nil {
			target.stepCore(func() { target.core.ReceiveEnvelope(sender, message.Envelope) })
		}
	})
}

// scheduleSync is scheduleInput for an input that also waits while the disk is stalled.
func (p *process) scheduleSync(delay time.Duration, input func()) {
	p.scheduleInput(delay, func() {
		if p.replica.DiskStalled {
			p.scheduleSync(core.TickInterval, input)
		} else {
			input()
		}
	})
}

// startStorageTasks runs each task at the end of its latency, so that an earlier crash loses it.
func (p *process) startStorageTasks(output core.Output) {
	r, c := p.replica, p.replica.cluster
	if output.Write != nil {
		p.write = output.Write
		p.scheduleSync(r.MinDiskLatency+c.DrawDuration(r.MaxDiskLatency), func() {
			p.write = nil
			if p.writeLog(output.Write) {
				p.core.FinishWrite()
			}
		})
	}
	if output.Apply != nil {
		p.scheduleInput(c.DrawDuration(r.MaxDiskLatency/4), func() {
			if results, err := p.applyEntries(output.Apply); c.checkError(err) {
				p.finishApply(results)
			}
		})
	}
	for _, query := range output.Queries {
		p.scheduleInput(r.MaxDiskLatency/4, query(p.storage.GetLedger()))
	}
	if output.Flush {
		p.scheduleSync(r.MinDiskLatency+c.DrawDuration(r.MaxDiskLatency), func() {
			if durableIndex, err := p.storage.FlushLedger(context.Background()); c.checkError(err) {
				p.core.FinishFlush(durableIndex)
			}
		})
	}
}

func (p *process) writeLog(task *core.WriteTask) (ok bool) {
	c := p.replica.cluster
	c.durability.recordWrite(p.replica.Name, task.Record)
	return c.checkError(p.storage.RunWriteTask(task))
}

// applyEntries checks each entry against the membership that precedes it.
func (p *process) applyEntries(task *core.ApplyTask) (results [][]*v1.Result, err error) {
	if task.Snapshot != nil {
		return p.storage.RunApplyTask(task)
	}
	for _, entry := range task.Entries {
		entryResults, err := p.applyEntry(entry)
		if err != nil {
			return nil, err
		}
		results = append(results, entryResults)
	}
	return results, nil
}

func (p *process) finishApply(results [][]*v1.Result) {
	if latency := time.Duration(len(slices.Concat(results...))) * p.replica.CommandApplyLatency; latency > 0 {
		p.scheduleInput(latency, func() { p.core.FinishApply(results) })
	} else {
		p.core.FinishApply(results)
	}
}

func (p *process) applyEntry(entry *peerv1.LogEntry) ([]*v1.Result, error) {
	decoded, err := core.DecodeEntry(entry)
	if err != nil {
		return nil, err
	}
	c := p.replica.cluster
	c.checkError(c.durability.checkEntry(decoded, p.storage.GetLedger().GetState().Membership.GetMembers()))
	if alter := p.replica.AlterCommand; alter != nil {
		for _, command := range decoded.Commands {
			alter(command)
		}
	}
	return p.storage.GetLedger().ApplyEntry(decoded)
}

// sendSnapshot reports a failure unless the recipient's confirmation arrives in time.
func (p *process) sendSnapshot(task core.SnapshotTask) {
	c, sender := p.replica.cluster, p.replica.Name
	recipient, isDelivered := c.findReplica(task.Address), false
	p.scheduleInput(maxSnapshotDuration+c.Network.MinDelay, func() { p.core.FinishSnapshot(task, isDelivered) })
	if p.replica.FailsCheckpoints {
		p.core.BeginCheckpoint()
		p.core.FinishCheckpoint(false)
		return
	}
	if p.replica.DiskStalled || recipient != nil && (recipient.DiskStalled || recipient.RefusesSnapshots) {
		return
	}
	var stream bytes.Buffer
	if !recipient.IsRunning() || !c.checkError(p.storage.WriteSnapshot(context.Background(), task, &stream)) {
		return
	}
	c.TransmitMessage(sender, recipient.Name, func() {
		target := recipient.process
		if target == nil {
			return
		}
		target.stepCore(func() {
			if header, err := target.storage.ReadSnapshot(bufio.NewReader(bytes.NewReader(stream.Bytes()))); c.checkError(err) {
				target.core.ReceiveSnapshot(header)
				recipient.ReceivedSnapshotCount++
				isDelivered = true
			}
		})
	})
}
