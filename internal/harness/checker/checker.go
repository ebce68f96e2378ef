// Package checker verifies a recorded history against the exchange's invariants.
// It replays the exported ledger with its own consent rules and recomputes models
// with its own arithmetic, so it shares neither with the servers.
//
// Each section of the history is read once. Memory is about 40 bytes per ledger
// record, 64 per mandate, 40 per patient and 8 per included update. Evidence that
// is missing violates the invariant that needs it.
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
		run: run, outages: run.ListOutages(), uncertainties: make([]time.Duration, run.ShardCount),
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
		regenerateSums(run.Seed, studies)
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
		for _, r := range s.rounds {
			c.checkSelection(r, windows)
		}
		for _, v := range s.listTrainedVersions() {
			c.checkContributors(v.round)
			c.checkPublisherHadMajority(v)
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

// widenAttempt returns an interval of ledger time that certainly contains the attempt.
func widenAttempt(shard *history.Shard, attempt history.Attempt) history.Interval {
	return history.Interval{Start: attempt.Sent.Add(-shard.ClockUncertainty), End: attempt.Received.Add(shard.ClockUncertainty)}
}
