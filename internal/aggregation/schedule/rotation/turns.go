// Package rotation decides which patients a round admits, and when their devices should connect.
//
// A patient's score is a count of turns, which the ledger stores, plus a fixed fraction. The coordinator calls
// ComputePlan once per round. Any aggregator then calls AdmitsPatient, which reads no claim of a device, and
// ChooseAppointment, whose result is only advice. All functions are pure. docs/reference/traffic.md states the guarantees,
// and journal/decisions/scheduler-without-bookings.md what each rule gains.
package rotation

// Turns is a number of turns in fixed point, with fractionBitCount fractional bits.
type Turns int64

const fractionBitCount = 30

// OneTurn is what a selection adds to a score.
const OneTurn Turns = 1 << fractionBitCount

func (t Turns) toFloat() float64 { return float64(t) / float64(OneTurn) }

// Patient holds all that the scheduler knows of a patient in one study.
type Patient struct {
	// TurnCount is the stored count: a result of Plan.GetInitialTurnCount or Plan.AddTurn.
	TurnCount uint32
	// Index is that of the patient's first mandate, so no regrant or new device changes it.
	Index uint32
}

// getScoreFraction is uniform in [0, OneTurn) over any range of indexes.
func (p Patient) getScoreFraction() Turns {
	const goldenRatio = 0x9e3779b9
	return Turns(p.Index * goldenRatio >> (32 - fractionBitCount))
}

// GetInitialTurnCount returns the count of a patient whose first mandate is granted under p.
func (p Plan) GetInitialTurnCount() uint32 { return uint32(p.Level / OneTurn) }

// AddTurn returns the count to store for a patient with turnCount whom the published round of p selected.
func (p Plan) AddTurn(turnCount uint32) uint32 { return max(turnCount, p.MinTurnCount) + 1 }

// GetLead returns the patient's score minus the level.
func (p Plan) GetLead(patient Patient) Turns {
	return Turns(max(patient.TurnCount, p.MinTurnCount))*OneTurn + patient.getScoreFraction() - p.Level
}
