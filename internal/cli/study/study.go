// Package study has the commands of researchers and reviewers: study, model and fleet.
package study

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func NewStudyCommand() *cobra.Command {
	cmd := command.NewGroupCommand("study", "Create, review, inspect and manage studies",
		newStudySimulateCommand(), newStudyCreateCommand(), newStudyListCommand(), newStudyShowCommand(), newStudyAmendCommand(),
		newStudyApproveCommand(), newStudyRejectCommand(), newStudySuspendCommand(), newStudyReinstateCommand(),
		newStatisticsQuery().buildClusterCommand(), newEvaluateQuery().buildClusterCommand(),
		newCoefficientsQuery().buildClusterCommand(), newSurvivalQuery().buildClusterCommand(), newStudyResultsCommand(),
		newStudyPauseCommand(), newStudyResumeCommand(), newStudyCloseCommand(),
		newStudyRollbackCommand(), newStudyExcludeCommand(), newStudyDashboardCommand())
	command.AddCredentialFlag(cmd, pki.RoleResearcher)
	return command.AddRemoteFlags(cmd)
}

const withheldCountsNotice = "In a private study, exact counts would reveal which patients contribute, so only reviewers, auditors and operators get them."

type StudyRecord struct {
	ID                 uint32              `json:"id"`
	Name               command.UserText    `json:"name"`
	Title              command.UserText    `json:"title"`
	Owner              command.UserText    `json:"owner"`
	State              string              `json:"state"`
	StartTimeMs        int64               `json:"start_time_ms"`
	Terms              display.TermsRecord `json:"terms"`
	RoundDurationMs    uint32              `json:"round_duration_ms"`
	VersionLimit       uint64              `json:"version_limit"`
	CohortSize         uint32              `json:"cohort_size"`
	MinContributors    uint32              `json:"min_contributors"`
	ClipNorm           float64             `json:"clip_norm"`
	MaxWeight          uint32              `json:"max_weight"`
	MaxWeightShare     float64             `json:"max_weight_share"`
	TargetClippedShare float64             `json:"target_clipped_share"`
	ServerOptimizer    string              `json:"server_optimizer"`
	FedAdam            *fedAdamRecord      `json:"fedadam"`
	// DeviceLearningRate is 0 if devices use that of the model or of their code.
	DeviceLearningRate float64 `json:"device_learning_rate"`
	// CompensationBudget is 0 for no limit. Both amounts are in the currency of Terms.
	CompensationBudget   uint64 `json:"compensation_budget"`
	CompensationPaid     uint64 `json:"compensation_paid"`
	ExcludedPatientCount uint32 `json:"excluded_patient_count"`
	// CountsWithheld means that CompensationPaid is an upper bound, and that the counts of rounds are 0.
	CountsWithheld bool `json:"counts_withheld"`
	// NextChanges are approved, and apply once the open round ends.
	NextChanges    []display.ChangeRecord `json:"next_config_changes"`
	ParameterCount uint32                 `json:"parameter_count"`
	HeadVersion    uint64                 `json:"head_version"`
	HeadModelHash  string                 `json:"head_model_hash"`
	LastRound      *roundRecord           `json:"last_round"`
	ReviewState    string                 `json:"review_state"`
	// PendingTerms, PendingChanges and LastReview are empty for a caller who is not one of the study's readers.
	PendingTerms *display.TermsRecord `json:"pending_terms"`
	// PendingHash identifies all that awaits review.
	PendingHash      string                 `json:"pending_hash"`
	PendingChanges   []display.ChangeRecord `json:"pending_config_changes"`
	LastReview       *ReviewRecord          `json:"last_review"`
	OwnerRevoked     bool                   `json:"owner_revoked"`
	OwnerExpiryMs    int64                  `json:"owner_expiry_ms"`
	BenchmarkCluster bool                   `json:"benchmark_cluster"`

	// isPublic tells whether Terms are in effect.
	isPublic bool
	source   *fedfencev1.Study
}

type ReviewRecord struct {
	Decision string           `json:"decision"`
	Comment  command.UserText `json:"comment"`
}

type fedAdamRecord struct {
	LearningRate   float64 `json:"learning_rate"`
	Beta1          float64 `json:"beta1"`
	Beta2          float64 `json:"beta2"`
	Tau            float64 `json:"tau"`
	DecayVersions  uint32  `json:"decay_versions"`
	DampsReversals bool    `json:"damps_reversals,omitempty"`
}

func parseStudyRecord(study *fedfencev1.Study) (StudyRecord, error) {
	terms, err := display.ParseStudyTermsRecord(study)
	if err != nil {
		return StudyRecord{}, err
	}
	config := study.GetConfig()
	record := StudyRecord{
		ID: study.GetId(), Name: command.UserText(study.GetName()), Title: command.UserText(study.GetTitle()), Owner: command.UserText(study.GetOwner()),
		State: command.FormatEnum(study.GetState(), "STUDY_STATE_"), StartTimeMs: study.GetStartTimeMs(), Terms: terms,
		ReviewState: display.FormatReviewState(study.GetReviewState()), isPublic: consent.IsPublic(study),
		OwnerRevoked: study.GetOwnerRevoked(), OwnerExpiryMs: study.GetOwnerExpiryMs(), BenchmarkCluster: study.GetBenchmarkCluster(),
		RoundDurationMs: config.GetDurationMs(), VersionLimit: config.GetVersionLimit(), CohortSize: config.GetCohortSize(),
		MinContributors: config.GetMinContributorCount(), ClipNorm: config.GetClipNorm(), MaxWeight: config.GetMaxWeight(),
		MaxWeightShare: tensor.GetMaxWeightShare(config), TargetClippedShare: config.GetTargetClippedShare(),
		ParameterCount: study.GetParameterCount(), HeadVersion: study.GetHeadVersion(), HeadModelHash: hex.EncodeToString(study.GetHeadModelHash()),
		DeviceLearningRate: config.GetDeviceLearningRate(), ExcludedPatientCount: study.GetExcludedPatientCount(), source: study,
		CompensationBudget: config.GetCompensationBudget(), CompensationPaid: consent.GetCompensationPaid(study, study.GetTerms()),
		NextChanges:    listConfigChanges(config, study.GetNextConfig(), terms.Currency, terms.Currency),
		PendingChanges: listAmendedKeys(study, study.GetPendingTerms(), study.GetPendingConfig()), PendingHash: computePendingHash(study),
	}
	record.ServerOptimizer, record.CountsWithheld = tensor.FedAvgName, study.GetCountsWithheld()
	if adam := config.GetFedAdam(); adam != nil {
		record.ServerOptimizer = tensor.FedAdamName
		record.FedAdam = &fedAdamRecord{adam.GetLearningRate(), adam.GetBeta1(), adam.GetBeta2(), adam.GetTau(), adam.GetDecayVersions(), adam.GetDampsReversals()}
	}
	if study.GetLastRound() != nil {
		record.LastRound = new(newRoundRecord(study.GetLastRound()))
	}
	if review := study.GetLastReview(); review != nil {
		record.LastReview = &ReviewRecord{command.FormatEnum(review.GetDecision(), "REVIEW_DECISION_"), command.UserText(review.GetComment())}
	}
	if study.GetPendingTerms() != nil {
		record.PendingTerms = new(display.TermsRecord)
		*record.PendingTerms, err = display.ParseTermsRecord(study.GetPendingTerms())
	}
	return record, err
}

// printStudy prints the record of study as JSON, or with printText.
func printStudy(cmd *cobra.Command, study *fedfencev1.Study, printText func(io.Writer, StudyRecord)) error {
	record, err := parseStudyRecord(study)
	if err != nil {
		return err
	}
	return command.PrintResult(cmd, record, func(writer io.Writer) { printText(writer, record) })
}

func (s StudyRecord) printText(writer io.Writer, language string) {
	s.printSettings(writer)
	if s.isPublic {
		s.Terms.PrintText(writer, language)
	}
	s.printPendingAmendment(writer)
	display.PrintBenchmarkNotice(writer, s.BenchmarkCluster)
}

// printPendingAmendment prints all that an approval would put into effect.
func (s StudyRecord) printPendingAmendment(writer io.Writer) {
	changes := s.PendingChanges
	if s.PendingTerms != nil {
		fmt.Fprintln(writer, "\nTerms that await review:")
		s.PendingTerms.PrintAllLanguages(writer)
		if s.isPublic {
			changes = append(display.ListChanges(s.Terms, *s.PendingTerms), changes...)
		}
	} else if s.source.GetPendingConfig() == nil {
		return
	}
	config, terms := cmp.Or(s.source.GetPendingConfig(), consent.GetApprovedConfig(s.source)), cmp.Or(s.source.GetPendingTerms(), s.source.GetTerms())
	currency := terms.GetScope().GetCurrency()
	fmt.Fprintf(writer, "\nCompensation budget once approved: %s. A round pays up to %s.\n",
		formatBudget(config.GetCompensationBudget(), currency), command.FormatMoney(consent.ComputeMaxRoundCost(config, terms), currency))
	if len(changes) > 0 {
		fmt.Fprintf(writer, "\nChanges from version %d:\n", s.Terms.Version)
		display.PrintChanges(writer, changes)
	}
	if s.source.GetPendingConfig() != nil {
		fmt.Fprintf(writer, "\nHash of the pending terms and configuration: %s\n", s.PendingHash)
	}
}

func (s StudyRecord) printSettings(writer io.Writer) {
	fmt.Fprintf(writer, "Study:\t%s (ID %d)\nOwner:\t%s", s.Name, s.ID, s.Owner)
	if s.OwnerRevoked {
		fmt.Fprint(writer, " (no round opens, because the credential is revoked)")
	} else if s.OwnerExpiryMs > 0 {
		fmt.Fprintf(writer, " (no round opens after the credential expires, at %s)", command.FormatTime(s.OwnerExpiryMs))
	}
	fmt.Fprintf(writer, "\nState:\t%s, %s\n", s.State, s.ReviewState)
	if review := s.LastReview; review != nil {
		fmt.Fprintf(writer, "Last review:\t%s %s\n", review.Decision, review.Comment)
	}
	if s.StartTimeMs > 0 {
		fmt.Fprintf(writer, "Start time:\t%s\n", command.FormatTime(s.StartTimeMs))
	}
	fmt.Fprintf(writer, "Rounds:\t%s each, %d devices, at least %d contributors\n", time.Duration(s.RoundDurationMs)*time.Millisecond, s.CohortSize, s.MinContributors)
	fmt.Fprintf(writer, "Updates:\t%d parameters, clip norm %v, weight at most %d\n", s.ParameterCount, s.ClipNorm, s.MaxWeight)
	if s.TargetClippedShare > 0 {
		fmt.Fprintf(writer, "\tThe clip norm adapts, toward a clipped share of %v.\n", s.TargetClippedShare)
	}
	fmt.Fprintf(writer, "Optimizer:\t%s", s.ServerOptimizer)
	if adam := s.FedAdam; adam != nil {
		fmt.Fprintf(writer, ", learning rate %v, beta1 %v, beta2 %v, tau %v", adam.LearningRate, adam.Beta1, adam.Beta2, adam.Tau)
		if adam.DampsReversals {
			fmt.Fprint(writer, ", damping reversals")
		}
		if adam.DecayVersions > 0 {
			fmt.Fprintf(writer, ", decay over %d versions", adam.DecayVersions)
		}
	}
	fmt.Fprintf(writer, "\nHead:\tversion %d, SHA-256 %s\n", s.HeadVersion, s.HeadModelHash)
	if s.VersionLimit > 0 {
		fmt.Fprintf(writer, "Version limit:\t%d\n", s.VersionLimit)
	}
	if s.DeviceLearningRate > 0 {
		fmt.Fprintf(writer, "Devices:\tlearning rate %v\n", s.DeviceLearningRate)
	}
	s.printPayments(writer)
	if s.ExcludedPatientCount > 0 {
		fmt.Fprintf(writer, "Excluded patients:\t%d\n", s.ExcludedPatientCount)
	}
	for _, change := range s.NextChanges {
		fmt.Fprintf(writer, "From the next round:\t%s %s\n", change.Key, change.New)
	}
	if round := s.LastRound; round != nil {
		fmt.Fprintf(writer, "Last round:\t%d, %s, deadline %s\n", round.Number, round.formatState(), command.FormatTime(round.CloseTimeMs))
	}
}

func (s StudyRecord) printPayments(writer io.Writer) {
	paid, budget := command.FormatMoney(s.CompensationPaid, s.Terms.Currency), formatBudget(s.CompensationBudget, s.Terms.Currency)
	switch reserved := s.source.GetCompensationReserved()[s.Terms.Currency]; {
	case s.CountsWithheld:
		fmt.Fprintf(writer, "Paid:\tat most %s, which is a full cohort for each version (budget: %s)\n\t%s\n", paid, budget, withheldCountsNotice)
	case reserved > 0:
		fmt.Fprintf(writer, "Paid:\t%s (budget: %s, of which versions have reserved %s)\n", paid, budget, command.FormatMoney(reserved, s.Terms.Currency))
	default:
		fmt.Fprintf(writer, "Paid:\t%s (budget: %s)\n", paid, budget)
	}
}

// convertCountEstimate returns nil for nil.
func convertCountEstimate(estimate *fedfencev1.CountEstimate) *query.Estimate {
	if estimate == nil {
		return nil
	}
	return &query.Estimate{Value: float64(estimate.GetValue()), Margin: float64(estimate.GetMargin())}
}

// formatContributors prefers the estimate, which may be nil.
func formatContributors(count uint64, estimate *query.Estimate) string {
	return cmp.Or(estimate, &query.Estimate{Value: float64(count)}).String()
}

type roundRecord struct {
	Number             uint64           `json:"number"`
	State              string           `json:"state"`
	TermsVersion       uint32           `json:"terms_version"`
	ParentVersion      uint64           `json:"parent_version"`
	OpenPosition       uint64           `json:"open_position"`
	OpenTimeMs         int64            `json:"open_time_ms"`
	CloseTimeMs        int64            `json:"close_time_ms"`
	EndPosition        uint64           `json:"end_position"`
	EndTimeMs          int64            `json:"end_time_ms"`
	SelectedCount      uint32           `json:"selected_count"`
	AcceptedCount      uint32           `json:"accepted_count"`
	ExcludedCount      uint32           `json:"excluded_count"`
	LostCount          uint32           `json:"lost_count"`
	AcceptedAloneCount uint32           `json:"accepted_alone_count"`
	LostShares         []string         `json:"lost_shares"`
	AbortReason        command.UserText `json:"abort_reason"`
	// Kind is training, statistics or evaluation.
	Kind                string          `json:"kind"`
	ClippedShare        *query.Estimate `json:"clipped_share"`
	ContributorEstimate *query.Estimate `json:"contributor_estimate"`
}

func newRoundRecord(round *fedfencev1.Round) roundRecord {
	counts := round.GetCounts()
	return roundRecord{
		Number: round.GetNumber(), State: command.FormatEnum(round.GetState(), "ROUND_STATE_"), TermsVersion: round.GetTerms().GetVersion(),
		ParentVersion: round.GetParentVersion(), OpenPosition: round.GetOpenPosition(), OpenTimeMs: round.GetOpenTimeMs(),
		CloseTimeMs: round.GetCloseTimeMs(), EndPosition: round.GetEndPosition(), EndTimeMs: round.GetEndTimeMs(),
		SelectedCount: counts.GetSelected(), AcceptedCount: counts.GetAccepted(), ExcludedCount: counts.GetExcluded(),
		LostCount: counts.GetLost(), AcceptedAloneCount: counts.GetAcceptedAlone(), LostShares: append([]string{}, counts.GetLostShares()...),
		AbortReason: command.UserText(round.GetAbortReason()), ClippedShare: convertShare(round.GetClippedShare()),
		Kind: cmp.Or(query.FormatKind(round.GetQuery().GetKind()), "training"), ContributorEstimate: convertCountEstimate(round.GetContributorEstimate()),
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
