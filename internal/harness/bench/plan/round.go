package plan

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// FindFloorTurn returns the time, from the study's first opening, of a patient's first turn after a round.
// As with appointments, selection rotates through the enrolled patients, a patient's turns are
// aligned across studies, and the cohort arrives in the first third of the round.
func (p *Plan) FindFloorTurn(study *Study, patient uint32, afterRound uint64) time.Duration {
	random := p.newRandom(streamFloorTurn, uint64(patient))
	// Turn k is in the round with the index floor((k + phase) * period).
	phase, period := random.Float64(), max(1, float64(study.EnrolledCount)/float64(study.CohortSize))
	index := math.Floor((math.Ceil(float64(afterRound)/period-phase) + phase) * period)
	return (workload.Seconds(index+random.Float64()/3) * study.RoundSeconds).ConvertToDuration()
}

// DrawReadPhase returns the time of a device's first periodic read of the ledger.
func (p *Plan) DrawReadPhase(patient uint32, interval time.Duration) time.Duration {
	return time.Duration(p.hashKeys(streamReadPhase, uint64(patient)) % uint64(interval))
}

// Defect is what makes an upload invalid.
type Defect uint8

// Values of Behavior.Defect.
const (
	DefectNone Defect = iota
	DefectSignature
	DefectBaseVersion
	DefectLength
	DefectNorm
)

// Duplicate says whether a request is sent again, and how long after the original.
type Duplicate struct {
	IsSent bool
	Delay  time.Duration
}

// DrawDuplicate draws the duplicate of an upload or a consent write.
func (p *Plan) DrawDuplicate(random *rand.Rand) Duplicate {
	const maxDelay = 2 * time.Second
	return Duplicate{random.Float64() < p.Workload.DeviceBehavior.DuplicateFraction, time.Duration(random.Int64N(int64(maxDelay)))}
}

// MaxWeight is the weight of every update, as private studies require.
const MaxWeight = 1

// Behavior is what a selected device does in one round.
type Behavior struct {
	DropsOut    bool
	IsStraggler bool
	// UploadDelay is measured from the opening of the round for a straggler,
	// and from the selection otherwise.
	UploadDelay time.Duration
	Defect      Defect
	Duplicate   Duplicate
}

// DrawBehavior returns the behavior of a patient's device if a round selects it.
func (p *Plan) DrawBehavior(study *Study, round uint64, patient uint32) Behavior {
	const delaySigma = 0.5
	random := p.newRandom(streamBehavior, uint64(study.Index), round, uint64(patient))
	fractions := p.Workload.DeviceBehavior
	if random.Float64() < fractions.DropoutFraction {
		return Behavior{DropsOut: true}
	}
	behavior := Behavior{IsStraggler: random.Float64() < fractions.StragglerFraction, Duplicate: p.DrawDuplicate(random)}
	roundFraction := fractions.MedianDelayFraction * math.Exp(delaySigma*random.NormFloat64())
	if behavior.IsStraggler {
		roundFraction = 0.95 + 0.3*random.Float64()
	}
	behavior.UploadDelay = (workload.Seconds(roundFraction) * study.RoundSeconds).ConvertToDuration()
	if random.Float64() < fractions.InvalidFraction {
		behavior.Defect = DefectSignature + Defect(random.IntN(int(DefectNorm)))
	}
	return behavior
}

// DeriveTrainingSeed returns the seed of a patient's training data for a study.
func (p *Plan) DeriveTrainingSeed(study *Study, patient uint32) uint64 {
	return p.hashKeys(streamTrainingData, uint64(study.Index), uint64(patient))
}

// DrawLink returns the patient's slow link, or nil if the patient has none.
func (p *Plan) DrawLink(patient uint32) *workload.Link {
	links := p.Workload.DeviceBehavior.Links
	draw := p.newRandom(streamLink, uint64(patient)).Float64()
	for i := range links {
		if draw -= links[i].Fraction; draw < 0 {
			return &links[i]
		}
	}
	return nil
}

// DrawSiteName returns the patient's site, or "" if the workload has no sites.
func (p *Plan) DrawSiteName(patient uint32) (name string) {
	draw := p.newRandom(streamSite, uint64(patient)).Float64()
	for _, site := range p.Workload.Sites {
		if name, draw = site.Name, draw-site.PatientFraction; draw < 0 {
			break
		}
	}
	return name
}
