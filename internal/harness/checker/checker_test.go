package checker

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCorrectHistoryPasses(t *testing.T) {
	result := newFixture(t, newCorrectBehavior()).checkEvents()
	require.Empty(t, result.Violations)
	require.Equal(t, []Round{{
		Open: history.ConvertLedgerTime(openMs), Close: history.ConvertLedgerTime(closeMs), Published: history.ConvertLedgerTime(publishMs),
		Readable: history.ConvertLedgerTime(readMs + 1), WasReachable: true,
		AttainableCount: 4, SelectedCount: 4, TimelySelectedCount: 4, ParameterCount: parameterCount,
		ContributorCount: 3, EligibleCount: 3, IncludedEligibleCount: 3, ExcludedCount: 1,
	}}, result.Rounds[1])
}

func useScaledUpdatesWithoutPrivacy(b *behavior) {
	b.terms.Privacy, b.signedTerms, b.scaleExponent = protocol.Privacy{}, b.terms, 2
}

func TestScaledUpdatesWithoutPrivacyPass(t *testing.T) {
	b := newCorrectBehavior()
	useScaledUpdatesWithoutPrivacy(&b)
	require.Empty(t, newFixture(t, b).checkEvents().Violations)
}

func TestEachFaultIsCaught(t *testing.T) {
	includeRevoked := func(b *behavior) { b.manifest, b.summed = []uint32{0, 1, 2, 3}, []uint32{0, 1, 2, 3} }
	refuse := func(request *history.Request, outcome history.Outcome) { request.Attempts[0].Outcome = outcome }
	for name, test := range map[string]struct {
		changeBehavior func(*behavior)
		changeEvents   func(*fixture)
		invariant      Invariant
		description    string
	}{
		"revoked contributor": {includeRevoked, nil, Coverage, "mandate 3, which was revoked"},
		"expired contributor": {func(b *behavior) { b.firstExpiryMs = publishMs + expiryMarginMs }, nil, Coverage, "mandate 0, which has expired"},
		"residue in the model": {
			func(b *behavior) { b.summed = append(b.summed, revokedMandate) }, nil, ExactAggregate, "differs from the aggregate of its manifest",
		},
		"update missing from the model": {func(b *behavior) { b.summed = b.summed[1:] }, nil, ExactAggregate, "differs from the aggregate of its manifest"},
		"fork between replicas": {nil, func(f *fixture) {
			getLastEvent[*history.VersionRead](f).Version.ModelHash[0]++
		}, VersionChain, "ledger-2 returned version 1 of study 1 with a model hash"},
		"fork in the log": {nil, func(f *fixture) {
			f.commitCommand(publishMs, f.records[len(f.records)-1].GetCommand())
		}, VersionChain, "ends round 1 of study 1, which is not open"},
		"replica without the model": {nil, func(f *fixture) { f.removeEvent(getLastEvent[*history.ModelRead](f)) }, VersionChain, "expected 3 replicas"},
		"lost acknowledgement": {nil, func(f *fixture) {
			f.addAcknowledgement(&history.ConsentWrite{Request: newRequest("ledger-1", revokeMs), ID: protocol.Hash{1}, IsRevocation: true, Position: 11})
		}, WriteOrder, "acknowledged at position 11, is not at that position"},
		"reordered writes": {nil, func(f *fixture) {
			listEvents[*history.ConsentWrite](f)[0].Request = newRequest("ledger-0", 500)
		}, WriteOrder, "before the write at position 4 was sent"},
		"audit without a contribution": {nil, func(f *fixture) {
			getLastEvent[*history.Audit](f).Response.Contributions = nil
		}, AuditAccuracy, "lists 0 contributions, but the manifests have 1"},
		"audit whose contributions are all on a later page": {nil, func(f *fixture) {
			audit := getLastEvent[*history.Audit](f).Response
			audit.Contributions, audit.NextPageToken = nil, []byte{1}
		}, AuditAccuracy, "lists 0 contributions, but the manifests have 1"},
		"audit with wrong earnings": {nil, func(f *fixture) {
			getLastEvent[*history.Audit](f).Response.Mandates[0].Earned++
		}, AuditAccuracy, "misstates the mandate"},
		"stale audit": {nil, func(f *fixture) {
			audit := getLastEvent[*history.Audit](f).Response
			audit.Position, audit.Contributions, audit.Mandates[0].ContributionCount, audit.Mandates[0].Earned = audit.GetPosition()-1, nil, 0, 0
			audit.Studies[0].Spent = 0
		}, AuditAccuracy, "after a client learned of the record"},
		"version after a read that followed the revocation": {includeRevoked, func(f *fixture) {
			f.addAcknowledgement(&history.VersionRead{Request: newRequest("ledger-1", revokeMs+100), Study: 1, IsHead: true, Version: listEvents[*history.VersionRead](f)[0].Version})
		}, RevocationFence, "a read did not show the version"},
		"head that moves back": {nil, func(f *fixture) {
			f.addAcknowledgement(&history.VersionRead{Request: newRequest("ledger-1", readMs+100), Study: 1, IsHead: true, Version: listEvents[*history.VersionRead](f)[0].Version})
		}, VersionChain, "version reads of study 1 are not shown to be linearizable"},
		"grant sent after its revocation was acknowledged": {nil, func(f *fixture) {
			listEvents[*history.ConsentWrite](f)[revokedMandate].Request = newRequest("ledger-0", revokeMs+100)
		}, WriteOrder, "writes of the patient enrolled"},
		"audit that shows a grant before it was sent": {nil, func(f *fixture) {
			getLastEvent[*history.Audit](f).Request = newRequest("ledger-0", 1)
		}, AuditAccuracy, "audits of the patient enrolled"},
		"invalid update in the manifest": {nil, func(f *fixture) {
			upload := listEvents[*history.Upload](f)[0]
			upload.Validity = history.CorruptSignature
			refuse(&upload.Request, history.Refused)
		}, ManifestValidity, "includes the invalid update of mandate 0"},
		"unselected device in the manifest": {nil, func(f *fixture) { f.removeEvent(listEvents[*history.CheckIn](f)[0]) }, ManifestValidity, "was not selected"},
		"admission on a stale view": {nil, func(f *fixture) {
			start := history.ConvertLedgerTime(uploadMs - 2100)
			f.addAcknowledgement(&history.Fault{Action: history.ActionPartition, Aggregators: []string{"aggregator-0"}, Start: start, Applied: start, End: history.ConvertLedgerTime(revokeMs)})
		}, Freshness, "accepted an upload"},
		"publication without a majority": {nil, func(f *fixture) {
			start := history.ConvertLedgerTime(revokeMs)
			f.addAcknowledgement(&history.Fault{Action: history.ActionPartition, Aggregators: []string{"aggregator-0"}, Start: start, Applied: start, End: history.ConvertLedgerTime(readMs)})
		}, Freshness, "published version 1"},
		"refused revocation": {nil, func(f *fixture) {
			write, refused := getLastEvent[*history.ConsentWrite](f), newRequest("ledger-1", revokeMs-200)
			refuse(&refused, history.Unavailable)
			write.Attempts = append(refused.Attempts, write.Attempts...)
		}, WriteAvailability, "ledger-1 refused write"},
		"revocation rejected as a grant conflict": {nil, func(f *fixture) {
			write := &history.ConsentWrite{Request: newRequest("ledger-1", revokeMs), ID: protocol.Hash{1}, IsRevocation: true}
			write.Attempts[0].Outcome, write.Attempts[0].Code = history.Refused, history.CodeGrantConflict
			f.addAcknowledgement(write)
		}, WriteAvailability, "ledger-1 refused write"},
		"cohort left unfilled": {nil, func(f *fixture) {
			refuse(&getLastEvent[*history.CheckIn](f).Request, history.Refused)
		}, CohortSelection, "selected 3 devices"},
		"cohort left unfilled by a check-in that waited for a connection until the close": {nil, func(f *fixture) {
			attempt := &listEvents[*history.CheckIn](f)[0].Attempts[0]
			attempt.Sent, attempt.Received, attempt.Outcome = history.ConvertLedgerTime(readMs), history.ConvertLedgerTime(readMs), history.NoAnswer
		}, CohortSelection, "selected 3 devices"},
		"cohort left unfilled in a run without a cohort rule": {nil, func(f *fixture) {
			f.cohortRule = nil
			refuse(&getLastEvent[*history.CheckIn](f).Request, history.Refused)
		}, CohortSelection, "selected 3 devices, with cohort_size 4 and 4 covered check-ins"},
		"covered patient never invited": {nil, func(f *fixture) { f.removeEvent(getLastEvent[*history.CheckIn](f)) }, CohortSelection, "3 in all, with cohort_size 4, supply 4"},
		"selection in the second half": {nil, func(f *fixture) {
			getLastEvent[*history.CheckIn](f).Attempts[0].Received = history.ConvertLedgerTime((openMs+closeMs)/2 + 1)
		}, CohortSelection, "3 devices in its first half and 4 in all"},
		"cohort exceeded":     {nil, func(f *fixture) { f.records[0].GetCommand().GetCreateStudy().Config.CohortSize = 2 }, CohortSelection, "expected at most 3"},
		"model without noise": {func(b *behavior) { b.omitsNoise = true }, nil, ExactAggregate, "and noise in 100 of 100"},
		"noise without a seed": {nil, func(f *fixture) {
			for _, seed := range listEvents[*history.NoiseSeed](f) {
				f.removeEvent(seed)
			}
		}, ExactAggregate, "no noise seed"},
		"noise of another round": {nil, func(f *fixture) {
			f.publishAfterRegrant()
			f.addAcknowledgement(&history.NoiseSeed{Study: 1, Round: 2, Seed: noiseSeed})
		}, ExactAggregate, "has the noise seed of round 1"},
		"update summed at another scale": {useScaledUpdatesWithoutPrivacy, func(f *fixture) {
			listEvents[*history.Upload](f)[0].ScaleExponent++
		}, ExactAggregate, "differs from the aggregate"},
		"scaled update in a private study":              {nil, func(f *fixture) { listEvents[*history.Upload](f)[0].ScaleExponent++ }, ManifestValidity, "accepted the invalid update"},
		"version without a charge":                      {nil, func(f *fixture) { f.records[len(f.records)-1].GetCommand().GetPublish().Charge = 0 }, Coverage, "has charge 0"},
		"too few contributors":                          {func(b *behavior) { b.manifest, b.summed = []uint32{1}, []uint32{1} }, nil, Coverage, "and 1 contributors"},
		"contribution limit exceeded through a regrant": {nil, (*fixture).publishAfterRegrant, ContributionLimit, "patient of mandate 0 is in 2 versions"},
		"budget exceeded through a regrant":             {nil, (*fixture).publishAfterRegrant, Coverage, "mandate 4, which has exhausted its privacy budget"},
		"audit with a wrong spent budget":               {nil, func(f *fixture) { getLastEvent[*history.Audit](f).Response.Studies = nil }, AuditAccuracy, "budget spent in study 1"},
		"signature of other terms":                      {func(b *behavior) { b.signedTerms.Texts[0].Title = "Other" }, nil, Coverage, "signs neither"},
		"amendment without new signatures": {func(b *behavior) {
			b.beforeOpen = func(f *fixture) {
				amended := newTerms()
				amended.Texts[0].Description = "Licensed to insurers."
				f.commitCommand(openMs, &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{StudyId: 1, Terms: f.encodeTerms(amended)}}})
				f.commitReview(openMs, fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, amended)
			}
		}, nil, Coverage, "signs neither"},
		"round of a suspended study": {func(b *behavior) {
			b.beforeOpen = func(f *fixture) { f.commitReview(openMs, fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND, b.terms) }
		}, nil, Coverage, "suspended or not approved"},
		"excluded patient": {func(b *behavior) {
			exclusion := &fedfencev1.ExcludeMandates{StudyId: 1, Indexes: []uint32{1}}
			b.beforeOpen = func(f *fixture) {
				f.commitCommand(openMs, &fedfencev1.Command{Kind: &fedfencev1.Command_ExcludeMandates{ExcludeMandates: exclusion}})
			}
		}, nil, Coverage, "mandate 1, which belongs to an excluded patient"},
		"rollback to another model": {nil, func(f *fixture) {
			f.commitCommand(readMs, &fedfencev1.Command{Kind: &fedfencev1.Command_Rollback{Rollback: &fedfencev1.Rollback{StudyId: 1}}})
		}, VersionChain, "lacks the model of version 0"},
		"no version": {nil, func(f *fixture) { f.removeEvent(getLastEvent[*history.LedgerRecord](f)) }, Progress, "published no version"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newCorrectBehavior()
			if test.changeBehavior != nil {
				test.changeBehavior(&b)
			}
			f := newFixture(t, b)
			if test.changeEvents != nil {
				test.changeEvents(f)
			}
			violations := f.checkEvents().Violations
			require.True(t, slices.ContainsFunc(violations, func(v Violation) bool {
				return v.Invariant == test.invariant && strings.Contains(v.Description, test.description)
			}), "violations: %v", violations)
		})
	}
}
