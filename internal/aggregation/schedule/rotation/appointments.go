package rotation

import "math"

// MaxDelayMs keeps the delay of an appointment within 32 bits.
const MaxDelayMs = 7 * 24 * 60 * 60 * 1000

// CheckIn describes the check-in that ChooseAppointment answers.
type CheckIn struct {
	// Patient has the turn count that includes any selection by the open round.
	Patient
	// AlignmentPhase is a keyed hash that is equal in all of the device's studies.
	AlignmentPhase uint64
	TimeMs         int64
	// IsExcluded is set if the round has selected the patient, or if the mandate covers only later rounds.
	IsExcluded bool
	// IsRarelyAwake is set if the device's execution windows are shorter than two rounds.
	IsRarelyAwake bool
	// IsLinkLimited is set if the round's cohort is reduced, and the aggregator limits its link.
	IsLinkLimited bool
	// WorkMs is the duration of the device's last turn, or 0 if that is unknown.
	WorkMs uint32
	// SelectedCount is the aggregator's estimate of the round's selections. It is below CohortSize unless the round is full.
	SelectedCount uint32
	// SurplusCount is the aggregator's estimate of the round's Outcome.SurplusCount so far. It is positive below CohortSize if the meter limits selections.
	SurplusCount uint32
	// GrantCount is the number of the study's mandates, including those that have ended. Unlike CoveredCount, it is never secret.
	GrantCount uint32
	// HasSecretCounts is that of Limits.
	HasSecretCounts bool
}

// MaxStandbyCount bounds Appointment.StandbyCount.
const MaxStandbyCount = 7

// Appointment holds the times at which a device should connect. All are in (CheckIn.TimeMs, CheckIn.TimeMs + MaxDelayMs].
type Appointment struct {
	TimeMs int64
	// The first StandbyCount times are on standby: a full round declines the handshake, and the device returns IntervalMs later.
	StandbyCount, IntervalMs int64
}

// ChooseAppointment returns the device's next appointment. round.Plan must be a result of ComputePlan.
func ChooseAppointment(round Round, checkIn CheckIn) Appointment {
	f, latestMs := newForecast(round, checkIn), checkIn.TimeMs+MaxDelayMs
	firstIndex := f.findInvitation(f.firstRoundIndex)
	for f.computeAppointmentMs(firstIndex) <= checkIn.TimeMs {
		firstIndex = f.findInvitation(firstIndex + 1)
	}
	a, lastIndex := Appointment{TimeMs: min(f.computeAppointmentMs(firstIndex), latestMs)}, firstIndex
	// The protocol has one interval. The invitations can be spaced evenly unless the near rounds need more than the others.
	needsExactRounds := round.IsFirst || firstIndex < f.firstRankedIndex || f.getInvitedFraction(0) > 0.5
	for ; a.StandbyCount < MaxStandbyCount && f.isStandby(lastIndex); a.StandbyCount++ {
		nextIndex := f.findInvitation(lastIndex + 1)
		if needsExactRounds && (nextIndex-lastIndex)*a.StandbyCount != lastIndex-firstIndex || f.computeAppointmentMs(nextIndex) > latestMs {
			break
		}
		lastIndex = nextIndex
	}
	if a.StandbyCount > 0 {
		lastIndex = firstIndex + (lastIndex-firstIndex+a.StandbyCount/2)/a.StandbyCount*a.StandbyCount
		a.IntervalMs = (min(f.computeAppointmentMs(lastIndex), latestMs) - a.TimeMs) / a.StandbyCount
	}
	return a
}

// forecast predicts a study's rounds for one check-in. Round index 0 is that of round.
type forecast struct {
	round     Round
	checkIn   CheckIn
	alignment alignment
	lead      Turns
	// The rounds from firstRoundIndex on can select the patient. Those before firstRankedIndex invite it whatever their rank.
	firstRoundIndex, firstRankedIndex int64
}

func newForecast(round Round, checkIn CheckIn) forecast {
	f := forecast{round: round, checkIn: checkIn, alignment: newAlignment(round, checkIn.AlignmentPhase), lead: round.GetLead(checkIn.Patient)}
	if checkIn.IsExcluded || checkIn.SelectedCount >= round.CohortSize {
		f.firstRoundIndex = 1
	}
	switch {
	case round.IsOverdue:
		f.firstRankedIndex = 1 // The device keeps the round for which it came.
	case !checkIn.IsExcluded && round.isAfterArrivals(checkIn.TimeMs), isRecalled(round, checkIn), isFillingLate(round, checkIn):
		f.firstRankedIndex = 2 // Only the devices that check in now can still be invited to a next round that may be short.
	}
	return f
}

// isRecalled reports whether a shrinking study invites the device to the next round, whatever its rank.
// Each recalled device costs a connection, so after a moderate loss only a third are, and the same in all studies: see journal/decisions/shrinking-invitations.md.
func isRecalled(round Round, checkIn CheckIn) bool {
	// The high bits of a phase have no noticeable effect on its ranks.
	const maxRecalledPhase = math.MaxUint64 / 3
	return round.IsShrinking && checkIn.TimeMs >= round.OpenMs && (round.NeedsFullRecall || checkIn.AlignmentPhase <= maxRecalledPhase)
}

// isStandby reports whether a round may fill before the appointment. A device that is rarely awake comes at an unknown time.
func (f *forecast) isStandby(roundIndex int64) bool {
	// This part of a cohort arrives before the first standby device. A standby device does not retry a failed connection.
	const turnFraction = 0.7
	overbooking := f.getInvitedFraction(roundIndex) / f.round.Rate.toFloat()
	return f.round.IsContended() && !f.checkIn.IsRarelyAwake && f.computeWindowFraction(roundIndex) > turnFraction/overbooking
}

// isFillingLate reports whether the arrivals are below a line from none at the window's middle to the cohort at its end.
// Refused arrivals count too: a round that lacks capacity would otherwise invite each of them again, to every round.
func isFillingLate(round Round, checkIn CheckIn) bool {
	const coarseStepCount = 10
	arrivalCount := uint32(min(uint64(checkIn.SelectedCount)+uint64(checkIn.SurplusCount), uint64(round.CohortSize)))
	if checkIn.HasSecretCounts && arrivalCount < round.CohortSize {
		// A polling device observes the time at which the result changes, and can compute arrivalCount from it.
		arrivalCount -= arrivalCount % max(round.CohortSize/coarseStepCount, 1)
	}
	progress := float64(checkIn.TimeMs-round.OpenMs) / float64(round.GetWindowMs())
	return float64(arrivalCount) < min(2*progress-1, 1)*float64(round.CohortSize)
}

// getInvitedFraction returns the fraction of the patients whom a round invites. It does not increase with roundIndex.
func (f *forecast) getInvitedFraction(roundIndex int64) float64 {
	// A study that invites so many patients soon needs all, if budgets or mandates end, and cannot recall the others.
	const maxPartialFraction = 0.8
	fraction := f.round.InvitationRate.toFloat()
	if f.round.IsFirst {
		// The reserve for an unknown attendance halves in each round, because absent devices repeat their appointments.
		fraction = max(math.Ldexp(fraction, -int(roundIndex)), f.round.getMinOverbooking()*f.round.Rate.toFloat())
	}
	if fraction >= maxPartialFraction {
		return 1
	}
	return fraction
}

// findInvitation returns the first round index from roundIndex on that invites the device, or one beyond MaxDelayMs.
// Ranks do not depend on turn counts, so one round's standby does not deplete the next round.
func (f *forecast) findInvitation(roundIndex int64) int64 {
	endIndex := MaxDelayMs/f.round.GetPeriodMs() + 2
	switch {
	case !f.round.IsContended(), f.checkIn.IsRarelyAwake && f.round.HasShortage:
		return roundIndex
	case f.checkIn.IsRarelyAwake:
		// The device comes once it is within the limit, and earlier by the round's overbooking.
		return max(roundIndex, min(int64(math.Ceil((f.lead-maxLead).toFloat()/f.getInvitedFraction(roundIndex))), endIndex))
	}
	for roundIndex >= f.firstRankedIndex && roundIndex < endIndex {
		fraction := f.getInvitedFraction(roundIndex)
		if f.alignment.computeRank(roundIndex) < fraction {
			break
		}
		roundIndex = f.alignment.findCandidateRound(roundIndex+1, fraction)
	}
	return roundIndex
}

func (f *forecast) computeAppointmentMs(roundIndex int64) int64 {
	// The first appointment leaves time for the opening to reach the aggregators.
	const startDivisor, maxStartMs = 50, 100
	round := f.round
	startMs := min(round.DurationMs/startDivisor, maxStartMs)
	// A slow device must connect early enough to finish its turn.
	endMs := min(round.GetWindowMs(), max(round.DurationMs-2*int64(f.checkIn.WorkMs), round.DurationMs*9/20))
	if !round.IsContended() {
		endMs = min(endMs, startMs+selectionIntervalMs*int64(f.checkIn.GrantCount)) // The order decides nothing.
	}
	openMs := max(round.DueMs+roundIndex*round.GetPeriodMs(), round.OpenMs+roundIndex*round.DurationMs)
	return openMs + startMs + int64(math.Ceil(f.computeWindowFraction(roundIndex)*float64(endMs-startMs)))
}

// computeWindowFraction orders a round's appointments by the predicted lead: patients who are behind are first, and the last are standby.
func (f *forecast) computeWindowFraction(roundIndex int64) float64 {
	// A logistic distribution with medianLead, plus half of the rate, and leadScale approximates the leads of the invited patients.
	const medianLead, leadScale, standbyLead, openingFraction = -0.4, 1 / 4.5, 0.9, 0.1
	rate := f.round.Rate.toFloat()
	switch lead := f.lead.toFloat() - float64(roundIndex)*rate; {
	case f.checkIn.IsRarelyAwake && (lead <= maxLead.toFloat() || !f.round.IsContended()):
		return openingFraction * f.checkIn.getScoreFraction().toFloat()
	case !f.round.IsContended():
		return f.checkIn.getScoreFraction().toFloat()
	case f.checkIn.IsLinkLimited:
		return computeEvenWindowFraction(lead)
	case lead > standbyLead:
		return 1
	default:
		fraction := 1 / (1 + math.Exp((medianLead+rate/2-lead)/leadScale))
		if !f.round.HasLongWindow { // In a long window they must precede the devices that are rarely awake.
			// The logistic tail would give all patients who are far behind the same instant. They share behindFraction of the time in which the round fills.
			const behindFraction = 0.2
			fraction = max(fraction, behindFraction*min(rate/f.getInvitedFraction(roundIndex), 1)*(1+min(lead+1, 0)/maxOwedTurnCount))
		}
		return fraction
	}
}

// computeEvenWindowFraction spreads appointments evenly for any distribution of leads. A link's limit refuses bursts, which
// widens that distribution. An order by lead would then fill only the window's two ends, and starve the patients who are behind.
func computeEvenWindowFraction(lead float64) float64 {
	// Patients above the initial limit of AdmitsPatient come from rampFraction on, after the limit has reached them.
	const initialLimit, rampFraction = 0.5, 0.85
	if lead >= initialLimit {
		return min(rampFraction+(1-rampFraction)*(lead-initialLimit)/(maxLead.toFloat()-initialLimit), 1)
	}
	return rampFraction * (1 + math.Mod(lead-initialLimit, 1))
}
