package consent

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// HasSecretThreshold reports whether round, which may be nil, or an earlier round of its study had private terms with eligibility criteria.
func HasSecretThreshold(round *fedfencev1.Round) bool {
	return round.GetEstimatesCount() && !round.GetHasPublicThreshold()
}

// GetSufficientCount returns the public number of contributors with which the study's rounds publish.
// It exceeds the signed minimum in a study whose threshold is secret: see privacy.DrawThreshold.
func GetSufficientCount(study *fedfencev1.Study) uint32 {
	minCount := study.GetConfig().GetMinContributorCount()
	// A round under the current terms saves parsing them.
	round := study.GetLastRound()
	if HasSecretThreshold(round) || round.GetTerms().GetVersion() != study.GetTerms().GetVersion() && RevealsEligibility(study.GetTerms()) {
		return privacy.ComputeSufficientCount(minCount)
	}
	return minCount
}
