package checker

import (
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// checkRefusals checks WriteAvailability. Generators send only valid writes. A
// timeout is not a refusal: the report bounds the time to an acknowledgement.
func (c *checker) checkRefusals(shard *history.Shard, write *history.ConsentWrite) {
	for _, attempt := range write.Attempts {
		isFinal := attempt.Outcome == history.Refused && (write.IsRevocation || attempt.Code != history.CodeGrantConflict)
		if isFinal || (attempt.Outcome == history.Unavailable && !c.mayLackMajority(attempt.Server, widenAttempt(shard, attempt))) {
			c.addViolation(WriteAvailability, "%s refused write %016x with code %q at %v, without a fault that explains it",
				attempt.Server, computeFingerprint(write.ID), attempt.Code, attempt.Received.Sub(c.run.Phase.Start))
		}
	}
}

// mayLackMajority reports whether a replica was faulty or in an outage during
// the interval, or had been within the recovery bound before it.
func (c *checker) mayLackMajority(ledgerName string, during history.Interval) bool {
	var impairments history.Intervals
	for _, outage := range c.outages {
		impairments = append(impairments, outage.Interval)
	}
	for _, fault := range c.run.Faults {
		if slices.Contains(fault.Ledgers, ledgerName) {
			impairments = append(impairments, history.Interval{Start: fault.Start, End: fault.End})
		}
	}
	uncertainty := c.run.ClockUncertainty
	return impairments.OverlapsRange(during.Start.Add(-c.run.RecoveryBound-uncertainty), during.End.Add(uncertainty))
}

// isolation is an interval in which an aggregator certainly reached no ledger majority.
type isolation struct {
	history.Interval
	// isOutage is set if there was no majority, and unset if the aggregator was partitioned from it.
	isOutage bool
}

func (c *checker) listIsolations(aggregatorName string) []isolation {
	if isolations, ok := c.isolations[aggregatorName]; ok {
		return isolations
	}
	var isolations []isolation
	add := func(applied, end history.Time, isOutage bool) {
		uncertainty := c.run.ClockUncertainty
		isolations = append(isolations, isolation{history.Interval{Start: applied.Add(uncertainty), End: end.Add(-uncertainty)}, isOutage})
	}
	for _, outage := range c.outages {
		add(outage.Applied, outage.End, true)
	}
	for _, fault := range c.run.Faults {
		if fault.Action == history.ActionPartition && slices.Contains(fault.Aggregators, aggregatorName) {
			add(fault.Applied, fault.End, false)
		}
	}
	c.isolations[aggregatorName] = isolations
	return isolations
}

// checkAdmissions checks that no attempt of a check-in or an upload was accepted on a stale view.
func (c *checker) checkAdmissions(shard *history.Shard, operation string, request *history.Request) {
	for _, attempt := range request.Attempts {
		if attempt.Outcome != history.Accepted {
			continue
		}
		during := widenAttempt(shard, attempt)
		for _, isolated := range c.listIsolations(attempt.Server) {
			if age := during.Start.Sub(isolated.Start); age > freshnessBound && during.End < isolated.End {
				c.addViolation(Freshness, "%s accepted %s %v after it lost the ledger majority, above the freshness bound of %v",
					attempt.Server, operation, age, freshnessBound)
			}
		}
	}
}

// checkPublisherHadMajority checks that no publication both began and ended while its
// coordinator was isolated. One that was in flight when the fault began may commit.
func (c *checker) checkPublisherHadMajority(v *version) {
	stamped := c.boundLedgerTime(v.round.endTimeMs)
	began := max(min(c.boundTimeAt(v.round, 1).Start, stamped.Start), stamped.Start.Add(-freshnessBound))
	for _, isolated := range c.listIsolations(v.publisher) {
		// A leader without a majority may stamp an entry that commits after the outage.
		ended := stamped.End.Add(ledgerTimeResolution)
		if isolated.isOutage {
			ended = v.firstSeen
		}
		if isolated.Start < began && ended < isolated.End {
			c.addViolation(Freshness, "%s published %v %v after it lost the ledger majority", v.publisher, v, stamped.Start.Sub(isolated.Start))
		}
	}
}
