package consent

import "strings"

// Values of Round.abort_reason. Stored rounds have them, so they cannot change.
const (
	ReasonDeadlineMissed = "publication deadline missed"
	// ReasonRollback precedes a version number.
	ReasonRollback = "the owner rolled the study back to version "
	// ReasonTooFewFormat takes the number of contributors and the minimum.
	ReasonTooFewFormat = "%d" + belowMinimum + " of %d"
	// ReasonTooFewContributors replaces ReasonTooFewFormat with Study.counts_withheld.
	ReasonTooFewContributors = "too few" + belowMinimum

	belowMinimum = " contributors, below the minimum"
)

// HasTooFewContributors reports whether an abort reason is that the round missed its minimum contributor count.
func HasTooFewContributors(abortReason string) bool {
	return strings.Contains(abortReason, belowMinimum)
}
