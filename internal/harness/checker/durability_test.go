package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

func TestLostUpdateIsAViolationUnlessTwoAggregatorsFailTogether(t *testing.T) {
	newFault := func(startMs, endMs int64, names ...string) history.Event {
		start := history.ConvertLedgerTime(startMs)
		return &history.Fault{Action: history.ActionTerminate, Aggregators: names, Start: start, Applied: start, End: history.ConvertLedgerTime(endMs)}
	}
	for name, test := range map[string]struct {
		aggregatorCount     int
		faults              []history.Event
		isLate, isViolation bool
	}{
		"no fault":                  {aggregatorCount: 2, isViolation: true},
		"one aggregator":            {aggregatorCount: 1},
		"acknowledged after close":  {aggregatorCount: 2, isLate: true},
		"disjoint faults":           {3, []history.Event{newFault(openMs, uploadMs, "a"), newFault(uploadMs+1, closeMs, "b")}, false, true},
		"two faults of one":         {3, []history.Event{newFault(openMs, closeMs, "a"), newFault(uploadMs, closeMs, "a")}, false, true},
		"overlap before the round":  {3, []history.Event{newFault(1, openMs-1, "a"), newFault(1, closeMs, "b")}, false, true},
		"overlap within the round":  {3, []history.Event{newFault(openMs, uploadMs, "a"), newFault(uploadMs, closeMs, "b")}, false, false},
		"one fault of two together": {3, []history.Event{newFault(uploadMs, closeMs, "a", "b")}, false, false},
	} {
		b := newCorrectBehavior()
		b.manifest, b.summed = b.manifest[:2], b.summed[:2]
		f := newFixture(t, b)
		if f.aggregatorCount = test.aggregatorCount; test.isLate {
			listEvents[*history.Upload](f)[2].Attempts[0].Received = history.ConvertLedgerTime(closeMs + 1)
		}
		f.addAcknowledgement(test.faults...)
		require.Equal(t, test.isViolation, slices.ContainsFunc(f.checkEvents().Violations, func(v Violation) bool { return v.Invariant == UpdateDurability }), name)
	}
}
