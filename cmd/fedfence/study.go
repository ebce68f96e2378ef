package main

import (
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newStudyCommand() *cobra.Command {
	cmd := newGroupCommand("study", "Create, inspect and manage studies",
		newStudyCreateCommand(), newStudyListCommand(), newStudyShowCommand(), newStudyAmendCommand(),
		newStudyPauseCommand(), newStudyResumeCommand(), newStudyCloseCommand(), newStudyDashboardCommand())
	addCredentialFlag(cmd, pki.RoleResearcher)
	return addRemoteFlags(cmd)
}

type termsRecord struct {
	Version uint32 `json:"version"`
	protocol.Scope
	Description userText `json:"description"`
}

func newTermsRecord(terms *fedfencev1.Terms) termsRecord {
	return termsRecord{Version: terms.GetVersion(), Scope: consent.ConvertScopeFromProto(terms.GetScope()), Description: userText(terms.GetDescription())}
}

func (t termsRecord) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Terms version:\t%d\nPurpose:\t%s\nData fields:\t%s\nCompensation:\t%s per included update\nDescription:\n",
		t.Version, userText(t.Purpose), formatFields(t.Scope), formatMoney(t.Compensation, t.Currency))
	t.Description.printQuoted(writer)
}

type studyRecord struct {
	ID              uint32         `json:"id"`
	Name            userText       `json:"name"`
	Title           userText       `json:"title"`
	Owner           userText       `json:"owner"`
	State           string         `json:"state"`
	StartTimeMs     int64          `json:"start_time_ms"`
	Terms           termsRecord    `json:"terms"`
	RoundDurationMs uint32         `json:"round_duration_ms"`
	VersionLimit    uint64         `json:"version_limit"`
	CohortSize      uint32         `json:"cohort_size"`
	MinContributors uint32         `json:"min_contributors"`
	ClipNorm        float64        `json:"clip_norm"`
	MaxWeight       uint32         `json:"max_weight"`
	ServerOptimizer string         `json:"server_optimizer"`
	FedAdam         *fedAdamRecord `json:"fedadam"`
	ParameterCount  uint32         `json:"parameter_count"`
	HeadVersion     uint64         `json:"head_version"`
	HeadModelHash   string         `json:"head_model_hash"`
	LastRound       *roundRecord   `json:"last_round"`
}

type fedAdamRecord struct {
	LearningRate float64 `json:"learning_rate"`
	Beta1        float64 `json:"beta1"`
	Beta2        float64 `json:"beta2"`
	Tau          float64 `json:"tau"`
}

func newStudyRecord(study *fedfencev1.Study) studyRecord {
	config := study.GetConfig()
	record := studyRecord{
		ID: study.GetId(), Name: userText(study.GetName()), Title: userText(study.GetTitle()), Owner: userText(study.GetOwner()),
		State: formatEnum(study.GetState(), "STUDY_STATE_"), StartTimeMs: study.GetStartTimeMs(), Terms: newTermsRecord(study.GetTerms()),
		RoundDurationMs: config.GetDurationMs(), VersionLimit: config.GetVersionLimit(), CohortSize: config.GetCohortSize(),
		MinContributors: config.GetMinContributorCount(), ClipNorm: config.GetClipNorm(), MaxWeight: config.GetMaxWeight(),
		ParameterCount: study.GetParameterCount(), HeadVersion: study.GetHeadVersion(), HeadModelHash: hex.EncodeToString(study.GetHeadModelHash()),
	}
	record.ServerOptimizer = tensor.FedAvgName
	if adam := config.GetFedAdam(); adam != nil {
		record.ServerOptimizer = tensor.FedAdamName
		record.FedAdam = &fedAdamRecord{adam.GetLearningRate(), adam.GetBeta1(), adam.GetBeta2(), adam.GetTau()}
	}
	if study.GetLastRound() != nil {
		record.LastRound = new(newRoundRecord(study.GetLastRound()))
	}
	return record
}

func (s studyRecord) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Study:\t%s (ID %d)\nTitle:\t%s\nOwner:\t%s\nState:\t%s\n", s.Name, s.ID, s.Title, s.Owner, s.State)
	if s.StartTimeMs > 0 {
		fmt.Fprintf(writer, "Start time:\t%s\n", formatTime(s.StartTimeMs))
	}
	fmt.Fprintf(writer, "Rounds:\t%s each, %d devices, at least %d contributors\n", time.Duration(s.RoundDurationMs)*time.Millisecond, s.CohortSize, s.MinContributors)
	fmt.Fprintf(writer, "Updates:\t%d parameters, clip norm %v, weight at most %d\n", s.ParameterCount, s.ClipNorm, s.MaxWeight)
	fmt.Fprintf(writer, "Optimizer:\t%s", s.ServerOptimizer)
	if adam := s.FedAdam; adam != nil {
		fmt.Fprintf(writer, ", learning rate %v, beta1 %v, beta2 %v, tau %v", adam.LearningRate, adam.Beta1, adam.Beta2, adam.Tau)
	}
	fmt.Fprintf(writer, "\nHead:\tversion %d, SHA-256 %s\n", s.HeadVersion, s.HeadModelHash)
	if s.VersionLimit > 0 {
		fmt.Fprintf(writer, "Version limit:\t%d\n", s.VersionLimit)
	}
	if round := s.LastRound; round != nil {
		fmt.Fprintf(writer, "Last round:\t%d, %s, deadline %s\n", round.Number, round.formatState(), formatTime(round.CloseTimeMs))
	}
	s.Terms.printText(writer)
}

type roundRecord struct {
	Number        uint64   `json:"number"`
	State         string   `json:"state"`
	TermsVersion  uint32   `json:"terms_version"`
	ParentVersion uint64   `json:"parent_version"`
	OpenPosition  uint64   `json:"open_position"`
	OpenTimeMs    int64    `json:"open_time_ms"`
	CloseTimeMs   int64    `json:"close_time_ms"`
	EndPosition   uint64   `json:"end_position"`
	EndTimeMs     int64    `json:"end_time_ms"`
	SelectedCount uint32   `json:"selected_count"`
	AcceptedCount uint32   `json:"accepted_count"`
	ExcludedCount uint32   `json:"excluded_count"`
	AbortReason   userText `json:"abort_reason"`
}

func newRoundRecord(round *fedfencev1.Round) roundRecord {
	counts := round.GetCounts()
	return roundRecord{
		Number: round.GetNumber(), State: formatEnum(round.GetState(), "ROUND_STATE_"), TermsVersion: round.GetTerms().GetVersion(),
		ParentVersion: round.GetParentVersion(), OpenPosition: round.GetOpenPosition(), OpenTimeMs: round.GetOpenTimeMs(),
		CloseTimeMs: round.GetCloseTimeMs(), EndPosition: round.GetEndPosition(), EndTimeMs: round.GetEndTimeMs(),
		SelectedCount: counts.GetSelected(), AcceptedCount: counts.GetAccepted(), ExcludedCount: counts.GetExcluded(),
		AbortReason: userText(round.GetAbortReason()),
	}
}

func (r roundRecord) formatState() string {
	switch r.State {
	case "published":
		return fmt.Sprintf("published version %d, pinned at position %d", r.ParentVersion+1, r.EndPosition)
	case "aborted":
		return fmt.Sprintf("aborted (%s)", r.AbortReason)
	default:
		return r.State
	}
}
