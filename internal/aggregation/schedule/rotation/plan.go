package rotation

import (
	"math"
	"math/bits"
)

// Plan holds the scheduling decisions of one round. The ledger stores it, so it has only integers and flags,
// and only the coordinator's ComputePlan rounds floating-point numbers. The zero Plan precedes a study's first round.
type Plan struct {
	// CohortSize is the number of patients to select, after capacity limits. It is positive.
	CohortSize uint32
	// CoveredCount is the number of patients whom the round could select.
	CoveredCount uint32
	// Level is the mean score of the active patients, and Rate its expected increase per round, in (0, OneTurn]. Level never decreases.
	Level, Rate Turns
	// InvitationRate is the fraction of the patients who get an appointment in a round. It may exceed OneTurn.
	InvitationRate Turns
	// MinTurnCount replaces any lower stored count, which bounds the turns owed to an absent patient. It never decreases.
	MinTurnCount uint32
	// VacancyRoundCount is the number of consecutive rounds before this one whose selections were mostly vacancy turns.
	VacancyRoundCount uint32
	// AllowanceMs is the time for the round's publication, or 0 for the longest.
	AllowanceMs uint32
	// IsFirst is set if no round has measured the attendance yet.
	IsFirst bool
	// IsShrinking is set if CoveredCount has just dropped or CohortSize has just grown, so that the appointments of earlier plans are too few.
	IsShrinking bool
	// NeedsFullRecall is set with IsShrinking if the next round must invite every device that checks in, and not only a third of them.
	NeedsFullRecall bool
	// HasShortage allows vacancy turns: selections of any patient after the window.
	HasShortage bool
	// HasLongWindow is set if devices with execution windows take part. They connect whenever they wake.
	HasLongWindow bool
}

// Outcome holds the counts of distinct patients that the coordinator collects from a round.
type Outcome struct {
	// WindowedCount of the SelectedCount patients had execution windows, and VacancyTurnCount were beyond the limit.
	SelectedCount, WindowedCount, VacancyTurnCount int
	// SurplusCount patients were within the limit and not selected, and found the round full.
	SurplusCount int
}

// Limits holds what the aggregators' capacity allows a round.
type Limits struct {
	// CohortSize counts as 1 if it is 0.
	CohortSize uint32
	// FullCohortSize is the cohort without capacity limits.
	FullCohortSize uint32
	// FirstOverbooking is the number of cohorts that a study's first round invites.
	FirstOverbooking float64
	// HasSecretCounts makes the plan coarse, because a device could compute exact counts of patients and turns from its appointments.
	HasSecretCounts bool
}

const (
	// maxOwedTurnCount is the distance from the level's integer part to MinTurnCount.
	maxOwedTurnCount = 4
	// These are the precisions of a plan with Limits.HasSecretCounts.
	coarseLevelStep, coarseBitCount = OneTurn / 4, 4
	// shrinkingFraction of the patients, if lost in every round, exhausts spareFraction within the age of an appointment.
	shrinkingFraction = 0.03
	// fullRecallFraction of the patients, if lost in one round, takes about half of spareFraction.
	fullRecallFraction = 0.09
	// spareFraction of a cohort replaces the 15% of its patients that a revocation storm may take in one round.
	spareFraction = 0.185
	// spareDeviationCount standard deviations of the arrivals are invited beyond a cohort.
	spareDeviationCount = 6
	// longWindowSpareFactor allows for devices with execution windows, whose arrivals also vary with the level.
	longWindowSpareFactor = 1.5
	// After maxVacancyRoundCount rounds in a row with over vacancyRoundFraction of vacancy turns, the level follows the selected patients.
	// Fewer also occur if outages leave only polling devices.
	maxVacancyRoundCount, vacancyRoundFraction = 5, 0.75
	// minSpareCount devices, or maxSpareCohortCount cohorts if that is less, fill a small cohort although most are late.
	minSpareCount, maxSpareCohortCount = 90, 4
)

// IsContended reports whether the round cannot select every covered patient.
func (p Plan) IsContended() bool { return p.CoveredCount > p.CohortSize }

func (p Plan) getActiveFraction() float64 {
	return min(float64(p.CohortSize)/p.Rate.toFloat()/float64(max(p.CoveredCount, 1)), 1)
}

// getSpareCount returns the surplus that protects a round from revocations and from the variance of its arrivals.
func (p Plan) getSpareCount() float64 {
	return max(spareFraction*float64(p.CohortSize), spareDeviationCount*math.Sqrt(float64(p.CohortSize)))
}

// getMinOverbooking returns the number of cohorts that should arrive within the limit.
func (p Plan) getMinOverbooking() float64 {
	cohortSize := float64(p.CohortSize)
	spareCount := p.getSpareCount()
	if p.HasLongWindow {
		spareCount *= longWindowSpareFactor
	}
	return 1 + max(spareCount/cohortSize, min(minSpareCount/cohortSize, maxSpareCohortCount))
}

// getRecallOverbooking keeps enough devices within reach, because only one that connects can be invited earlier.
// A cohort then fills soon after the end of a capacity limit, or after most devices of a long rotation go offline.
func (p Plan) getRecallOverbooking(limits Limits) float64 {
	const recalledCohortFraction, recalledPatientFraction, maxOverbooking = 0.4, 0.16, 4
	if p.CohortSize < limits.FullCohortSize {
		return recalledCohortFraction * float64(limits.FullCohortSize) / float64(p.CohortSize)
	}
	return min(recalledPatientFraction/p.Rate.toFloat(), maxOverbooking, limits.FirstOverbooking)
}

// lacksInvitedPatients reports whether a round with a long window invited every patient, and still needed vacancy turns.
// A device that is rarely awake cannot wait for those.
func (p Plan) lacksInvitedPatients(outcome Outcome) bool {
	return p.HasLongWindow && p.InvitationRate >= OneTurn && outcome.VacancyTurnCount > 0 &&
		outcome.SelectedCount-outcome.VacancyTurnCount+outcome.SurplusCount < int(p.CohortSize)
}

// ComputePlan returns the plan of the round after that of previous, whose outcome it reads.
// Its cost depends on the range of the patients' turn counts, and not on their number.
func ComputePlan(previous Plan, outcome Outcome, patients *Histogram, limits Limits) Plan {
	plan := Plan{CohortSize: max(limits.CohortSize, 1), Level: previous.Level, Rate: OneTurn, AllowanceMs: previous.AllowanceMs, IsFirst: previous.CohortSize == 0}
	if float64(outcome.VacancyTurnCount) > vacancyRoundFraction*float64(outcome.SelectedCount) {
		plan.VacancyRoundCount = previous.VacancyRoundCount + 1
	}
	if patients.coveredCount > 0 {
		threshold := patients.findActiveThreshold(int64(plan.CohortSize), previous.lacksInvitedPatients(outcome), plan.VacancyRoundCount >= maxVacancyRoundCount)
		// At least as many patients are active as came to the previous round. Otherwise, the level would follow
		// devices that fill each round before the first appointment, and the refused patients would stay inactive.
		threshold = min(threshold, patients.findScore(int64(outcome.SelectedCount+outcome.SurplusCount)))
		plan.Level, plan.Rate = patients.computeLevel(int64(plan.CohortSize), threshold, previous.Level)
	}
	if limits.HasSecretCounts {
		plan.Level, plan.Rate = max((plan.Level+coarseLevelStep/2)/coarseLevelStep*coarseLevelStep, previous.Level), plan.Rate.roundCoarsely()
	}
	plan.MinTurnCount = max(previous.MinTurnCount, uint32(max(plan.Level/OneTurn-maxOwedTurnCount, 0)))
	plan.CoveredCount = uint32(patients.coveredCount)
	overbooking := limits.FirstOverbooking
	if !plan.IsFirst {
		const minWindowedFraction = 0.05
		// A round that capacity limits also selects the devices that connect beyond its cohort.
		outcome.SurplusCount += max(outcome.SelectedCount-int(previous.CohortSize), 0)
		outcome.SelectedCount = min(outcome.SelectedCount, int(previous.CohortSize))
		plan.HasLongWindow = float64(outcome.WindowedCount) > minWindowedFraction*float64(outcome.SelectedCount)
		// The invited fraction does not follow Rate when patients become inactive, because those never came.
		overbooking = previous.measureInvitationsPerArrival(outcome) * plan.getMinOverbooking() * plan.getActiveFraction() / previous.getActiveFraction()
		plan.HasShortage = outcome.SelectedCount < int(previous.CohortSize) ||
			float64(outcome.SurplusCount-outcome.VacancyTurnCount) < previous.getSpareCount()/2
	}
	exceedsLoss := func(fraction float64) bool {
		return float64(plan.CoveredCount) < (1-fraction)*float64(previous.CoveredCount)
	}
	// A measured capacity varies from round to round. Its increase needs no recall if the last round's arrivals would fill the new cohort.
	hasEnoughArrivals := float64(outcome.SelectedCount+outcome.SurplusCount-outcome.VacancyTurnCount) >= plan.getMinOverbooking()*float64(plan.CohortSize)
	hasCohortGrown := !plan.IsFirst && float64(previous.CohortSize) < (1-spareFraction)*float64(plan.CohortSize) && !hasEnoughArrivals
	plan.IsShrinking = hasCohortGrown || exceedsLoss(shrinkingFraction)
	plan.NeedsFullRecall = hasCohortGrown || exceedsLoss(fullRecallFraction) || plan.IsShrinking && plan.HasShortage
	plan.InvitationRate = Turns(max(overbooking, plan.getMinOverbooking(), plan.getRecallOverbooking(limits)) * float64(plan.Rate))
	if limits.HasSecretCounts {
		plan.InvitationRate = plan.InvitationRate.roundCoarsely()
	}
	return plan
}

// roundCoarsely rounds a positive t up to coarseBitCount significant bits, which adds less than an eighth.
func (t Turns) roundCoarsely() Turns {
	step := Turns(1) << max(bits.Len64(uint64(t))-coarseBitCount, 0)
	return (t + step - 1) / step * step
}

// ComputeEvenPlan returns the first plan of patientCount patients without turns.
func ComputeEvenPlan(patientCount int, limits Limits) Plan {
	patients := &Histogram{buckets: []bucket{{patientCount: int64(patientCount)}}, coveredCount: int64(patientCount)}
	return ComputePlan(Plan{}, Outcome{}, patients, limits)
}

// GetExpectedOutcome returns the outcome after which the next plan invites as many patients as p.
func (p Plan) GetExpectedOutcome() Outcome {
	outcome := Outcome{SelectedCount: int(p.CohortSize)}
	if p.CohortSize > 0 {
		outcome.SurplusCount = int((p.getMinOverbooking() - 1) * float64(p.CohortSize))
	}
	if p.HasLongWindow {
		outcome.WindowedCount = outcome.SelectedCount
	}
	return outcome
}

// measureInvitationsPerArrival estimates how many invitations bring one patient within the limit to a round.
func (p Plan) measureInvitationsPerArrival(outcome Outcome) float64 {
	invitedCount := float64(p.CohortSize) * float64(min(p.InvitationRate, OneTurn)) / float64(p.Rate)
	arrivalCount := float64(max(outcome.SelectedCount-outcome.VacancyTurnCount+outcome.SurplusCount, 1))
	if expectedCount := p.getMinOverbooking() * float64(p.CohortSize); arrivalCount < expectedCount {
		// Devices learn of a higher rate only at their next check-in, so a full correction in each round would overshoot.
		arrivalCount = math.Sqrt(arrivalCount * expectedCount)
	}
	return invitedCount / arrivalCount
}
