package modelstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	// derivationSuffix names the format: an encoded ModelDerivation.
	derivationSuffix = ".derivation1"
	// MaxDerivationBytes admits 64 bits for each value of the largest sum.
	MaxDerivationBytes = 3 * tensor.MaxModelSize
)

var errNoDerivation = errors.New("model has no derivation")

func formatTermSuffix(termHash []byte) string {
	return fmt.Sprintf("-%x%s", termHash, derivationSuffix)
}

// derivationFiles are the paths of one round's derivations.
type derivationFiles struct {
	fs    vfs.FS
	paths []string
}

func listDerivations(fileSystem vfs.FS, directory string, round uint64) (derivationFiles, error) {
	files := derivationFiles{fs: fileSystem}
	names, err := listFiles(fileSystem, directory)
	for _, name := range names {
		if number, _ := parseRound(name); number == round && strings.HasSuffix(name, derivationSuffix) {
			files.paths = append(files.paths, fileSystem.PathJoin(directory, name))
		}
	}
	return files, err
}

// findDerivation returns -1 if no file defines the model at modelPath.
func (f derivationFiles) findDerivation(modelPath string) (index int) {
	return slices.IndexFunc(f.paths, func(path string) bool { return strings.HasPrefix(path, modelPath) })
}

// hasDerivation reports whether a local derivation may define model. It is true after an error.
func (s *Store) hasDerivation(model committedModel) bool {
	files, err := listDerivations(s.config.FS, s.config.FS.PathDir(model.path), model.version.GetRound())
	return err != nil || files.findDerivation(model.path) >= 0
}

func (f derivationFiles) readDerivation(path string) (*fedfencev1.ModelDerivation, error) {
	derivation := new(fedfencev1.ModelDerivation)
	data, err := readFile(f.fs, path, MaxDerivationBytes)
	return derivation, errors.Join(err, proto.Unmarshal(data, derivation))
}

// findEarlierTerms returns the paths of the files that hold all terms of derivation but the last.
func (f derivationFiles) findEarlierTerms(derivation *fedfencev1.ModelDerivation) (paths []string, err error) {
	hashes := derivation.GetTermHashes()
	if len(hashes) == 0 {
		return nil, errors.New("derivation has no term")
	}
	for _, hash := range hashes[:len(hashes)-1] {
		index := slices.IndexFunc(f.paths, func(path string) bool { return strings.HasSuffix(path, formatTermSuffix(hash)) })
		if index < 0 {
			return nil, fmt.Errorf("term %x of the derivation is not staged on this replica", hash)
		}
		paths = append(paths, f.paths[index])
	}
	return paths, nil
}

// computeModel returns the model that derivation defines, if it matches the derivation's hash.
func (f derivationFiles) computeModel(
	derivation *fedfencev1.ModelDerivation, parentFile []byte, parentVersion uint64, study *fedfencev1.Study, charge uint64,
) ([]byte, error) {
	paths, err := f.findEarlierTerms(derivation)
	if err != nil {
		return nil, err
	}
	format := tensor.NewUpdateFormat(study.GetConfig(), int(study.GetParameterCount()), charge)
	if query := derivation.GetQuery(); query != nil {
		format = tensor.NewQueryFormat(int(query.GetValueCount()), charge)
	}
	sum := format.NewSum()
	for _, path := range paths {
		earlier, err := f.readDerivation(path)
		if err = errors.Join(err, sum.AddPacked(earlier.GetLastTerm(), 1)); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	parent, err := tensor.ParseParent(parentFile)
	if err = errors.Join(err, sum.AddPacked(derivation.GetLastTerm(), 1)); err != nil {
		return nil, err
	}
	adam := tensor.DecayFedAdam(study.GetConfig().GetFedAdam(), parentVersion)
	model, err := parent.ComputeChild(derivation.GetQuery(), sum, derivation.GetTotalWeight(), format, adam)
	if hash := sha256.Sum256(model); err == nil && !bytes.Equal(hash[:], derivation.GetModelHash()) {
		return nil, fmt.Errorf("derived model has the hash %x, expected %x", hash, derivation.GetModelHash())
	}
	return model, err
}

// StageDerivation is StageModel for a candidate that the store computes when it is first needed.
// It computes a derivation of one term at once, to check the parent model and that the
// coordinator has the same arithmetic. Later terms are only written, because revocations wait for them.
func (s *Store) StageDerivation(ctx context.Context, studyID uint32, round uint64, derivation *fedfencev1.ModelDerivation, manifest []byte) error {
	path := s.getRoundPath(studyID, round, derivation.GetModelHash())
	study := s.findStudy(studyID)
	if err := checkRoundIsOpen(study, round); err != nil {
		return err
	}
	hashes := derivation.GetTermHashes()
	if len(hashes) > 0 {
		path += formatTermSuffix(hashes[len(hashes)-1])
		s.registerCandidate(roundKey{studyID, round}, path, manifest)
	}
	files, err := listDerivations(s.config.FS, s.config.FS.PathDir(path), round)
	if _, termErr := files.findEarlierTerms(derivation); err != nil || termErr != nil {
		return errors.Join(err, termErr)
	}
	if len(hashes) == 1 {
		parent, _, err := s.ReadModel(ctx, studyID, study.GetLastRound().GetParentVersion())
		if err != nil {
			return err
		}
		if _, err := files.computeModel(derivation, parent, study.GetLastRound().GetParentVersion(), study, tensor.NewRoundFormat(study).Charge); err != nil {
			return err
		}
	}
	data, err := proto.Marshal(derivation)
	if err != nil {
		return err
	}
	return s.storeModel(path, data, func() error { return s.admitCandidate(studyID, round) })
}

// DeriveModel computes a version's model from a derivation in the store at directory. It writes
// nothing. readParent is called only if there is a derivation.
func DeriveModel(fileSystem vfs.FS, directory string, study *fedfencev1.Study, version *fedfencev1.Version, readParent func() ([]byte, error)) ([]byte, error) {
	layout := Store{config: Config{FS: fileSystem, Directory: directory}}
	modelPath := layout.getRoundPath(study.GetId(), version.GetRound(), version.GetModelHash())
	files, err := listDerivations(fileSystem, fileSystem.PathDir(modelPath), version.GetRound())
	index := files.findDerivation(modelPath)
	if err != nil {
		return nil, err
	} else if index < 0 {
		return nil, errNoDerivation
	}
	derivation, err := files.readDerivation(files.paths[index])
	if err != nil {
		return nil, err
	}
	parent, err := readParent()
	if err != nil {
		return nil, err
	}
	// An amendment may have changed the study's configuration since the version's round.
	study = proto.CloneOf(study)
	derivation.ModelHash, study.Config = version.GetModelHash(), cmp.Or(version.GetConfig(), study.GetConfig())
	return files.computeModel(derivation, parent, version.GetNumber()-1, study, version.GetCharge())
}

// rebuildModel returns a version's model from other local files: a rollback's source, or a derivation and its parent.
func (s *Store) rebuildModel(version *fedfencev1.Version) ([]byte, error) {
	studyID := version.GetStudyId()
	if isSkipped(version) {
		return []byte{}, nil
	}
	if version.SourceVersion != nil {
		return s.ReadLocal(studyID, version.GetSourceVersion())
	}
	return DeriveModel(s.config.FS, s.config.Directory, s.findStudy(studyID), version,
		func() ([]byte, error) { return s.ReadLocal(studyID, version.GetNumber()-1) })
}

// materializeModel rebuilds a committed model, and stores it. It returns
// ErrMissing if it cannot compute the model, and the model with an error if it cannot store it.
func (s *Store) materializeModel(model committedModel) ([]byte, error) {
	data, err, _ := s.materializations.Do(model.path, func() (any, error) {
		data, err := s.rebuildModel(model.version)
		if err == nil {
			return data, s.storeModel(model.path, data, func() error { return nil })
		}
		// A cleanup may have stored the model and deleted the derivation meanwhile.
		data, readErr := s.readStoredModel(model)
		lacksSource := model.version.SourceVersion != nil && errors.Is(err, ErrMissing)
		if readErr != nil && !lacksSource && !errors.Is(err, errNoDerivation) {
			s.config.Logger.Warn("model derivation is unreadable", "path", model.path, "error", err)
		}
		if readErr != nil && durable.IsAccessError(err) {
			return data, err
		}
		return data, readErr
	})
	return data.([]byte), err
}

// ensureStored reports whether the model's file exists, if necessary after materializing it.
// Its error means that a derivation is the only local copy.
func (s *Store) ensureStored(model committedModel) (bool, error) {
	if _, err := s.config.FS.Stat(model.path); err == nil {
		return true, nil
	}
	_, err := s.materializeModel(model)
	if errors.Is(err, ErrMissing) {
		return false, nil
	}
	return err == nil, err
}
