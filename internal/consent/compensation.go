package consent

import fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"

// Compensation budgets, in minor units of the terms' currency.
const (
	// DefaultCompensationBudget is also the highest budget that an approval need not name.
	DefaultCompensationBudget = 1_000_000
	// MaxCompensationBudget keeps every total exact as a JSON number.
	MaxCompensationBudget = 1_000_000_000_000_000
)

// GetMaxContributorCount returns the most updates that a coordinator includes in a version: 101% of the cohort, rounded up.
func GetMaxContributorCount(config *fedfencev1.RoundConfig) uint64 {
	return (101*uint64(config.GetCohortSize()) + 99) / 100
}

// ComputeMaxRoundCost returns the most that one round pays.
func ComputeMaxRoundCost(config *fedfencev1.RoundConfig, terms *fedfencev1.Terms) uint64 {
	return GetMaxContributorCount(config) * terms.GetScope().GetCompensation()
}

// GetCompensationPaid returns what the study's versions have paid in the currency of terms.
func GetCompensationPaid(study *fedfencev1.Study, terms *fedfencev1.Terms) uint64 {
	return study.GetCompensationPaid()[terms.GetScope().GetCurrency()]
}

// CanPay reports whether the study's budget allows a further amount in the currency of terms.
func CanPay(study *fedfencev1.Study, terms *fedfencev1.Terms, amount uint64) bool {
	budget := study.GetConfig().GetCompensationBudget()
	return budget == 0 || amount <= budget-min(budget, GetCompensationPaid(study, terms))
}
