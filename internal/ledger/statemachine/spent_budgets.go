package statemachine

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// areBudgetsSpent returns the value of Study.privacy_budgets_spent at the end of a round.
// It is false in a study that has had criteria, because only eligible patients spend their budgets.
func (r rules) areBudgetsSpent(study *fedfencev1.Study) bool {
	limits, mandates := consent.GetPrivacy(study.Terms), r.getMandates(study.Id)
	if r.ClusterVersion < QuotaClusterVersion || !limits.IsPrivate() || consent.HasSecretThreshold(study.LastRound) ||
		consent.RevealsEligibility(study.LastRound.Terms) {
		return false
	}
	round, missingCount := consent.NewFutureRound(study.Terms), study.Terms.MinContributorCount
	for index, mandate := range mandates.active.IterateActiveMandates() {
		if mandate.CoversRound(round, r.TimeMs) && limits.AllowsContribution(mandates.getSpent(index)) && mandates.deferred[index] == 0 {
			if missingCount--; missingCount == 0 {
				return false
			}
		}
	}
	return !limits.AllowsContribution(mandates.lostCharge + mandates.maxSpent)
}

// resumeTraining follows every grant, also one without budget. Otherwise the study would show whether its patient had contributed.
func (t *transaction) resumeTraining(studyID uint32) {
	if t.getStudy(studyID).PrivacyBudgetsSpent {
		t.updateStudy(studyID, func(study *fedfencev1.Study) { study.PrivacyBudgetsSpent = false })
	}
}
