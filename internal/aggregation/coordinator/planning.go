package coordinator

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// planClusterVersion is the first cluster version with round plans, arrivals and turn updates.
const planClusterVersion = 4

// planRound returns nil if the ledger takes no plan. Each aggregator then computes its own.
func (d *Driver) planRound(study *fedfencev1.Study, timeMs int64) *fedfencev1.RoundPlan {
	if d.config.View.GetPresence().ClusterVersion < planClusterVersion {
		return nil
	}
	plan := d.config.PlanRound(study, timeMs)
	if last := study.GetLastRound(); last != nil {
		plan.AllowanceMs = schedule.ConvertRoundFromProto(last).ChooseNextAllowance(last.GetNumber(), last.GetEndTimeMs()-last.GetCloseTimeMs())
	}
	return plan
}

// listSelected includes the devices that uploaded after their selection by an aggregator that has failed.
func (c *collection) listSelected() *roaring.Bitmap {
	tally := c.uniteTallies()
	return roaring.Or(tally.Selected, tally.Accepted)
}

// countArrivals returns nil for a round without a plan, or before its collection.
func (p *publication) countArrivals() *fedfencev1.RoundArrivals {
	if p.round.GetPlan() == nil || p.counts == nil {
		return nil
	}
	var surplus []*roaring.Bitmap
	selected := p.collection.listSelected()
	arrivals := &fedfencev1.RoundArrivals{SelectedCount: uint32(selected.GetCardinality())}
	for _, partial := range slices.Concat(p.collection.partials, p.collection.dropped) {
		if mandates, err := consent.ParseBitmap(partial.response.GetSurplus()); err == nil {
			surplus = append(surplus, mandates)
		}
		arrivals.WindowedCount += partial.response.GetWindowedCount()
		arrivals.VacancyTurnCount += partial.response.GetVacancyTurnCount()
	}
	arrivals.SurplusCount = uint32(roaring.AndNot(consent.UniteBitmaps(surplus...), selected).GetCardinality())
	return arrivals
}

// newTurnUpdate counts selections and not contributions, also in an aborted round. Devices that never
// upload would otherwise keep their priority, and a cohort of them could stop the study.
func (p *publication) newTurnUpdate() *fedfencev1.TurnUpdate {
	if p.round.GetPlan() == nil || p.counts.GetSelected() == 0 {
		return nil
	}
	// A retry within a hold must be quick. It has other mandates only if a mirror has supplied more.
	if selected := p.collection.listSelected(); p.turnUpdate == nil || !selected.Equals(p.turnMandates) {
		plan := schedule.ConvertRoundFromProto(p.round).Plan
		p.turnUpdate, p.turnMandates = p.config.View.NewTurnUpdate(p.round, selected, plan.MinTurnCount, plan.GetInitialTurnCount()), selected
	}
	return p.turnUpdate
}
