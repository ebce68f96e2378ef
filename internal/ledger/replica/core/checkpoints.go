package core

import "time"

// A leader can commit although its disk creates no checkpoint. No member would then get a snapshot, so it passes the leadership on.
const (
	// checkpointTimeoutTicks equals the time for which the recipient of a snapshot waits for its header.
	checkpointTimeoutTicks = int(30 * time.Second / TickInterval)
	// checkpointTransferInterval limits the transfers if every voter fails.
	checkpointTransferInterval = 10 * time.Second
)

type checkpointProgress struct {
	activeCount int
	// waitTicks counts since the last success or transfer. A failure sets it to checkpointTimeoutTicks.
	waitTicks      int
	nextTransferAt time.Duration
}

// BeginCheckpoint reports that the host has reached the recipient of a SnapshotTask, and is creating its checkpoint.
func (c *Core) BeginCheckpoint() { c.diskProgress.checkpoints.activeCount++ }

// FinishCheckpoint reports the outcome of BeginCheckpoint.
func (c *Core) FinishCheckpoint(isCreated bool) {
	p := &c.diskProgress.checkpoints
	if p.activeCount, p.waitTicks = p.activeCount-1, 0; !isCreated {
		p.waitTicks = checkpointTimeoutTicks
	}
}

func (c *Core) tickCheckpoints() {
	p := &c.diskProgress.checkpoints
	if p.activeCount > 0 {
		p.waitTicks++
	}
	if p.waitTicks < checkpointTimeoutTicks {
		return
	}
	if p.waitTicks = 0; c.leadership != nil && c.now >= p.nextTransferAt && c.now-c.leadership.startedAt >= checkpointTransferInterval &&
		c.startTransfer(c.getPastCommitIndex(applyLagTicks), "the disk creates no snapshot") {
		p.nextTransferAt = c.now + checkpointTransferInterval
	}
}
