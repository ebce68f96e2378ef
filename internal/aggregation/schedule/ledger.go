package schedule

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// ConvertRoundFromProto returns the zero Round for nil, and the zero Plan for a round without a RoundPlan.
func ConvertRoundFromProto(round *fedfencev1.Round) rotation.Round {
	p, openMs := round.GetPlan(), round.GetOpenTimeMs()
	dueMs := openMs
	if p != nil {
		dueMs = min(p.GetDueTimeMs(), openMs)
	}
	return rotation.Round{DueMs: dueMs, OpenMs: openMs, DurationMs: round.GetCloseTimeMs() - openMs, Plan: rotation.Plan{
		CohortSize: p.GetCohortSize(), CoveredCount: p.GetCoveredCount(), MinTurnCount: p.GetMinTurnCount(),
		Level: rotation.Turns(p.GetLevel()), Rate: rotation.Turns(p.GetRate()), InvitationRate: rotation.Turns(p.GetInvitationRate()),
		IsFirst: p.GetIsFirst(), IsShrinking: p.GetIsShrinking(), HasShortage: p.GetHasShortage(), HasLongWindow: p.GetHasLongWindow(),
		NeedsFullRecall: p.GetNeedsFullRecall(), AllowanceMs: p.GetAllowanceMs(), VacancyRoundCount: p.GetVacancyRoundCount(),
	}}
}

// ConvertPlanToProto returns the plan of a round that is due at dueMs.
func ConvertPlanToProto(p rotation.Plan, dueMs int64) *fedfencev1.RoundPlan {
	return &fedfencev1.RoundPlan{
		DueTimeMs: dueMs, CohortSize: p.CohortSize, CoveredCount: p.CoveredCount, MinTurnCount: p.MinTurnCount,
		Level: int64(p.Level), Rate: int64(p.Rate), InvitationRate: int64(p.InvitationRate),
		IsFirst: p.IsFirst, IsShrinking: p.IsShrinking, HasShortage: p.HasShortage, HasLongWindow: p.HasLongWindow,
		NeedsFullRecall: p.NeedsFullRecall, AllowanceMs: p.AllowanceMs, VacancyRoundCount: p.VacancyRoundCount,
	}
}

// GetOutcome returns what a round has measured, or what its plan expected if it ended without a collection.
func GetOutcome(round *fedfencev1.Round) rotation.Outcome {
	a := round.GetArrivals()
	if a == nil {
		return ConvertRoundFromProto(round).GetExpectedOutcome()
	}
	return rotation.Outcome{
		SelectedCount: int(a.GetSelectedCount()), WindowedCount: int(a.GetWindowedCount()), VacancyTurnCount: int(a.GetVacancyTurnCount()), SurplusCount: int(a.GetSurplusCount()),
	}
}

// GetNextOpenTime returns the ledger time before which a coordinator does not open the study's next round.
func GetNextOpenTime(study *fedfencev1.Study) int64 {
	earliestMs := consent.GetEarliestOpenTime(study)
	return max(earliestMs, ConvertRoundFromProto(study.GetLastRound()).GetNextDueMs(earliestMs, int64(study.GetConfig().GetDurationMs())))
}
