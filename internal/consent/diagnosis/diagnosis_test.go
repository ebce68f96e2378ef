package diagnosis

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestEveryConditionHasItsDiagnostic(t *testing.T) {
	type progress = fedfencev1.GetRoundProgressResponse
	for expected, change := range map[string]func(*progress){
		"":                                 func(*progress) {},
		"closed!":                          func(p *progress) { p.Study.State = fedfencev1.StudyState_STUDY_STATE_CLOSED },
		"paused!":                          func(p *progress) { p.Study.State = fedfencev1.StudyState_STUDY_STATE_PAUSED },
		"review_pending!":                  func(p *progress) { p.Study.ReviewState = fedfencev1.ReviewState_REVIEW_STATE_PENDING },
		"review_rejected!":                 func(p *progress) { p.Study.ReviewState = fedfencev1.ReviewState_REVIEW_STATE_REJECTED },
		"suspended!":                       func(p *progress) { p.Study.ReviewState = fedfencev1.ReviewState_REVIEW_STATE_SUSPENDED },
		"start_time!":                      func(p *progress) { p.Study.StartTimeMs = 2000 },
		"owner_credential!":                func(p *progress) { p.Study.OwnerExpiryMs = 1 },
		"owner_credential! version_limit!": func(p *progress) { p.Study.OwnerRevoked, p.Study.HeadVersion = true, 9 },
		"compensation_budget!":             func(p *progress) { p.Study.CompensationPaid = map[string]uint64{"USD": 1} },
		"no_aggregator! amendment_pending": func(p *progress) { p.ReadyAggregatorCount, p.Study.PendingConfig = 0, p.Study.Config },
		"privacy_budgets_spent!":           func(p *progress) { p.Study.PrivacyBudgetsSpent, p.Mandates.Covering = true, 3 },
		"disk_reserve!":                    func(p *progress) { p.LacksDiskSpace, p.TimeMs = true, 70_000 },
		"restored! too_few_patients!": func(p *progress) {
			p.FollowsRestore, p.Mandates = true, &fedfencev1.MandateCounts{Ended: 20, Total: 20}
		},
		"too_few_patients!": func(p *progress) { p.Study.CountsWithheld, p.Mandates = true, &fedfencev1.MandateCounts{Total: 19} },
		"too_few_devices! round_aborted": func(p *progress) {
			p.Study.LastRound = &fedfencev1.Round{State: fedfencev1.RoundState_ROUND_STATE_ABORTED, AbortReason: "0 contributors, below the minimum of 20"}
		},
		"cohort_too_small!":                    func(p *progress) { p.Study.LastRound.EstimatesCount, p.Study.Config.CohortSize = true, 39 },
		"reduced_capacity":                     func(p *progress) { p.CohortCapacity = 60 },
		"too_few_patients! signature_required": func(p *progress) { p.Mandates.Covering, p.Mandates.SignatureRequired = 19, 1 },
		"privacy_budget":                       func(p *progress) { p.Mandates.BudgetExhausted = 1 },
		"overdue!":                             func(p *progress) { p.TimeMs = 70_000 },
		"round_aborted":                        func(p *progress) { p.Study.LastRound.State = fedfencev1.RoundState_ROUND_STATE_ABORTED },
	} {
		p := &progress{TimeMs: 1000, ReadyAggregatorCount: 1, Mandates: &fedfencev1.MandateCounts{Covering: 20}, Study: &fedfencev1.Study{
			State: fedfencev1.StudyState_STUDY_STATE_ACTIVE, LastRound: &fedfencev1.Round{State: fedfencev1.RoundState_ROUND_STATE_OPEN},
			Config: &fedfencev1.RoundConfig{CohortSize: 100, MinContributorCount: 20, VersionLimit: 9, CompensationBudget: 505},
			Terms:  &fedfencev1.Terms{Scope: &fedfencev1.Scope{Compensation: 5, Currency: "USD"}},
		}}
		change(p)
		var codes []string
		for _, diagnostic := range DiagnoseStudy(p, p.GetStudy().GetLastRound(), 1) {
			codes = append(codes, diagnostic.GetCode()+map[bool]string{true: "!"}[diagnostic.GetBlocking()])
		}
		require.Equal(t, expected, strings.Join(codes, " "))
	}
}
