package backup

// A candidate is a survivor's model that the backup's records do not name, but those of a later survivor may:
// a staged one, or that of a version whose record and row are lost. A restore ignores candidates.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	candidateDirectoryName = "candidates"
	// candidatePrefixFormat takes a versionKey, whose fields are 0 if unknown. The model's hash follows.
	candidatePrefixFormat = "%d-%d-"
)

type versionKey struct {
	studyID uint32
	version uint64
}

// candidateStore is the directory of candidates, and what the backup's records name.
type candidateStore struct {
	directory   string
	namedHashes map[protocol.Hash]bool
	// isCommitted has each named version, and is false for those of a tail.
	isCommitted map[versionKey]bool
}

func (m *Manifest) newCandidateStore(directory string, models []modelReference) candidateStore {
	c, committedPosition := candidateStore{directory, make(map[protocol.Hash]bool), make(map[versionKey]bool)}, m.Position
	if index := len(m.Segments) - 1; index >= 0 && m.Segments[index].LastEntry != nil {
		committedPosition = m.Segments[index].FirstPosition - 1
	}
	for _, model := range models {
		c.namedHashes[model.hash], c.isCommitted[versionKey{model.studyID, model.version}] = true, model.position <= committedPosition
	}
	return c
}

// resolveCandidates turns the named candidates into models. It deletes those of a
// version that was committed with another model, because they may include a revoked update.
func (c candidateStore) resolveCandidates() error {
	entries, err := os.ReadDir(filepath.Join(c.directory, candidateDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, c.resolveCandidate(entry.Name()))
	}
	return err
}

func (c candidateStore) resolveCandidate(name string) error {
	path := filepath.Join(c.directory, candidateDirectoryName, name)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var key versionKey
	_, _ = fmt.Sscanf(name, candidatePrefixFormat, &key.studyID, &key.version) // Another name has an unknown version.
	if hash := sha256.Sum256(data); c.namedHashes[hash] {
		if err := writeModel(c.directory, hash, data); err != nil {
			return err
		}
	} else if (key.version == 0 || !c.isCommitted[key]) && !durable.IsTemporary(name) {
		return nil
	}
	return os.Remove(path)
}

// addCandidate takes the results of a read, and ignores modelstore.ErrMissing.
func (c candidateStore) addCandidate(key versionKey, data []byte, readErr error) error {
	if errors.Is(readErr, modelstore.ErrMissing) {
		return nil
	}
	directory := filepath.Join(c.directory, candidateDirectoryName)
	if err := cmp.Or(readErr, durable.MkdirAll(directory, directoryMode)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, fmt.Sprintf(candidatePrefixFormat+"%x", key.studyID, key.version, sha256.Sum256(data))), data, fileMode)
}

// addReplica adds the candidates of origin, and resolves all. committedStudies are those before its tail.
func (c candidateStore) addReplica(ctx context.Context, origin replicaSource, committedStudies []*fedfencev1.Study) error {
	// An earlier candidate may be the parent of a derivation.
	if err := c.resolveCandidates(); err != nil {
		return err
	}
	initial, err := modelstore.ListInitialModels(vfs.Default, origin.modelDirectory)
	err = errors.Join(err, c.addFiles(ctx, origin, initial))
	for index, study := range origin.state.ListStudies() {
		firstRound := uint64(1)
		if index < len(committedStudies) {
			last := committedStudies[index].GetLastRound()
			if firstRound = last.GetNumber(); last.GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN {
				firstRound++
			}
		}
		err = errors.Join(err, c.addStagedModels(ctx, origin, study, firstRound), c.addUnnamedModels(ctx, origin, study))
	}
	return errors.Join(err, c.resolveCandidates())
}

// addFiles omits the named models, which addModels copies.
func (c candidateStore) addFiles(ctx context.Context, origin replicaSource, versions []*fedfencev1.Version) error {
	for _, version := range versions {
		if hash := protocol.Hash(version.GetModelHash()); !c.namedHashes[hash] {
			data, err := origin.readModelFile(ctx, modelReference{hash: hash})
			if err := c.addCandidate(versionKey{version.GetStudyId(), version.GetNumber()}, data, cmp.Or(context.Cause(ctx), err)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c candidateStore) addStagedModels(ctx context.Context, origin replicaSource, study *fedfencev1.Study, firstRound uint64) error {
	staged, err := modelstore.ListRoundModels(vfs.Default, origin.modelDirectory, study.GetId(), firstRound, study.GetLastRound().GetNumber())
	for _, version := range staged {
		rounds, err := origin.state.ListRounds(study.GetId(), version.GetRound(), 1)
		if err != nil {
			return err
		}
		parents, err := origin.state.ListVersions(study.GetId(), rounds[0].GetParentVersion(), 1)
		if err != nil {
			return err
		}
		version.Number, version.ParentModelHash, version.Charge = parents[0].GetNumber()+1, parents[0].GetModelHash(), tensor.NewRoundFormat(study).Charge
		data, err := origin.deriveVersion(ctx, study, version)
		if err := c.addCandidate(versionKey{study.GetId(), version.GetNumber()}, data, err); err != nil {
			return err
		}
	}
	return errors.Join(err, c.addFiles(ctx, origin, staged))
}

func (c candidateStore) addUnnamedModels(ctx context.Context, origin replicaSource, study *fedfencev1.Study) error {
	hasUnnamedVersion := false
	for number := range study.GetHeadVersion() {
		key := versionKey{study.GetId(), number + 1}
		if _, isNamed := c.isCommitted[key]; isNamed {
			continue
		}
		hasUnnamedVersion = true
		data, err := origin.readArchivedModel(ctx, modelReference{studyID: key.studyID, version: key.version})
		if err := c.addCandidate(key, data, cmp.Or(context.Cause(ctx), err)); err != nil {
			return err
		}
	}
	// The database has the rows of later versions, so an unnamed file of their rounds was never published.
	const retainedCount = archive.RetainedBlockCount * auditindex.BlockSize
	if lastRound := study.GetLastRound().GetNumber(); hasUnnamedVersion && lastRound > retainedCount {
		versions, err := modelstore.ListRoundModels(vfs.Default, origin.modelDirectory, study.GetId(), 1, lastRound-retainedCount)
		return errors.Join(err, c.addFiles(ctx, origin, versions))
	}
	return nil
}
