package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// isSnapshotOutdated reports whether the last snapshot lacks an object, or a segment that the cluster has again.
func (r *encryptedRun) isSnapshotOutdated(ctx context.Context) (bool, error) {
	snapshot := r.getLastSnapshot()
	names, err := r.writer.ListNames(ctx, "snapshots")
	return slices.ContainsFunc(snapshot.listHashes(), func(hash string) bool {
		_, found := slices.BinarySearch(names, hash)
		return !found
	}) || slices.ContainsFunc(snapshot.LostSegments, func(reference segment.Reference) bool {
		_, err := r.origin.fetchSegment(ctx, reference)
		return err == nil
	}), err
}

// addSnapshot continues the backup at the current state of a cluster that has lost records. Only an
// imported state lists its segments and models, so it is first copied to a temporary directory outside the backup.
func (r *encryptedRun) addSnapshot(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "fedfence-snapshot-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	copied, err := updateManifest(ctx, directory, r.origin.auditor.Cluster(), func(m *Manifest) error { return m.addSnapshot(ctx, directory, r.origin) })
	if err != nil {
		return err
	}
	if copied.Position < r.Position {
		return newDivergenceError(r.directory, r.Position)
	}
	last, readErr := copied.readRecord(directory, copied.Position)
	models, listErr := copied.listModels(ctx, directory, r.startStage)
	if err := errors.Join(readErr, listErr, r.addModels(ctx, models)); err != nil {
		return err
	}
	added := encryptedSnapshot{Position: copied.Position, LostSegments: copied.Snapshot.LostSegments, UnlistedModelCount: copied.Snapshot.UnlistedModelCount}
	if added.StateChunks, err = r.writeChunks(ctx, getSnapshotPath(directory, copied.Snapshot.StateHash)); err != nil {
		return err
	}
	err = copied.Snapshot.forEachSegment(ctx, directory, func(reference segment.Reference, data []byte) error {
		added.Segments = append(added.Segments, reference)
		return r.writer.WriteObject(ctx, getSnapshotObjectName(reference.Hash.String()), data)
	})
	r.Snapshots = append(slices.DeleteFunc(r.Snapshots, func(s encryptedSnapshot) bool { return s.Position == added.Position }), added)
	r.setLastRecord(last)
	return err
}

func (r *encryptedRun) writeChunks(ctx context.Context, path string) (hashes []string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for {
		chunk, err := io.ReadAll(io.LimitReader(file, stateChunkBytes))
		if err != nil || len(chunk) == 0 {
			return hashes, err
		}
		hashes = append(hashes, fmt.Sprintf("%x", sha256.Sum256(chunk)))
		if err := r.writer.WriteObject(ctx, getSnapshotObjectName(hashes[len(hashes)-1]), chunk); err != nil {
			return nil, err
		}
	}
}
