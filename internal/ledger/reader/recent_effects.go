package reader

import (
	"sync"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// recordEffect is what one record changes in an aggregator's view. It is immutable.
type recordEffect struct {
	ended   []*fedfencev1.MandateRef
	granted *schema.MandateRow
	// retired holds mandate indexes of study.
	retired []uint32
	study   uint32
}

// recentEffects caches the effects of consecutive records, so that all consent streams together decode each record once.
type recentEffects struct {
	mutex sync.Mutex
	// afterPosition precedes the position of effects[0].
	afterPosition uint64
	effects       []recordEffect
}

// listEffects returns the effects of at least one record after afterPosition, through at most lastPosition.
func (s *Snapshot) listEffects(afterPosition, lastPosition uint64, limits Limits) ([]recordEffect, error) {
	cache := &s.Caches.recentEffects
	cache.mutex.Lock()
	if afterPosition < cache.afterPosition {
		// A stream that lags must neither delay the others nor evict their records.
		cache.mutex.Unlock()
		return s.readEffects(afterPosition, lastPosition, limits)
	}
	defer cache.mutex.Unlock()
	offset, count := afterPosition-cache.afterPosition, uint64(len(cache.effects))
	if offset < count {
		return cache.effects[offset:min(count, lastPosition-cache.afterPosition)], nil
	}
	effects, err := s.readEffects(afterPosition, lastPosition, limits)
	if err != nil {
		return nil, err
	}
	var keptCount uint64
	if offset == count {
		keptCount = min(count, limits.CachedEffectCount)
	}
	cache.afterPosition, cache.effects = afterPosition-keptCount, append(cache.effects[count-keptCount:], effects...)
	return effects, nil
}

func (s *Snapshot) readEffects(afterPosition, lastPosition uint64, limits Limits) ([]recordEffect, error) {
	records, err := s.listRecords(afterPosition, lastPosition, limits.MessageBytes, cloneRow)
	if err != nil {
		return nil, err
	}
	if len(records) == 0 {
		return nil, ErrReplaced // RestoreCheckpoint moved the ledger to an earlier position.
	}
	effects := make([]recordEffect, len(records))
	for i, record := range records {
		effects[i] = recordEffect{ended: record.Ended, retired: record.Retired, study: record.StudyId}
		if record.Granted != nil {
			grant, err := schema.ParseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
			if err != nil {
				return nil, err
			}
			effects[i].granted = new(schema.NewMandateRow(grant, record.Granted.Index, record.Position))
		}
	}
	return effects, nil
}
