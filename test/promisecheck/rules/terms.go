package rules

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"slices"
	"sort"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
	"google.golang.org/protobuf/proto"
)

// reviewState is a study's state from one review until the next.
type reviewState struct {
	position uint64
	timeMs   int64
	// message is nil before the first approval. It has no document.
	message     *v1.Terms
	terms       protocol.Terms
	isSuspended bool
}

// getReviewState returns the state after the record at position.
func (s *study) getReviewState(position uint64) reviewState {
	return getElement(s.reviews, uint64(sort.Search(len(s.reviews), func(i int) bool { return s.reviews[i].position > position }))-1)
}

func (r reviewState) isRunning() bool { return r.message != nil && !r.isSuspended }

func (c *checker) applyReview(record *v1.Record, s *study) {
	review, next := record.GetCommand().GetReview(), s.getReviewState(notEnded)
	next.position, next.timeMs = record.GetPosition(), record.GetTimeMs()
	switch review.GetDecision() {
	case v1.ReviewDecision_REVIEW_DECISION_APPROVE:
		if s.pendingDocument != nil || s.PendingConfig == nil {
			c.approveTerms(review, s, &next)
		}
		c.approveConfig(record, s)
		s.pendingDocument, s.PendingConfig = nil, nil
	case v1.ReviewDecision_REVIEW_DECISION_REJECT:
		s.pendingDocument, s.PendingConfig = nil, nil
	case v1.ReviewDecision_REVIEW_DECISION_SUSPEND:
		next.isSuspended = true
		c.abortOpenRound(record, s)
	default:
		next.isSuspended = false
	}
	c.report.Counts["log/"+review.GetDecision().String()]++
	s.reviews = append(s.reviews, next)
	for _, m := range s.mandates {
		c.updateCoverage(s, m, next.position)
	}
}

// approveTerms replaces the terms in next with the pending ones.
func (c *checker) approveTerms(review *v1.Review, s *study, next *reviewState) {
	previous, hash := *next, sha256.Sum256(s.pendingDocument)
	terms, err := protocol.ParseTerms(s.pendingDocument)
	c.expectCondition("review/approves-pending-terms", err == nil && bytes.Equal(hash[:], review.GetTermsHash()),
		"position %d approves other terms than the pending ones", next.position)
	if err != nil {
		return
	}
	next.terms, next.message = *terms, &v1.Terms{
		Version: previous.message.GetVersion() + 1, Hash: hash[:], Scope: convertScope(terms.GetScope()), Description: terms.Texts[0].Description,
		MinContributorCount: terms.MinContributorCount, ConsentPosition: next.position,
		ApprovalPosition: next.position, ApprovalTimeMs: next.timeMs, Editorial: review.GetEditorial(),
	}
	if terms.Privacy.Charge > 0 {
		next.message.Privacy = &v1.Privacy{Budget: terms.Privacy.Budget, Charge: terms.Privacy.Charge}
	}
	if isNarrowing(previous.terms, next.terms) && (review.GetEditorial() || reflect.DeepEqual(previous.terms.Texts, terms.Texts)) {
		next.message.ConsentPosition = previous.message.GetConsentPosition()
		c.report.Counts["log/amendments-that-keep-consent"]++
	}
}

func convertScope(scope protocol.Scope) *v1.Scope {
	return &v1.Scope{Purpose: scope.Purpose, Fields: scope.Fields, Compensation: scope.Compensation, Currency: scope.Currency}
}

// isNarrowing implements the first table of docs/reference/terms.md, without the texts.
func isNarrowing(previous, next protocol.Terms) bool {
	for _, field := range next.Fields {
		signed, _ := previous.FindField(field.Name)
		if slices.ContainsFunc(field.Columns, func(column string) bool { return !slices.Contains(signed.Columns, column) }) {
			return false
		}
	}
	return next.Purpose == previous.Purpose && slices.EqualFunc(next.Criteria, previous.Criteria, protocol.Criterion.HasSameText) &&
		next.Currency == previous.Currency && next.Compensation >= previous.Compensation && next.MinContributorCount >= previous.MinContributorCount &&
		next.Privacy.Budget <= previous.Privacy.Budget && next.Privacy.Charge <= previous.Privacy.Charge && (next.Privacy.Charge == 0) == (previous.Privacy.Charge == 0)
}

// getSpent returns the sum of the patient's charges in study at position.
func (p *patient) getSpent(study uint32, position uint64) (spent uint64) {
	for _, version := range p.chargedVersions {
		if version.GetStudyId() == study && version.GetPinnedPosition() <= position {
			spent += version.GetCharge()
		}
	}
	return spent
}

// getCoverage describes m, if it is active, under the terms that are current at position.
func (m *mandate) getCoverage(s *study, position uint64) v1.Coverage {
	switch terms := s.getReviewState(position).message; {
	case m.patient.getExclusion(m.Study, position) != nil:
		return v1.Coverage_COVERAGE_EXCLUDED
	case m.patient.getSpent(m.Study, position)+terms.GetPrivacy().GetCharge() > terms.GetPrivacy().GetBudget():
		return v1.Coverage_COVERAGE_BUDGET_EXHAUSTED
	case m.uncoveredPosition <= position || m.record.GetPosition() < terms.GetConsentPosition() || !m.permitsScope(terms.GetScope()):
		return v1.Coverage_COVERAGE_SIGNATURE_REQUIRED
	}
	return v1.Coverage_COVERAGE_COVERING
}

func (c *checker) updateCoverage(s *study, m *mandate, position uint64) {
	if m.endPosition != notEnded || m.uncoveredPosition != notEnded {
		return
	}
	if coverage := m.getCoverage(s, position); coverage != v1.Coverage_COVERAGE_COVERING {
		m.uncoveredPosition = position
		c.report.Counts["log/"+coverage.String()]++
	}
}

// checkContribution checks P7 for a mandate in the manifest of version, and charges its patient.
func (c *checker) checkContribution(s *study, m *mandate, round *v1.Round, version *v1.Version) {
	position, granted := version.GetPinnedPosition(), m.record.GetPosition()
	c.expectCondition("P7/signed-or-narrower-terms", granted > round.GetTerms().GetConsentPosition(),
		"position %d includes the grant at %d, but the approval at %d needed new signatures", position, granted, round.GetTerms().GetConsentPosition())
	c.expectCondition("P7/no-revival", round.GetOpenPosition() < m.uncoveredPosition, "position %d includes the grant at %d, which stopped covering at %d", position, granted, m.uncoveredPosition)
	exclusion := m.patient.getExclusion(m.Study, position)
	c.expectCondition("exclusion/fence", exclusion == nil,
		"position %d includes the grant at %d after the exclusion %v", position, granted, exclusion)
	if version.GetCharge() > 0 {
		m.patient.chargedVersions = append(m.patient.chargedVersions, version)
		spent, budget := m.patient.getSpent(m.Study, position), min(s.getReviewState(granted).terms.Privacy.Budget, round.GetTerms().GetPrivacy().GetBudget())
		c.expectCondition("P7/budget", spent <= budget, "position %d brings the patient of the grant at %d to %d, above the budget %d", position, granted, spent, budget)
		c.updateCoverage(s, m, position)
	}
}

// mayHaveHeld reports whether condition is true of a state that s can have had between send and reply.
func (c *checker) mayHaveHeld(s *study, send, reply time.Duration, condition func(reviewState) bool) bool {
	first, latestTimeMs := s.getReviewState(c.getKnownPosition(send)), c.ConvertToUnixMs(reply+maxClockOffset+c.ClockTolerance)
	return slices.ContainsFunc(s.reviews, func(state reviewState) bool {
		return state.position >= first.position && state.timeMs <= latestTimeMs && condition(state)
	})
}

// checkAuditStudies requires the spent budget, and every version of the terms since the patient's first grant.
func (c *checker) checkAuditStudies(audit trace.Audit, p *patient, windowEnd uint64) {
	position, listed := audit.Response.GetPosition(), audit.Response.GetStudies()
	for id, s := range c.studies {
		first := getElement(p.mandates, uint64(slices.IndexFunc(p.mandates, func(m *mandate) bool { return m.Study == id })))
		if first == nil || first.record.GetPosition() > windowEnd {
			continue
		}
		actual := getElement(listed, uint64(slices.IndexFunc(listed, func(study *v1.AuditStudy) bool { return study.GetStudyId() == id })))
		c.expectCondition("audit/spent", actual.GetSpent() == p.getSpent(id, position),
			"%+v at position %d has spent %d in study %d, expected %d", audit.Call, position, actual.GetSpent(), id, p.getSpent(id, position))
		c.expectCondition("audit/exclusion", proto.Equal(actual.GetExclusion(), p.getExclusion(id, position)),
			"%+v at position %d has the exclusion %v in study %d, expected %v",
			audit.Call, position, actual.GetExclusion(), id, p.getExclusion(id, position))
		var expected [][]byte
		signedPosition := s.getReviewState(first.record.GetPosition()).message.GetApprovalPosition()
		for _, state := range s.reviews {
			if state.position == state.message.GetApprovalPosition() && signedPosition <= state.position && state.position <= position {
				expected = append(expected, state.message.GetHash())
			}
		}
		c.expectCondition("audit/amendments", slices.EqualFunc(actual.GetTerms(), expected, func(terms *v1.Terms, hash []byte) bool {
			return sha256.Sum256(terms.GetDocument()) == [sha256.Size]byte(hash)
		}), "%+v at position %d has %d terms of study %d that differ from the %d of the log", audit.Call, position, len(actual.GetTerms()), id, len(expected))
	}
}
