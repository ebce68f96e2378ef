package consent

import (
	"cmp"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// The reasons for which a study opens no round.
var (
	ErrStudyClosed        = errors.New("study is closed")
	ErrStudyNotApproved   = errors.New("no reviewer has approved the study")
	ErrStudySuspended     = errors.New("a reviewer has suspended the study")
	ErrStudyPaused        = errors.New("study is paused")
	ErrVersionLimit       = errors.New("study has reached its version_limit")
	ErrCompensationBudget = errors.New("the rest of the study's compensation_budget cannot pay a full round")
	ErrPrivacyBudgets     = errors.New("too few patients have privacy budget left")
	ErrOwnerCredential    = errors.New("the ledger knows no valid credential of the study's owner, who can resume the study with one")
)

// IsPublic reports whether patients may see the study, which is once it has terms in effect.
func IsPublic(study *fedfencev1.Study) bool {
	state := study.GetReviewState()
	return state != fedfencev1.ReviewState_REVIEW_STATE_PENDING && state != fedfencev1.ReviewState_REVIEW_STATE_REJECTED
}

// GetApprovedConfig returns the configuration of the next round that the study opens.
func GetApprovedConfig(study *fedfencev1.Study) *fedfencev1.RoundConfig {
	return cmp.Or(study.GetNextConfig(), study.GetConfig())
}

// KeepsClipNorm reports whether an amendment from current to next keeps the adapted clip norm, and so ignores that of next.
func KeepsClipNorm(current, next *fedfencev1.RoundConfig) bool {
	return current.GetTargetClippedShare() > 0 && next.GetTargetClippedShare() > 0
}

// GetEarliestOpenTime returns the ledger time, in milliseconds, before which a coordinator opens no round.
// After a rollback or a suspension, devices keep their appointments from the aborted round's close time on, so an
// earlier round would get a fraction of its cohort. A shorter amended duration bounds that wait.
func GetEarliestOpenTime(study *fedfencev1.Study) int64 {
	round := study.GetLastRound()
	return max(study.GetStartTimeMs(), min(round.GetCloseTimeMs(), round.GetEndTimeMs()+int64(study.GetConfig().GetDurationMs())))
}

// CheckAcceptsGrants returns the reason for which the study refuses grants, or nil.
func CheckAcceptsGrants(study *fedfencev1.Study) error {
	switch {
	case study.GetState() == fedfencev1.StudyState_STUDY_STATE_CLOSED:
		return ErrStudyClosed
	case !IsPublic(study):
		return ErrStudyNotApproved
	case study.GetReviewState() == fedfencev1.ReviewState_REVIEW_STATE_SUSPENDED:
		return ErrStudySuspended
	}
	return nil
}

// CheckOpensRounds returns the reason for which the study opens no round at ledger
// time timeMs, or nil. It ignores the start time, which passes without a command.
func CheckOpensRounds(study *fedfencev1.Study, timeMs int64) error {
	if err := CheckAcceptsGrants(study); err != nil {
		return err
	}
	isTraining := study.GetPendingQuery() == nil
	switch limit, expiryMs := study.GetConfig().GetVersionLimit(), study.GetOwnerExpiryMs(); {
	case isTraining && study.GetState() != fedfencev1.StudyState_STUDY_STATE_ACTIVE:
		return ErrStudyPaused
	case isTraining && limit != 0 && CountVersions(study) >= limit:
		return ErrVersionLimit
	case study.GetOwnerRevoked(), expiryMs != 0 && IsExpired(expiryMs, timeMs):
		return ErrOwnerCredential
	case !CanPay(study, study.GetTerms(), ComputeRequiredFunds(study)):
		return ErrCompensationBudget
	case isTraining && study.GetPrivacyBudgetsSpent():
		return ErrPrivacyBudgets
	}
	return nil
}

// CountVersions returns the head's number without the numbers that restores have used.
func CountVersions(study *fedfencev1.Study) uint64 {
	return study.GetHeadVersion() - study.GetSkippedVersionCount()
}
