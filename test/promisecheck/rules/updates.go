package rules

import (
	"cmp"
	"slices"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// Documented limits.
const (
	// remirrorTime follows an aggregator's failure, until each update has two holders again.
	remirrorTime = 2 * time.Second
	// tallyDelay bounds the age of the counts that survive an aggregator.
	tallyDelay = time.Second
	// maxHoldTime bounds a hold. A publication omits the mandates that expire during it.
	maxHoldTime = 4 * time.Second
)

type roundKey struct {
	study  uint32
	number uint64
}

// checkAcceptedUpdates checks P9 and P10: what becomes of the updates that aggregators acknowledged.
func (c *checker) checkAcceptedUpdates() {
	// accepted has the first acknowledged upload of each mandate.
	accepted := map[roundKey]map[uint32]trace.Upload{}
	for _, upload := range c.Uploads {
		key := roundKey{upload.Study, upload.Round}
		if upload.Outcome != trace.Succeeded || upload.Defect != "" || !c.hasMirror(upload) {
			continue
		}
		if accepted[key] == nil {
			accepted[key] = map[uint32]trace.Upload{}
		}
		if _, isKnown := accepted[key][upload.Mandate]; !isKnown {
			accepted[key][upload.Mandate] = upload
		}
	}
	for _, record := range c.Log {
		publish, abort := record.GetCommand().GetPublish(), record.GetCommand().GetAbortRound()
		key := roundKey{cmp.Or(publish.GetStudyId(), abort.GetStudyId()), cmp.Or(publish.GetRound(), abort.GetRound())}
		s := c.studies[key.study]
		if s == nil {
			continue
		}
		round, manifest := getElement(s.rounds, key.number-1), parseManifest(publish.GetManifest())
		var omitted []trace.Upload
		for index, upload := range accepted[key] {
			switch {
			case slices.Contains(manifest, index):
				c.report.Counts["updates/accepted-and-published"]++
			case c.keepsConsent(getElement(s.mandates, uint64(index)), round):
				omitted = append(omitted, upload)
			default:
				c.report.Counts["updates/accepted-then-fenced"]++
			}
		}
		if publish != nil {
			c.checkLostUpdates(s, round, publish, omitted)
		} else {
			c.checkAbort(round, abort, len(omitted))
		}
	}
}

// hasMirror is false for an upload that P10 does not cover during an upgrade.
func (c *checker) hasMirror(upload trace.Upload) bool {
	start, isUpgraded := c.MirrorStarts[upload.Server]
	return c.UpgradeEnd == 0 || isUpgraded && start < upload.FirstSend
}

// keepsConsent reports whether nothing permits the publication of round to omit m.
func (c *checker) keepsConsent(m *mandate, round *v1.Round) bool {
	position := round.GetEndPosition()
	return m != nil && m.coversRound(round, position, round.GetEndTimeMs()+maxHoldTime.Milliseconds()) &&
		position < m.uncoveredPosition && m.patient.getExclusion(m.Study, position) == nil
}

func (c *checker) checkLostUpdates(s *study, round *v1.Round, publish *v1.Publish, lost []trace.Upload) {
	counts := publish.GetCounts()
	// A version has at most 101% of the cohort, and no outliers.
	isFull := len(parseManifest(publish.GetManifest())) >= countMaxContributors(s.getRoundConfig(round.GetNumber()))
	lostCount := max(len(lost)-int(counts.GetOutliers()), 0)
	c.report.Counts["updates/accepted-then-lost"] += lostCount
	example := getElement(lost, 0)
	if c.HasFaultSchedule && !c.hasTwoOutages(round) {
		c.expectCondition("P10/no-update-lost", lostCount == 0 || isFull,
			"position %d lacks %d acknowledged updates, with the counts %v, such as %+v", round.GetEndPosition(), lostCount, counts, example)
	}
	if c.HasFaultSchedule && round.GetOpenTimeMs() > c.ConvertToUnixMs(c.UpgradeEnd) {
		mustCount := len(slices.DeleteFunc(lost, c.precedesOutage)) - int(counts.GetOutliers())
		c.expectCondition("P10/loss-is-counted", mustCount <= int(counts.GetLost()) || counts.GetLostShares() != nil,
			"position %d lacks %d acknowledged updates, but has the counts %v", round.GetEndPosition(), mustCount, counts)
	}
}

// checkAbort requires a fault that P9 excludes for the abort of a round with enough contributors.
func (c *checker) checkAbort(round *v1.Round, abort *v1.AbortRound, acceptedCount int) {
	hasNoMajority := slices.ContainsFunc(c.Faults, func(fault trace.Fault) bool {
		return fault.NoMajority && c.overlapsRound(round, fault.Begin, fault.End)
	})
	if !c.HasFaultSchedule || hasNoMajority || c.hasTwoOutages(round) {
		return
	}
	c.expectCondition("P9/round-is-published", acceptedCount-int(abort.GetCounts().GetOutliers()) < getMaxThreshold(round),
		"position %d aborts round %d of study %d with %d acknowledged updates: %s, %v", round.GetEndPosition(), round.GetNumber(), round.GetStudyId(), acceptedCount, abort.GetReason(), abort.GetCounts())
}

// getMaxThreshold allows for the secret threshold of a study with criteria.
func getMaxThreshold(round *v1.Round) int {
	if round.GetEstimatesCount() && !round.GetHasPublicThreshold() {
		return 2 * int(round.GetTerms().GetMinContributorCount())
	}
	return int(round.GetTerms().GetMinContributorCount())
}

func (c *checker) overlapsRound(round *v1.Round, begin, end time.Duration) bool {
	return c.ConvertToUnixMs(begin-maxClockOffset) <= round.GetEndTimeMs() && round.GetOpenTimeMs() <= c.ConvertToUnixMs(end+maxClockOffset)
}

// hasTwoOutages reports whether an aggregator failed during round before the updates of another had two holders again.
func (c *checker) hasTwoOutages(round *v1.Round) bool {
	outages := slices.DeleteFunc(slices.Clone(c.Outages), func(outage trace.Outage) bool { return !c.overlapsRound(round, outage.Begin, outage.End+remirrorTime) })
	return slices.ContainsFunc(outages, func(first trace.Outage) bool {
		return slices.ContainsFunc(outages, func(second trace.Outage) bool {
			return first.Aggregator != second.Aggregator && first.Begin <= second.Begin && second.Begin < first.End+remirrorTime
		})
	})
}

// precedesOutage reports whether upload was acknowledged so shortly before its aggregator failed that no count may have it.
func (c *checker) precedesOutage(upload trace.Upload) bool {
	return slices.ContainsFunc(c.Outages, func(outage trace.Outage) bool {
		return outage.Aggregator == upload.Server && outage.Begin-tallyDelay < upload.Reply && upload.LastSend < outage.Begin+maxClockOffset
	})
}
