package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	haltFileName = "halt.json"
	// resumedConflictFileName has the last resumed halt that a peer's tree caused.
	resumedConflictFileName = "resumed-conflict.json"
)

// peerTree is the durable log of the named peer.
type peerTree struct {
	Name string    `json:"name"`
	Size uint64    `json:"size"`
	Root tlog.Hash `json:"root"`
}

func newPeerTree(name string, answer *Status) peerTree {
	return peerTree{name, answer.TreeSize, answer.Root}
}

// halt is why a replica stopped. It outlasts restarts, because the ledger or a peer may not show the evidence again.
type halt struct {
	FormatVersion int `json:"format_version"`
	// State is WitnessHalted, or WitnessLost after a rollback.
	State string `json:"state"`
	// Detail is public. Cause may name a mandate, so it stays in the replica's own files.
	Detail string `json:"detail"`
	Cause  string `json:"cause,omitempty"`
	// Checkpoint is the ledger's note that the replica refused, which a peer may have relayed. The one in headFileName is its own.
	Checkpoint string `json:"checkpoint"`
	// Peer is set if a peer's tree caused the halt.
	Peer peerTree `json:"peer,omitzero"`
	// Records are those between the replica's log and Checkpoint, if it received any.
	Records [][]byte `json:"records,omitempty"`
}

func (r *replica) haltReplica(evidence halt) {
	r.mutex.Lock()
	if evidence.FormatVersion = formatVersion; !r.isStoppedLocked() {
		path := getDataPath(r.Directory, haltFileName)
		r.Logger.Error("the replica cosigns nothing more", "detail", evidence.Detail, "cause", evidence.Cause, "evidence", path,
			"save_error", jsonfile.WriteValue(path, evidence, fileMode))
		r.state, r.detail = evidence.State, evidence.Detail
		r.announceChangeLocked()
	}
	r.mutex.Unlock()
	r.stopFollowing()
}

func (r *replica) loadHalt() error {
	var evidence halt
	err := jsonfile.ReadValue(getDataPath(r.Directory, haltFileName), formatVersion, &evidence)
	if err == nil {
		r.stopReplica(evidence.State, evidence.Detail)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// loadResumedConflict does nothing before the admission, which needs the trees of both peers.
func (r *replica) loadResumedConflict() error {
	var evidence halt
	err := jsonfile.ReadValue(getDataPath(r.Directory, resumedConflictFileName), formatVersion, &evidence)
	if errors.Is(err, fs.ErrNotExist) || !r.store.head.IsAdmitted {
		return nil
	}
	r.resumedConflict = evidence.Peer
	return err
}

func describeFork(source string, size uint64) string {
	return fmt.Sprintf("fork: %s has other records than this replica at or before position %d", source, size)
}

// compareTree halts the replica, and returns false, if its log has another root at the size of a tree that source showed.
// It returns false too if the log is shorter.
func (r *replica) compareTree(tree audit.Checkpoint, source, signedCheckpoint string) (isIncluded bool, err error) {
	own := r.getStatus()
	if tree.Size > own.TreeSize {
		return false, nil
	}
	root, err := r.store.log.getRoot(tree.Size, audit.Checkpoint{Size: own.TreeSize, Root: own.Root})
	if err == nil && root != tree.Root {
		r.haltReplica(halt{State: protocol.WitnessHalted, Detail: describeFork(source, tree.Size), Checkpoint: signedCheckpoint})
	}
	return err == nil && root == tree.Root, err
}

// ResumeReplica lets a halted replica follow the ledger again after its next start. It then accepts only records that extend
// its log, as before. If a peer's tree caused the halt, it ignores that tree, but never those of both peers, so
// that a majority can continue without the third. It returns the path to which it has moved the evidence.
func ResumeReplica(replicaDirectory string) (evidencePath string, err error) {
	var evidence halt
	path := getDataPath(replicaDirectory, haltFileName)
	if err := jsonfile.ReadValue(path, formatVersion, &evidence); errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s is not the directory of a halted replica", replicaDirectory)
	} else if err != nil {
		return "", err
	}
	if evidence.State == protocol.WitnessLost {
		return "", fmt.Errorf("the replica is lost, and needs 'fedfence witness replace': %s", evidence.Detail)
	}
	if evidence.Peer.Name != "" {
		if err := jsonfile.WriteValue(getDataPath(replicaDirectory, resumedConflictFileName), evidence, fileMode); err != nil {
			return "", err
		}
	}
	evidencePath = getDataPath(replicaDirectory, fmt.Sprintf("halt-%d.json", time.Now().UnixMilli()))
	return evidencePath, durable.RenameFile(path, evidencePath)
}
