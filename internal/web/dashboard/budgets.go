package dashboard

import (
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func describeCompensation(study *fedfencev1.Study) string {
	formatMoney := func(amount uint64) string {
		return protocol.FormatMoney(amount, study.GetTerms().GetScope().GetCurrency())
	}
	paid, budget := consent.GetCompensationPaid(study, study.GetTerms()), study.GetConfig().GetCompensationBudget()
	// An auditor gets both amounts, and the budget counts the higher one.
	used, verb := max(paid, study.GetCompensationReserved()[study.GetTerms().GetScope().GetCurrency()]), "paid"
	if study.GetCountsWithheld() || used > paid {
		verb = "reserved"
	}
	if budget == 0 {
		return fmt.Sprintf("Compensation: %s %s, without a budget", formatMoney(used), verb)
	}
	return fmt.Sprintf("Compensation: %s %s, %s of %s left", formatMoney(used), verb, formatMoney(budget-min(used, budget)), formatMoney(budget))
}

// describePrivacyBudget returns "" without privacy, or until the index has endedCount rounds. It
// assumes a patient in every version, because a researcher must not learn who has contributed.
func (index *queryIndex) describePrivacyBudget(study *fedfencev1.Study, endedCount uint64) string {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	limits := consent.GetPrivacy(study.GetTerms())
	if !limits.IsPrivate() || index.scannedNumber < endedCount {
		return ""
	}
	remaining := limits.Budget - min(limits.Budget, index.totalCharge+study.GetLostCharge())
	return fmt.Sprintf("Privacy budget: each contributor has at least %d of %d contributions left", remaining/limits.Charge, limits.Budget/limits.Charge)
}
