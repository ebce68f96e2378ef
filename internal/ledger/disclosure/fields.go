package disclosure

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// class says who receives a field. No caller receives a field without one.
type class int

const (
	// public fields go to every caller that the procedure admits.
	public class = iota + 1
	// readerOnly fields go to the study's owner, reviewers, auditors and operators.
	readerOnly
	// participation fields are public, except with Study.counts_withheld. Their values depend
	// on which devices checked in, or which patients have spent privacy budget.
	participation
	// mandateIndexes fields go to reviewers and auditors.
	mandateIndexes
	// secret fields go to no caller.
	secret
)

// fieldNames classifies every field of every message that Filter takes, by message name. Before adding a field
// as public, check that it has the same value whether or not any one patient's device contributes.
var fieldNames = map[protoreflect.Name]map[class]string{
	"Study": {
		public: `id name title owner terms config state start_time_ms parameter_count epoch coordinator head_version head_model_hash
			last_round review_state owner_revoked owner_expiry_ms benchmark_cluster next_config excluded_patient_count
			compensation_reserved privacy_budgets_spent head_trained counts_withheld lost_charge resume_version skipped_version_count`,
		readerOnly:    "pending_terms pending_config pending_query initial_query last_review useful_share",
		participation: "compensation_paid",
		secret:        "threshold_seed",
	},
	"Round": {
		public: `study_id number state terms parent_version parent_model_hash open_position open_time_ms close_time_ms
			end_position end_time_ms query estimates_count has_public_threshold`,
		readerOnly:    "clipped_share contributor_estimate",
		participation: "counts abort_reason",
		secret:        "plan arrivals",
	},
	"Version": {
		readerOnly: `study_id number round terms_version model_hash parent_model_hash open_position pinned_position publish_time_ms
			charge config source_version query_kind contributor_estimate manifest_commitment skipped`,
		participation:  "contributor_count total_weight",
		mandateIndexes: "manifest",
	},
	"RoundPlan": {secret: `due_time_ms cohort_size covered_count level rate invitation_rate min_turn_count
		is_first is_shrinking needs_full_recall has_shortage has_long_window allowance_ms vacancy_round_count`},
	"RoundArrivals": {secret: "selected_count windowed_count vacancy_turn_count surplus_count"},
	"RoundCounts":   {participation: "selected accepted excluded publish_attempts expired refused outliers lost accepted_alone lost_shares"},
	"RefusalCount":  {participation: "code count"},
	"MandateCounts": {readerOnly: "total", participation: "covering signature_required budget_exhausted excluded ended"},
	"DeviceCount":   {readerOnly: "state column value"},
	"CountEstimate": {readerOnly: "value margin"},
	"ClippedShare":  {readerOnly: "value margin useful_share"},
	"UsefulShare":   {readerOnly: "pauses_study pause_count", participation: "value margin evidence"},
	"Diagnostic":    {readerOnly: "code message blocking"},
	"Review":        {readerOnly: "study_id decision terms_hash editorial comment config"},
	"Query":         {public: "kind value_count persistent position", readerOnly: "definition"},
	"Terms": {public: `version document hash scope description privacy min_contributor_count
		consent_position approval_position approval_time_ms editorial`},
	"RoundConfig": {public: `duration_ms cohort_size min_contributor_count clip_norm max_weight version_limit fed_adam max_scale_exponent
		statistic_count reports_clipping target_clipped_share max_weight_share device_learning_rate compensation_budget reserves_query_cost`},
	"FedAdam":     {public: "learning_rate beta1 beta2 tau decay_versions damps_reversals"},
	"Scope":       {public: "purpose fields compensation currency"},
	"Privacy":     {public: "budget charge"},
	"ClusterInfo": {public: "time_ms cluster_version benchmark awaits_reconciliation"},

	"AmendTermsResponse":         {public: "study", participation: "covering_count uncovered_count editorial_uncovered_count"},
	"ReportDeviceStatusResponse": {public: "is_deferred"},
	"GetRoundProgressResponse": {
		readerOnly: `study time_ms unreachable_aggregator_count uploads_withheld mandates ready_aggregator_count
			diagnostics follows_restore lacks_disk_space`,
		participation: "counts cohort_capacity device_counts",
	},
	"CreateStudyResponse":     {public: "study"},
	"SetStudyStateResponse":   {public: "study"},
	"ReviewStudyResponse":     {public: "study"},
	"RollBackStudyResponse":   {public: "version"},
	"RequestQueryResponse":    {public: "position"},
	"ExcludeMandatesResponse": {public: "position"},
	"ListStudiesResponse":     {public: "studies cluster next_id"},
	"GetStudyResponse":        {public: "study cluster"},
	"ListTermsResponse":       {public: "terms"},
	"GetClusterInfoResponse":  {public: "cluster complete_before_ms"},
	"GetVersionResponse":      {public: "version"},
	"ListVersionsResponse":    {public: "versions"},
	"ListRoundsResponse":      {public: "rounds is_truncated"},
	"WatchRoundsResponse":     {public: "rounds position"},
	// The coordinator has used Round.contributor_estimate for the model's divisor and metadata.
	"GetModelResponse": {public: "version model_hash model"},
	// The service asks CanReadManifests before it signs the receipt.
	"GetVersionReceiptResponse": {public: "receipt"},
	// Every record with a manifest or a count has a secret request_id, so no hash confirms a guess.
	"GetCheckpointResponse": {public: "checkpoint consistency_proof"},
}

var classes = indexClasses()

func indexClasses() map[protoreflect.FullName]class {
	index := make(map[protoreflect.FullName]class)
	for message, namesByClass := range fieldNames {
		for fieldClass, names := range namesByClass {
			for name := range strings.FieldsSeq(names) {
				index[protoreflect.FullName("fedfence.v1."+string(message)+"."+name)] = fieldClass
			}
		}
	}
	return index
}

// IsClassified reports whether Filter takes messages of this type.
func IsClassified(message protoreflect.MessageDescriptor) bool {
	return fieldNames[message.Name()] != nil
}
