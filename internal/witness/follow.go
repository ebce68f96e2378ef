package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/base/watchdog"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// The messages that arrive during one commit, up to these limits, share the next.
	maxQueuedMessageCount = 32
	maxBatchLength        = 16384
	maxBatchBytes         = 16 << 20
	// retainedCosignatureCount are sent to a ledger server that has restarted, or has missed reports.
	retainedCosignatureCount = 64
	reconnectInterval        = 250 * time.Millisecond
	// Without records, admissionInterval separates the checks of a starting replica, and the writes of its peers' cosignatures.
	admissionInterval = 100 * time.Millisecond
	// disconnectionTimeout spans several keepalive messages, and a change of the ledger replica.
	disconnectionTimeout = 8 * time.Second
	// maxStreamAttemptCount ends a call before its retry delay and timeout have grown.
	maxStreamAttemptCount = 8
)

// batch is consecutive messages of the record stream, with the verified checkpoint of the last.
type batch struct {
	leaves           [][]byte
	tree             audit.Checkpoint
	signedCheckpoint string
}

var errUnpinned = errors.New("the ledger is not the pinned cluster")

// followLedger replays, commits and cosigns until ctx ends. It returns an error only if the disk fails.
func (r *replica) followLedger(ctx context.Context) error {
	if r.awaitFirstAnswers(ctx) != nil {
		return nil // The replica is stopping.
	}
	batches := make(chan batch, maxQueuedMessageCount)
	var group sync.WaitGroup
	defer group.Wait()
	defer r.stopFollowing()
	position := r.store.head.Size
	group.Go(func() { r.receiveRecords(ctx, position, batches) })
	stopTimer := func() {}
	defer func() { stopTimer() }()
	for idleDuration := time.Duration(0); ctx.Err() == nil; {
		stopTimer()
		stopTimer = watchdog.StartTimer(disconnectionTimeout, r.reportStall)
		if err := r.cosignLog(idleDuration); err != nil {
			return err
		}
		if r.store.replayDuration > r.store.snapshotThreshold {
			if err := r.store.writeSnapshot(); err != nil {
				return err
			}
		}
		select {
		case next := <-batches:
			idleDuration = 0
			if err := r.commitBatch(mergeBatches(next, batches)); err != nil {
				return err
			}
		case <-time.After(admissionInterval):
			idleDuration += admissionInterval
		case <-ctx.Done():
		}
	}
	return nil
}

// reportStall takes a cosigning replica out of service until the next call of cosignLog.
func (r *replica) reportStall() {
	if r.getStatus().State == protocol.WitnessCosigning {
		r.setState(protocol.WitnessDisconnected, fmt.Sprintf("a commit or a snapshot has taken more than %v: check its disk", disconnectionTimeout))
	}
}

// mergeBatches appends the queued batches to merged.
func mergeBatches(merged batch, queue <-chan batch) batch {
	for sizeBytes := 0; len(queue) > 0 && sizeBytes < maxBatchBytes && len(merged.leaves) < maxBatchLength; {
		next := <-queue
		merged = batch{append(merged.leaves, next.leaves...), next.tree, next.signedCheckpoint}
		for _, leaf := range next.leaves {
			sizeBytes += len(leaf)
		}
	}
	return merged
}

// receiveRecords queues each message whose checkpoint the pinned cluster has signed.
func (r *replica) receiveRecords(ctx context.Context, position uint64, batches chan<- batch) {
	for lastMessage := ""; ctx.Err() == nil; _ = timeutil.Sleep(ctx, reconnectInterval) {
		err := r.exchange.WatchRecords(ctx, position, func(message *fedfencev1.WatchRecordsResponse) error {
			tree, err := r.openCheckpoint(message.GetCheckpoint())
			if err != nil {
				return err
			}
			if position, lastMessage = position+uint64(len(message.GetRecords())), ""; tree.Size != position {
				detail := fmt.Sprintf("fork: the ledger has %d records, but it had sent %d to this replica", tree.Size, position)
				r.haltReplica(halt{State: protocol.WitnessHalted, Detail: detail, Checkpoint: message.GetCheckpoint()})
				return ctx.Err()
			}
			select {
			case batches <- batch{message.GetRecords(), tree, message.GetCheckpoint()}:
			case <-ctx.Done():
			}
			return ctx.Err()
		}, client.MaxAttempts(maxStreamAttemptCount))
		if r.checkPin() == nil && ctx.Err() == nil && err.Error() != lastMessage {
			r.Logger.Warn("cannot follow the ledger", "error", err)
			lastMessage = err.Error()
		}
	}
}

// checkPin stops the replica once the exchange's root key names a successor of the pinned cluster.
func (r *replica) checkPin() error {
	if current := r.exchange.Cluster(); current.ID != r.pinned.ID {
		r.stopReplica(protocol.WitnessUnpinned, fmt.Sprintf("a restore has replaced the pinned cluster %v by %v: 'fedfence witness pin' accepts that", r.pinned.ID, current.ID))
		return errUnpinned
	}
	return nil
}

// openCheckpoint verifies a checkpoint of the pinned cluster, whose authority and key may have been rotated.
func (r *replica) openCheckpoint(signed string) (audit.Checkpoint, error) {
	verifier, err := audit.NewVerifier(r.exchange.Cluster())
	if err := errors.Join(err, r.checkPin()); err != nil {
		return audit.Checkpoint{}, err
	}
	return verifier.OpenCheckpoint([]byte(signed))
}

// commitBatch halts the replica at a fork or an invalid record.
func (r *replica) commitBatch(next batch) error {
	evidence := halt{State: protocol.WitnessHalted, Checkpoint: next.signedCheckpoint, Records: next.leaves}
	previousClusterID := r.store.replayer.GetClusterID()
	if invalid, isInvalid := errors.AsType[*audit.PositionError](r.store.replayLeaves(next.leaves)); isInvalid {
		evidence.Detail, evidence.Cause = fmt.Sprintf("invalid record at position %d", invalid.Position), invalid.Error()
	} else if r.store.replayer.GetCheckpoint() != next.tree {
		evidence.Detail = describeFork("the ledger", next.tree.Size)
	}
	if evidence.Detail != "" {
		r.haltReplica(evidence)
		return nil
	}
	if len(next.leaves) == 0 {
		return nil
	}
	// A commit is final, so a lagging replica must not commit a restore that its peers refuse.
	if r.store.replayer.GetClusterID() != previousClusterID {
		if _, err := r.store.log.writeHashes(r.store.head.logEnd, next.leaves); err != nil {
			return err
		}
		if isConsistent, err := r.verifyPeers(next.tree); !isConsistent {
			return err
		}
	}
	r.store.head.PeerCosignatures = r.getStatus().PeerCosignatures
	if err := r.store.commitLeaves(next.leaves, next.signedCheckpoint); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.committed, r.signedCheckpoint = next.tree, next.signedCheckpoint
	return nil
}

// cosignLog admits a starting replica if it can, and cosigns the committed log. While records arrive, their commits store the peers' cosignatures.
func (r *replica) cosignLog(idleDuration time.Duration) error {
	head := &r.store.head
	if isConsistent, err := r.verifyPeers(head.getCheckpoint()); !isConsistent {
		return err
	}
	if !head.IsAdmitted {
		if names := r.listPeerNames(func(peer *peerState) bool { return !peer.isVerified }); len(names) > 0 {
			r.setState(protocol.WitnessStarting, "replaying through the checkpoint of "+strings.Join(names, " and "))
			return nil
		}
	}
	if peerCosignatures := r.getStatus().PeerCosignatures; !head.IsAdmitted || idleDuration > 0 && !maps.Equal(peerCosignatures, head.PeerCosignatures) {
		head.IsAdmitted, head.PeerCosignatures = true, peerCosignatures
		if err := r.store.writeHead(); err != nil {
			return err
		}
		r.mutex.Lock()
		r.isAdmitted = true
		r.mutex.Unlock()
	}
	if r.store.replayer.GetClusterID() != r.pinned.ID {
		r.setState(protocol.WitnessStarting, "replaying the records before the restore of the pinned cluster")
		return nil
	}
	if idleDuration < disconnectionTimeout {
		r.setState(protocol.WitnessCosigning, "")
	} else {
		r.setState(protocol.WitnessDisconnected, "no ledger replica sends it a checkpoint: its log has the cause")
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	var signedSize uint64
	if len(r.cosignatures) > 0 {
		signedSize = r.cosignatures[len(r.cosignatures)-1].size
	}
	if r.isStoppedLocked() || signedSize == head.Size {
		return nil
	}
	for _, size := range listCosignedSizes(signedSize, head.Size) {
		root, err := r.store.log.getRoot(size, head.getCheckpoint())
		if err != nil {
			return err
		}
		text := protocol.FormatCheckpoint(protocol.FormatOrigin(r.pinned.ID), size, root)
		r.cosignatures = append(r.cosignatures, cosignature{size, r.list.CosignCheckpoint(r.Replica, r.store.key, text, time.Now())})
	}
	r.cosignatures = slices.Clone(r.cosignatures[max(0, len(r.cosignatures)-retainedCosignatureCount):])
	r.announceChangeLocked()
	return nil
}

// listCosignedSizes returns, in ascending order, the sizes above previousSize that result from clearing low bits of size.
//
// A receipt needs two cosignatures of one size, but the replicas commit different batches. Every
// replica cosigns each multiple of a power of two that exceeds its batches, so they soon share a size.
func listCosignedSizes(previousSize, size uint64) []uint64 {
	sizes := make([]uint64, 0, bits.OnesCount64(size))
	for ; size > previousSize; size &= size - 1 {
		sizes = append(sizes, size)
	}
	slices.Reverse(sizes)
	return sizes
}
