package privacy

import (
	"fmt"
	"math"
	"sort"
	"strings"
)

// MaxNoiseRatio is the largest Plan.ComputeNoiseRatio at which models still
// train. journal/decisions/private-training.md has its calibration.
const MaxNoiseRatio = 1.5

// Plan holds the settings of a study that decide how much noise its versions have.
type Plan struct {
	Budget, Charge uint64
	// ParameterCount is the number of values that training can change.
	ParameterCount int
	CohortSize     uint32
}

// ComputeNoiseRatio returns the L2 norm of a round's noise, divided by the
// largest norm that the sum of a full cohort can have. Charge must be positive.
func (p Plan) ComputeNoiseRatio() float64 {
	return p.computeNoiseNorm() / float64(p.CohortSize)
}

// ComputeNoiseDeviation returns the standard deviation of the noise in each value of a sum, in clip norms. charge must be positive.
func ComputeNoiseDeviation(charge uint64) float64 { return float64(ComputeSigma(charge)) / Sensitivity }

// computeNoiseNorm is in multiples of the clip norm.
func (p Plan) computeNoiseNorm() float64 {
	return ComputeNoiseDeviation(p.Charge) * math.Sqrt(float64(p.ParameterCount))
}

// ComputeMinCohortSize returns the least CohortSize that CheckUtility accepts. Charge must be positive.
func (p Plan) ComputeMinCohortSize() uint32 {
	return uint32(math.Ceil(p.computeNoiseNorm() / MaxNoiseRatio))
}

// ComputeMinContributorCount returns the count below which a version would undo more training than it adds. It
// is at most half of the cohort, so that dropout does not stall a study. Charge must be positive.
func (p Plan) ComputeMinContributorCount() uint32 {
	// A round may have four times the noise of a full cohort, or this ratio if that is more.
	const harmlessNoiseRatio = 0.1
	count := min(p.CohortSize/4, uint32(math.Ceil(p.computeNoiseNorm()/harmlessNoiseRatio)))
	return min(max(count, p.ComputeMinCohortSize()), p.CohortSize/2)
}

func (p Plan) isUsable() bool { return p.Charge == 0 || p.CohortSize >= p.ComputeMinCohortSize() }

// CheckUtility returns an error if the noise of plan would prevent training. The
// error lists changes of the study file, each of which is sufficient.
func CheckUtility(plan Plan) error {
	if plan.isUsable() {
		return nil
	}
	return fmt.Errorf("privacy noise would be %.2f times the largest possible signal of %d parameters and a cohort of %d, and training fails above %g. Any one of these changes is enough: %s",
		plan.ComputeNoiseRatio(), plan.ParameterCount, plan.CohortSize, MaxNoiseRatio, strings.Join(plan.listSufficientChanges(), "; "))
}

func (p Plan) listSufficientChanges() []string {
	isUsableWith := func(charge uint64, parameterCount int) bool {
		return Plan{Charge: charge, ParameterCount: parameterCount, CohortSize: p.CohortSize}.isUsable()
	}
	changes := []string{fmt.Sprintf("cohort_size: %d or more", p.ComputeMinCohortSize())}
	contributionLimit := p.Budget / p.Charge
	if count := sort.Search(int(contributionLimit), func(i int) bool { return !isUsableWith(p.Budget/uint64(i+1), p.ParameterCount) }); count > 0 {
		changes = append(changes, fmt.Sprintf("terms.privacy.max_contributions: %d or fewer", count))
	}
	if epsilon := sort.Search(MaxEpsilon+1, func(epsilon int) bool {
		_, charge, err := ComputeBudget(float64(epsilon), contributionLimit)
		return err == nil && isUsableWith(charge, p.ParameterCount)
	}); epsilon <= MaxEpsilon {
		changes = append(changes, fmt.Sprintf("terms.privacy.epsilon: %d, which protects patients less", epsilon))
	}
	if count := sort.Search(p.ParameterCount, func(i int) bool { return !isUsableWith(p.Charge, i+1) }); count > 0 {
		changes = append(changes, fmt.Sprintf("a model of at most %d parameters", count))
	}
	return append(changes, "terms.privacy: none, which lets the researcher reconstruct patients' records")
}
