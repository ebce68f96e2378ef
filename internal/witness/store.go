package witness

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
)

const (
	headFileName     = "head.json"
	snapshotFileName = "snapshot"
	offsetSize       = 8

	// A snapshot is due once the replay since the last one has taken snapshotCostFactor times as long as writing
	// that did, and at least minSnapshotInterval. That bounds both the time of a start and the share of snapshots.
	snapshotCostFactor  = 4
	minSnapshotInterval = time.Second
)

// errDiskLost means that the replica may have forgotten a checkpoint that it cosigned.
var errDiskLost = errors.New("the disk is lost, damaged or rolled back")

// head commits the log: a start ignores the bytes after its end, and fewer bytes are damage.
type head struct {
	FormatVersion int `json:"format_version"`
	logEnd
	// SignedCheckpoint is the ledger's note for the end.
	SignedCheckpoint string `json:"signed_checkpoint"`
	// KeyFileID differs in a copy of the data directory.
	KeyFileID raftlog.FileID `json:"key_file_id"`
	// IsAdmitted is set once the log has included the checkpoints of both peers, which they sent after they had stored this replica's key.
	IsAdmitted bool `json:"admitted"`
	// PeerCosignatures has each peer's largest cosigned checkpoint. It proves a rollback to that peer.
	PeerCosignatures map[string]string `json:"peer_cosignatures"`
}

// store is the data directory of a replica. Only the methods of log are safe for concurrent use.
type store struct {
	directory string
	key       ed25519.PrivateKey
	log       *recordLog
	head      head
	// replayer is nil after an invalid record.
	replayer *audit.Replayer
	// replayDuration is the time spent on the records after the snapshot.
	replayDuration, snapshotThreshold time.Duration
}

// openStore returns errDiskLost for a missing key, a copied directory, and a log that differs from its head.
func openStore(ctx context.Context, replicaDirectory string, verifier *audit.Verifier, logger *slog.Logger) (*store, error) {
	keyPath := getDataPath(replicaDirectory, cosigningKeyFileName)
	seed, err := os.ReadFile(keyPath)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%w: the data directory has no intact cosigning key", errDiskLost)
	}
	keyFileID, idErr := raftlog.GetSystemFileID(keyPath)
	if err := errors.Join(err, idErr); err != nil {
		return nil, err
	}
	s := &store{directory: replicaDirectory, key: ed25519.NewKeyFromSeed(seed), snapshotThreshold: minSnapshotInterval}
	s.head = head{FormatVersion: formatVersion, KeyFileID: keyFileID, logEnd: logEnd{Root: verifier.NewReplayer().GetCheckpoint().Root}}
	headPath := getDataPath(replicaDirectory, headFileName)
	if err := jsonfile.ReadValue(headPath, formatVersion, &s.head); errors.Is(err, fs.ErrNotExist) {
		// The first start writes the head before it creates the log.
		if _, err := os.Stat(getDataPath(replicaDirectory, recordsFileName)); err == nil {
			return nil, fmt.Errorf("%w: the log has no %s", errDiskLost, headFileName)
		}
		if err := s.writeHead(); err != nil {
			return nil, err
		}
	} else if _, isMalformed := errors.AsType[*json.SyntaxError](err); isMalformed {
		return nil, fmt.Errorf("%w: %s is malformed", errDiskLost, headFileName)
	} else if err != nil {
		return nil, err
	}
	if s.head.KeyFileID != keyFileID {
		return nil, fmt.Errorf("%w: the data directory is a copy, which may be outdated", errDiskLost)
	}
	jsonfile.RemoveTemporaryFiles(headPath)
	jsonfile.RemoveTemporaryFiles(getDataPath(replicaDirectory, snapshotFileName))
	if s.log, err = openRecordLog(replicaDirectory); err == nil {
		err = s.replayLog(ctx, verifier, logger)
	}
	if err != nil {
		_ = s.log.closeFiles() // err has the cause.
		return nil, err
	}
	return s, nil
}

func (s *store) writeHead() error {
	return jsonfile.WriteValue(getDataPath(s.directory, headFileName), s.head, fileMode)
}

// loadSnapshot returns the end of the records that s.replayer then has. Without a usable snapshot, that is the start of the log.
func (s *store) loadSnapshot(verifier *audit.Verifier, logger *slog.Logger) logEnd {
	data, err := os.ReadFile(getDataPath(s.directory, snapshotFileName))
	if len(data) > offsetSize {
		if s.replayer, err = verifier.ResumeReplayer(data[offsetSize:], s.log); err == nil {
			if tree := s.replayer.GetCheckpoint(); tree.Size > 0 {
				return logEnd{tree.Size, tree.Root, int64(binary.BigEndian.Uint64(data))}
			}
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the snapshot is damaged or of another release, so the replica replays its whole log", "error", err)
	}
	s.replayer = verifier.NewReplayer()
	return logEnd{}
}

// replayLog replays the records between the snapshot and the head.
func (s *store) replayLog(ctx context.Context, verifier *audit.Verifier, logger *slog.Logger) error {
	if info, err := s.log.records.Stat(); err != nil {
		return err
	} else if info.Size() < s.head.OffsetBytes {
		return fmt.Errorf("%w: the log has %d bytes, expected %d", errDiskLost, info.Size(), s.head.OffsetBytes)
	}
	start := s.loadSnapshot(verifier, logger)
	replayed, batch, batchBytes := start, [][]byte(nil), 0
	if err := scanLeaves(s.log.records, start, s.head.logEnd, func(leaf []byte) error {
		if batch, batchBytes = append(batch, leaf), batchBytes+len(leaf); len(batch) < maxBatchLength && batchBytes < maxBatchBytes && replayed.Size+uint64(len(batch)) < s.head.Size {
			return nil
		}
		_, err := s.log.writeHashes(replayed, batch)
		err = errors.Join(err, s.replayLeaves(batch), ctx.Err())
		replayed.Size, batch, batchBytes = replayed.Size+uint64(len(batch)), nil, 0
		return err
	}); err != nil {
		return err
	}
	if tree := s.replayer.GetCheckpoint(); tree != s.head.getCheckpoint() {
		return fmt.Errorf("%w: the log's %d records differ from the %d of %s", errDiskLost, tree.Size, s.head.Size, headFileName)
	}
	logger.Info("opened the log", "size", s.head.Size, "snapshot_size", start.Size)
	return nil
}

func (s *store) replayLeaves(leaves [][]byte) error {
	if len(leaves) == 0 {
		return nil
	}
	startTime := time.Now()
	err := s.replayer.ReplayLeaves(leaves)
	if s.replayDuration += time.Since(startTime); err != nil {
		s.replayer = nil
	}
	return err
}

// commitLeaves makes the leaves that replayLeaves has accepted durable.
func (s *store) commitLeaves(leaves [][]byte, signedCheckpoint string) error {
	offsetBytes, err := s.log.appendLeaves(s.head.logEnd, leaves)
	if err != nil {
		return err
	}
	tree := s.replayer.GetCheckpoint()
	s.head.logEnd, s.head.SignedCheckpoint = logEnd{tree.Size, tree.Root, offsetBytes}, signedCheckpoint
	return s.writeHead()
}

// writeSnapshot does nothing unless the replayer has exactly the committed records, and some that the snapshot lacks.
func (s *store) writeSnapshot() error {
	if s.replayer == nil || s.replayer.GetCheckpoint() != s.head.getCheckpoint() || s.replayDuration == 0 {
		return nil
	}
	startTime := time.Now()
	state, err := s.replayer.EncodeState()
	if err := errors.Join(err, s.log.hashes.Sync()); err != nil {
		return err
	}
	err = durable.WriteStream(getDataPath(s.directory, snapshotFileName), fileMode, func(file io.Writer) error {
		_, offsetErr := file.Write(binary.BigEndian.AppendUint64(nil, uint64(s.head.OffsetBytes)))
		_, stateErr := file.Write(state)
		return errors.Join(offsetErr, stateErr)
	})
	// The random part keeps the replicas from pausing for their snapshots at once.
	threshold := max(snapshotCostFactor*time.Since(startTime), minSnapshotInterval)
	s.replayDuration, s.snapshotThreshold = 0, threshold+rand.N(threshold)
	return err
}

// ExportLog writes the committed log of a replica, which may be running or lost, in the format of a ledger export.
func ExportLog(replicaDirectory string, destination io.Writer) (audit.Checkpoint, error) {
	var committed head
	if err := jsonfile.ReadValue(getDataPath(replicaDirectory, headFileName), formatVersion, &committed); err != nil || committed.Size == 0 {
		return audit.Checkpoint{}, errors.Join(fmt.Errorf("%s is not the directory of a witness replica with records", replicaDirectory), err)
	}
	records, err := os.Open(getDataPath(replicaDirectory, recordsFileName))
	if err != nil {
		return audit.Checkpoint{}, err
	}
	defer records.Close()
	writer := audit.NewExportWriter(destination, []byte(committed.SignedCheckpoint))
	if err := scanLeaves(records, logEnd{}, committed.logEnd, writer.AppendLeaf); err != nil {
		return audit.Checkpoint{}, err
	}
	return committed.getCheckpoint(), writer.FinishExport(committed.getCheckpoint())
}
