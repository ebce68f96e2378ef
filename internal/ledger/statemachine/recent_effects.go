package statemachine

import (
	"sync"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// recordEffect is what one record changes in an aggregator's view. It is immutable.
type recordEffect struct {
	ended   []*fedfencev1.MandateRef
	granted *mandateRow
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
func (l *Ledger) listEffects(afterPosition, lastPosition uint64) ([]recordEffect, error) {
	cache := &l.current.Load().recentEffects
	cache.mutex.Lock()
	if afterPosition < cache.afterPosition {
		// A stream that lags must neither delay the others nor evict their records.
		cache.mutex.Unlock()
		return l.readEffects(afterPosition, lastPosition)
	}
	defer cache.mutex.Unlock()
	offset, count := afterPosition-cache.afterPosition, uint64(len(cache.effects))
	if offset < count {
		return cache.effects[offset:min(count, lastPosition-cache.afterPosition)], nil
	}
	effects, err := l.readEffects(afterPosition, lastPosition)
	if err != nil {
		return nil, err
	}
	var keptCount uint64
	if offset == count {
		keptCount = min(count, l.limits.cachedEffectCount)
	}
	cache.afterPosition, cache.effects = afterPosition-keptCount, append(cache.effects[count-keptCount:], effects...)
	return effects, nil
}

func (l *Ledger) readEffects(afterPosition, lastPosition uint64) ([]recordEffect, error) {
	records, err := l.listRecords(afterPosition, lastPosition, l.limits.messageBytes, cloneRow)
	if err != nil {
		return nil, err
	}
	if len(records) == 0 {
		return nil, errReplaced // RestoreCheckpoint moved the ledger to an earlier position.
	}
	effects := make([]recordEffect, len(records))
	for i, record := range records {
		effects[i] = recordEffect{ended: record.Ended, retired: record.Retired, study: record.StudyId}
		if record.Granted != nil {
			grant, err := parseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
			if err != nil {
				return nil, err
			}
			effects[i].granted = new(newMandateRow(grant, record.Granted.Index, record.Position))
		}
	}
	return effects, nil
}
