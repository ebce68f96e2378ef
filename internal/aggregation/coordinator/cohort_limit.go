package coordinator

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

const (
	// targetArrivalFraction is the part of a limited round in which half of its updates should arrive.
	targetArrivalFraction = 0.8
	// minLimitGrowth also ends the limit of a study whose updates are late at any cohort size.
	minLimitGrowth = 1.02
	// minUnfinishedCount transfers must be unfinished to start a limit. Fewer are common in a round with few devices.
	minUnfinishedCount = 4
	// maxSmallestRoundCount consecutive rounds may fail with the smallest cohort, while other studies reduce theirs.
	maxSmallestRoundCount = 4
	// maxLimitBackoffExponent bounds the doublings of the number of failed rounds that start a limit.
	maxLimitBackoffExponent = 3
	// maxLimitAge is the number of rounds that a limit outlasts if this coordinator does not end them.
	maxLimitAge = 8
	// maxIdleDurationCount is the number of round durations that a limit outlasts without a training round.
	maxIdleDurationCount = 3
	// probeRoundInterval limited rounds after a probe, the first round without overload starts another.
	probeRoundInterval = 16
)

// roundOutcome describes the transfers of a closed round.
type roundOutcome struct {
	selectedCount, acceptedCount uint32
	// unfinishedCount devices delivered no update after a late download or an incomplete upload. Dropouts are not among them.
	unfinishedCount uint32
	// medianArrivalFraction is the part of the round in which half of the updates arrived, rounded up to a tenth.
	medianArrivalFraction float64
	isQuery               bool
}

// cohortLimit reduces the cohort of one study whose rounds fail with unfinished transfers. Transfers share a link equally,
// so beyond its capacity all are late. Devices' own slow links have the same symptom, and only a round with a smaller
// cohort distinguishes the two. A study whose rounds publish never gets a limit. See journal/bugs/saturated-link-undetected-with-large-model.md.
type cohortLimit struct {
	// size is 0 without a limit.
	size       float64
	lastRound  uint64
	updateTime time.Time
	// isProbing suspends the limit for one round. Arrival times include training, so only a full cohort shows that a fault has ended.
	isProbing bool
	// probeArrivalFraction is the medianArrivalFraction of the round before the last probe, or 0 before the first probe.
	probeArrivalFraction float64
	// probeAcceptedCount is the acceptedCount of the round before the last probe.
	probeAcceptedCount uint32
	// limitedRoundCount counts the rounds since the last probe, whatever their outcome.
	limitedRoundCount int
	// successCount counts the rounds since the last overload or probe.
	successCount int
	// failureCount counts the consecutive overloaded rounds that failed without a limit, or with the smallest one.
	failureCount int
	// backoffExponent counts the consecutive limits that did not help.
	backoffExponent int
}

// getSmallestCohortSize allows for the loss of a fifth of the selected devices.
func getSmallestCohortSize(config *fedfencev1.RoundConfig) uint32 {
	return max(config.GetMinContributorCount()*5/4, config.GetMinContributorCount()+1)
}

func (l cohortLimit) getCohortSize(config *fedfencev1.RoundConfig) uint32 {
	if l.size == 0 || l.isProbing {
		return config.GetCohortSize()
	}
	return min(max(uint32(l.size), getSmallestCohortSize(config)), config.GetCohortSize())
}

// applyOutcome returns the limit for the next round.
func (l cohortLimit) applyOutcome(config *fedfencev1.RoundConfig, outcome roundOutcome) cohortLimit {
	if outcome.isQuery {
		return l
	}
	hasFailed := outcome.acceptedCount < config.GetMinContributorCount()
	hasLostMost, isLate := 2*outcome.acceptedCount < outcome.selectedCount, outcome.medianArrivalFraction > targetArrivalFraction
	// The few updates of an overloaded probe can arrive early, before the link is full.
	isOverloaded := 5*outcome.unfinishedCount >= max(outcome.selectedCount, 1) && (hasFailed && (hasLostMost || isLate) || hasLostMost && (isLate || l.isProbing))
	selectedCount, smallestSize := float64(outcome.selectedCount), float64(getSmallestCohortSize(config))
	next := cohortLimit{size: l.size, probeArrivalFraction: l.probeArrivalFraction, probeAcceptedCount: l.probeAcceptedCount, backoffExponent: l.backoffExponent}
	if !l.isProbing {
		next.limitedRoundCount = l.limitedRoundCount + 1
	}
	switch {
	case l.size == 0 && (!isOverloaded || !hasFailed || selectedCount <= smallestSize || outcome.unfinishedCount < minUnfinishedCount):
	case l.size == 0 && l.failureCount+1 < 1<<l.backoffExponent:
		next.failureCount = l.failureCount + 1
	case l.isProbing && isOverloaded && (hasFailed || outcome.acceptedCount < l.probeAcceptedCount):
	case l.isProbing:
		next.size = 0
	case !isOverloaded:
		// Arrival times grow at most in proportion to the cohort, so this size does not overload the link.
		next.size = max(l.size, smallestSize) * max(targetArrivalFraction/outcome.medianArrivalFraction, minLimitGrowth)
		if !hasFailed && !hasLostMost {
			next.backoffExponent = 0
		}
		next.successCount = l.successCount + 1
		// The loss of the latest updates also lowers the median.
		isFaster := outcome.medianArrivalFraction < l.probeArrivalFraction && outcome.acceptedCount >= l.probeAcceptedCount
		if l.probeArrivalFraction == 0 || isFaster || next.limitedRoundCount >= probeRoundInterval {
			next.isProbing, next.probeArrivalFraction, next.probeAcceptedCount = true, outcome.medianArrivalFraction, outcome.acceptedCount
		}
	case hasFailed && selectedCount <= smallestSize:
		// If the losses do not depend on the cohort size, the same rate of success may suffice with a full cohort.
		mayFullCohortPublish := float64(outcome.acceptedCount)/selectedCount*float64(config.GetCohortSize()) >= float64(config.GetMinContributorCount())
		if next.failureCount = l.failureCount + 1; mayFullCohortPublish || next.failureCount == maxSmallestRoundCount {
			next.size, next.failureCount, next.backoffExponent = 0, 0, min(l.backoffExponent+1, maxLimitBackoffExponent)
		}
	case hasFailed && hasLostMost && l.successCount == 0:
		// After a success the capacity is close to this size, and half of it could miss the minimum.
		next.size = max(selectedCount/2, smallestSize)
	default:
		next.size = max(selectedCount*targetArrivalFraction, smallestSize)
	}
	if next.size == 0 || next.size >= float64(config.GetCohortSize()) {
		return cohortLimit{failureCount: next.failureCount, backoffExponent: next.backoffExponent}
	}
	return next
}

func (c *collection) getOutcome() roundOutcome {
	counts := c.uniteTallies().CountMandates()
	unfinished, accepted := roaring.New(), c.uniteAccepted()
	var arrivalCounts [10]uint32
	var arrivalCount uint32
	for _, p := range c.partials {
		if mandates, err := consent.ParseBitmap(p.response.GetUnfinishedTransfers()); err == nil {
			unfinished.Or(mandates)
		}
		for index, count := range p.response.GetArrivalCounts() {
			arrivalCounts[min(index, len(arrivalCounts)-1)] += count
			arrivalCount += count
		}
	}
	medianIndex := 0
	for earlierCount := arrivalCounts[0]; 2*earlierCount < arrivalCount; earlierCount += arrivalCounts[medianIndex] {
		medianIndex++
	}
	return roundOutcome{
		selectedCount: counts.GetSelected(), acceptedCount: counts.GetAccepted(), unfinishedCount: uint32(roaring.AndNot(unfinished, accepted).GetCardinality()),
		medianArrivalFraction: float64(medianIndex+1) / float64(len(arrivalCounts)), isQuery: c.study.GetLastRound().GetQuery() != nil,
	}
}

// updateCohortLimit must be called once for a round, after its end.
func (p *publication) updateCohortLimit() {
	outcome, config := p.collection.getOutcome(), getSizingConfig(p.study)
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := p.getCohortLimitLocked(p.study)
	// The quota exceeds the cohort size by 0.5%, which must not count as a larger cohort.
	outcome.selectedCount = min(outcome.selectedCount, previous.getCohortSize(config))
	next := previous.applyOutcome(config, outcome)
	if !outcome.isQuery {
		next.lastRound, next.updateTime = p.round.GetNumber(), p.config.Environment.ReadClock()
	}
	if p.cohortLimits[p.studyID] = next; next.getCohortSize(config) != previous.getCohortSize(config) {
		p.config.Logger.Info("cohort limit changed", "study_id", p.studyID, "round", next.lastRound, "cohort_size", next.getCohortSize(config),
			"selected_count", outcome.selectedCount, "accepted_count", outcome.acceptedCount, "unfinished_transfer_count", outcome.unfinishedCount)
	}
}

// removeExpiredCohortLimitLocked must be called between two rounds.
func (c *Coordinator) removeExpiredCohortLimitLocked(study *fedfencev1.Study) {
	timeout := maxIdleDurationCount * time.Duration(study.GetConfig().GetDurationMs()) * time.Millisecond
	if limit, ok := c.cohortLimits[study.GetId()]; ok && c.config.Environment.ReadClock().Sub(limit.updateTime) > timeout {
		delete(c.cohortLimits, study.GetId())
	}
}

func (c *Coordinator) getCohortLimitLocked(study *fedfencev1.Study) cohortLimit {
	if limit := c.cohortLimits[study.GetId()]; study.GetLastRound().GetNumber() <= limit.lastRound+maxLimitAge {
		return limit
	}
	return cohortLimit{}
}

// GetReducedCohortSize returns the size to which this coordinator limits the study's cohort, or 0 without a limit.
func (c *Coordinator) GetReducedCohortSize(study *fedfencev1.Study) uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := c.getCohortLimitLocked(study).getCohortSize(getSizingConfig(study))
	if study.GetCoordinator() != c.config.Name || study.GetLastRound().GetQuery() != nil || size == study.GetConfig().GetCohortSize() {
		return 0
	}
	return size
}
