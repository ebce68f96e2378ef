package checker

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// checkUpdateDurability checks UpdateDurability.
func (c *checker) checkUpdateDurability(v *version) {
	r := v.round
	expected := roaring.And(&r.eligible, &r.acknowledgedInTime)
	if lost := roaring.AndNot(expected, v.manifest); !lost.IsEmpty() && c.run.AggregatorCount > 1 && !c.hasOverlappingAggregatorFaults(r) {
		c.addViolation(UpdateDurability, "%v lacks %d of the %d eligible updates that were acknowledged before its round closed, such as that of mandate %d",
			v, lost.GetCardinality(), expected.GetCardinality(), lost.Minimum())
	}
}

// hasOverlappingAggregatorFaults reports whether two aggregators were faulty or recovering at one time during r. One fault may affect both.
func (c *checker) hasOverlappingAggregatorFaults(r *round) bool {
	openTime, endTime, uncertainty := c.boundTimeAt(r, 0).Start, c.boundLedgerTime(r.endTimeMs).End, c.run.ClockUncertainty
	for index, first := range c.run.Faults {
		for _, second := range c.run.Faults[index:] {
			names := slices.Compact(slices.Concat(first.Aggregators, second.Aggregators))
			start, end := max(first.Start, second.Start).Add(-uncertainty), min(first.End, second.End).Add(c.run.RecoveryBound+uncertainty)
			if len(first.Aggregators) > 0 && len(second.Aggregators) > 0 && len(names) > 1 && max(start, openTime) <= min(end, endTime) {
				return true
			}
		}
	}
	return false
}
