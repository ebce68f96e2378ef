package consent

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// GetSufficientCount returns the public number of contributors with which the study's rounds publish.
// It exceeds the signed minimum in a study whose threshold is secret: see privacy.DrawThreshold.
func GetSufficientCount(study *fedfencev1.Study) uint32 {
	minCount := study.GetConfig().GetMinContributorCount()
	// A round under the current terms saves parsing them.
	round := study.GetLastRound()
	if round.GetEstimatesCount() || round.GetTerms().GetVersion() != study.GetTerms().GetVersion() && RevealsEligibility(study.GetTerms()) {
		return privacy.ComputeSufficientCount(minCount)
	}
	return minCount
}
