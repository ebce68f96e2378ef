package rules

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// auditWindowSize is the documented number of grants and revocations on the first page.
const auditWindowSize = 1000

// checkAudits compares each audit with the model at the position that it names.
func (c *checker) checkAudits() {
	for _, audit := range c.Audits {
		c.countCall("GetAudit", audit.Call)
		c.expectCondition("audit/served", audit.Outcome != trace.Refused, "authorized audit was refused: %+v", audit.Call)
		if audit.Outcome != trace.Succeeded {
			continue
		}
		response, p := audit.Response, c.patients[audit.Patient]
		position, known := response.GetPosition(), c.getKnownPosition(audit.FirstSend)
		c.expectCondition("linearizable/audit", position >= known && c.getRecord(position) != nil, "%+v returned position %d, expected at least %d and in the log", audit.Call, position, known)
		c.expectCondition("P5/notice", strings.Contains(response.GetNotice(), "does not erase"), "audit has notice %q", response.GetNotice())

		windowEnd := position
		if len(response.GetNextPageToken()) > 0 && len(p.changes) >= auditWindowSize {
			windowEnd = min(position, p.changes[auditWindowSize-1].position)
		}
		revocations := slices.DeleteFunc(slices.Clone(p.revocations), func(r *v1.AuditRevocation) bool { return r.GetPosition() > windowEnd })
		actualRevocations := proto.CloneOf(&v1.GetAuditResponse{Revocations: response.GetRevocations()}).GetRevocations()
		for i, revocation := range actualRevocations {
			// A replica of an earlier release lists no nonces.
			if len(revocation.GetNonce()) == 0 && i < len(revocations) {
				revocation.Nonce = revocations[i].GetNonce()
			}
			revocation.Ended = sortReferences(revocation.GetEnded())
		}
		c.expectCondition("audit/revocations", areMessagesEqual(actualRevocations, revocations) && response.GetKeyGeneration() == p.getKeyGeneration(position),
			"%+v at position %d has key generation %d and revocations %v, expected %v", audit.Call, position, response.GetKeyGeneration(), actualRevocations, revocations)

		c.checkAuditAccount(audit, p)
		c.checkAuditStudies(audit, p, windowEnd)
		contributions := c.checkAuditMandates(audit, p, windowEnd)
		slices.SortFunc(contributions, func(a, b *v1.Contribution) int { return cmp.Compare(b.GetPinnedPosition(), a.GetPinnedPosition()) })
		if len(response.GetNextPageToken()) > 0 {
			contributions = contributions[:min(len(contributions), len(response.GetContributions()))]
		}
		c.expectCondition("P3/audit-matches-manifests", areMessagesEqual(response.GetContributions(), contributions),
			"%+v at position %d has %d contributions that differ from the %d of the manifests", audit.Call, position, len(response.GetContributions()), len(contributions))
	}
}

// checkAuditMandates returns the contributions that the audit must list.
func (c *checker) checkAuditMandates(audit trace.Audit, p *patient, windowEnd uint64) (contributions []*v1.Contribution) {
	position := audit.Response.GetPosition()
	listed := map[uint64]*v1.AuditMandate{}
	for _, actual := range audit.Response.GetMandates() {
		listed[actual.GetGrantPosition()] = actual
	}
	mandateCount := 0
	for _, m := range p.mandates {
		if m.record.GetPosition() > windowEnd {
			break
		}
		mandateCount++
		actual := listed[m.record.GetPosition()]
		expected := &v1.AuditMandate{
			Mandate: m.reference, StudyName: c.studies[m.Study].GetName(), ExpiryMs: m.ExpiryMs, State: v1.MandateState_MANDATE_STATE_ACTIVE,
			Scope: convertScope(m.Scope), TermsHash: m.TermsHash[:],
			TermsVersion:  c.studies[m.Study].getReviewState(m.record.GetPosition()).message.GetVersion(),
			GrantPosition: m.record.GetPosition(), GrantTimeMs: m.record.GetTimeMs(),
		}
		for _, key := range m.DeviceKeys {
			expected.DeviceKeys = append(expected.DeviceKeys, key)
		}
		// The audit's ledger time is between that of its position and that of its reply.
		latestTimeMs := c.ConvertToUnixMs(audit.Reply + maxClockOffset + c.ClockTolerance)
		switch {
		case m.endPosition <= position:
			expected.State, expected.EndPosition = m.endState, m.endPosition
		case m.isExpired(c.getRecord(position).GetTimeMs()) || m.isExpired(latestTimeMs) && actual.GetState() == v1.MandateState_MANDATE_STATE_EXPIRED:
			expected.State = v1.MandateState_MANDATE_STATE_EXPIRED
		default:
			expected.Coverage = m.getCoverage(c.studies[m.Study], position)
		}
		for _, contribution := range m.contributions {
			if contribution.GetPinnedPosition() <= position {
				contributions = append(contributions, contribution)
				expected.ContributionCount++
				expected.Earned += contribution.GetCompensation()
				// A replica of an earlier release omits the time.
				if expected.State == v1.MandateState_MANDATE_STATE_ACTIVE && (audit.FirstSend >= c.UpgradeEnd || actual.GetLastContributionTimeMs() != 0) {
					expected.LastContributionTimeMs = contribution.GetPublishTimeMs()
				}
			}
		}
		c.expectCondition("audit/mandates", proto.Equal(actual, expected), "audit by %s at position %d has mandate %v, expected %v", audit.Server, position, actual, expected)
	}
	c.expectCondition("audit/mandates", len(audit.Response.GetMandates()) == mandateCount,
		"%+v at position %d has %d mandates, expected %d", audit.Call, position, len(audit.Response.GetMandates()), mandateCount)
	return contributions
}
