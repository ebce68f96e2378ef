// Package audit holds what lets patients and auditors check the ledger without
// trusting its servers: signed checkpoints, receipts, exports and their replay,
// and compensation statements. It performs no network I/O.
package audit

import (
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Checkpoint is the Merkle tree of the first Size records.
type Checkpoint struct {
	Size uint64
	Root tlog.Hash
}

// SignCheckpoint returns a c2sp.org/tlog-checkpoint note. Its origin is the signer's name.
func SignCheckpoint(signer note.Signer, checkpoint Checkpoint) ([]byte, error) {
	return note.Sign(&note.Note{Text: protocol.FormatCheckpoint(signer.Name(), checkpoint.Size, checkpoint.Root)}, listSigners(signer)...)
}

// Verifier checks the checkpoints, receipts and exports of a cluster and its predecessors.
type Verifier struct {
	// firstCluster began the ledger.
	firstCluster protocol.ClusterID
	// clusters has every ID of the cluster file.
	clusters []protocol.ClusterID
	keys     *keyring
	// Witness, unless nil, is the one whose cosignatures Receipt.Cosigning reports. NewVerifier takes it from the description.
	Witness *protocol.Witness
}

// NewVerifier trusts only the IDs, the checkpoint keys and the certificate authority in description.
func NewVerifier(description *protocol.Cluster) (*Verifier, error) {
	keys, err := newKeyring(description)
	if err != nil {
		return nil, err
	}
	clusters := slices.Concat(description.PreviousIDs, []protocol.ClusterID{description.ID})
	return &Verifier{firstCluster: clusters[0], clusters: clusters, keys: keys, Witness: description.Witness}, nil
}

// OpenCheckpoint verifies and parses a signed checkpoint.
func (v *Verifier) OpenCheckpoint(signed []byte) (Checkpoint, error) {
	checkpoint, _, err := v.openCheckpoint(signed)
	return checkpoint, err
}

func (v *Verifier) openCheckpoint(signed []byte) (Checkpoint, checkpointKey, error) {
	text, key, err := v.keys.openNote(signed)
	if err != nil {
		return Checkpoint{}, key, err
	}
	if origin, size, root, isCheckpoint := protocol.ParseCheckpoint(text); isCheckpoint && origin == key.Name() {
		return Checkpoint{size, root}, key, key.checkTreeSize(size)
	}
	return Checkpoint{}, key, fmt.Errorf("signed note is not a checkpoint: expected three lines with origin %s, a size and a root hash", key.Name())
}

// CheckConsistency verifies that the tree of later begins with that of earlier.
func CheckConsistency(earlier, later Checkpoint, proof [][]byte) error {
	if earlier.Size > later.Size {
		return fmt.Errorf("ledger has %d records, but an earlier checkpoint has %d: records were lost or withheld", later.Size, earlier.Size)
	}
	hashes := make(tlog.TreeProof, len(proof))
	for i, hash := range proof {
		if len(hash) != tlog.HashSize {
			return fmt.Errorf("hash %d of the consistency proof has %d bytes, expected %d", i, len(hash), tlog.HashSize)
		}
		hashes[i] = tlog.Hash(hash)
	}
	if earlier.Size > 0 && tlog.CheckTree(hashes, int64(later.Size), later.Root, int64(earlier.Size), earlier.Root) != nil {
		return newForkError(earlier)
	}
	return nil
}

func newForkError(earlier Checkpoint) error {
	return fmt.Errorf("ledger does not extend the earlier checkpoint of size %d: a record at or before position %d was rewritten", earlier.Size, earlier.Size)
}
