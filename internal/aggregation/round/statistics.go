package round

import (
	"context"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// hasUnclippedStatistics reports whether the round's updates change the model outside the norm bound.
func (r *round) hasUnclippedStatistics() bool {
	return r.format.StatisticCount > 0 && r.info.GetQuery() == nil
}

// measureStatistics returns the statisticMagnitude of a payload, or 0 in a round without one.
func (a *Aggregator) measureStatistics(r *round, payloadParts [][]byte) (float32, error) {
	if r.answerChecker != nil {
		return r.answerChecker.MeasureAnswer(payloadParts), nil
	}
	if !r.hasUnclippedStatistics() {
		return 0, nil
	}
	scales, err := a.loadStatisticScales(r)
	if err != nil {
		return 0, err
	}
	return float32(r.format.MeasureStatistics(payloadParts, scales)), nil
}

func (a *Aggregator) loadStatisticScales(r *round) ([]float64, error) {
	// The model is cached unless no device has checked in here. The fetch has its own timeout.
	file, err := a.config.Environment.FetchParentModel(context.Background(), r.info)
	if err != nil {
		return nil, err
	}
	r.taskMutex.Lock()
	defer r.taskMutex.Unlock()
	if r.statisticScales == nil {
		model, err := tensor.ParseLayout(file)
		if err != nil {
			return nil, err
		}
		r.statisticScales = model.ListStatisticScales()
	}
	if len(r.statisticScales) != r.format.StatisticCount {
		return nil, fmt.Errorf("model has %d statistics, expected %d", len(r.statisticScales), r.format.StatisticCount)
	}
	return r.statisticScales, nil
}

func (r *round) listStatisticChangesLocked() (changes []*fedfencev1.StatisticChange) {
	if !r.hasUnclippedStatistics() {
		return nil
	}
	for mandate := range roaring.Values(r.contributors) {
		u := r.updates[mandate]
		changes = append(changes, &fedfencev1.StatisticChange{MandateIndex: mandate, Weight: u.weight, Magnitude: u.statisticMagnitude})
	}
	return changes
}

func (r *round) listRecordCountsLocked() map[uint32]float32 {
	if r.answerChecker == nil {
		return nil
	}
	counts := make(map[uint32]float32)
	for mandate := range roaring.Values(r.contributors) {
		if count := r.updates[mandate].statisticMagnitude; count != 0 {
			counts[mandate] = count
		}
	}
	return counts
}
