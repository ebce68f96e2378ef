package modelstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

const (
	repairPageSize = 256
	// maxParallelFetches and maxParallelFetchBytes bound the memory and the
	// bandwidth of a replica that catches up.
	maxParallelFetches    = 8
	maxParallelFetchBytes = 16 << 20
)

func (m committedModel) matchesHash(data []byte) bool {
	hash := sha256.Sum256(data)
	return bytes.Equal(hash[:], m.version.GetModelHash())
}

func (m committedModel) getHash() [sha256.Size]byte {
	return [sha256.Size]byte(m.version.GetModelHash())
}

func (m committedModel) String() string {
	return fmt.Sprintf("study %d, version %d", m.version.GetStudyId(), m.version.GetNumber())
}

// fetchModel falls back to the source of a rollback, whose only copy may be in a segment of the object store.
func (s *Store) fetchModel(ctx context.Context, model committedModel) ([]byte, error) {
	data, err := s.fetchCopy(ctx, model)
	if err != nil && model.version.SourceVersion != nil {
		data, _, err = s.ReadModel(ctx, model.version.GetStudyId(), model.version.GetSourceVersion())
	}
	if !errors.Is(err, ErrMissing) {
		return data, err
	}
	// The local file may be intact: its read may have failed, or it may have been written meanwhile.
	if data, localErr := s.readStoredModel(model); !errors.Is(localErr, ErrMissing) {
		return data, localErr
	}
	s.setLost(model)
	return data, err
}

// fetchCopy asks the object store last for a model that a round may wait for, and first for one that the peers delete.
func (s *Store) fetchCopy(ctx context.Context, model committedModel) ([]byte, error) {
	first, second := s.fetchFromPeers, s.readObjectOrRetryPeers
	if !s.needsLocalCopy(model) {
		first, second = s.readObject, s.fetchFromPeers
	}
	data, firstErr := first(ctx, model)
	if firstErr == nil || s.config.Objects == nil {
		return data, firstErr
	}
	data, err := second(ctx, model)
	if errors.Is(err, ErrMissing) {
		return nil, firstErr
	}
	return data, err
}

func (s *Store) readObjectOrRetryPeers(ctx context.Context, model committedModel) ([]byte, error) {
	return segment.ReadObjectOrRetryPeers(ctx, model, s.readObject, s.fetchFromPeers)
}

// fetchFromPeers tries each peer once, beginning with the last that succeeded, so
// that an unreachable peer costs one timeout and not one per model.
func (s *Store) fetchFromPeers(ctx context.Context, model committedModel) ([]byte, error) {
	peers, firstIndex := s.config.ListPeers(), int(s.preferredPeer.Load())
	cause, unansweredCount := ErrMissing, len(peers)
	for offset := range peers {
		index := (firstIndex + offset) % len(peers)
		data, err := peers[index](ctx, model.version.GetStudyId(), model.version.GetNumber())
		if err == nil && model.matchesHash(data) {
			s.preferredPeer.Store(int32(index))
			return data, nil
		}
		if err != nil && !errors.Is(err, ErrMissing) {
			cause = err
		} else {
			unansweredCount--
		}
		if ctx.Err() != nil {
			s.preferredPeer.Store(int32(index + 1))
			cause = ctx.Err()
			break
		}
	}
	studyID, number := model.version.GetStudyId(), model.version.GetNumber()
	isAccepted := s.isLossAccepted(studyID, number)
	if ctx.Err() == nil && segment.ConfirmsAcceptedLoss(len(peers), unansweredCount) && isAccepted {
		cause = ErrMissing
	}
	if errors.Is(cause, ErrMissing) {
		s.updateProgress(studyID, func(p *studyProgress) { p.AcceptedVersions = p.AcceptedVersions.setVersion(number, isAccepted) })
	}
	return nil, fmt.Errorf("fetch model of %v from %d peers: %w", model, len(peers), cause)
}

func (s *Store) storeFetchedModel(model committedModel, data []byte) error {
	if err := s.storeModel(model.path, data, func() error { return nil }); err != nil {
		return fmt.Errorf("store model of %v: %w", model, err)
	}
	s.repairCount.Add(1)
	s.setMissing(model, false)
	s.repeatUpload(model)
	return nil
}

// repairModel replaces the local copy, unless an intact object suffices. checkInterval is that of
// objectstore.Store.CheckObject. A lost model is counted and is not an error: it must not block the promotion of a learner.
func (s *Store) repairModel(ctx context.Context, model committedModel, checkInterval time.Duration) error {
	// A derivation may include a revoked update, and only a local copy lets the cleanup delete it.
	if !s.needsLocalCopy(model) && !s.hasDerivation(model) {
		if found, err := s.hasObject(ctx, model, checkInterval); err != nil {
			return err
		} else if found {
			s.setMissing(model, false)
			return nil
		}
	}
	s.setMissing(model, true)
	if err := s.config.CheckDiskSpace(0); err != nil {
		return fmt.Errorf("repair model of %v: %w", model, err)
	}
	data, err := s.fetchModel(ctx, model)
	if err != nil {
		data, err = s.deriveFromFetchedParent(ctx, model, err)
	}
	if errors.Is(err, ErrMissing) {
		return nil
	}
	if err != nil {
		return err
	}
	return s.storeFetchedModel(model, data)
}

// deriveFromFetchedParent computes a model that no peer supplied. It returns fetchErr if there is no usable derivation.
func (s *Store) deriveFromFetchedParent(ctx context.Context, model committedModel, fetchErr error) ([]byte, error) {
	studyID := model.version.GetStudyId()
	data, err := DeriveModel(s.config.FS, s.config.Directory, s.findStudy(studyID), model.version, func() ([]byte, error) {
		parent, _, err := s.ReadModel(ctx, studyID, model.version.GetNumber()-1)
		if err != nil && !errors.Is(err, ErrMissing) {
			fetchErr = err
		}
		return parent, err
	})
	if err != nil {
		return nil, fetchErr
	}
	return data, nil
}

// RepairHeadModels fetches each study's head model if it is missing. Rounds need no other model.
func (s *Store) RepairHeadModels(ctx context.Context) error {
	for _, study := range s.config.Ledger.ListStudies() {
		if s.getProgress(study.GetId()).NextVersion > study.GetHeadVersion() {
			continue
		}
		model, err := s.getCommittedModel(study.GetId(), study.GetHeadVersion())
		if err != nil {
			return err
		}
		if isStored, _ := s.ensureStored(model); !isStored {
			if err := s.repairModel(ctx, model, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// RepairNewVersions fetches the missing models among the versions that no
// earlier call has covered. If it returns nil, the store holds every model that
// the ledger had applied at the time of the call and that any replica holds.
func (s *Store) RepairNewVersions(ctx context.Context) error {
	studies := s.config.Ledger.ListStudies()
	for _, study := range studies {
		s.copyPeerModels(ctx, study)
	}
	var firstErr error
	for _, study := range studies {
		firstErr = cmp.Or(firstErr, s.repairStudy(ctx, study))
	}
	return firstErr
}

// copyPeerModels fetches the models that the peers have, so that no model waits behind one that needs an answer
// of the object store. It concludes nothing from a failure, which repairStudy meets again and reports.
func (s *Store) copyPeerModels(ctx context.Context, study *fedfencev1.Study) {
	if s.config.Objects == nil || s.config.CheckDiskSpace(0) != nil {
		return
	}
	for _, page := range s.listFilePages(study.GetId(), s.getProgress(study.GetId()).NextVersion, study.GetHeadVersion()+1) {
		models, _ := s.listKnownModels(study, page.first, int(page.count)) // Only the object store may have the page's rows.
		models = slices.DeleteFunc(models, func(model committedModel) bool { return !s.needsLocalCopy(model) })
		if s.forEachAbsentModel(ctx, study, models, func(ctx context.Context, model committedModel) error {
			data, err := s.fetchFromPeers(ctx, model)
			if err == nil {
				return s.storeFetchedModel(model, data)
			} else if errors.Is(err, ErrMissing) {
				return nil
			}
			return err
		}) != nil {
			return
		}
	}
}

// RepairLastVersions fetches the missing models of each study from its head down to firstVersions[study ID].
// Peers that recover too fetch upward from there, in the order of the study IDs, so the last versions of the last studies have the fewest copies.
func (s *Store) RepairLastVersions(ctx context.Context, firstVersions map[uint32]uint64) (firstErr error) {
	for _, studyID := range slices.Backward(slices.Sorted(maps.Keys(firstVersions))) {
		study := s.findStudy(studyID)
		first := max(firstVersions[studyID], s.getProgress(studyID).NextVersion, 1)
		for _, page := range slices.Backward(s.listFilePages(studyID, first, study.GetHeadVersion()+1)) {
			models, err := s.listKnownModels(study, page.first, int(page.count))
			slices.Reverse(models)
			if err = cmp.Or(err, s.repairModels(ctx, study, models)); err != nil {
				firstErr = cmp.Or(firstErr, err)
				break
			}
		}
	}
	return firstErr
}

func (s *Store) repairModels(ctx context.Context, study *fedfencev1.Study, models []committedModel) error {
	return s.forEachAbsentModel(ctx, study, models, func(ctx context.Context, model committedModel) error { return s.repairModel(ctx, model, 0) })
}

func (s *Store) forEachAbsentModel(ctx context.Context, study *fedfencev1.Study, models []committedModel, fetch func(context.Context, committedModel) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(1+maxParallelFetchBytes/GetModelSize(study), maxParallelFetches))
	for _, model := range models {
		if groupCtx.Err() != nil {
			break
		}
		if isStored, _ := s.ensureStored(model); !isStored {
			group.Go(func() error { return fetch(groupCtx, model) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (s *Store) repairStudy(ctx context.Context, study *fedfencev1.Study) error {
	for {
		cursor := s.getProgress(study.GetId()).NextVersion
		if cursor > study.GetHeadVersion() {
			return nil
		}
		// The count is 0 if study is older than the ledger's archive.
		page := s.findFilePage(study.GetId(), cursor, study.GetHeadVersion()+1)
		models, err := s.listKnownModels(study, page.first, int(page.count))
		if err != nil {
			return err
		}
		if err := s.repairModels(ctx, study, models); err != nil {
			return err
		}
		s.updateProgress(study.GetId(), func(p *studyProgress) {
			if p.NextVersion == cursor { // Otherwise CheckFiles has found an earlier model missing.
				p.NextVersion = page.first + page.count
			}
		})
	}
}

// GetModelSize estimates the bytes of a study's model.
func GetModelSize(study *fedfencev1.Study) int { return 4*int(study.GetParameterCount()) + 1 }
