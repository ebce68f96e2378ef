package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const transferPollInterval = 5 * time.Millisecond

// BootstrapFromState is BootstrapDirectory for a directory that holds a ledger rebuilt from
// a backup, through appliedIndex. Every replica must hold the same one.
func BootstrapFromState(fs vfs.FS, directory, name string, cluster protocol.ClusterID, members []*v1.Member, appliedIndex uint64) error {
	options := newStorageOptions(fs, directory, name)
	options.Cluster = cluster
	base := &peerv1.EntryID{Term: statemachine.ReplayTerm, Index: appliedIndex}
	if err := storage.BootstrapAfterEntry(options, members, statemachine.MaxClusterVersion, base); err != nil {
		return fmt.Errorf("bootstrap replica %s: %w", name, err)
	}
	return nil
}

// TransferLeadership makes another voter the leader, so that stopping this replica
// costs no election timeout. It returns at once if the replica does not lead or has
// no successor, and otherwise when another replica leads or after timeout.
func (r *Replica) TransferLeadership(timeout time.Duration) {
	hasStarted := false
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(transferPollInterval) {
		var isTransferring bool
		r.stepCore(func() { isTransferring = r.core.TransferLeadership() })
		hasStarted = hasStarted || isTransferring
		// Until it knows the successor, the replica could not forward the requests that it holds.
		if !isTransferring && (!hasStarted || r.GetStatus().GetLeader() != "") {
			return
		}
	}
}

// CheckClusterDiskSpace is CheckMajorityDiskSpace and CheckDiskSpace.
func (r *Replica) CheckClusterDiskSpace(sizeBytes int64) error {
	return cmp.Or(r.CheckMajorityDiskSpace(), r.CheckDiskSpace(sizeBytes))
}

// CheckMajorityDiskSpace returns ErrDiskReserved unless a majority of the voters has space beyond the reserve.
func (r *Replica) CheckMajorityDiskSpace() error {
	r.lockCore()
	defer r.mutex.Unlock()
	if !r.core.HasMajorityDiskSpace() {
		return ErrDiskReserved
	}
	return nil
}

// ObserveArchiveEnd calls that method of core.Core.
func (r *Replica) ObserveArchiveEnd(position uint64) {
	r.stepCore(func() { r.core.ObserveArchiveEnd(position) })
}

// DrainSavedRevocations calls that method of storage.Storage.
func (r *Replica) DrainSavedRevocations(resubmit func(records []*v1.Record, isCommitted bool) error) error {
	return r.storage.DrainSavedRevocations(resubmit)
}
