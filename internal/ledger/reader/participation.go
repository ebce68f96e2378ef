package reader

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// PatientSummary is what the in-memory tables hold about a patient in one state.
type PatientSummary struct {
	KeyGeneration uint32
	Key           protocol.PublicKey
	ClosureTimeMs int64
	// Events is the patient's history, oldest first, if HasAllEvents is set.
	Events       []HistoryEvent
	HasAllEvents bool
	// Participations has each study to which the patient ever granted a mandate, in ID order.
	Participations []Participation
}

// HistoryEvent is a row of schema.HistoryTable.
type HistoryEvent struct {
	schema.ConsentEvent
	Position uint64
}

// Participation is a patient's state in one study.
type Participation struct {
	Study *fedfencev1.Study
	// Index is that of the last mandate. Position is that of its grant, if IsActive is set.
	Index    uint32
	Position uint64
	IsActive bool
	Spent    uint64
	// PrecedesRestore is set if an incomplete restore follows the event at Position, and no later event affects the study.
	PrecedesRestore bool
	// IsRetired is set if the patient's last mandate is active, but retired.
	IsRetired bool
	// DeferralPosition is that of the approval that deferred the last mandate's retirement, or 0.
	DeferralPosition uint64
	Exclusion        *fedfencev1.Exclusion
}

// getCoverage describes an active mandate of the patient.
func (p Participation) getCoverage(mandate consent.Mandate, timeMs int64) fedfencev1.Coverage {
	switch {
	case p.Exclusion != nil:
		return fedfencev1.Coverage_COVERAGE_EXCLUDED
	case !consent.GetPrivacy(p.Study.Terms).AllowsContribution(p.Spent):
		return fedfencev1.Coverage_COVERAGE_BUDGET_EXHAUSTED
	case p.IsRetired || p.DeferralPosition != 0 || !mandate.CoversRound(consent.NewFutureRound(p.Study.Terms), timeMs):
		return fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED
	}
	return fedfencev1.Coverage_COVERAGE_COVERING
}

// addStudies adds the terms, the spent budget and the coverage of the page's mandates.
func (a *audit) addStudies(participations []Participation) error {
	for _, p := range participations {
		study := a.studies[p.Study.Id]
		if study == nil {
			continue
		}
		terms, err := listTermsSince(a.reader, p.Study, study.firstGrantPosition)
		if err != nil {
			return err
		}
		a.response.Studies = append(a.response.Studies, &fedfencev1.AuditStudy{
			StudyId: p.Study.Id, StudyName: p.Study.Name, State: p.Study.State, ReviewState: p.Study.ReviewState, Terms: terms, Spent: p.Spent,
			Exclusion: p.Exclusion,
		})
		for _, mandate := range study.mandates {
			for len(terms) > 1 && terms[1].ApprovalPosition < mandate.GrantPosition {
				terms = terms[1:]
			}
			mandate.TermsVersion = terms[0].Version
			if mandate.State == fedfencev1.MandateState_MANDATE_STATE_ACTIVE {
				mandate.Coverage = p.getCoverage(consent.Mandate{
					Scope: consent.ConvertScopeFromProto(mandate.Scope), GrantPosition: mandate.GrantPosition, ExpiryMs: mandate.ExpiryMs,
				}, a.timeMs)
			}
		}
	}
	return nil
}
