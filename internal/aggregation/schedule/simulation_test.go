package schedule

import (
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"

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
	// contributionLimit is 0 for none.
	contributionLimit int
	// From stormRound on, these fractions of all and of selected patients revoke in each round.
	stormRound                           int
	stormFraction, selectedStormFraction float64
	// The first pollerCount devices check in at every aggregator ten times a second.
	pollerCount int
	// onOpen runs before each round opens.
	onOpen func(e *exchange, round int)
}

type device struct {
	proof             Booking
	checkInMs         int64
	fallbackMs        int64
	hasEnded          bool
	selectedRound     int
	selectedCount     int
	contributionCount int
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

// exchange simulates one study on three aggregators that exchange bookings four times a second.
type exchange struct {
	scenario
	seed      uint64
	random    *rand.Rand
	key       Key
	nowMs     int64
	events    eventQueue
	plan      Plan
	devices   []device
	schedules [3]*Schedule
	// sent and received are the cursors between schedules[0] and each other schedule.
	sent, received [3]Cursor
	isDown         bool
	// rounds[0] is the time before the first round.
	rounds     []roundResult
	earlyCount int
}

func runScenario(s scenario, seed uint64) *exchange {
	e := &exchange{
		scenario: s, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), key: NewKey([32]byte{byte(seed)}), nowMs: testStartMs - 1000,
		devices: make([]device, s.patientCount), rounds: make([]roundResult, 1),
		plan: Plan{Timing{NextOpenMs: testStartMs, DurationMs: testDurationMs, PeriodMs: testDurationMs}, s.cohortSize, Unlimited, 0},
	}
	e.restartSchedules()
	for _, patient := range e.random.Perm(s.patientCount) {
		e.sendCheckIn(uint32(patient), e.schedules[0])
	}
	e.repeatEvent(250, e.syncSchedules)
	e.repeatEvent(100, e.pollAggregators)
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

// restartSchedules loses every aggregator's bookings.
func (e *exchange) restartSchedules() {
	e.sent, e.received = [3]Cursor{}, [3]Cursor{}
	for i := range e.schedules {
		e.schedules[i] = New(func(yield func(uint32, int64) bool) {
			for patient, d := range e.devices {
				if !d.hasEnded && !yield(uint32(patient), neverMs) {
					return
				}
			}
		})
		e.schedules[i].SetPlan(e.plan, e.nowMs)
	}
}

func copyChanges(from, to *Schedule, cursor *Cursor, isRelayed bool) {
	var records []byte
	records, *cursor = from.ReadChanges(*cursor, math.MaxInt)
	if err := to.MergeRecords(records, isRelayed); err != nil {
		panic(err)
	}
}

func (e *exchange) syncSchedules() {
	for i := 1; i < len(e.schedules); i++ {
		copyChanges(e.schedules[i], e.schedules[0], &e.sent[i], true)
		copyChanges(e.schedules[0], e.schedules[i], &e.received[i], false)
	}
}

func (e *exchange) openRound() {
	round := len(e.rounds)
	for patient := range e.devices {
		if d := &e.devices[patient]; round > 1 && d.selectedRound == round-1 && e.random.Float64() < 0.7 {
			if d.contributionCount++; d.contributionCount == e.contributionLimit {
				e.endMandate(uint32(patient))
			}
		}
		if round >= e.stormRound && e.random.Float64() < e.stormFraction {
			e.addEvent(e.nowMs+e.random.Int64N(testDurationMs), func() { e.endMandate(uint32(patient)) })
		}
	}
	e.rounds = append(e.rounds, roundResult{})
	e.plan.Round, e.plan.OpenMs, e.plan.NextOpenMs = uint32(round), e.nowMs, e.nowMs+testDurationMs
	if e.onOpen != nil {
		e.onOpen(e, round)
	}
	for _, s := range e.schedules {
		s.SetPlan(e.plan, e.nowMs)
	}
	e.addEvent(e.nowMs+testDurationMs/4, e.measureSupply)
	// The plan does not know of the time that publication takes.
	e.addEvent(e.plan.NextOpenMs+e.random.Int64N(200), e.openRound)
}

func (e *exchange) measureSupply() {
	drawnCount := min(int(math.Ceil(1.25*float64(e.cohortSize)/e.availability)), e.patientCount)
	for _, patient := range e.random.Perm(e.patientCount)[:drawnCount] {
		if !e.devices[patient].hasEnded && e.isOnline(uint32(patient)) {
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

func (e *exchange) isOnline(patient uint32) bool {
	return e.key.ComputeDraw(getDeviceID(^patient), e.plan.Round).Time < e.availability
}

func (e *exchange) pollAggregators() {
	for patient := range uint32(e.pollerCount) {
		for _, s := range e.schedules {
			if e.isOnline(patient) {
				e.sendCheckIn(patient, s)
			}
		}
	}
}

// planCheckIn delays every tenth device by a slow link.
func (e *exchange) planCheckIn(patient uint32, timeMs int64) {
	d, latencyMs := &e.devices[patient], int64(240)
	if patient%10 == 9 {
		latencyMs *= 10
	}
	if d.checkInMs == timeMs {
		return
	}
	d.checkInMs = timeMs
	e.addEvent(timeMs+latencyMs, func() {
		s := e.schedules[e.random.IntN(len(e.schedules))]
		switch isOffline := e.isDown || !e.isOnline(patient); {
		case d.checkInMs != timeMs || d.hasEnded:
		case d.fallbackMs > timeMs && (isOffline || !s.NeedsStandby(e.nowMs)):
			if !isOffline {
				e.rounds[e.plan.Round].declinedCount++
			}
			e.planCheckIn(patient, d.fallbackMs)
		case isOffline:
			e.planCheckIn(patient, timeMs+testDurationMs)
		default:
			e.sendCheckIn(patient, s)
		}
	})
}

func getDeviceID(patient uint32) (id protocol.ID) {
	binary.BigEndian.PutUint32(id[8:], patient)
	return id
}

func (e *exchange) sendCheckIn(patient uint32, s *Schedule) {
	d, round := &e.devices[patient], int(e.plan.Round)
	result := &e.rounds[round]
	result.checkInCount++
	draw := e.key.ComputeDraw(getDeviceID(patient), e.plan.Round)
	verdict, booking := s.CheckAppointment(patient, d.proof, draw, e.nowMs)
	isSelected := verdict == Admit && round > 0 && e.nowMs < e.plan.NextOpenMs && result.selectedCount < e.cohortSize
	if isSelected && d.selectedRound != round {
		d.selectedRound = round
		d.selectedCount++
		if result.selectedCount++; e.nowMs < e.plan.OpenMs+testDurationMs/2 {
			result.firstHalfCount++
		}
		if round >= e.stormRound && e.random.Float64() < e.selectedStormFraction {
			e.addEvent(e.nowMs+e.random.Int64N(testDurationMs/2), func() { e.endMandate(patient) })
		}
		if e.nowMs < d.checkInMs {
			e.earlyCount++
		}
	}
	if verdict == Admit || verdict == Rebook {
		booking = s.BookNext(Visit{patient, isSelected, neverMs, e.contributionLimit, draw}, e.nowMs)
	}
	// A polling device hides its proof, to use any aggregator's stale entry.
	if int(patient) >= e.pollerCount {
		d.proof = booking
	}
	d.fallbackMs = booking.TimeMs
	e.planCheckIn(patient, booking.TimeMs-int64(e.plan.NewAppointment(booking, e.nowMs, "").FallbackMs))
}
