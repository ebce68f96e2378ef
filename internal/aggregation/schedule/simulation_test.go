package schedule

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
)

const (
	testDurationMs = 30_000
	testStartMs    = 1_000_000
	neverMs        = math.MaxInt64
)

// scenario describes one study and its devices, as a workload does.
type scenario struct {
	patientCount, cohortSize, roundCount int
	// availability is the probability that a device is online for a round.
	availability float64
	// durationMs is 0 for testDurationMs, in which every tenth device has a slow link.
	durationMs int64
	// Each check-in is up to maxLagMs late, and each round opens up to maxOpenDelayMs after the last one closed.
	maxLagMs, maxOpenDelayMs int64
	// contributionLimit is 0 for none. Unless isDropoutFree is set, 70% of the selections count toward it.
	contributionLimit int
	isDropoutFree     bool
	// With regrants, a patient grants again a tenth of a round after revoking.
	regrants bool
	// From stormRound on, these fractions of all and of selected patients revoke in each round.
	stormRound                           int
	stormFraction, selectedStormFraction float64
	// The first pollerCount devices check in at every aggregator 50 times in a round.
	pollerCount int
	// With omitsProofs, no device returns the proof of its appointment.
	omitsProofs bool
	// The first delayingCount devices check in at the end of the round's turns instead of at their appointments.
	delayingCount int
	assumedLoad   float64
	// With hasFirstAppointments, always-on devices do not check in before the first round.
	hasFirstAppointments bool
	// With isColdStart, they start during the first round.
	isColdStart bool
	// wakePatterns apply to the last devices.
	wakePatterns []wakePattern
	// The last lateGrantCount patients grant their first mandates at random times, or all during round lateGrantRound if that is positive.
	lateGrantCount, lateGrantRound int
	// With hasQuotaBlocks, aggregators select from blocks of quota instead of one shared counter.
	hasQuotaBlocks  bool
	hasSecretCounts bool
	// linkCapacity, unless 0, is the number of selections that the meters allow, at an even rate during a round's window.
	linkCapacity int
	// onOpen runs before each round opens.
	onOpen func(e *exchange, round int)
}

type event struct {
	timeMs int64
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].timeMs < q[j].timeMs }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)        { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// roundResult has the terms of the benchmark's cohort invariant.
type roundResult struct{ supply, firstHalfCount, selectedCount, checkInCount, declinedCount int }

const aggregatorCount = 3

// exchange simulates one study on three aggregators.
type exchange struct {
	scenario
	seed    uint64
	random  *rand.Rand
	key     Key
	nowMs   int64
	events  eventQueue
	devices []device
	quotas  [aggregatorCount]quota
	// roundDurationMs and capacity apply to the next round that opens.
	roundDurationMs int64
	capacity        int
	// round has the number roundNumber, and is the zero Round before the first. It and patients are ledger state.
	round       rotation.Round
	roundNumber int
	patients    []rotation.Patient
	// outcome and surplus are what the coordinator collects from the latest round.
	outcome rotation.Outcome
	surplus map[uint32]bool
	isDown  bool
	link    tokenBucket
	// rounds[0] is the time before the first round.
	rounds []roundResult
	// The first offlineCount devices are offline in every round.
	offlineCount int
	// With hasOnlyPollers, all devices that do not poll are offline.
	hasOnlyPollers bool
}

func runScenario(s scenario, seed uint64) *exchange {
	if s.durationMs == 0 {
		s.maxOpenDelayMs = 200
	}
	e := &exchange{
		scenario: s, seed: seed, random: newRandom(seed, 0), key: NewKey([32]byte{byte(seed + *seedOffset)}), nowMs: testStartMs - 1000,
		devices: make([]device, s.patientCount), rounds: make([]roundResult, 1),
		roundDurationMs: cmp.Or(s.durationMs, testDurationMs), capacity: Unlimited, surplus: make(map[uint32]bool),
	}
	for index := range uint32(s.patientCount) {
		e.patients = append(e.patients, rotation.Patient{Index: index + uint32(seed+*seedOffset)<<16})
	}
	for patient := s.patientCount - s.lateGrantCount; patient < s.patientCount; patient++ {
		e.devices[patient].hasEnded = true
	}
	e.round.Plan = e.computePlan()
	for _, patient := range e.random.Perm(s.patientCount) {
		if e.devices[patient].hasEnded {
			e.planFirstGrant(uint32(patient))
		} else {
			e.startDevice(uint32(patient))
		}
	}
	e.repeatEvent(max(100, e.roundDurationMs/50), e.pollAggregators)
	e.addEvent(testStartMs, e.openRound)
	for len(e.rounds) <= s.roundCount+1 {
		next := heap.Pop(&e.events).(event)
		e.nowMs = next.timeMs
		next.run()
	}
	e.rounds = e.rounds[:s.roundCount+1]
	return e
}

func (e *exchange) addEvent(timeMs int64, run func()) { heap.Push(&e.events, event{timeMs, run}) }

func (e *exchange) repeatEvent(intervalMs int64, run func()) {
	run()
	e.addEvent(e.nowMs+intervalMs, func() { e.repeatEvent(intervalMs, run) })
}

// endOutage loses, with isRestart, the only state that is not in the ledger or in the round's saved quota.
func (e *exchange) endOutage(isRestart bool) {
	if e.isDown = false; isRestart {
		clear(e.surplus)
	}
}

func (e *exchange) scaleDuration(fraction float64) int64 {
	return int64(fraction * float64(e.roundDurationMs))
}

func (e *exchange) getCloseMs() int64 { return e.round.OpenMs + e.round.DurationMs }

// getLastArrivalMs returns the time from a round's opening to the last appointment of a large cohort.
func (e *exchange) getLastArrivalMs() int64 {
	return rotation.Round{Plan: rotation.Plan{CohortSize: math.MaxUint32}, DurationMs: e.roundDurationMs}.GetWindowMs()
}

func (e *exchange) openRound() {
	round := len(e.rounds)
	for patient := range e.devices {
		if d := &e.devices[patient]; round > 1 && d.selectedRound == round-1 && (e.isDropoutFree || e.random.Float64() < 0.7) {
			if d.contributionCount++; d.contributionCount == e.contributionLimit {
				d.hasEnded = true
			}
		}
		if round >= e.stormRound && e.random.Float64() < e.stormFraction {
			// A storm begins at the worst time, just after the last check-in before the next round.
			if delayMs := e.random.Int64N(e.roundDurationMs); round > e.stormRound || delayMs > e.getLastArrivalMs() {
				e.addEvent(e.nowMs+delayMs, func() { e.revokeMandate(uint32(patient)) })
			}
		}
	}
	e.rounds = append(e.rounds, roundResult{})
	clear(e.quotas[:])
	if e.roundNumber = round; e.onOpen != nil {
		e.onOpen(e, round)
	}
	e.planRound()
	for patient := range e.devices {
		e.countOpportunity(&e.devices[patient])
	}
	e.addEvent(e.nowMs+e.roundDurationMs/4, e.measureSupply)
	e.addEvent(max(e.getCloseMs()+e.random.Int64N(e.maxOpenDelayMs+1), e.round.DueMs+e.round.GetPeriodMs()), e.openRound)
}

func (e *exchange) coversRound(patient uint32) bool {
	return !e.devices[patient].hasEnded && e.devices[patient].grantRound < e.roundNumber
}

func (e *exchange) grantMandate(patient uint32) {
	d := &e.devices[patient]
	d.hasEnded, d.grantRound = false, e.roundNumber
}

// planFirstGrant schedules the grant of a new patient, whose always-on device then checks in.
func (e *exchange) planFirstGrant(patient uint32) {
	delayRounds := e.random.Float64() * float64(e.roundCount)
	if e.lateGrantRound > 0 {
		delayRounds = float64(e.lateGrantRound-1) + e.random.Float64()
	}
	e.addEvent(testStartMs+e.scaleDuration(delayRounds), func() {
		e.devices[patient].sleepMs, e.patients[patient].TurnCount = neverMs, e.round.GetInitialTurnCount()
		e.grantMandate(patient)
		e.sendCheckIn(patient, e.random.IntN(aggregatorCount))
	})
}

func (e *exchange) revokeMandate(patient uint32) {
	d := &e.devices[patient]
	if e.regrants && !d.hasEnded {
		e.addEvent(e.nowMs+e.roundDurationMs/10, func() { e.grantMandate(patient) })
	}
	d.hasEnded = true
}

func (e *exchange) measureSupply() {
	drawnCount := min(int(math.Ceil(1.25*float64(e.cohortSize)/e.availability)), e.patientCount)
	for _, patient := range e.random.Perm(e.patientCount)[:drawnCount] {
		if e.coversRound(uint32(patient)) && e.isOnline(uint32(patient)) {
			e.rounds[e.roundNumber].supply++
		}
	}
}

func (e *exchange) pollAggregators() {
	for patient := range uint32(e.pollerCount) {
		for aggregator := range aggregatorCount {
			// Every fourth device polls once in a round, when standby comes.
			isWaiting := patient%4 == 3 && (e.devices[patient].checkInRound == e.roundNumber || e.nowMs < e.round.OpenMs+e.getLastArrivalMs()*3/4)
			if e.isOnline(patient) && !e.isDown && !isWaiting {
				e.sendCheckIn(patient, aggregator)
			}
		}
	}
}
