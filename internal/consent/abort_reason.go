package consent

import "strings"

// Values of Round.abort_reason. Stored rounds have them, so they cannot change.
const (
	ReasonDeadlineMissed = "publication deadline missed"
	// ReasonRollback precedes a version number.
	ReasonRollback = "the owner rolled the study back to version "
	// ReasonTooFewFormat takes the number of contributors and the minimum.
	ReasonTooFewFormat = "%d" + belowMinimum + " of %d"
	// ReasonBelowThresholdFormat takes the same values in a study with a secret threshold, which it does not name.
	ReasonBelowThresholdFormat = ReasonTooFewFormat + " plus the round's secret margin"
	// ReasonTooFewContributors replaces both with Study.counts_withheld.
	ReasonTooFewContributors = "too few" + belowMinimum

	belowMinimum = " contributors, below the minimum"
)

// HasTooFewContributors reports whether an abort reason is that the round missed its minimum contributor count.
func HasTooFewContributors(abortReason string) bool {
	return strings.Contains(abortReason, belowMinimum)
}
