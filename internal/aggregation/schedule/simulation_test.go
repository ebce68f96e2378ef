package schedule

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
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
	// The first pollerCount devices check in at every aggregator ten times a second.
	pollerCount int
	// The first delayingCount devices check in at the end of the round's turns instead of at their appointments.
	delayingCount int
	assumedLoad   float64
	// onOpen runs before each round opens.
	onOpen func(e *exchange, round int)
}

type device struct {
	pacer client.Pacer
	proof Booking
	token Token
	// checkInMs is the time of the next check-in, and turnMs that of the device's turn.
	checkInMs, turnMs int64
	grantRound        int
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
	nextSyncMs     [3]int64
	predictor      Predictor
	round          RoundTimes
	planExpiryMs   int64
	isDown         bool
	// rounds[0] is the time before the first round.
	rounds     []roundResult
	earlyCount int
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
	e.restartSchedules()
	for _, patient := range e.random.Perm(s.patientCount) {
		e.sendCheckIn(uint32(patient), e.schedules[0])
	}
	e.repeatEvent(25, e.syncSchedules)
	e.repeatEvent(100, e.pollAggregators)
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
		if e.nowMs < e.nextSyncMs[i] && e.schedules[i].CountChanges(e.sent[i]) < max(e.cohortSize/SyncCohortDivisor, 8) {
			continue
		}
		e.nextSyncMs[i] = e.nowMs + 250
		copyChanges(e.schedules[i], e.schedules[0], &e.sent[i], true)
		copyChanges(e.schedules[0], e.schedules[i], &e.received[i], false)
	}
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
	e.addEvent(e.nowMs+e.plan.DurationMs/4, e.measureSupply)
	e.addEvent(e.round.CloseMs+e.random.Int64N(e.maxOpenDelayMs+1), e.openRound)
}

func (e *exchange) updatePlan() {
	e.plan.Timing = e.predictor.PredictTiming(e.round, testStartMs, e.plan.DurationMs, e.nowMs)
	e.planExpiryMs = e.plan.NextOpenMs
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

func (e *exchange) isOnline(patient uint32) bool {
	round := e.round.Number
	if e.nowMs >= e.round.CloseMs {
		round++
	}
	return e.key.ComputeDraw(getDeviceID(^patient), round).Admission < e.availability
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

// planCheckIn follows the device's pacer.
func (e *exchange) planCheckIn(patient uint32) {
	d, latencyMs := &e.devices[patient], e.random.Int64N(e.maxLagMs+1)
	if e.durationMs == 0 {
		if latencyMs = 240; patient%10 == 9 {
			latencyMs *= 10
		}
	}
	timeMs := d.pacer.GetCheckInTime(time.UnixMilli(e.nowMs)).UnixMilli()
	if d.checkInMs == timeMs {
		return
	}
	d.checkInMs = timeMs
	e.addEvent(timeMs+latencyMs, func() {
		if d.checkInMs == timeMs {
			e.keepAppointment(patient)
		}
	})
}

func (e *exchange) keepAppointment(patient uint32) {
	d, s := &e.devices[patient], e.schedules[e.random.IntN(len(e.schedules))]
	switch endMs := e.plan.OpenMs + e.plan.scaleDuration(windowStart+e.plan.getWindowLength()*e.plan.getTurnFraction()); {
	case int(patient) < e.delayingCount && d.turnMs <= e.nowMs && e.nowMs < endMs:
		e.addEvent(endMs, func() { e.keepAppointment(patient) })
	case e.isDown || !e.isOnline(patient) || d.hasEnded && e.regrants:
		d.pacer.MissAppointment(time.UnixMilli(e.nowMs))
		e.planCheckIn(patient)
	case d.hasEnded:
	case d.turnMs > e.nowMs && !s.NeedsStandby(d.token, false, e.nowMs):
		e.rounds[e.plan.Round].declinedCount++
		e.setAppointment(patient, Booking{TimeMs: d.turnMs})
	default:
		e.sendCheckIn(patient, s)
	}
}

func (e *exchange) setAppointment(patient uint32, booking Booking) {
	d, appointment := &e.devices[patient], e.plan.NewAppointment(booking, e.nowMs, "")
	e.key.AddToken(&appointment, 1, patient, booking)
	d.token, _ = e.key.ParseToken(appointment.StandbyToken)
	d.turnMs = booking.TimeMs
	d.pacer.SetAppointment(appointment, time.UnixMilli(e.nowMs))
	e.planCheckIn(patient)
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
	isSelected := verdict == Admit && e.coversRound(patient) && e.nowMs < e.round.CloseMs && result.selectedCount < e.cohortSize
	if isSelected && d.selectedRound != round {
		d.selectedRound = round
		d.selectedCount++
		if result.selectedCount++; e.nowMs < e.plan.OpenMs+e.plan.DurationMs/2 {
			result.firstHalfCount++
		}
		if round >= e.stormRound && e.random.Float64() < e.selectedStormFraction {
			e.addEvent(e.nowMs+e.random.Int64N(e.plan.DurationMs/2), func() { e.revokeMandate(patient) })
		}
		if e.nowMs < d.checkInMs {
			e.earlyCount++
		}
	}
	if verdict != NotDue {
		booking = s.BookNext(Visit{patient, isSelected, neverMs, e.contributionLimit, draw}, e.nowMs)
	}
	// A polling device hides its proof, to use any aggregator's stale entry.
	if int(patient) >= e.pollerCount {
		d.proof = booking
	}
	e.setAppointment(patient, booking)
}
