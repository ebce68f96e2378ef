package replica

import (
	"context"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// CommitTime commits an entry without commands, which only advances ledger time.
// It returns once the local ledger has applied it.
func (r *Replica) CommitTime(ctx context.Context) error {
	// The default priority is that of rounds, so reads do not wait behind queued consent writes.
	proposal := new(peerv1.Proposal)
	if _, err := r.callCore(ctx, &peerv1.Request{Kind: &peerv1.Request_Proposal{Proposal: proposal}}); err != nil {
		return err
	}
	return r.ReadBarrier(ctx)
}

// EstimateLedgerTime returns core.Core.EstimateLedgerTime.
func (r *Replica) EstimateLedgerTime() (timeMs int64, confirmed bool) {
	r.lockCore()
	defer r.mutex.Unlock()
	return r.core.EstimateLedgerTime()
}

// GetMajorityTime returns core.Core.GetMajorityTime.
func (r *Replica) GetMajorityTime() (timeMs int64, confirmed bool) {
	r.lockCore()
	defer r.mutex.Unlock()
	return r.core.GetMajorityTime()
}
