package modelstore

// A replica that lacks one model of a block keeps the others in files. Those are the only copies if the block's segment is lost.

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// salvagedReadTimeout keeps a peer that does not answer from using up the timeout of a read of a lost model.
const salvagedReadTimeout = time.Second

// getFileMaskBit returns the bit of the model in a result of GetFileMask.
func (m committedModel) getFileMaskBit() uint64 {
	return 1 << ((m.version.GetNumber() - 1) % auditindex.BlockSize)
}

// listBlockModels omits the versions that the local ledger has not applied.
func (s *Store) listBlockModels(studyID uint32, firstVersion uint64) ([]committedModel, error) {
	study := s.findStudy(studyID)
	if study == nil || firstVersion > study.GetHeadVersion() {
		return nil, nil
	}
	return s.listKnownModels(study, firstVersion, auditindex.BlockSize)
}

// GetFileMask describes the block that begins at firstVersion: bit i is set if version firstVersion+i has its own file.
func (s *Store) GetFileMask(studyID uint32, firstVersion uint64) (mask uint64, _ error) {
	models, err := s.listBlockModels(studyID, firstVersion)
	for _, model := range models {
		if !s.lacksFile(model) {
			mask |= model.getFileMaskBit()
		}
	}
	return mask, err
}

func (s *Store) lacksFile(model committedModel) bool {
	_, err := s.config.FS.Stat(model.path)
	return err != nil
}

// SalvageModels fetches the models of peerMask, the union of the peers' results of GetFileMask, for a
// block whose segment is lost. ArchiveModels deletes their files after a repair of the segment.
func (s *Store) SalvageModels(ctx context.Context, studyID uint32, firstVersion, peerMask uint64) error {
	if peerMask == 0 {
		return nil
	}
	models, firstErr := s.listBlockModels(studyID, firstVersion)
	// A pass ends at its first failure, so in a fixed order one unavailable model would block all later ones.
	rand.Shuffle(len(models), func(i, j int) { models[i], models[j] = models[j], models[i] })
	for _, model := range models {
		if peerMask&model.getFileMaskBit() == 0 {
			continue
		}
		if _, err := s.readStoredModel(model); err == nil {
			continue
		}
		data, err := s.fetchFromPeers(ctx, model)
		if err == nil {
			err = s.storeFetchedModel(model, data)
		}
		// ErrMissing means that the peers' files are corrupt.
		if err != nil && !errors.Is(err, ErrMissing) {
			firstErr = cmp.Or(firstErr, err)
			break
		}
	}
	s.updateProgress(studyID, func(p *studyProgress) {
		p.SkippedBlocks = p.SkippedBlocks.setVersion(firstVersion, firstVersion <= p.ArchivedVersion)
	})
	return firstErr
}

// repairSalvagedModel fetches a model of a lost segment, if other models of its block have local files. Otherwise it returns readErr.
func (s *Store) repairSalvagedModel(ctx context.Context, model committedModel, readErr error) ([]byte, error) {
	if !s.isLostSegmentError(readErr) {
		return nil, readErr
	}
	if mask, _ := s.GetFileMask(model.version.GetStudyId(), getNextBlockStart(model.version.GetNumber())-auditindex.BlockSize); mask == 0 {
		return nil, readErr
	}
	ctx, cancel := context.WithTimeout(ctx, salvagedReadTimeout)
	defer cancel()
	data, err := s.fetchFromPeers(ctx, model)
	if err != nil {
		return nil, readErr
	}
	_ = s.storeFetchedModel(model, data) // SalvageModels repeats and reports a failed write.
	return data, nil
}
