// Package audit holds what lets patients and auditors check the ledger without
// trusting its servers: signed checkpoints, receipts, exports and their replay,
// and compensation statements. It performs no network I/O.
package audit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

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
	return note.Sign(&note.Note{Text: formatCheckpoint(signer.Name(), checkpoint)}, listSigners(signer)...)
}

func formatCheckpoint(origin string, checkpoint Checkpoint) string {
	return fmt.Sprintf("%s\n%d\n%s\n", origin, checkpoint.Size, checkpoint.Root)
}

// Verifier checks the checkpoints, receipts and exports of one cluster.
type Verifier struct {
	cluster protocol.ClusterID
	// firstCluster began the ledger. It differs from cluster after a restore.
	firstCluster protocol.ClusterID
	// clusters has both, and every other ID of the cluster file.
	clusters []protocol.ClusterID
	keys     *keyring
}

// NewVerifier trusts only the IDs, the checkpoint keys and the certificate authority in description.
func NewVerifier(description *protocol.Cluster) (*Verifier, error) {
	keys, err := newKeyring(description)
	if err != nil {
		return nil, err
	}
	clusters := slices.Concat(description.PreviousIDs, []protocol.ClusterID{description.ID})
	return &Verifier{cluster: description.ID, firstCluster: clusters[0], clusters: clusters, keys: keys}, nil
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
	if lines := strings.Split(text, "\n"); len(lines) == 4 {
		size, sizeErr := strconv.ParseUint(lines[1], 10, 62)
		root, rootErr := tlog.ParseHash(lines[2])
		if checkpoint := (Checkpoint{size, root}); sizeErr == nil && rootErr == nil && formatCheckpoint(key.Name(), checkpoint) == text {
			return checkpoint, key, key.checkTreeSize(size)
		}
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
