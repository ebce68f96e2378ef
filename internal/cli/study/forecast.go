package study

import (
	"fmt"
	"io"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
)

const typicalDropoutPercent = 30

// forecastEvaluation describes the margins that 'study evaluate' will have. It returns "" for a study without privacy.
func forecastEvaluation(request *fedfencev1.CreateStudyRequest) (string, error) {
	if !consent.GetPrivacy(request.GetTerms()).IsPrivate() {
		return "", nil
	}
	plan, err := studyfile.PlanEvaluation(request)
	if err != nil {
		return "", err
	}
	metrics, err := plan.PredictMetrics()
	var margins []string
	for _, metric := range metrics {
		if metric.Estimate != nil {
			margins = append(margins, fmt.Sprintf("%s ± %.2g", metric.Name, metric.Margin))
		}
	}
	subject := fmt.Sprintf("An evaluation on the records of %.0f patients", plan.EstimatePatientCount())
	if len(margins) == 0 {
		return subject + " will show only noise. It needs a larger cohort_size or holdout.", err
	}
	forecast := fmt.Sprintf("%s will have margins of about: %s.", subject, strings.Join(margins, ", "))
	if plan.Spec != nil && len(plan.Spec.Classes) == 2 {
		forecast += " For a rare outcome, 'study evaluate' pools several rounds into the AUC instead."
	}
	return forecast, err
}

// countRemainingContributions returns those of a patient who contributed to each of versionCount versions, and at least 1.
func countRemainingContributions(study *fedfencev1.Study, versionCount uint64) uint64 {
	amounts := consent.GetPrivacy(study.GetTerms())
	if !amounts.IsPrivate() || versionCount >= amounts.Budget/amounts.Charge {
		return 1
	}
	return amounts.Budget/amounts.Charge - versionCount
}

// countAffordableRounds returns how many of maxCount further full rounds both budgets allow, and at least 1.
func countAffordableRounds(study *fedfencev1.Study, maxCount uint64) int {
	count := min(maxCount, countRemainingContributions(study, study.GetHeadVersion()))
	for count > 1 && !consent.CanPay(study, study.GetTerms(), count*consent.ComputeMaxRoundCost(study.GetConfig(), study.GetTerms())) {
		count--
	}
	return int(count)
}

// printForecast says how far the budgets of a new study reach.
func printForecast(writer io.Writer, study *fedfencev1.Study, evaluationForecast string) {
	config, lines := study.GetConfig(), []string{""}
	reservedCount, reservedText := countRemainingContributions(study, config.GetVersionLimit()), "an evaluation"
	if reservedCount > 1 {
		reservedText = fmt.Sprintf("%d rounds of queries", reservedCount)
	}
	if cost := consent.ComputeMaxRoundCost(config, study.GetTerms()); cost > 0 {
		paidCount, limit := config.GetCompensationBudget()/cost, config.GetVersionLimit()
		lines = append(lines, fmt.Sprintf("The compensation budget pays %d full rounds.", paidCount))
		isInsufficient := limit > 0 && paidCount < limit+reservedCount
		if isInsufficient && paidCount > limit+1 {
			lines[1] += fmt.Sprintf(" Training leaves %d of them for queries.", paidCount-limit)
		} else if config.GetReservesQueryCost() {
			lines[1] += " Training leaves one of them for an evaluation."
		}
		if isInsufficient {
			lines[1] += fmt.Sprintf(" All %d rounds of training and queries need compensation_budget: %.0f.", limit+reservedCount, float64(limit+reservedCount)*float64(cost))
		}
	}
	if amounts := consent.GetPrivacy(study.GetTerms()); amounts.IsPrivate() {
		count := amounts.Budget / amounts.Charge
		line := fmt.Sprintf("The privacy budget allows %d full rounds for every %d patients who grant.", count, config.GetCohortSize())
		if notice := forecastVersionLimit(study.GetTerms(), config, 0); notice != "" {
			line += " " + notice
		} else if limit := config.GetVersionLimit(); limit > 0 {
			line += fmt.Sprintf(" Training stops at version %d, which leaves budget for %s.", limit, reservedText)
		} else {
			line += " Without a version_limit, training can spend what an evaluation needs."
		}
		lines = append(lines, line, evaluationForecast)
	}
	if count := consent.GetSufficientCount(study); count > config.GetMinContributorCount() {
		lines = append(lines, fmt.Sprintf("To hide who is eligible, each round needs a secret number of contributors, from %d to about %d. "+
			"At a dropout of %d%%, that needs a cohort of %d eligible patients.",
			config.GetMinContributorCount(), count, typicalDropoutPercent, (100*uint64(count)-1)/(100-typicalDropoutPercent)+1))
	}
	if len(lines) > 1 {
		fmt.Fprintln(writer, strings.Join(lines, "\n"))
	}
}

// forecastVersionLimit describes a version_limit under which training would spend the last contribution of patientCount patients, or returns "".
func forecastVersionLimit(terms *fedfencev1.Terms, config *fedfencev1.RoundConfig, patientCount uint32) string {
	limits, cohortSize := consent.GetPrivacy(terms), config.GetCohortSize()
	if !limits.IsPrivate() {
		return ""
	}
	if consent.RevealsEligibility(terms) {
		patientCount = 0 // Further signatures may add no contributor.
	}
	patientCount = max(patientCount, cohortSize)
	if maxLimit := (limits.Budget/limits.Charge - 1) * uint64(patientCount) / uint64(cohortSize); config.GetVersionLimit() > maxLimit {
		return fmt.Sprintf("Training stops at version %d, but %d patients keep privacy budget for an evaluation only up to version %d.",
			config.GetVersionLimit(), patientCount, maxLimit)
	}
	return ""
}
