package checker

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// member is a patient who has ever granted a mandate for a study. It outlives regrants and key rotations.
type member struct {
	key history.PatientKey
	// spent is the sum of the charges of the versions that include the patient.
	spent             uint64
	contributionCount uint32
	// exclusionPosition is 0 unless the patient is excluded.
	exclusionPosition position
}

func (m *member) isExcludedAt(at position) bool {
	return m.exclusionPosition != 0 && m.exclusionPosition <= at
}

// registerMember returns the index in s.members of a patient who grants, and adds the patient at the first grant.
func (l *ledger) registerMember(s *study, signer patient, key history.PatientKey) uint32 {
	for _, e := range l.iterateEntriesBackward(signer.lastPosition) {
		if e.kind == grantEntry && e.study == s.id {
			return l.getMandate(e).memberIndex
		}
	}
	s.members = append(s.members, member{key: key})
	return uint32(len(s.members) - 1)
}

func (s *study) findExhaustedMembers() *roaring.Bitmap {
	exhausted := roaring.New()
	for index, m := range s.members {
		if s.terms.charge > 0 && m.spent+s.terms.charge > s.terms.budget {
			exhausted.AddInt(index)
		}
	}
	return exhausted
}

// checkContributionLimit takes the limit from the run's declaration, not from the terms in the ledger.
func (c *checker) checkContributionLimit(s *study) {
	// The first mandates of the members are in the order of their indexes.
	var memberIndex uint32
	for index, m := range s.mandates {
		if m.memberIndex != memberIndex {
			continue
		}
		if count := s.members[memberIndex].contributionCount; s.maxContributions > 0 && count > s.maxContributions {
			c.addViolation(ContributionLimit, "the patient of mandate %d is in %d versions of study %d, above max_contributions %d", index, count, s.id, s.maxContributions)
		}
		memberIndex++
	}
}
