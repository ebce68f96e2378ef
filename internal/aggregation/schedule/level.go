package schedule

import (
	"math"
	"slices"
)

const (
	// A patient may take a turn while at most maxLead ahead of the level, and a punctual one is booked
	// before falling maxLag behind it. Nobody is then more than two turns ahead of a punctual patient.
	maxLead, maxLag = 0.5, 1.5
	// lagMargin allows for an error in the predicted level.
	lagMargin = 0.1
	// maxOwedCount bounds the turns that an absent patient can make up.
	maxOwedCount = 4
	// preferredFraction of a cohort prefers each round. Without the rest, one round's surplus would displace as many turns in every later one.
	preferredFraction = 0.99
)

// level is the max-min fair number of turns: that of the patients whose devices are awake often enough.
// It derives from the bookings alone, so aggregators agree on it, and it stands still while no round selects.
type level struct {
	// turnCount is the value at the latest round's open.
	turnCount float64
	// rate is the increase per round.
	rate float64
	// extraMargin is added to lagMargin in a small cohort, where chance displaces more turns.
	extraMargin float64
}

// getLead returns how far turnCount is ahead of the level in the middle of the latest round.
func (l level) getLead(turnCount uint32) float64 { return float64(turnCount) - l.turnCount - l.rate/2 }

// getSlotRange returns the slots in which a patient with turnCount turns should have the next one.
func (l level) getSlotRange(turnCount uint32) (earliest, latest int) {
	lead := l.getLead(turnCount)
	earliest = max(int(math.Ceil((lead-maxLead)/l.rate)), 1)
	return earliest, max(int((lead+maxLag-lagMargin-l.extraMargin)/l.rate), earliest)
}

// limitDebt returns turnCount, plus the turns that are no longer owed.
func (l level) limitDebt(turnCount uint32) uint32 {
	return uint32(max(float64(turnCount), math.Ceil(l.turnCount)-maxOwedCount))
}

// findPreferredTurn returns the slot, and the fraction of its turns, for the turn that follows one at previousMs.
func (l level) findPreferredTurn(t Timing, turnCount uint32, previousMs int64, draw Draw) (slot int, fraction float64) {
	a := alignment{draw.Phase, int64(float64(t.PeriodMs) / (preferredFraction * l.rate))}
	// A slot takes the preferred times of one period around the middle of its turns, and keeps their order.
	originMs := t.getTurnTime(0, 0.5) - t.PeriodMs/2
	earliest, latest := l.getSlotRange(turnCount)
	startMs, endMs := originMs+int64(earliest)*t.PeriodMs, originMs+int64(latest+1)*t.PeriodMs
	sinceOriginMs := a.findPreferredTime(max(startMs, min(previousMs+a.getStepMs()/2, endMs-a.getStepMs())), endMs) - originMs
	return min(int(sinceOriginMs/t.PeriodMs), latest), float64(sinceOriginMs%t.PeriodMs) / float64(t.PeriodMs)
}

// census is what a Schedule reads from all entries when a round opens.
type census struct {
	// meanTurnCount derives from the knownCount patients with a booking.
	meanTurnCount float64
	knownCount    int
	// aheadCount patients are over maxLead ahead, and farAheadCount over a whole turn.
	aheadCount, farAheadCount int
	// turnLimit is two turns above those of any punctual device, which full rounds may have displaced.
	turnLimit uint32
	// The online patients with at most sufficientTurnCount turns suffice for a cohort.
	sufficientTurnCount uint32
	// staleCount entries of the latest round had missed turns. The census has read the new bookings of includedStaleCount of them.
	staleCount, includedStaleCount int
}

// computeMeanTurnCount averages the turns of the patients who wait for the exchange, and not for their device. They have an
// appointment ahead, or else an always-on device that an outage may have kept away, and at least minAbsentCount turns.
func (s *Schedule) computeMeanTurnCount(minAbsentCount float64) float64 {
	// overdueWeight lets the other patients decide if none waits.
	const overdueWeight = 1e-9
	// A device that stays absent must not hold the level, which would stop all others.
	isOutageRecent := s.isOutageRecent()
	var sum, totalWeight float64
	for _, e := range s.entries {
		if weight := 1.0; e.isCovered && e.TimeMs != 0 {
			if e.TimeMs < s.counts.OpenMs && (!isOutageRecent || e.TimeMs > s.plan.OutageEndMs || e.Flags&flagHasWindows != 0 || float64(e.TurnCount) < minAbsentCount) {
				weight = overdueWeight
			}
			if sum, totalWeight = sum+weight*float64(e.TurnCount), totalWeight+weight; e.isSelectedIn(s.counts.Round) {
				sum -= weight
			}
		}
	}
	return max(sum, 0) / max(totalWeight, overdueWeight)
}

// maxReturnRoundCount allows for a device to repeat a missed appointment within three rounds.
const maxReturnRoundCount = 4

// isOutageRecent reports whether devices may not have returned since an outage.
func (s *Schedule) isOutageRecent() bool {
	return s.counts.OpenMs < s.plan.OutageEndMs+maxReturnRoundCount*s.counts.PeriodMs
}

func (s *Schedule) takeCensus() {
	// After an outage, only the patients with the most turns have an appointment ahead.
	minAbsentCount := s.computeMeanTurnCount(math.Inf(1)) - (maxLead + 1 + maxLag)
	s.census = census{meanTurnCount: s.computeMeanTurnCount(minAbsentCount), knownCount: s.counts.known, turnLimit: math.MaxUint32}
	s.census.sufficientTurnCount = s.findSufficientTurnCount()
	l := s.getLevel()
	for _, e := range s.entries {
		if e.isCovered && e.TimeMs >= s.counts.OpenMs && e.Flags&flagSelected == 0 && s.isPunctual(e.Booking, l) {
			s.census.turnLimit = min(s.census.turnLimit, e.TurnCount+(maxLead+maxLag))
		}
		if e.isCovered && l.getLead(e.TurnCount) > maxLead {
			s.census.aheadCount++
		}
		if e.isCovered && l.getLead(e.TurnCount) > 1 {
			s.census.farAheadCount++
		}
	}
}

// findSufficientTurnCount returns the least turn count that includes two cohorts of the patients who checked in
// during the previous round's selection. It returns math.MaxUint32 if there were fewer, or if that round was short.
func (s *Schedule) findSufficientTurnCount() uint32 {
	// minSurplusCount covers the variance of a small cohort's arrivals.
	const minSurplusCount = 10
	var turnCounts []uint32
	for _, e := range s.entries {
		if e.isCovered && e.Round+1 == s.counts.Round && e.Flags&(flagSelected|flagAttended|flagLate|flagUnscheduled) != 0 {
			turnCounts = append(turnCounts, e.TurnCount)
		}
	}
	requiredCount := s.plan.CohortSize + max(s.plan.CohortSize, minSurplusCount)
	if !s.history.wasFull || len(turnCounts) < requiredCount {
		return math.MaxUint32
	}
	slices.Sort(turnCounts)
	if s.history.attendance > lowAttendance {
		// Without the overbooking of a low attendance, a round needs the patients who are ahead if many others go offline.
		return max(turnCounts[requiredCount-1], s.findTurnCountAtRank(s.plan.CohortSize/2))
	}
	return turnCounts[requiredCount-1]
}

// findTurnCountAtRank returns the least turn count that at most rank covered patients exceed. More than rank must be covered.
func (s *Schedule) findTurnCountAtRank(rank int) uint32 {
	var turnCounts []uint32
	for _, e := range s.entries {
		if e.isCovered {
			turnCounts = append(turnCounts, e.TurnCount)
		}
	}
	slices.Sort(turnCounts)
	return turnCounts[len(turnCounts)-1-rank]
}

// isPunctual reports whether an always-on device kept its last appointment, and is not behind because of its own absence.
func (s *Schedule) isPunctual(b Booking, l level) bool {
	return b.Flags&(flagAttended|flagHasWindows) == flagAttended && l.getLead(b.TurnCount) > -maxLag-1 && s.history.attendance > highAttendance
}

// getLevel has a rate above that of a plain rotation if some patients do not take their turns.
func (s *Schedule) getLevel() level {
	l := level{turnCount: s.census.meanTurnCount}
	l.rate = min(max(s.history.levelRate, float64(s.plan.getTurnCount())/float64(max(s.counts.covered, 1))), 1)
	if s.plan.CohortSize <= minSpareCount {
		l.extraMargin = min(2*l.rate, maxLead)
	}
	return l
}

// updateLevel takes a census after a round has opened, or after lost bookings have returned.
func (s *Schedule) updateLevel(isNewRound bool) {
	const gain = 0.3
	switch previous := s.getLevel(); {
	case s.counts.known > 2*s.census.knownCount:
		s.takeCensus()
		for i := range s.entries {
			if s.census.meanTurnCount > 1 { // Otherwise the study is starting.
				s.startAtLevel(&s.entries[i])
			}
		}
	case isNewRound:
		s.takeCensus()
		s.history.levelRate = previous.rate + gain*(min(s.census.meanTurnCount-previous.turnCount, 2*previous.rate)-previous.rate)
		if s.plan.HasUncountedTurns {
			s.raiseAbsentToLevel()
		}
	}
}

// raiseAbsentToLevel presumes that the patients who do not come have their turns elsewhere. If those were owed, all others would wait for them.
func (s *Schedule) raiseAbsentToLevel() {
	for i := range s.entries {
		if e := &s.entries[i]; e.TimeMs < s.counts.OpenMs {
			e.TurnCount = max(e.TurnCount, uint32(math.Ceil(s.census.meanTurnCount)))
		}
	}
}

// detectStaleLevel counts a booking that is more than one turn above its entry, and beyond any lead.
func (s *Schedule) detectStaleLevel(e *entry, booking Booking) {
	if s.isCounted && booking.TurnCount > e.TurnCount+1 && s.getLevel().getLead(booking.TurnCount) > maxLead+maxLag {
		s.census.staleCount++
	}
}

// refreshStaleLevel repeats a census that missed turns, as after a restart with old bookings. With its level, the
// patients would wait for as many rounds as it missed. factor is the growth of staleCount that justifies reading every entry.
func (s *Schedule) refreshStaleLevel(factor int) {
	if count := s.census.staleCount; count > factor*s.census.includedStaleCount {
		knownCount := s.census.knownCount // updateLevel must still see lost bookings return.
		s.takeCensus()
		s.census.knownCount, s.census.staleCount, s.census.includedStaleCount = knownCount, count, count
	}
}

// startAtLevel gives a patient who has never checked in no claim to earlier turns.
func (s *Schedule) startAtLevel(e *entry) {
	if e.TimeMs == 0 {
		e.TurnCount = uint32(s.census.meanTurnCount)
	}
}
