// Package diagnosis explains why a study publishes nothing, or less than it asks for. It performs no I/O and reads no clock.
package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// overdueMs is the delay after which a round that has not opened or ended counts as overdue.
const overdueMs = 10_000

type diagnostics []*fedfencev1.Diagnostic

func (d *diagnostics) addBlocking(code, format string, arguments ...any) {
	*d = append(*d, &fedfencev1.Diagnostic{Code: code, Message: fmt.Sprintf(format, arguments...), Blocking: true})
}

func (d *diagnostics) addWarning(code, format string, arguments ...any) {
	*d = append(*d, &fedfencev1.Diagnostic{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

// DiagnosePublicStudy returns the part of a study's progress that needs no reader's credential.
func DiagnosePublicStudy(described *fedfencev1.GetStudyResponse) *fedfencev1.GetRoundProgressResponse {
	progress := &fedfencev1.GetRoundProgressResponse{Study: described.GetStudy(), TimeMs: described.GetCluster().GetTimeMs()}
	progress.Diagnostics = DiagnoseStudy(progress, nil, 0)
	return progress
}

// DiagnoseStudy returns every condition that affects a study's progress, the blocking ones first.
// endedRound is the last round that ended, or nil. Both must hold only what the reader may see, because messages quote them.
// abortedCount is the number of consecutive aborted rounds through endedRound.
func DiagnoseStudy(progress *fedfencev1.GetRoundProgressResponse, endedRound *fedfencev1.Round, abortedCount uint64) []*fedfencev1.Diagnostic {
	var d diagnostics
	study := progress.GetStudy()
	if study.GetState() == fedfencev1.StudyState_STUDY_STATE_CLOSED {
		d.addBlocking("closed", "The study is closed.")
		return d
	}
	d.checkReview(study)
	d.checkLimits(study, progress.GetTimeMs())
	if progress.GetMandates() != nil {
		d.checkServers(progress)
		d.checkPatients(progress, endedRound)
		d.checkDevices(progress.GetDeviceCounts())
	}
	d.checkLastRound(study, progress.GetTimeMs())
	d.checkEndedRound(endedRound, abortedCount)
	var blocking, warnings diagnostics
	for _, diagnostic := range d {
		if diagnostic.GetBlocking() {
			blocking = append(blocking, diagnostic)
		} else {
			warnings = append(warnings, diagnostic)
		}
	}
	return append(blocking, warnings...)
}

func (d *diagnostics) checkReview(study *fedfencev1.Study) {
	switch study.GetReviewState() {
	case fedfencev1.ReviewState_REVIEW_STATE_PENDING:
		d.addBlocking("review_pending", "The study awaits a reviewer's approval. Patients do not see it yet.")
	case fedfencev1.ReviewState_REVIEW_STATE_REJECTED:
		d.addBlocking("review_rejected", "The reviewer rejected the study. Submit it again with 'fedfence study amend'.")
	case fedfencev1.ReviewState_REVIEW_STATE_SUSPENDED:
		d.addBlocking("suspended", "The reviewer has suspended the study. Only a reviewer can reinstate it.")
	}
	if consent.IsPublic(study) && (study.GetPendingTerms() != nil || study.GetPendingConfig() != nil) {
		d.addWarning("amendment_pending", "An amendment awaits review. It has no effect until a reviewer approves it.")
	}
}

// checkLimits reports each of the conditions of which consent.CheckOpensRounds returns only the first.
func (d *diagnostics) checkLimits(study *fedfencev1.Study, timeMs int64) {
	config, terms := study.GetConfig(), study.GetTerms()
	if study.GetOwnerRevoked() {
		d.addBlocking("owner_credential", "The owner's credential is revoked. An operator can issue a new one.")
	} else if expiryMs := study.GetOwnerExpiryMs(); expiryMs != 0 && consent.IsExpired(expiryMs, timeMs) {
		d.addBlocking("owner_credential", "The owner's credential expired at %s. An operator can renew it.", formatTime(expiryMs))
	}
	isTraining := study.GetPendingQuery() == nil
	if isTraining && study.GetState() == fedfencev1.StudyState_STUDY_STATE_PAUSED {
		d.addBlocking("paused", "The study is paused. 'fedfence study resume' continues it.")
		if study.GetUsefulShare().GetPausesStudy() {
			d.addBlocking("mostly_zeros", "The exchange paused the study because most updates are zeros, which spend patients' privacy budgets on nothing. "+
				"A device uploads zeros if its training fails or is too slow, or if it has no labeled training row. Check the devices' code against the model before you resume.")
		}
	} else if timeMs < study.GetStartTimeMs() {
		d.addBlocking("start_time", "No round opens before %s.", formatTime(study.GetStartTimeMs()))
	}
	if limit := consent.GetApprovedConfig(study).GetVersionLimit(); isTraining && limit != 0 && consent.CountVersions(study) >= limit {
		d.addBlocking("version_limit", "The study has reached its version limit of %d. Amend schedule.version_limit to continue.", limit)
	}
	if isTraining && study.GetPrivacyBudgetsSpent() {
		d.addBlocking("privacy_budgets_spent", "Too few patients have privacy budget left, so no training round opens. Training resumes when "+
			"a patient joins, or signs an amendment with a higher budget. Statistics and evaluation still run, on the patients who have budget left.")
	}
	if cost := consent.ComputeMaxRoundCost(config, terms); study.GetNextConfig() == nil && !consent.CanPay(study, terms, cost) {
		formatAmount := func(amount uint64) string { return protocol.FormatMoney(amount, terms.GetScope().GetCurrency()) }
		d.addBlocking("compensation_budget",
			"The compensation budget is exhausted: %s of %s are paid, and a round costs up to %s. Amend compensation_budget to continue.",
			formatAmount(consent.GetCompensationPaid(study, terms)), formatAmount(config.GetCompensationBudget()), formatAmount(cost))
	} else if study.GetNextConfig() == nil && !consent.CanPay(study, terms, consent.ComputeRequiredFunds(study)) {
		d.addBlocking("compensation_budget", "The rest of the compensation budget is reserved for 'fedfence study evaluate'. Amend compensation_budget to train further.")
	}
}

func (d *diagnostics) checkServers(progress *fedfencev1.GetRoundProgressResponse) {
	if progress.GetLacksDiskSpace() {
		d.addBlocking("disk_reserve", "The ledger stores no model, because its remaining disk space is reserved for consent writes. An operator must add space.")
	}
	if progress.GetReadyAggregatorCount() == 0 {
		d.addBlocking("no_aggregator", "No aggregator is running or can reach the ledger. An operator can check them with 'fedfence status'.")
	} else if capacity := progress.GetCohortCapacity(); capacity != 0 {
		d.addWarning("reduced_capacity", "The aggregators are overloaded, and select about %d devices per round. The cohort size is %d.",
			capacity, progress.GetStudy().GetConfig().GetCohortSize())
	}
}

func (d *diagnostics) checkPatients(progress *fedfencev1.GetRoundProgressResponse, endedRound *fedfencev1.Round) {
	study, counts := progress.GetStudy(), progress.GetMandates()
	minimum, lacksContributors := consent.GetSufficientCount(study), consent.HasTooFewContributors(endedRound.GetAbortReason())
	if progress.GetFollowsRestore() && counts.GetTotal() > 0 && counts.GetCovering() < minimum {
		d.addBlocking("restored", "The ledger was restored from a backup, which suspended every mandate. Patients contribute again once they sign again.")
	}
	switch {
	case !consent.IsPublic(study), study.GetPrivacyBudgetsSpent() && study.GetPendingQuery() == nil:
	case study.GetConfig().GetCohortSize() < minimum && minimum > study.GetConfig().GetMinContributorCount():
		d.addBlocking("cohort_too_small", "The cohort size is %d, and with eligibility criteria a version needs up to %d contributors. Amend cohort_size.",
			study.GetConfig().GetCohortSize(), minimum)
	case study.GetCountsWithheld() && counts.GetTotal() < minimum:
		d.addBlocking("too_few_patients", "Too few patients have signed: %d, and a version needs %d eligible ones.", counts.GetTotal(), minimum)
	case study.GetCountsWithheld():
		if lacksContributors {
			d.addBlocking("too_few_devices", "Too few devices contributed to round %d. The others are offline or have no eligible records, "+
				"or their patients %s. A reviewer or operator can read the counts.", endedRound.GetNumber(), listPatientCauses(study))
		}
	case counts.GetCovering() < minimum:
		d.addBlocking("too_few_patients", "Too few patients can contribute: %d, and a version needs %d. Mandates ended: %d. Excluded: %d.",
			counts.GetCovering(), minimum, counts.GetEnded(), counts.GetExcluded())
	case lacksContributors && max(endedRound.GetCounts().GetSelected(), progress.GetCounts().GetSelected()) < minimum:
		d.addBlocking("too_few_devices", "Too few devices checked in for round %d: %d, and a version needs %d. "+
			"Patients who can contribute: %d. Their devices are offline, or have no eligible records.",
			endedRound.GetNumber(), endedRound.GetCounts().GetSelected(), minimum, counts.GetCovering())
	}
	if count := counts.GetSignatureRequired(); count > 0 {
		d.addWarning("signature_required", "Patients who contribute again only once they sign the amended terms: %d.", count)
	}
	if count := counts.GetBudgetExhausted(); count > 0 {
		d.addWarning("privacy_budget", "Patients whose privacy budget is exhausted: %d. A higher one needs an amendment that they sign.", count)
	}
}

// listPatientCauses names why mandates may not cover the study, from public values only.
func listPatientCauses(study *fedfencev1.Study) string {
	causes := []string{"have no active mandate"}
	if limits := consent.GetPrivacy(study.GetTerms()); !limits.AllowsContribution(study.GetLostCharge() + consent.CountVersions(study)*limits.Charge) {
		causes = slices.Insert(causes, 0, "have spent their privacy budgets")
	}
	if study.GetTerms().GetVersion() > 1 {
		causes = append(causes, "have not signed the amended terms")
	}
	return strings.Join(causes, " or ")
}

// checkLastRound reports only a delay that no blocking condition so far explains.
func (d *diagnostics) checkLastRound(study *fedfencev1.Study, timeMs int64) {
	round := study.GetLastRound()
	isOpen := round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN
	idleSinceMs := max(round.GetEndTimeMs(), consent.GetEarliestOpenTime(study), study.GetTerms().GetApprovalTimeMs())
	switch {
	case slices.ContainsFunc(*d, (*fedfencev1.Diagnostic).GetBlocking):
	case isOpen && timeMs > round.GetCloseTimeMs()+overdueMs:
		d.addBlocking("overdue", "Round %d closed at %s, and no aggregator has finished it.", round.GetNumber(), formatTime(round.GetCloseTimeMs()))
	case !isOpen && timeMs > idleSinceMs+overdueMs:
		d.addBlocking("overdue", "No aggregator has opened round %d yet.", round.GetNumber()+1)
	}
}

func (d *diagnostics) checkEndedRound(round *fedfencev1.Round, abortedCount uint64) {
	if round.GetState() != fedfencev1.RoundState_ROUND_STATE_ABORTED {
		return
	}
	var detail string
	if counts := round.GetCounts(); counts != nil {
		detail = fmt.Sprintf(" Devices selected: %d. Updates accepted: %d.", counts.GetSelected(), counts.GetAccepted())
	}
	if abortedCount > 1 {
		detail += fmt.Sprintf(" Rounds aborted in a row: %d. They cost no budget, and continue until you pause the study.", abortedCount)
	}
	d.addWarning("round_aborted", "Round %d was aborted: %s.%s", round.GetNumber(), round.GetAbortReason(), detail)
}
