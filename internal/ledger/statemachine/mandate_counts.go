package statemachine

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// countChunkLength mandates are classified under one lock, so that a count delays ApplyEntry by less than a millisecond.
const countChunkLength = 4096

// CountMandates classifies the patients of study at timeMs. A consent write during the call may or may not be counted.
func (l *Ledger) CountMandates(study *fedfencev1.Study, timeMs int64) *fedfencev1.MandateCounts {
	counts, r := new(fedfencev1.MandateCounts), l.lockRules()
	defer r.store.tableMutex.RUnlock()
	if r.getStudy(study.Id) == nil {
		return counts // RestoreCheckpoint moved the ledger to an earlier position.
	}
	round, privacy := consent.NewFutureRound(study.Terms), consent.GetPrivacy(study.Terms)
	isCounted := make([]bool, len(r.getMandates(study.Id).firstIndexes))
	for end := uint32(len(isCounted)); end > 0; end-- {
		if end%countChunkLength == 0 {
			r.store.tableMutex.RUnlock()
			r.store.tableMutex.RLock()
		}
		m, index := r.getMandates(study.Id), end-1
		switch mandate := m.active.GetMandate(index); {
		case isCounted[m.firstIndexes[index]]:
		case m.getExclusion(index) != nil:
			counts.Excluded++
		case !privacy.AllowsContribution(m.getSpent(index)):
			counts.BudgetExhausted++
		case consent.IsExpired(mandate.ExpiryMs, timeMs):
			counts.Ended++
		case mandate.CoversRound(round, timeMs) && m.deferred[index] == 0:
			counts.Covering++
		default:
			counts.SignatureRequired++
		}
		isCounted[m.firstIndexes[index]] = true
	}
	counts.Total = counts.Excluded + counts.BudgetExhausted + counts.Ended + counts.Covering + counts.SignatureRequired
	return counts
}
