package audit

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Replayer applies the rules of ReplayExport to a ledger that keeps growing. After an error it must be discarded.
type Replayer struct{ replay }

// NewReplayer starts before the first record.
func (v *Verifier) NewReplayer() *Replayer {
	return &Replayer{replay{state: newState(v.firstCluster, nil), clusters: v.clusters}}
}

// ResumeReplayer continues from the output of EncodeState, unless that has another format version. hashes has the stored hashes of its records.
func (v *Verifier) ResumeReplayer(data []byte, hashes tlog.HashReader) (*Replayer, error) {
	r := v.NewReplayer()
	saved := savedState{State: r.state}
	if err := saved.decodeState(data); err != nil {
		return nil, err
	}
	var indexes []int64
	for size := saved.Checkpoint.Size; size > 0; size &= size - 1 {
		level := bits.TrailingZeros64(size)
		indexes = append(indexes, tlog.StoredHashIndex(level, int64(size>>level)-1))
	}
	slices.Reverse(indexes)
	frontier, err := hashes.ReadHashes(indexes)
	if err != nil {
		return nil, err
	}
	if r.tree = (treeHasher{saved.Checkpoint.Size, frontier}); r.tree.size > 0 {
		err = compareRoots(r.GetCheckpoint(), saved.Checkpoint)
	}
	return r, err
}

// ReplayLeaves verifies the next serialized records. Its error is a PositionError for the first invalid one.
func (r *Replayer) ReplayLeaves(leaves [][]byte) error {
	batch := make([]pendingRecord, len(leaves))
	for i, leaf := range leaves {
		hash := tlog.RecordHash(leaf)
		batch[i].frame = slices.Concat(leaf, hash[:])
	}
	return r.replayBatch(batch)
}

// GetCheckpoint returns the tree of the replayed records.
func (r *Replayer) GetCheckpoint() Checkpoint { return r.tree.getCheckpoint() }

// GetClusterID returns the cluster to which the last replayed restore leads, or else the first one.
func (r *Replayer) GetClusterID() protocol.ClusterID { return r.state.Cluster }

// EncodeState returns the input of ResumeReplayer.
func (r *Replayer) EncodeState() ([]byte, error) {
	return savedState{r.GetCheckpoint(), r.state}.encodeState()
}
