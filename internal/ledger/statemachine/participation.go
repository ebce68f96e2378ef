package statemachine

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// patientSummary is what the in-memory tables hold about a patient in one state.
type patientSummary struct {
	State
	keyGeneration uint32
	closureTimeMs int64
	// participations has each study to which the patient ever granted a mandate, in ID order.
	participations []participation
}

type participation struct {
	study *fedfencev1.Study
	link  studyLink
	spent uint64
	// isRetired is set if the patient's last mandate is active, but retired.
	isRetired bool
	exclusion *fedfencev1.Exclusion
}

// summarizePatient returns once the database has every row of the summary's state.
// The state's time is nowMs if that is later.
func (l *Ledger) summarizePatient(ctx context.Context, patient protocol.PatientID, nowMs int64) (patientSummary, error) {
	r := l.lockRules()
	entry := r.store.patients.getPatient(patient)
	summary := patientSummary{State: r.State, keyGeneration: entry.getKeyGeneration(), closureTimeMs: r.store.closureTimes[patient]}
	summary.TimeMs = max(summary.TimeMs, nowMs)
	for link := range entry.iterateLinks() {
		if link.hasGrant {
			summary.participations = append(summary.participations, r.describeParticipation(link))
		}
	}
	r.store.tableMutex.RUnlock()
	// ApplyEntry changes the tables before it commits their records.
	return summary, l.WaitForPosition(ctx, summary.Position)
}

func (r rules) describeParticipation(link studyLink) participation {
	mandates := r.getMandates(link.study)
	return participation{
		study: r.getStudy(link.study), link: link, spent: mandates.getSpent(link.index),
		isRetired: link.isActive && !mandates.active.ContainsMandate(link.index), exclusion: mandates.getExclusion(link.index),
	}
}

// getCoverage describes an active mandate of the patient.
func (p participation) getCoverage(mandate consent.Mandate, timeMs int64) fedfencev1.Coverage {
	switch {
	case p.exclusion != nil:
		return fedfencev1.Coverage_COVERAGE_EXCLUDED
	case !consent.GetPrivacy(p.study.Terms).AllowsContribution(p.spent):
		return fedfencev1.Coverage_COVERAGE_BUDGET_EXHAUSTED
	case p.isRetired || !mandate.CoversRound(consent.NewFutureRound(p.study.Terms), timeMs):
		return fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED
	}
	return fedfencev1.Coverage_COVERAGE_COVERING
}

// addStudies adds the terms, the spent budget and the coverage of the page's mandates.
func (a *audit) addStudies(participations []participation) error {
	for _, p := range participations {
		study := a.studies[p.study.Id]
		if study == nil {
			continue
		}
		terms, err := listTermsSince(a.reader, p.study, study.mandates[0].GrantPosition)
		if err != nil {
			return err
		}
		a.response.Studies = append(a.response.Studies, &fedfencev1.AuditStudy{
			StudyId: p.study.Id, StudyName: p.study.Name, State: p.study.State, ReviewState: p.study.ReviewState, Terms: terms, Spent: p.spent,
			Exclusion: p.exclusion,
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
