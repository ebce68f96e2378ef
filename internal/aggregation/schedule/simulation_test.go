package schedule

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/protocol"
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

// exchange simulates one study on three aggregators.
type exchange struct {
	scenario
	seed         uint64
	random       *rand.Rand
	key          Key
	nowMs        int64
	events       eventQueue
	plan         Plan
	devices      []device
	schedules    [3]*Schedule
	predictor    Predictor
	round        RoundTimes
	planExpiryMs int64
	isDown       bool
	// rounds[0] is the time before the first round.
	rounds []roundResult
	// The first offlineCount devices are offline in every round.
	offlineCount int
}

func runScenario(s scenario, seed uint64) *exchange {
	if s.durationMs == 0 {
		s.maxOpenDelayMs = 200
	}
	e := &exchange{
		scenario: s, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), key: NewKey([32]byte{byte(seed)}), nowMs: testStartMs - 1000,
		devices: make([]device, s.patientCount), rounds: make([]roundResult, 1),
		plan: Plan{CohortSize: s.cohortSize, Capacity: Unlimited, AssumedLoad: s.assumedLoad},
	}
	e.plan.Timing = e.predictor.PredictTiming(e.round, testStartMs, cmp.Or(s.durationMs, testDurationMs), e.nowMs)
	e.restartSchedules(nil)
	first := NewFirstAppointments(testCluster, 1, uint32(s.cohortSize), uint32(e.plan.DurationMs), s.patientCount, testStartMs)
	if first.key, first.AssumedLoad = e.key, s.assumedLoad; s.hasFirstAppointments {
		var devices []protocol.ID
		for patient := range uint32(s.patientCount) {
			devices = append(devices, getDeviceID(patient))
		}
		for _, schedule := range e.schedules {
			first.AddBookings(schedule, devices)
		}
	}
	for _, patient := range e.random.Perm(s.patientCount) {
		e.startDevice(uint32(patient), first)
	}
	e.repeatEvent(GetSyncIntervalMs(e.plan.DurationMs), e.syncSchedules)
	e.repeatEvent(max(100, e.plan.DurationMs/50), e.pollAggregators)
	e.addEvent(testStartMs, e.openRound)
	for len(e.rounds) <= s.roundCount+1 {
		next := heap.Pop(&e.events).(event)
		if e.nowMs = next.timeMs; e.nowMs >= e.planExpiryMs {
			e.updatePlan()
		}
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

// restartSchedules leaves every aggregator with only savedRecords.
func (e *exchange) restartSchedules(savedRecords []byte) {
	for i := range e.schedules {
		e.schedules[i] = New(func(yield func(uint32, int64) bool) {
			for patient, d := range e.devices {
				if !d.hasEnded && !yield(uint32(patient), neverMs) {
					return
				}
			}
		})
		if err := e.schedules[i].MergeRecords(savedRecords, RecordSize, false); err != nil {
			panic(err)
		}
		e.schedules[i].SetPlan(e.plan, e.nowMs)
	}
}

func (e *exchange) endOutage(isRestart bool) {
	e.isDown, e.plan.OutageEndMs = false, e.nowMs
	if e.updatePlan(); isRestart {
		e.syncSchedules()
		e.restartSchedules(e.schedules[0].TakeRecords(e.schedules[0].ListPatients(), math.MaxInt))
	}
}

func pushChanges(from *Schedule, isRelayed bool, receivers ...*Schedule) {
	if patients := roaring.BitmapOf(from.TakeChanges()...); !patients.IsEmpty() {
		records := from.TakeRecords(patients, math.MaxInt)
		for _, to := range receivers {
			if err := to.MergeRecords(records, RecordSize, isRelayed); err != nil {
				panic(err)
			}
		}
	}
}

// syncSchedules has the coordinator push between the other two.
func (e *exchange) syncSchedules() {
	pushChanges(e.schedules[1], true, e.schedules[0])
	pushChanges(e.schedules[0], false, e.schedules[1:]...)
	pushChanges(e.schedules[2], true, e.schedules[0])
}

func (e *exchange) openRound() {
	round := len(e.rounds)
	for patient := range e.devices {
		if d := &e.devices[patient]; round > 1 && d.selectedRound == round-1 && (e.isDropoutFree || e.random.Float64() < 0.7) {
			if d.contributionCount++; d.contributionCount == e.contributionLimit {
				e.endMandate(uint32(patient))
			}
		}
		if round >= e.stormRound && e.random.Float64() < e.stormFraction {
			// A storm begins at the worst time, just after the last booking for the next round.
			if delayMs := e.random.Int64N(e.plan.DurationMs); round > e.stormRound || delayMs > e.plan.getLastArrivalMs() {
				e.addEvent(e.nowMs+delayMs, func() { e.revokeMandate(uint32(patient)) })
			}
		}
	}
	e.rounds = append(e.rounds, roundResult{})
	e.round = RoundTimes{uint32(round), e.nowMs, e.nowMs + e.plan.DurationMs, true}
	if e.onOpen != nil {
		e.onOpen(e, round)
	}
	e.updatePlan()
	for patient := range e.devices {
		e.countOpportunity(&e.devices[patient])
	}
	e.addEvent(e.nowMs+e.plan.DurationMs/4, e.measureSupply)
	e.addEvent(e.round.CloseMs+e.random.Int64N(e.maxOpenDelayMs+1), e.openRound)
}

func (e *exchange) updatePlan() {
	e.plan.Timing = e.predictor.PredictTiming(e.round, testStartMs, e.plan.DurationMs, e.nowMs)
	if e.planExpiryMs = e.plan.NextOpenMs; e.isDown {
		e.plan.OutageEndMs = e.nowMs
	}
	for _, s := range e.schedules {
		s.SetPlan(e.plan, e.nowMs)
	}
}

func (e *exchange) coversRound(patient uint32) bool {
	return !e.devices[patient].hasEnded && e.devices[patient].grantRound < int(e.round.Number)
}

func (e *exchange) revokeMandate(patient uint32) {
	d := &e.devices[patient]
	if e.regrants && !d.hasEnded {
		e.addEvent(e.nowMs+e.plan.DurationMs/10, func() {
			d.hasEnded, d.grantRound = false, int(e.round.Number)
			for _, s := range e.schedules {
				s.SetCoverage(patient, neverMs)
			}
		})
	}
	e.endMandate(patient)
}

func (e *exchange) measureSupply() {
	drawnCount := min(int(math.Ceil(1.25*float64(e.cohortSize)/e.availability)), e.patientCount)
	for _, patient := range e.random.Perm(e.patientCount)[:drawnCount] {
		if e.coversRound(uint32(patient)) && e.isOnline(uint32(patient)) {
			e.rounds[e.plan.Round].supply++
		}
	}
}

func (e *exchange) endMandate(patient uint32) {
	e.devices[patient].hasEnded = true
	for _, s := range e.schedules {
		s.SetCoverage(patient, 0)
	}
}

func (e *exchange) pollAggregators() {
	for patient := range uint32(e.pollerCount) {
		for _, s := range e.schedules {
			// Every fourth device polls once in a round, when standby comes.
			isWaiting := patient%4 == 3 && (e.devices[patient].proof.Round == e.plan.Round || e.nowMs < e.plan.OpenMs+e.plan.getLastArrivalMs()*3/4)
			if e.isOnline(patient) && !e.isDown && !isWaiting {
				e.sendCheckIn(patient, s)
			}
		}
	}
}
