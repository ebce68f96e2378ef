package patient

import (
	"fmt"
	"io"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

const restoredBudgetNotice = "This ledger was restored from a backup. Only the devices that contributed after that backup count what they spent then, " +
	"so with another device you may exceed the privacy budget."

// auditStudyRecord holds a patient's terms and spent budget in one study.
type auditStudyRecord struct {
	StudyID     uint32           `json:"study_id"`
	StudyName   command.UserText `json:"study_name"`
	State       string           `json:"state"`
	ReviewState string           `json:"review_state"`
	// Privacy is that of the current terms.
	Privacy *display.PrivacyRecord `json:"privacy"`
	SpendingRecord
	// SignedTerms are the versions that the patient's mandates name.
	SignedTerms []display.TermsRecord `json:"signed_terms"`
	// Amendments are those since the patient's first grant.
	Amendments []auditAmendmentRecord `json:"amendments"`
	// Exclusion is nil unless the patient is excluded.
	Exclusion *exclusionRecord `json:"exclusion"`
}

type exclusionRecord struct {
	Position uint64 `json:"position"`
	TimeMs   int64  `json:"time_ms"`
}

type SpendingRecord struct {
	Spent        uint64  `json:"spent"`
	SpentEpsilon float64 `json:"spent_epsilon"`
}

func newSpendingRecord(spent uint64) SpendingRecord {
	return SpendingRecord{spent, privacy.ComputeEpsilon(spent)}
}

type auditAmendmentRecord struct {
	Version uint32 `json:"version"`
	// Position and TimeMs are those of the approval, or 0 for an amendment from cluster version 1.
	Position  uint64                 `json:"position"`
	TimeMs    int64                  `json:"time_ms"`
	Editorial bool                   `json:"editorial"`
	Changes   []display.ChangeRecord `json:"changes"`
}

func newAuditStudyRecord(study *fedfencev1.AuditStudy) auditStudyRecord {
	record := auditStudyRecord{
		StudyID: study.GetStudyId(), StudyName: command.UserText(study.GetStudyName()), State: command.FormatEnum(study.GetState(), "STUDY_STATE_"),
		ReviewState: display.FormatReviewState(study.GetReviewState()), SpendingRecord: newSpendingRecord(study.GetSpent()),
		SignedTerms: []display.TermsRecord{}, Amendments: []auditAmendmentRecord{},
	}
	if exclusion := study.GetExclusion(); exclusion != nil {
		record.Exclusion = &exclusionRecord{exclusion.GetPosition(), exclusion.GetTimeMs()}
	}
	if versions := study.GetTerms(); len(versions) > 0 {
		record.Privacy = display.NewPrivacyRecord(consent.GetPrivacy(versions[len(versions)-1]))
	}
	return record
}

// addTerms sets SignedTerms and Amendments.
func (s *auditStudyRecord) addTerms(study *fedfencev1.AuditStudy, mandates []AuditMandateRecord) error {
	// At cluster version 1 terms have no documents.
	messages := slices.DeleteFunc(slices.Clone(study.GetTerms()), func(terms *fedfencev1.Terms) bool { return len(terms.GetDocument()) == 0 })
	versions, err := command.ParseValues(messages, display.ParseTermsRecord)
	if err != nil {
		return err
	}
	for i, terms := range versions {
		if slices.ContainsFunc(mandates, func(m AuditMandateRecord) bool { return m.StudyID == s.StudyID && m.TermsVersion == terms.Version }) {
			s.SignedTerms = append(s.SignedTerms, terms)
		}
		if message := messages[i]; i > 0 {
			s.Amendments = append(s.Amendments,
				auditAmendmentRecord{terms.Version, message.GetApprovalPosition(), message.GetApprovalTimeMs(), message.GetEditorial(), display.ListChanges(versions[i-1], terms)})
		}
	}
	return nil
}

func (s *auditStudyRecord) printTerms(writer io.Writer, language string) {
	if e := s.Exclusion; e != nil {
		fmt.Fprintf(writer, "\nYou were excluded from %s at position %d, %s.\n", s.StudyName, e.Position, command.FormatTime(e.TimeMs))
	}
	for _, terms := range s.SignedTerms {
		fmt.Fprintf(writer, "\nTerms of a mandate for %s:\n", s.StudyName)
		terms.PrintText(writer, language)
	}
	for _, amendment := range s.Amendments {
		fmt.Fprintf(writer, "\nAmendment of %s to terms version %d", s.StudyName, amendment.Version)
		if amendment.Position > 0 {
			fmt.Fprintf(writer, ", approved at position %d, %s", amendment.Position, command.FormatTime(amendment.TimeMs))
		}
		if amendment.Editorial {
			fmt.Fprint(writer, ", as editorial")
		}
		fmt.Fprintln(writer, ":")
		display.PrintChanges(writer, amendment.Changes)
	}
}

func (a AuditRecord) printSpending(writer io.Writer) {
	var prefix string
	if a.SpentIsLowerBound {
		prefix = "at least "
	}
	command.PrintSection(writer, "Privacy loss, as epsilon", "STUDY\tSTATE\tREVIEW\tSPENT\tBUDGET", a.Studies, func(s auditStudyRecord) string {
		spent := "-"
		if s.Privacy != nil {
			spent = prefix + display.FormatEpsilon(s.SpentEpsilon)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", s.StudyName, s.State, s.ReviewState, spent, s.Privacy.FormatBudget())
	})
	fmt.Fprintf(writer, "Total over all private studies: epsilon %s at delta %g.\n", prefix+display.FormatEpsilon(a.SpentEpsilon), privacy.Delta)
	if a.SpentIsLowerBound {
		fmt.Fprintln(writer, restoredBudgetNotice)
	}
	if slices.ContainsFunc(a.Contributions, func(c contributionRecord) bool { return c.Charge == 0 }) {
		fmt.Fprintln(writer, "Some contributions had no noise. The total does not limit what those reveal.")
	}
}
