package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// addSnapshot continues the backup at the current state of origin, which has lost some of the records before it.
func (m *Manifest) addSnapshot(ctx context.Context, directory string, origin stateSource) (err error) {
	snapshot, path := &Snapshot{Previous: m.Snapshot}, getSnapshotPath(directory, "download")
	if err := durable.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	if err := origin.exportState(ctx, path); err != nil {
		return fmt.Errorf("copy the state of a ledger that has lost records: %w", err)
	}
	if snapshot.StateHash, err = hashFile(path); err != nil {
		return err
	}
	if err := durable.RenameFile(path, getSnapshotPath(directory, snapshot.StateHash)); err != nil {
		return err
	}
	return runWithState(directory, m.Cluster, func(state *statemachine.Ledger) error {
		if err := snapshot.completeFiles(ctx, directory, state, origin.fetchSegment); err != nil {
			return err
		}
		if err := m.checkSnapshot(directory, state); err != nil {
			return err
		}
		// The last record is never archived. It shows the next run that the ledger continues the backup.
		last, err := state.ListRecords(snapshot.Position-1, snapshot.Position, bufferBytes)
		if err != nil {
			return err
		}
		m.Snapshot = snapshot
		return m.writeSegment(directory, Segment{FirstPosition: snapshot.Position, FollowsGap: true}, func(write func(*fedfencev1.Record) error) error { return write(last[0]) })
	})
}

// checkSnapshot requires that state continues the backup, as far as the lost records let it tell.
func (m *Manifest) checkSnapshot(directory string, state *statemachine.Ledger) error {
	if state.GetState().Position <= m.Position {
		return newDivergenceError(directory, m.Position)
	}
	expected, err := m.readRecord(directory, m.Position)
	if err != nil || expected == nil {
		return err
	}
	return readUnlessLost(directory, state, func() error {
		records, err := state.ListRecords(m.Position-1, m.Position, bufferBytes)
		if err == nil && !proto.Equal(records[0], expected) {
			return newDivergenceError(directory, m.Position)
		}
		return err
	})
}

// readUnlessLost repeats read after giving state each segment that it needs. It returns nil if the backup lacks one.
func readUnlessLost(directory string, state *statemachine.Ledger, read func() error) error {
	for imported := make(map[segment.Hash]bool); ; {
		err := read()
		missing, isMissing := errors.AsType[*segment.MissingError](err)
		if !isMissing || imported[missing.Reference.Hash] {
			return err
		}
		data, err := readSnapshotFile(directory, missing.Reference.Hash.String())
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err = cmp.Or(err, state.GetSegmentStore().WriteSegment(missing.Reference, data)); err != nil {
			return err
		}
		imported[missing.Reference.Hash] = true
	}
}

// copySegments returns those of references that both the backup and fetch lack.
func copySegments(ctx context.Context, directory string, references []segment.Reference, fetch segmentSource) (lost []segment.Reference, err error) {
	for _, reference := range references {
		_, readErr := readSnapshotFile(directory, reference.Hash.String())
		if readErr == nil {
			continue
		}
		data, err := fetch(ctx, reference)
		switch {
		case err == nil:
			_, err = writeSnapshotFile(directory, data)
		case errors.Is(err, fs.ErrNotExist) && errors.Is(readErr, fs.ErrNotExist):
			lost, err = append(lost, reference), nil
		case errors.Is(err, fs.ErrNotExist):
			err = readErr
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, fmt.Errorf("copy segment %v: %w", reference.Hash, err)
		}
	}
	return lost, nil
}

// completeFiles imports the snapshot into the empty state, copies its segments to the backup, and writes its index.
func (s *Snapshot) completeFiles(ctx context.Context, directory string, state *statemachine.Ledger, fetch segmentSource) (err error) {
	if err := s.importState(directory, state); err != nil {
		return err
	}
	head := state.GetState()
	index := snapshotIndex{
		Segments: state.ListSegments(), RevokedNames: node.ListRevokedNames(head.NodeTrust), CheckpointKeys: head.NodeTrust.GetCheckpointKeys(), ArchiveKeys: head.ArchiveKeys,
	}
	if s.LostSegments, err = copySegments(ctx, directory, index.Segments, fetch); err != nil {
		return err
	}
	if index.Models, err = listSnapshotModels(directory, state); err != nil {
		return err
	}
	for _, study := range state.ListStudies() {
		index.VersionCount += int(study.GetHeadVersion()) + 1
	}
	data, err := json.Marshal(index)
	if s.Position = head.Position; err == nil {
		s.IndexHash, err = writeSnapshotFile(directory, data)
	}
	return err
}

// listSnapshotModels returns the model of each version whose row, record or rounds state has.
func listSnapshotModels(directory string, state *statemachine.Ledger) (models []indexedModel, err error) {
	lacksRow := make(map[versionKey]bool)
	for _, study := range state.ListStudies() {
		for number := uint64(0); err == nil && number <= study.GetHeadVersion(); number++ {
			lacksRow[versionKey{study.GetId(), number}] = true
			err = readUnlessLost(directory, state, func() error {
				versions, err := state.ListVersions(study.GetId(), number, 1)
				for _, version := range versions {
					models = append(models, indexedModel{study.GetId(), number, version.GetModelHash(), version.GetPublishTimeMs()})
					delete(lacksRow, versionKey{study.GetId(), number})
				}
				return err
			})
		}
	}
	addRecordedModels := func(readRecords func() ([]*fedfencev1.Record, error)) error {
		return readUnlessLost(directory, state, func() error {
			records, err := readRecords()
			for _, record := range records {
				for _, model := range appendModelReference(nil, record) {
					if key := (versionKey{model.studyID, model.version}); lacksRow[key] {
						models = append(models, indexedModel{model.studyID, model.version, model.hash[:], model.publishTimeMs})
						delete(lacksRow, key)
					}
				}
			}
			return err
		})
	}
	var blocks []versionKey
	// A segment of manifests has the records of its versions, also if the segment of their positions is lost.
	for _, study := range state.ListStudies() {
		for last := uint64(auditindex.BlockSize); err == nil && last <= study.GetHeadVersion(); last += auditindex.BlockSize {
			if key := (versionKey{study.GetId(), last}); lacksRow[key] {
				blocks = append(blocks, key)
				err = addRecordedModels(func() ([]*fedfencev1.Record, error) { return state.ReadVersionRecords(study.GetId(), last) })
			}
		}
	}
	for position := uint64(1); err == nil && len(lacksRow) > 0 && position <= state.GetState().Position; position++ {
		err = addRecordedModels(func() ([]*fedfencev1.Record, error) { return state.ListRecords(position-1, position, bufferBytes) })
	}
	// ListRecords has imported every segment of records, but fails for a record whose manifest is lost.
	for ; err == nil && len(lacksRow) > 0 && len(blocks) > 0; blocks = blocks[1:] {
		err = addRecordedModels(func() ([]*fedfencev1.Record, error) {
			records, _, err := state.SearchVersionStubs(blocks[0].studyID, blocks[0].version)
			return records, err
		})
	}
	for _, study := range state.ListStudies() {
		for number := uint64(1); err == nil && number <= study.GetHeadVersion(); number++ {
			if !lacksRow[versionKey{study.GetId(), number}] {
				continue
			}
			err = readUnlessLost(directory, state, func() error {
				version, err := modelstore.FindVersionInRounds(state, study, number)
				if version != nil {
					models = append(models, indexedModel{study.GetId(), number, version.GetModelHash(), version.GetPublishTimeMs()})
				}
				return err
			})
		}
	}
	return models, err
}

// recoverSegments copies the segments that earlier sources lacked. It replaces m.Snapshot if it finds one.
func (m *Manifest) recoverSegments(ctx context.Context, directory string, fetch segmentSource) (err error) {
	m.Snapshot, err = m.Snapshot.recoverSegments(ctx, directory, m.Cluster, fetch)
	return err
}

// recoverSegments returns s, which may be nil, unless it or a previous snapshot gains a segment.
func (s *Snapshot) recoverSegments(ctx context.Context, directory string, cluster *protocol.Cluster, fetch segmentSource) (*Snapshot, error) {
	if s == nil || len(s.LostSegments) == 0 {
		return s, nil
	}
	lost, err := copySegments(ctx, directory, s.LostSegments, fetch)
	if err != nil {
		return s, err
	}
	previous, err := s.Previous.recoverSegments(ctx, directory, cluster, fetch)
	if err != nil || previous == s.Previous && len(lost) == len(s.LostSegments) {
		return s, err
	}
	// A segment of versions names further models.
	s = &Snapshot{StateHash: s.StateHash, Previous: previous}
	return s, runWithState(directory, cluster, func(state *statemachine.Ledger) error { return s.completeFiles(ctx, directory, state, fetch) })
}
