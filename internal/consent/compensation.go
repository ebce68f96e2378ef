package consent

import (
	"cmp"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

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

// ComputeRequiredFunds returns the part of the budget that must remain for the next round to open.
func ComputeRequiredFunds(study *fedfencev1.Study) uint64 {
	cost := ComputeMaxRoundCost(study.GetConfig(), study.GetTerms())
	if study.GetConfig().GetReservesQueryCost() && study.GetPendingQuery() == nil {
		return 2 * cost
	}
	return cost
}

// GetCompensationPaid returns what the study's versions have paid in the currency of terms.
func GetCompensationPaid(study *fedfencev1.Study, terms *fedfencev1.Terms) uint64 {
	return study.GetCompensationPaid()[terms.GetScope().GetCurrency()]
}

// CanPay reports whether the study's budget allows a further amount in the currency of terms.
func CanPay(study *fedfencev1.Study, terms *fedfencev1.Terms, amount uint64) bool {
	budget := study.GetConfig().GetCompensationBudget()
	used := max(GetCompensationPaid(study, terms), study.GetCompensationReserved()[terms.GetScope().GetCurrency()])
	return budget == 0 || amount <= budget-min(budget, used)
}

// ComputeReservedCompensation returns, by currency, an upper bound of what the study has paid that reveals no
// contributor count. Payments from before the first reservation are rounded up to the cost of a full round.
func ComputeReservedCompensation(study *fedfencev1.Study) map[string]uint64 {
	reserved, step := make(map[string]uint64), max(ComputeMaxRoundCost(study.GetConfig(), study.GetTerms()), 1)
	for currency, paid := range study.GetCompensationPaid() {
		reserved[currency] = cmp.Or(study.GetCompensationReserved()[currency], (paid+step-1)/step*step)
	}
	return reserved
}
