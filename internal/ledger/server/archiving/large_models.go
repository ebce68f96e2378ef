package archiving

import (
	"cmp"
	"context"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// minLargeModelBytes take 20 ms at 100 Mbit/s, so a smaller model delays its record no more than the mark of a large one does.
const minLargeModelBytes = 256 << 10

func estimateModelBytes(study *fedfencev1.Study) int { return 4 * int(study.GetParameterCount()) }

// HasLargeModels reports whether the archive may get the study's models after their records.
// A response that reveals or acknowledges such a model must wait for the archived model position.
func HasLargeModels(study *fedfencev1.Study) bool {
	return estimateModelBytes(study) >= minLargeModelBytes
}

// pendingModel has a mark in the archive, and holds the model position below its own.
type pendingModel struct {
	logarchive.PendingModel
	// isInherited is set for the mark of an earlier session, which may have stored the model.
	isInherited bool
}

// deferLargeModel writes a small model, and only the mark of a large one.
func (s *session) deferLargeModel(ctx context.Context, model modelReference) error {
	// No later session looks for the marks of announced models, which only an archive that is being refilled lacks.
	if study, _ := s.ledger.GetStudy(model.studyID); !HasLargeModels(study) || model.position <= s.config.Replica.GetArchivedModelPosition() {
		return s.writeModel(ctx, writeTask, model)
	}
	mark := logarchive.PendingModel{Position: model.position, Hash: model.hash}
	err := s.retryWrite(ctx, writeTask, 0, func(ctx context.Context) error { return s.writer.MarkModelPending(ctx, mark) })
	if err == nil {
		s.addPendingModel(pendingModel{PendingModel: mark})
	}
	return err
}

// inheritPendingModels adopts the marks of the stored records, which end at endPosition.
func (s *session) inheritPendingModels(ctx context.Context, endPosition uint64) error {
	announcedPosition := s.config.Replica.GetArchivedModelPosition()
	if announcedPosition >= endPosition {
		return nil
	}
	marks, err := s.archive.ListPendingModels(ctx, announcedPosition)
	for _, mark := range marks {
		if mark.Position <= endPosition {
			s.addPendingModel(pendingModel{mark, true})
		}
	}
	return err
}

func (s *session) addPendingModel(model pendingModel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(s.pendingModels, model, func(x, y pendingModel) int { return cmp.Compare(x.Position, y.Position) })
	s.pendingModels = slices.Insert(s.pendingModels, index, model)
}

// getFirstPendingModel returns false if none has a position up to throughPosition.
func (s *session) getFirstPendingModel(throughPosition uint64) (pendingModel, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pendingModels) == 0 || s.pendingModels[0].Position > throughPosition {
		return pendingModel{}, false
	}
	return s.pendingModels[0], true
}

// awaitModelsOfAttachment keeps an attachment in batch behind the earlier models, which callers may have read while the ledger was detached.
func (s *session) awaitModelsOfAttachment(ctx context.Context, batch logarchive.Batch) error {
	state := s.ledger.GetState().LogArchive
	for {
		// The last change may be a later one than that of the batch.
		if _, isPending := s.getFirstPendingModel(min(state.GetChangePosition(), batch.GetLast())); !isPending || state.GetChangePosition() < batch.First {
			return nil
		} else if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// writePendingModels stores one at a time, in the order of their positions, until ctx ends.
func (s *session) writePendingModels(ctx context.Context) error {
	defer s.modelUploadNs.Store(0)
	storedByPrefix := make(map[byte]map[protocol.Hash]bool)
	for {
		model, isPending := s.getFirstPendingModel(s.ledger.GetState().Position)
		if !isPending {
			if err := timeutil.Sleep(ctx, pollInterval); err != nil {
				return err
			}
			continue
		}
		var err error
		// With an access key that may not delete, every large model keeps its mark.
		if prefix := model.Hash[0]; model.isInherited && storedByPrefix[prefix] == nil {
			storedByPrefix[prefix], err = s.archive.ListModelsWithPrefix(ctx, prefix)
		}
		isStored := model.isInherited && storedByPrefix[model.Hash[0]][model.Hash]
		if err == nil && !isStored {
			err = s.writePendingModel(ctx, model.PendingModel)
		}
		if err != nil {
			return err
		}
		s.mutex.Lock()
		index := slices.Index(s.pendingModels, model)
		s.pendingModels = slices.Delete(s.pendingModels, index, index+1)
		s.mutex.Unlock()
		if err := s.confirmPosition(ctx, 0); err != nil {
			return err
		}
		if s.modelUploadNs.Store(0); !isStored {
			deleteContext, cancel := context.WithTimeout(ctx, minAttemptTimeout)
			_ = s.archive.DeleteObject(deleteContext, model.GetName()) // The model overrides its mark.
			cancel()
		}
	}
}

func (s *session) writePendingModel(ctx context.Context, mark logarchive.PendingModel) error {
	batch, err := s.readBatch(ctx, mark.Position-1, mark.Position, logarchive.PackBytes)
	if err != nil {
		return err
	}
	models, err := listModels(batch)
	if len(models) == 0 || models[0].hash != mark.Hash { // The mark is from a history that was rolled back.
		return err
	}
	study, _ := s.ledger.GetStudy(models[0].studyID)
	s.modelUploadNs.Store(int64(estimateModelBytes(study)) * int64(time.Second) / minBytesPerSecond)
	return s.writeModel(ctx, modelTask, models[0])
}

// isModelLate reports whether the first pending model has had the timeout, and the time of its size at minBytesPerSecond.
func (l *leadership) isModelLate() bool {
	lag := l.modelLag.measureLag(l.config.Replica.GetArchivedPosition(), l.config.Replica.GetArchivedModelPosition())
	return lag.stallDuration >= l.detachTimeout+time.Duration(l.modelUploadNs.Load())
}
