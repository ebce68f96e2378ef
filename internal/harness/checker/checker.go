// Package checker verifies a recorded history against the exchange's invariants.
// It replays the exported ledger with its own consent rules and recomputes models
// with its own arithmetic, so it shares neither with the servers.
//
// Each section of the history is read once. Memory is about 40 bytes per ledger
// record, 64 per mandate, 40 per patient and 8 per included update. Evidence that
// is missing violates the invariant that needs it.
//
// The invariants are:
//
//  1. Every acknowledged consent write is at its acknowledged position, and positions agree with real time.
//  2. A version is pinned after every revocation acknowledged before its round closed. A version that a read did not
//     show, after a revocation was acknowledged, does not include that mandate.
//  3. The same mandate covers each included update at the open position and at the pinned position. It signs the
//     round's approved terms or wider ones, and its patient's budget allows the charge.
//  4. No manifest has an invalid update, an unselected device or a patient twice.
//  5. A model is the aggregate of exactly its manifest's updates and the round's noise, bit for bit: in 64 coordinates
//     of every version, and in all coordinates of at least one version per study.
//  6. A study's versions form one chain, on which all servers agree.
//  7. Audits match the manifests, and keep the contributions made before a revocation.
//  8. An aggregator without a ledger majority publishes nothing, and admits nothing after its freshness bound.
//  9. No replica that can reach a majority refuses a valid consent write.
//  10. A round outside recovery windows selects at most 101% of cohort_size, rounded up, and in its first half at least
//     min_cohort_fraction of min(cohort_size, supply). The minimum applies if that half ends in the timed phase.
//  11. Every study publishes a version.
//  12. No patient is in more of a study's versions than max_contributions.
//  13. An eligible update that was acknowledged before its round closed is in that round's version, unless the round has
//     none, or the faults of two aggregators, with their recovery windows, overlapped during it. This needs two aggregators.
//
// For supply, the checker draws ceil(1.25 * cohort_size / availability_fraction) patients from all who enrolled before
// the round opened, and counts those who are online and covered a quarter into the round. It does not depend on whom
// the servers invite.
//
// With wake_patterns, all selections count toward the minimum, and supply is three quarters of the covered patients
// with an opportunity. It then applies from a study's fifth round, to the rounds that close in the timed phase.
//
// Clients record a monotonic clock. If the servers' wall clocks step, a generator records the step and the checker
// converts ledger times, with the same tolerances. A round whose selection overlaps the step, or the 2 s after it is
// noticed, has no minimum. A step in the seconds before time 0 ends the run with an error.
//
// Fair shares count the patients who keep one mandate in a study for the whole run, and the rounds that close in the
// timed phase. A patient has an opportunity in a round if their device is awake at some time in its first three
// quarters. Their fair share is min(opportunities, L), where L makes the study's shares add up to those patients'
// selections. If no L does, shares equal opportunities. A class without a share is skipped.
package checker

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// Bounds that the exchange promises. They are restated here, not imported, so
// that a change to the servers' constants cannot relax the check.
const (
	// expiryMarginMs is how early a mandate counts as expired.
	expiryMarginMs = 250
	// freshnessBound is for how long an aggregator may admit without a ledger majority.
	freshnessBound = 2 * time.Second
	// ledgerTimeResolution is the most by which truncation makes ledger time early.
	ledgerTimeResolution = time.Millisecond
)

type checker struct {
	formatVersion uint8
	violationLog
	run     *history.Run
	outages []history.Outage
	// uncertainties holds the clock uncertainty of each shard.
	uncertainties []time.Duration
	ledger        *ledger
	noise         noiseMeter

	// unacknowledgedWrites holds the fingerprints of writes with an unknown outcome, and when each was sent.
	unacknowledgedWrites map[uint64]sendTime
	audits               []auditObservation
	// isolations caches listIsolations by aggregator name.
	isolations map[string][]isolation
}

// CheckHistory returns the violations in h, and the facts about its rounds that a
// report needs. An error means that h is unreadable or is not a finished run.
func CheckHistory(h *history.History) (*Result, error) {
	run, err := h.ReadRun()
	if err != nil {
		return nil, err
	}
	c := &checker{
		formatVersion: h.GetFormatVersion(), run: run, outages: run.ListOutages(), uncertainties: make([]time.Duration, run.ShardCount),
		unacknowledgedWrites: make(map[uint64]sendTime), isolations: make(map[string][]isolation),
	}
	c.ledger = newLedger(&c.violationLog)
	if err := h.ScanEvents(history.LedgerSection, c.observeEvent); err != nil {
		return nil, err
	}
	studies := c.declareStudies()
	c.assignNoiseSeeds()
	for _, section := range []history.Section{history.ControlSection, history.DeviceSection} {
		if err := h.ScanEvents(section, c.observeEvent); err != nil {
			return nil, err
		}
	}
	if !run.RecordedUpdates {
		regenerateSums(c.formatVersion, run.Seed, studies)
	}
	if err := h.ScanEvents(history.ModelSection, c.observeEvent); err != nil {
		return nil, err
	}

	c.checkNoiseScale()
	c.checkWritesWereSent()
	c.checkWriteOrder()
	unfencedCount := c.checkFences(studies)
	c.checkAuditFreshness()
	windows := run.ListRecoveryWindows()
	for _, s := range studies {
		c.checkVersionEvidence(s)
		c.checkContributionLimit(s)
		c.findSleepingMembers(s)
		for _, r := range s.rounds {
			c.checkSelection(r, windows)
		}
		for _, v := range s.listTrainedVersions() {
			c.checkContributors(v.round)
			c.checkPublisherHadMajority(v)
			c.checkUpdateDurability(v)
		}
		if len(s.versions) == 1 {
			c.addViolation(Progress, "study %d published no version", s.id)
		}
	}
	c.checkLinearizability(studies)
	return c.buildResult(studies, unfencedCount), nil
}

// declareStudies returns the studies of the run. Other studies in the ledger are
// replayed, but no client evidence is expected for them.
func (c *checker) declareStudies() []*study {
	var studies []*study
	for _, declared := range c.run.Studies {
		s := c.ledger.getStudy(declared.ID)
		if s == nil {
			c.addViolation(VersionChain, "study %d is not in the exported ledger", declared.ID)
			continue
		}
		s.isDeclared, s.maxContributions = true, declared.MaxContributions
		studies = append(studies, s)
	}
	return studies
}

func (c *checker) observeEvent(shard *history.Shard, event history.Event) {
	c.uncertainties[shard.ShardIndex] = shard.ClockUncertainty
	if operation, ok := event.(history.Operation); ok && shard.FollowsClockSteps {
		offset := -c.run.ClockSteps.SumSizes()
		operation.GetRequest().ShiftTimes(offset, offset)
	}
	switch event := event.(type) {
	case *history.LedgerRecord:
		c.ledger.applyRecord(event.Record)
	case *history.ConsentWrite:
		c.observeWrite(shard, event)
	case *history.VersionRead:
		c.observeVersionRead(shard, event)
	case *history.RoundNotice:
		c.observeRoundNotice(shard, event)
	case *history.Audit:
		c.observeAudit(shard, event)
	case *history.CheckIn:
		c.observeCheckIn(shard, event)
	case *history.Upload:
		c.observeUpload(shard, event)
	case *history.ModelRead:
		c.observeModel(event)
	}
}

// boundLedgerTime returns the interval of the run's clock in which ledger time may have been timeMs.
func (c *checker) boundLedgerTime(timeMs int64) history.Interval {
	return c.run.ClockSteps.BoundLedgerTime(history.ConvertLedgerTime(timeMs))
}

// boundTimeAt returns the interval of the run's clock in which a fraction of r may have elapsed.
func (c *checker) boundTimeAt(r *round, fraction float64) history.Interval {
	return c.run.ClockSteps.BoundLedgerTime(r.getTimeAt(fraction))
}

// widenAttempt returns an interval of the run's clock that certainly contains the attempt.
func widenAttempt(shard *history.Shard, attempt history.Attempt) history.Interval {
	return history.Interval{Start: attempt.Sent.Add(-shard.ClockUncertainty), End: attempt.Received.Add(shard.ClockUncertainty)}
}
