package witness

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const peerPollInterval = 250 * time.Millisecond

// peerState is what this process has learned from a peer.
type peerState struct {
	// wasTried is set once an exchange has ended, and hasAnswered once one has succeeded.
	wasTried, hasAnswered bool
	// unverified is the earliest answer whose tree the log does not yet include, or nil.
	unverified *Status
	// isVerified is set once the log has included the tree of an answer.
	isVerified bool
	// cosigned is the peer's largest cosigned checkpoint.
	cosigned string
}

// pollPeer exchanges states with the named peer until ctx ends.
func (r *replica) pollPeer(ctx context.Context, name string) {
	caller := newPeerCaller(r.Config, func() protocol.WitnessReplica {
		peer, _ := r.getList().FindReplica(name)
		return peer
	})
	defer caller.CloseIdleConnections()
	for wasFailing := false; ctx.Err() == nil; _ = timeutil.Sleep(ctx, peerPollInterval) {
		list := r.getList()
		answer, err := caller.exchangeStatus(ctx, list.Signed)
		if err == nil {
			err = r.adoptList(answer.ReplicaList)
		}
		if err != nil && !wasFailing && ctx.Err() == nil {
			r.Logger.Warn("cannot reach a peer", "peer", name, "error", err)
		}
		if wasFailing = err != nil; err == nil && r.store != nil {
			r.checkRollback(name, answer.PeerCosignatures[r.Replica])
		}
		r.mutex.Lock()
		peer := r.peers[name]
		// An answer counts only if the peer had this replica's list, and the list has not replaced the peer since.
		// After a resumption, the conflicting tree counts as no answer, so a start needs that of the other peer.
		if peer.wasTried = true; err == nil && list == r.list && slices.Equal(answer.ReplicaList, list.Signed) && newPeerTree(name, answer) != r.resumedConflict {
			peer.recordAnswer(list, answer)
		}
		r.mutex.Unlock()
	}
}

// recordAnswer ignores a lost peer, whose log proves nothing.
func (p *peerState) recordAnswer(list *protocol.WitnessList, answer *Status) {
	if answer.State == protocol.WitnessLost {
		return
	}
	if p.hasAnswered = true; p.unverified == nil {
		p.unverified = answer
	}
	replica, _ := list.FindReplica(answer.Name)
	if answer.Cosigned != p.cosigned && findCosignedSize(list, replica, answer.Cosigned) > findCosignedSize(list, replica, p.cosigned) {
		p.cosigned = answer.Cosigned
	}
}

// findCosignedSize returns 0 unless replica has cosigned the checkpoint in signed.
func findCosignedSize(list *protocol.WitnessList, replica protocol.WitnessReplica, signed string) uint64 {
	text, line := list.FindCosignature(replica, signed)
	if _, size, _, isCheckpoint := protocol.ParseCheckpoint(text); isCheckpoint && line != "" {
		return size
	}
	return 0
}

// checkRollback stops the replica if its key has cosigned more records than its log has.
func (r *replica) checkRollback(peerName, signed string) {
	list := r.getList()
	own, _ := list.FindReplica(r.Replica)
	if size, logSize := findCosignedSize(list, own, signed), r.getStatus().TreeSize; size > logSize {
		r.haltReplica(halt{State: protocol.WitnessLost, Checkpoint: signed, Detail: fmt.Sprintf("%v: %s has its cosignature of %d records, but its log has %d", errDiskLost, peerName, size, logSize)})
	}
}

// adoptList stores a later replica list before it returns. It forgets the answers of each peer that the list replaces,
// and its own cosignatures, which cosignLog then signs under that list.
func (r *replica) adoptList(signed []byte) error {
	if slices.Equal(signed, r.getList().Signed) {
		return nil
	}
	list, err := r.OpenList(signed)
	if err != nil {
		return err
	}
	defer r.checkOwnKey()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if list.Sequence <= r.list.Sequence {
		return nil
	}
	if err := durable.WriteFile(filepath.Join(r.Directory, listFileName), signed, fileMode); err != nil {
		return err
	}
	for name, peer := range r.peers {
		previous, _ := r.list.FindReplica(name)
		if next, _ := list.FindReplica(name); !next.CosigningKey.Equal(previous.CosigningKey) {
			*peer = peerState{}
		}
	}
	r.list, r.cosignatures = list, nil
	r.announceChangeLocked()
	r.Logger.Info("adopted a replica list", "sequence", list.Sequence)
	return nil
}

// listPeerNames returns the peers that satisfy condition, in order.
func (r *replica) listPeerNames(condition func(*peerState) bool) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.peers)), func(name string) bool { return !condition(r.peers[name]) })
}

// awaitFirstAnswers waits until the peers have had the chance to prove a rollback, which a replay would hide.
// A new replica needs both answers. Any other needs one, because a majority must work without the third.
func (r *replica) awaitFirstAnswers(ctx context.Context) error {
	for {
		silentNames := r.listPeerNames(func(peer *peerState) bool { return !peer.hasAnswered })
		if len(silentNames) == 0 || r.store.head.IsAdmitted && len(silentNames) == 1 && len(r.listPeerNames(func(peer *peerState) bool { return !peer.wasTried })) == 0 {
			return ctx.Err()
		}
		r.setState(protocol.WitnessStarting, "waiting for an answer from "+strings.Join(silentNames, " and "))
		if err := timeutil.Sleep(ctx, admissionInterval); err != nil {
			return err
		}
	}
}

// verifyPeers compares each unverified tree with replayed, the replayer's tree, whose hashes the log must have. It halts the replica at a conflict.
func (r *replica) verifyPeers(replayed audit.Checkpoint) (isConsistent bool, err error) {
	for name, peer := range r.peers {
		r.mutex.Lock()
		answer := peer.unverified
		r.mutex.Unlock()
		if answer == nil {
			continue
		}
		evidence := halt{State: protocol.WitnessHalted, Checkpoint: answer.SignedCheckpoint, Peer: newPeerTree(name, answer)}
		switch {
		case answer.TreeSize <= replayed.Size:
			if root, err := r.store.log.getRoot(answer.TreeSize, replayed); err != nil {
				return false, err
			} else if root != answer.Root {
				evidence.Detail = describeFork(name, answer.TreeSize)
			}
		case r.store.replayer.GetClusterID() == r.pinned.ID && r.isSignedBeforeRestore(answer.SignedCheckpoint):
			evidence.Detail = fmt.Sprintf("fork: %s has %d records of an earlier cluster, and the restore of the pinned cluster lacks some", name, answer.TreeSize)
		default:
			continue
		}
		if evidence.Detail != "" {
			r.haltReplica(evidence)
			return false, nil
		}
		r.mutex.Lock()
		if peer.unverified == answer {
			peer.unverified, peer.isVerified = nil, true
		}
		r.mutex.Unlock()
	}
	return true, nil
}

// isSignedBeforeRestore reports whether a checkpoint is of a predecessor of the pinned cluster. Its tree then lacks the record of that cluster's restore.
func (r *replica) isSignedBeforeRestore(signedCheckpoint string) bool {
	origin, _, _ := strings.Cut(signedCheckpoint, "\n")
	return slices.ContainsFunc(r.pinned.PreviousIDs, func(id protocol.ClusterID) bool { return protocol.FormatOrigin(id) == origin })
}

func (r *replica) listPeerCosignaturesLocked() map[string]string {
	cosignatures := make(map[string]string)
	for name, peer := range r.peers {
		cosignatures[name] = peer.cosigned
	}
	return cosignatures
}
