package statemachine

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The cluster version is also the format version of the records and of the stored state.
const (
	initialClusterVersion = 1
	// signedTermsVersion adds terms documents, review, privacy budgets and the credential registry.
	signedTermsVersion = 2
	// QuotaClusterVersion bounds what callers store. It gates every command, field and rule that version 2 lacks.
	QuotaClusterVersion = 3
	// ArchiveClusterVersion adds the log archive. It gates every command, field and rule that version 3 lacks.
	ArchiveClusterVersion = 4
	// MaxClusterVersion is the latest version that this build applies.
	MaxClusterVersion = ArchiveClusterVersion
)

// ErrUnsupported means that only a newer build can interpret an entry or the
// stored state. The data is intact, and the replica must halt.
var ErrUnsupported = errors.New("this build is too old")

// fieldVersions has each field of a command that the initial cluster version lacks.
var fieldVersions = map[protoreflect.FullName]uint32{
	"fedfence.v1.Command.reconcile_accounts":     ArchiveClusterVersion,
	"fedfence.v1.RoundCounts.lost":               ArchiveClusterVersion,
	"fedfence.v1.RoundCounts.accepted_alone":     ArchiveClusterVersion,
	"fedfence.v1.RoundCounts.lost_shares":        ArchiveClusterVersion,
	"fedfence.v1.Restore.log_complete":           ArchiveClusterVersion,
	"fedfence.v1.Restore.gap_duration_ms":        ArchiveClusterVersion,
	"fedfence.v1.Restore.witnesses":              ArchiveClusterVersion,
	"fedfence.v1.Restore.registrars":             ArchiveClusterVersion,
	"fedfence.v1.Restore.seen_versions":          ArchiveClusterVersion,
	"fedfence.v1.Restore.replaced_cluster_count": ArchiveClusterVersion,
	"fedfence.v1.Rollback.follows_restore":       ArchiveClusterVersion,

	"fedfence.v1.SignedPayload.earlier_format_signature": ArchiveClusterVersion,

	"fedfence.v1.Command.store_device_reports": ArchiveClusterVersion,
	"fedfence.v1.Command.cancel_invitations":   ArchiveClusterVersion,
	"fedfence.v1.Command.code_conditions":      ArchiveClusterVersion,

	"fedfence.v1.Command.device_link":    ArchiveClusterVersion,
	"fedfence.v1.Command.device_removal": ArchiveClusterVersion,
	"fedfence.v1.Command.validity":       ArchiveClusterVersion,

	"fedfence.v1.Command.registrar_revocation_count": QuotaClusterVersion,
	"fedfence.v1.Command.reject_grant":               QuotaClusterVersion,
	"fedfence.v1.CreateStudy.initial_query":          QuotaClusterVersion,
	"fedfence.v1.FedAdam.decay_versions":             QuotaClusterVersion,
	"fedfence.v1.RoundConfig.reserves_query_cost":    QuotaClusterVersion,

	"fedfence.v1.OpenRound.plan":         ArchiveClusterVersion,
	"fedfence.v1.Publish.arrivals":       ArchiveClusterVersion,
	"fedfence.v1.Publish.turn_update":    ArchiveClusterVersion,
	"fedfence.v1.AbortRound.turn_update": ArchiveClusterVersion,
	"fedfence.v1.AbortRound.arrivals":    ArchiveClusterVersion,

	"fedfence.v1.OpenRound.estimates_private_count": ArchiveClusterVersion,

	"fedfence.v1.ClippedShare.useful_share": ArchiveClusterVersion,
	"fedfence.v1.FedAdam.damps_reversals":   ArchiveClusterVersion,

	"fedfence.v1.Command.review":                   signedTermsVersion,
	"fedfence.v1.Command.register_credential":      signedTermsVersion,
	"fedfence.v1.Command.mark_benchmark_cluster":   signedTermsVersion,
	"fedfence.v1.Command.rotate_secret":            signedTermsVersion,
	"fedfence.v1.Command.log_archive_event":        ArchiveClusterVersion,
	"fedfence.v1.Command.accept_history_loss":      QuotaClusterVersion,
	"fedfence.v1.Command.add_archive_key":          QuotaClusterVersion,
	"fedfence.v1.RegistrarRevoke.closes_account":   signedTermsVersion,
	"fedfence.v1.Command.credential":               signedTermsVersion,
	"fedfence.v1.Command.rollback":                 signedTermsVersion,
	"fedfence.v1.Command.exclude_mandates":         signedTermsVersion,
	"fedfence.v1.AmendTerms.config":                signedTermsVersion,
	"fedfence.v1.RoundConfig.device_learning_rate": signedTermsVersion,
	"fedfence.v1.RoundConfig.compensation_budget":  signedTermsVersion,
	"fedfence.v1.Terms.document":                   signedTermsVersion,
	"fedfence.v1.Terms.hash":                       signedTermsVersion,
	"fedfence.v1.Terms.privacy":                    signedTermsVersion,
	"fedfence.v1.Terms.min_contributor_count":      signedTermsVersion,
	"fedfence.v1.Terms.consent_position":           signedTermsVersion,
	"fedfence.v1.Terms.approval_position":          signedTermsVersion,
	"fedfence.v1.Terms.approval_time_ms":           signedTermsVersion,
	"fedfence.v1.Terms.editorial":                  signedTermsVersion,
	"fedfence.v1.RoundConfig.max_scale_exponent":   signedTermsVersion,
	"fedfence.v1.RoundConfig.statistic_count":      signedTermsVersion,
	"fedfence.v1.RoundConfig.reports_clipping":     signedTermsVersion,
	"fedfence.v1.RoundConfig.target_clipped_share": signedTermsVersion,
	"fedfence.v1.RoundConfig.max_weight_share":     signedTermsVersion,
	"fedfence.v1.Command.request_query":            signedTermsVersion,
	"fedfence.v1.Publish.query_position":           signedTermsVersion,
	"fedfence.v1.Publish.clipped_share":            signedTermsVersion,
	"fedfence.v1.Publish.next_clip_norm":           signedTermsVersion,
	"fedfence.v1.Publish.weight_cap":               signedTermsVersion,
	"fedfence.v1.RoundCounts.outliers":             signedTermsVersion,
	"fedfence.v1.Publish.contributor_estimate":     QuotaClusterVersion,
	"fedfence.v1.RequestQuery.refusal":             QuotaClusterVersion,
	"fedfence.v1.Publish.charge":                   signedTermsVersion,
	"fedfence.v1.Publish.max_scale_exponent":       signedTermsVersion,
	"fedfence.v1.Command.key_authorization":        signedTermsVersion,
	"fedfence.v1.SignedPayload.signer_key":         signedTermsVersion,
}

// HasCredentialRegistry reports whether a command may have the field credential.
func (s State) HasCredentialRegistry() bool { return s.ClusterVersion >= signedTermsVersion }

// CheckProposal returns a rejection if some replica could not apply the command.
// No such command may enter the Raft log. It takes no lock.
func (l *Ledger) CheckProposal(message *fedfencev1.Command) *fedfencev1.Rejection {
	version, err := findRequiredVersion(message)
	if err != nil {
		return newRejection(reasonInvalidArgument, "%v", err)
	}
	return l.getHead().checkClusterVersion(version)
}

func (h *head) checkClusterVersion(required uint32) *fedfencev1.Rejection {
	if required > h.ClusterVersion {
		return newRejection(reasonClusterVersion, "command needs cluster version %d, but the ledger is at %d: upgrade every replica first", required, h.ClusterVersion)
	}
	return nil
}

// findRequiredVersion returns the first cluster version that has the command,
// or an error if the command has a field that this build does not know.
func findRequiredVersion(message *fedfencev1.Command) (uint32, error) {
	version, err := findFieldVersion(message)
	return max(version, findValueVersion(message)), err
}

// findValueVersion returns the first cluster version that permits the command's values in its fields.
func findValueVersion(message *fedfencev1.Command) uint32 {
	if SubmitsTypedColumns(message) {
		return ArchiveClusterVersion
	}
	if message.GetExcludeMandates() != nil && isFromReviewer(message) {
		return QuotaClusterVersion
	}
	if revoke := message.GetRevokeCredential(); revoke != nil && len(revoke.SerialNumber) == 0 {
		return signedTermsVersion
	}
	return protocol.GetRequiredClusterVersion(GetSignedWrite(message).GetPayload())
}

func findFieldVersion(message proto.Message) (version uint32, err error) {
	fields := message.ProtoReflect()
	if len(fields.GetUnknown()) > 0 {
		return 0, fmt.Errorf("message %s has an unknown field", fields.Descriptor().FullName())
	}
	version = initialClusterVersion
	visitMessage := func(value protoreflect.Value) {
		nestedVersion, nestedErr := findFieldVersion(value.Message().Interface())
		version, err = max(version, nestedVersion), nestedErr
	}
	fields.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		version = max(version, fieldVersions[field.FullName()])
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := 0; i < value.List().Len() && err == nil; i++ {
				visitMessage(value.List().Get(i))
			}
		default:
			visitMessage(value)
		}
		return err == nil
	})
	return version, err
}
