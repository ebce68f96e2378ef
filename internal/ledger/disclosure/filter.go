// Package disclosure decides what each caller learns about a study.
//
// A recruiting researcher knows the order in which patients signed, so a mandate index names a patient.
// Whether a device uploads can depend on its records, through criteria, an empty table or a crash, so in a private
// study even a count discloses the latest patient. fields.go classifies every response field, and Filter applies that table.
package disclosure

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// CanReadManifests reports whether a client may learn mandate indexes.
func CanReadManifests(caller pki.Identity) bool {
	return caller.Role == pki.RoleReviewer || caller.Role == pki.RoleAuditor
}

// canReadCounts reports whether caller gets exact counts in every study.
func canReadCounts(caller pki.Identity) bool {
	return CanReadManifests(caller) || caller.Role == pki.RoleOperator || caller.Role == pki.RoleAggregator
}

// IsReader reports whether caller may read the study's rounds and models.
func IsReader(caller pki.Identity, study *fedfencev1.Study) bool {
	return canReadCounts(caller) || caller.Role == pki.RoleResearcher && caller.Name == study.GetOwner()
}

// IsVisible reports whether caller may learn that the study exists. Patients see nothing that no reviewer has approved.
func IsVisible(caller pki.Identity, study *fedfencev1.Study) bool {
	return study != nil && (consent.IsPublic(study) || IsReader(caller, study))
}

// Filter removes from responses what Caller may not see.
type Filter struct {
	Caller pki.Identity
	// FindStudy returns a study's current state, and whether its exact counts are secret.
	FindStudy func(id uint32) (study *fedfencev1.Study, hasSecretCounts bool, err error)
}

// FilterMessage returns the part of message that the caller may see. It does not modify message, and shares its byte slices.
func FilterMessage[M proto.Message](f Filter, message M) (M, error) {
	filtered, err := view{Filter: f}.copyMessage(message.ProtoReflect())
	return filtered.Interface().(M), err
}

// view is a Filter within a message about one study.
type view struct {
	Filter
	studyID                   uint32
	isReader, withholdsCounts bool
}

func (v view) permitsField(field protoreflect.FieldDescriptor) bool {
	switch classes[field.FullName()] {
	case public:
		return true
	case readerOnly:
		return v.isReader
	case participation:
		return v.studyID != 0 && !v.withholdsCounts
	case mandateIndexes:
		return CanReadManifests(v.Caller)
	}
	return false
}

// getStudyID returns 0 unless message names a study.
func getStudyID(message proto.Message) uint32 {
	switch m := message.(type) {
	case *fedfencev1.Study:
		return m.GetId()
	case interface{ GetStudy() *fedfencev1.Study }:
		return m.GetStudy().GetId()
	case interface{ GetStudyId() uint32 }:
		return m.GetStudyId()
	}
	return 0
}

func (v view) copyMessage(source protoreflect.Message) (filtered protoreflect.Message, err error) {
	if !source.IsValid() {
		return source, nil
	}
	filtered = source.New()
	if id := getStudyID(source.Interface()); id != 0 && id != v.studyID {
		study, hasSecretCounts, err := v.FindStudy(id)
		if err != nil {
			return filtered, err
		}
		v.studyID, v.isReader, v.withholdsCounts = id, IsReader(v.Caller, study), hasSecretCounts && !canReadCounts(v.Caller)
	}
	copyValue := func(value protoreflect.Value) protoreflect.Value {
		nested, nestedErr := v.copyMessage(value.Message())
		err = cmp.Or(err, nestedErr)
		return protoreflect.ValueOfMessage(nested)
	}
	for field, value := range source.Range {
		switch {
		case !v.permitsField(field):
		case field.Message() == nil || field.IsMap():
			filtered.Set(field, value)
		case field.IsList():
			for i := range value.List().Len() {
				filtered.Mutable(field).List().Append(copyValue(value.List().Get(i)))
			}
		default:
			filtered.Set(field, copyValue(value))
		}
	}
	v.adjustMessage(filtered.Interface(), source.Interface())
	return filtered, err
}

// adjustMessage applies the rules that depend on values, and sets the substitutes of withheld fields.
func (v view) adjustMessage(filtered, source proto.Message) {
	switch m := filtered.(type) {
	case *fedfencev1.Study:
		if m.CountsWithheld = v.withholdsCounts; v.withholdsCounts {
			m.CompensationPaid = consent.ComputeReservedCompensation(source.(*fedfencev1.Study))
		}
	case *fedfencev1.Round:
		v.adjustRound(m, source.(*fedfencev1.Round))
	case *fedfencev1.Version:
		if v.withholdsCounts {
			coarsenVersion(m)
		}
	case *fedfencev1.GetRoundProgressResponse:
		// The time of an upload would reveal how long its device trained.
		if m.Counts != nil && !canReadCounts(v.Caller) && consent.GetPrivacy(m.GetStudy().GetTerms()).IsPrivate() {
			m.Counts, m.UploadsWithheld = &fedfencev1.RoundCounts{Selected: m.Counts.Selected}, true
		}
	}
}

func (v view) adjustRound(round, source *fedfencev1.Round) {
	if !v.isReader && round.Terms != nil {
		round.Terms.Document = nil // It would double the reply to a phone.
	}
	if !v.withholdsCounts {
		return
	}
	round.AbortReason = generalizeAbortReason(source.GetAbortReason())
	if round.ContributorEstimate == nil {
		round.ClippedShare = nil // Its margin is a function of the exact count.
	}
}

func coarsenVersion(version *fedfencev1.Version) {
	estimate := version.GetContributorEstimate().GetValue()
	version.ContributorCount, version.TotalWeight = estimate, uint64(estimate)
	if estimate == 0 && version.GetConfig().GetTargetClippedShare() > 0 {
		version.Config.ClipNorm = 0 // Its change is a function of the exact count.
	}
}

// generalizeAbortReason passes only the reasons that are known to have no count.
func generalizeAbortReason(reason string) string {
	switch {
	case consent.HasTooFewContributors(reason):
		return consent.ReasonTooFewContributors
	case reason == "", reason == consent.ReasonDeadlineMissed, reason == consent.ErrStudySuspended.Error(), strings.HasPrefix(reason, consent.ReasonRollback):
		return reason
	}
	return "the version could not be computed, and a reviewer or operator can read why"
}
