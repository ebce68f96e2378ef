package checker

import (
	"fmt"
	"slices"
)

// Invariant is the number of a property that holds in every run, during faults too.
type Invariant int

const (
	// WriteOrder: every acknowledged consent write is at its acknowledged
	// position, and positions agree with real time.
	WriteOrder Invariant = iota + 1
	// RevocationFence: a version is pinned after every revocation acknowledged
	// before its round closed, and omits every mandate whose revocation was
	// acknowledged before a read that did not show the version.
	RevocationFence
	// Coverage: one mandate covers an included update at the open position and at the pinned position.
	Coverage
	// ManifestValidity: no manifest has an invalid update, an unselected device or a patient twice.
	ManifestValidity
	// ExactAggregate: a model is bit for bit the aggregate of its manifest's updates.
	ExactAggregate
	// VersionChain: a study's versions form one chain, which all servers return.
	VersionChain
	// AuditAccuracy: audits match the manifests, also after a revocation.
	AuditAccuracy
	// Freshness: an aggregator without a ledger majority publishes nothing, and
	// admits nothing after its freshness bound.
	Freshness
	// WriteAvailability: a replica that can reach a majority refuses no valid consent write.
	WriteAvailability
	// CohortSelection: a round outside the recovery windows selects at least min_cohort_fraction of
	// the smaller of its cohort size and its supply: without wake patterns, in its first half. In all,
	// it selects at most 101% of its cohort size.
	CohortSelection
	// Progress: every study publishes a version.
	Progress
	// ContributionLimit: no patient is in more of a study's versions than max_contributions.
	ContributionLimit
	// UpdateDurability: an eligible update that was acknowledged before its round closed is in
	// that round's version, unless the faults of two aggregators overlapped during the round.
	UpdateDurability
)

// MaxViolationCount is the number of violations that a Result describes.
const MaxViolationCount = 100

// Violation is one counterexample to an invariant. It names mandates and
// positions, never patients or update values.
type Violation struct {
	Invariant   Invariant
	Description string
}

func (v Violation) String() string {
	return fmt.Sprintf("invariant %d: %s", v.Invariant, v.Description)
}

// MarshalText implements encoding.TextMarshaler.
func (v Violation) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// violationLog counts all violations and keeps the first ones of each
// invariant. It is not safe for concurrent use.
type violationLog struct {
	violationCount int
	byInvariant    [UpdateDurability + 1][]Violation
}

func (l *violationLog) addViolation(invariant Invariant, format string, args ...any) {
	l.violationCount++
	if len(l.byInvariant[invariant]) < MaxViolationCount {
		l.byInvariant[invariant] = append(l.byInvariant[invariant], Violation{invariant, fmt.Sprintf(format, args...)})
	}
}

// listViolations takes from each invariant in turn, so that a frequent violation cannot hide a rare one.
func (l *violationLog) listViolations() []Violation {
	violations := []Violation{}
	for rank := range MaxViolationCount {
		for _, list := range l.byInvariant {
			if rank < len(list) && len(violations) < MaxViolationCount {
				violations = append(violations, list[rank])
			}
		}
	}
	slices.SortStableFunc(violations, func(a, b Violation) int { return int(a.Invariant - b.Invariant) })
	return violations
}
