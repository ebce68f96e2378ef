package simulation

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// patient has a mandate, eligible records, and privacy budget for another contribution.
type patient struct {
	deviceIndex, turnCount uint32
	spentBudget            uint64
	hasRevoked             bool
}

// cohort is the outcome of a selection. deviceIndexes lacks the devices that drop out or whose patient revokes.
type cohort struct {
	deviceIndexes              []uint32
	droppedCount, revokedCount int
}

// drawCohort selects the patients with the fewest turns, as the scheduler does among devices that are always online.
func (s *Simulation) drawCohort() (c cohort) {
	cohortSize := int(s.study.GetConfig().GetCohortSize())
	if len(s.patients) > cohortSize {
		s.random.Shuffle(len(s.patients), func(i, j int) { s.patients[i], s.patients[j] = s.patients[j], s.patients[i] })
		slices.SortStableFunc(s.patients, func(a, b patient) int { return cmp.Compare(a.turnCount, b.turnCount) })
	}
	for i := range s.patients {
		p := &s.patients[i]
		if p.hasRevoked = s.random.Float64() < s.config.RevocationFraction; i >= cohortSize {
			continue
		}
		switch p.turnCount++; {
		case s.random.Float64() < s.config.DropoutFraction:
			c.droppedCount++
		case p.hasRevoked:
			c.revokedCount++
		default:
			c.deviceIndexes = append(c.deviceIndexes, p.deviceIndex)
		}
	}
	slices.Sort(c.deviceIndexes)
	return c
}

// removePatients charges the contributors, and then removes the patients who cannot contribute again.
func (s *Simulation) removePatients(contributors *roaring.Bitmap) {
	limits := s.terms.Privacy
	for i, p := range s.patients {
		if contributors.Contains(p.deviceIndex) {
			s.patients[i].spentBudget += limits.Charge
		}
	}
	s.patients = slices.DeleteFunc(s.patients, func(p patient) bool {
		return p.hasRevoked || limits.IsPrivate() && !limits.AllowsContribution(p.spentBudget)
	})
}
