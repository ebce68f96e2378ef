package replica

import (
	"context"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// archiveProgress is immutable. superseded is closed when the replica publishes the next one.
type archiveProgress struct {
	archivedPosition uint64
	state            *v1.LogArchiveState
	superseded       chan struct{}
}

// publishArchiveProgress wakes the callers of AwaitArchival after a change. It needs the mutex.
func (r *Replica) publishArchiveProgress() {
	last, position, state := r.archiveProgress.Load(), r.core.GetArchivedPosition(), r.ledger.GetState().LogArchive
	if position != last.archivedPosition || state != last.state {
		r.archiveProgress.Store(&archiveProgress{position, state, make(chan struct{})})
		close(last.superseded)
	}
}

// AnnounceArchivedPosition tells all replicas that the log archive has every record through position, with its model.
func (r *Replica) AnnounceArchivedPosition(position uint64) {
	r.stepCore(func() { r.core.AnnounceArchivedPosition(position) })
}

// GetArchivedPosition returns the highest announced position that this process has heard of.
func (r *Replica) GetArchivedPosition() uint64 { return r.archiveProgress.Load().archivedPosition }

// AwaitArchival returns once callers may learn of the record at position:
// the log archive has it, or the ledger was detached at or after it.
func (r *Replica) AwaitArchival(ctx context.Context, position uint64) error {
	for {
		progress, state := r.archiveProgress.Load(), r.ledger.GetState()
		if position <= progress.archivedPosition || position <= state.Position && !state.LogArchive.GetAttached() {
			return nil
		}
		select {
		case <-progress.superseded:
		case <-r.lifetime.Done():
			return r.GetError()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
