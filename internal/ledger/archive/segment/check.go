package segment

import (
	"context"
	"slices"
)

// CheckFiles confirms that each local copy of references has a file of its size, and verifies the
// content of the last maxReadBytes. It marks the others for repair.
func (r *Replicator) CheckFiles(references []Reference, maxReadBytes uint64) {
	for _, reference := range slices.Backward(references) {
		if !r.store.HasSegment(reference.Hash) {
			continue
		}
		if reference.SizeBytes <= maxReadBytes {
			maxReadBytes -= reference.SizeBytes
			_, _ = r.store.ReadSegment(reference) // A failure marks the segment.
		} else if info, err := r.store.fs.Stat(r.store.getPath(reference.Hash)); err != nil || uint64(info.Size()) < reference.SizeBytes {
			r.store.present.Delete(reference.Hash)
		}
	}
}

// RetryLostSegments asks every source for each lost one of references again, in a random order, until ctx ends.
func (r *Replicator) RetryLostSegments(ctx context.Context, references []Reference) {
	for lost := selectShuffled(references, r.IsLost); len(lost) > 0 && ctx.Err() == nil; lost = lost[1:] {
		_ = r.RepairSegment(ctx, lost[0]) // After an error, the last complete answer stands.
	}
}

// HasPeerSegments reports whether each of references has its copy, except those that every peer has reported as absent.
func (r *Replicator) HasPeerSegments(references []Reference) bool {
	return !slices.ContainsFunc(references, func(reference Reference) bool {
		return !r.isAbsentAtPeers(reference.Hash) && r.isMissing(reference)
	})
}

// isAbsentAtPeers ignores the answers from the time of an acceptance that has ended, because a peer has had a copy since.
func (r *Replicator) isAbsentAtPeers(hash Hash) bool {
	wasAccepted, found := r.absentAtPeers.Load(hash)
	return found && (wasAccepted == false || r.IsLossAccepted(hash))
}

// ConfirmsAcceptedLoss reports whether enough peers have answered that they lack history whose loss was accepted. Every member
// lacked it then, so those that are down need not answer again. Half must, because the record of a later repair may not be applied yet.
func ConfirmsAcceptedLoss(peerCount, unansweredCount int) bool {
	return 2*unansweredCount <= peerCount
}
