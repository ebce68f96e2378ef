package schedule

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

var firstSeed = flag.Uint64("first-seed", 100_000, "first seed of the measurements")

// measurement holds the totals of several runs.
type measurement struct {
	runCount, shortRunCount, roundCount, shortRoundCount int
	// unfilledRoundCount rounds closed below 99% of their limit, or of all online devices if those were fewer. limitSum is the sum of all rounds' limits.
	unfilledRoundCount, limitSum               int
	selectedCount, checkInCount, declinedCount int
	// pollingLead is the greatest lead of a polling device over the honest mean.
	pollingLead float64
	// fairShareSum is the sum of each run's lowest fair share fraction.
	fairShareSum float64
}

// addRun runs c with one seed. A round is short if it violates the benchmark's cohort invariant.
func (m *measurement) addRun(c comparison, seed uint64) {
	s, limits, onlineCounts := c.scenario, []int{0}, []int{0}
	s.onOpen = func(e *exchange, round int) {
		if c.onOpen != nil {
			c.onOpen(e, round)
		}
		limits, onlineCounts = append(limits, e.getSelectionLimit()), append(onlineCounts, e.countOnlineDevices())
		for _, d := range e.devices[:e.pollerCount] {
			m.pollingLead = max(m.pollingLead, float64(d.selectedCount)-getMeanShare(e.devices[e.pollerCount:]))
		}
	}
	e, previousShortCount := runScenario(s, seed), m.shortRoundCount
	for round := c.firstRound; round <= s.roundCount; round++ {
		r, limit := e.rounds[round], limits[round]
		timelyCount := r.firstHalfCount
		if s.wakePatterns != nil {
			timelyCount = r.selectedCount
		}
		if 100*timelyCount < 99*min(limit, r.supply) {
			m.shortRoundCount++
		}
		if 100*r.selectedCount < 99*min(limit, onlineCounts[round]) {
			m.unfilledRoundCount++
		}
		m.roundCount++
		m.limitSum += limit
		m.selectedCount += r.selectedCount
		m.checkInCount += r.checkInCount
		m.declinedCount += r.declinedCount
	}
	if m.runCount++; m.shortRoundCount > previousShortCount {
		m.shortRunCount++
	}
	if s.wakePatterns != nil {
		m.fairShareSum += slices.Min(slices.Collect(maps.Values(e.getFairShareFractions())))
	}
}

func measurePolicy(c comparison, runCount uint64) (m measurement) {
	for i := range runCount {
		m.addRun(c, *firstSeed+i)
	}
	return m
}

func (m *measurement) divideBySelections(count int) float64 {
	return float64(count) / float64(m.selectedCount)
}

func (m *measurement) getFairShare() float64 { return m.fairShareSum / float64(m.runCount) }

func (m *measurement) formatTotals() string {
	text := fmt.Sprintf("%d short and %d unfilled of %d rounds, mean cohort %.3f", m.shortRoundCount, m.unfilledRoundCount, m.roundCount, 1/m.divideBySelections(m.limitSum))
	if m.pollingLead > 0 {
		return fmt.Sprintf("%s, lead %.1f", text, m.pollingLead)
	}
	text += fmt.Sprintf(", %.2f check-ins, %.2f declines", m.divideBySelections(m.checkInCount), m.divideBySelections(m.declinedCount))
	if m.fairShareSum > 0 {
		text += fmt.Sprintf(", fair share %.3f", m.getFairShare())
	}
	return text
}

func TestRotationFillsCohorts(t *testing.T) {
	for _, c := range fullCohortComparisons {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m := measurePolicy(c, 2)
			assert.Zero(t, m.shortRoundCount, m.formatTotals())
			assert.LessOrEqual(t, m.selectedCount, m.roundCount*c.cohortSize)
		})
	}
}

func TestRotationLimitsThePollingLead(t *testing.T) {
	for _, c := range pollingComparisons {
		m := measurePolicy(c, 2)
		assert.LessOrEqual(t, m.pollingLead, 3.0, c.name)
		assert.Zero(t, m.unfilledRoundCount, c.name)
	}
}

// The scheduler of release 1716145b needed 1.05 check-ins and 0.39 declines per selection.
func TestReferenceWorkloadNeedsFewConnections(t *testing.T) {
	m := measurePolicy(comparison{scenario: referenceScenario, firstRound: 1}, 1)
	assert.LessOrEqual(t, m.divideBySelections(m.checkInCount), 1.05, m.formatTotals())
	assert.LessOrEqual(t, m.divideBySelections(m.checkInCount+m.declinedCount), 1.02*1.44, m.formatTotals())
}

// A recall of every device that checks in needs about 1.65 connections per selection at each stormFraction.
func TestStormInvitesNoSecondCohort(t *testing.T) {
	for _, stormFraction := range []float64{0.035, 0.07} {
		s := scenario{patientCount: 3333, cohortSize: 1000, roundCount: 10, availability: 1, assumedLoad: 0.4, stormRound: 3, stormFraction: stormFraction}
		m := measurePolicy(comparison{scenario: s, firstRound: 3}, 2)
		assert.Zero(t, m.unfilledRoundCount, "stormFraction %v: %s", stormFraction, m.formatTotals())
		assert.LessOrEqual(t, m.divideBySelections(m.checkInCount+m.declinedCount), 1.4, "stormFraction %v: %s", stormFraction, m.formatTotals())
	}
}

func TestRotationGivesWindowedDevicesFairSharesOfFullCohorts(t *testing.T) {
	for _, s := range []scenario{phoneScenario, newWindowedScenario(100, 30, wakePattern{0.6, 1, 8})} {
		m := measurePolicy(comparison{scenario: s, firstRound: 5}, 2)
		assert.GreaterOrEqual(t, m.getFairShare(), 0.9, m.formatTotals())
		assert.GreaterOrEqual(t, float64(m.selectedCount), 0.995*float64(m.limitSum), m.formatTotals())
	}
}

func TestRotationFillsCohortsIfOnlyRarelyAwakeDevicesRemain(t *testing.T) {
	s := scenario{patientCount: 1000, cohortSize: 50, roundCount: 60, availability: 1, wakePatterns: []wakePattern{{0.1, 0.7, 0.1}}}
	s.onOpen = changeAtRound(20, func(e *exchange) { e.offlineCount = 900 })
	for index, r := range runScenario(s, 1).rounds[45:] {
		assert.GreaterOrEqual(t, r.selectedCount, 40, "round %d", 45+index)
	}
}

// measureHandshakesPerSelection runs one study for each duration, with the same devices, for the same time.
// A check-in shares the connection of another if it follows within half of testDurationMs.
func measureHandshakesPerSelection(durationsMs []int64) float64 {
	const patientCount, totalMs = 2000, 20 * testDurationMs
	timesMs, handshakeCount, selectedCount := make([][]int64, patientCount), 0, 0
	for i, durationMs := range durationsMs {
		s := scenario{patientCount: patientCount, availability: 1, durationMs: durationMs, maxLagMs: 100, maxOpenDelayMs: 200, assumedLoad: 0.4}
		s.cohortSize, s.roundCount = int(durationMs)/(75+15*i), int(totalMs/durationMs)
		// Only a seed's low byte determines the key, which the studies share.
		for patient, d := range runScenario(s, uint64(i)<<8).devices {
			timesMs[patient], selectedCount = append(timesMs[patient], d.checkInTimesMs...), selectedCount+d.selectedCount
		}
	}
	for _, deviceTimesMs := range timesMs {
		slices.Sort(deviceTimesMs)
		for i, timeMs := range deviceTimesMs {
			if i == 0 || timeMs-deviceTimesMs[i-1] > testDurationMs/2 {
				handshakeCount++
			}
		}
	}
	return float64(handshakeCount) / float64(selectedCount)
}

func TestRotationAlignsStudiesWithMixedRoundDurations(t *testing.T) {
	// The keys are the handshakes per selection of release 1716145b.
	for previousCount, durationsMs := range map[float64][]int64{0.64: {30_000, 30_000, 30_000}, 0.66: {13_000, 30_000, 47_000}} {
		assert.LessOrEqual(t, measureHandshakesPerSelection(durationsMs), 1.1*previousCount, "durationsMs %v", durationsMs)
	}
}

// With -v, this prints the table of journal/decisions/scheduler-without-bookings.md.
func TestRotationSelectsNearlyAsManyPatientsAsBookings(t *testing.T) {
	testprogram.SkipUnlessLong(t)
	// These are the mean cohorts of release 1716145b that are below 0.99.
	previousFractions := map[string]float64{
		"budget of 1": 0.179, "mobile.json": 0.948, "polling 90 of 100, outages": 0.528, "polling 20 of 70, outages": 0.574, "30% go offline": 0.978,
		"50% go offline": 0.947, "90% go offline": 0.669, "end of a capacity limit": 0.933, "windowed 30 of 100": 0.904, "windowed 50 of 600": 0.938,
	}
	for _, c := range slices.Concat(fullCohortComparisons, pollingComparisons, otherComparisons) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m := measurePolicy(c, 10)
			t.Logf("%s | %s", c.name, m.formatTotals())
			assert.GreaterOrEqual(t, float64(m.selectedCount), 0.95*cmp.Or(previousFractions[c.name], 1)*float64(m.limitSum))
		})
	}
}

// The constants of package rotation were tuned on seeds below 2,000.
func TestAtMostOnePercentOfRandomWorkloadsHaveAShortRound(t *testing.T) {
	testprogram.SkipUnlessLong(t)
	t.Parallel()
	var m, unscaled measurement
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount, 2000); seed++ {
		c := comparison{scenario: drawScenario(seed), firstRound: 1}
		if m.addRun(c, seed); c.stormFraction > 0 && c.availability < 1 {
			c.stormFraction /= c.availability
			unscaled.addRun(c, seed)
		}
	}
	t.Logf("%d of %d workloads and %d of %d unscaled storms have a short round: %s", m.shortRunCount, m.runCount, unscaled.shortRunCount, unscaled.runCount, m.formatTotals())
	assert.LessOrEqual(t, 100*(m.shortRunCount+unscaled.shortRunCount), m.runCount)
}
