package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newSaturatedFixture(t *testing.T) *fixture {
	f := newSmallFixture(t)
	f.config.Name = "saturated"
	study := f.newStudy(1)
	study.Config.CohortSize = mandateCount
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	presences := []*fedfencev1.AggregatorPresence{{Name: "added"}, {Name: "saturated", CpuLimit: &fedfencev1.ResourceLimit{Rate: 1e-9, SaturatedMs: 60_000}}}
	f.config.View.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: presences}, f.now, f.now)
	return f
}

func TestSaturatedAggregatorRedirectsOnlyACheckInThatAllowsIt(t *testing.T) {
	f := newSaturatedFixture(t)
	request := newCheckInWithProof(0, f.keys[0], new(f.macs.computeToken(f.keys[0].PublicKey().Fingerprint()))[:])
	request.Encodings = protocol.FollowsRedirect
	_, refusal := f.sendCheckIn(request)
	requireRefusal(t, protocol.CodeOverloaded, refusal)
	require.Equal(t, "added", refusal.Aggregator)

	request.Encodings = 0
	assignment, refusal := f.sendCheckIn(request)
	require.Nil(t, refusal)
	require.NotNil(t, assignment)
}

func TestRedirectDoesNotDiscloseTheSelectionOfAnotherMandate(t *testing.T) {
	const selectedMandate, otherMandate = 0, 1
	f := newSaturatedFixture(t)
	f.cohortSize = 1
	stranger, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	requestRefusalCode := func(mandate uint32) protocol.RefusalCode {
		request := newCheckInWithProof(mandate, stranger, new(f.macs.computeToken(stranger.PublicKey().Fingerprint()))[:])
		request.Encodings = protocol.FollowsRedirect
		_, refusal := f.sendCheckIn(request)
		require.NotNil(t, refusal)
		return refusal.Code
	}
	codeBeforeFull := requestRefusalCode(otherMandate)
	_, refusal := f.sendCheckIn(f.newCheckIn(selectedMandate, f.keys[selectedMandate]))
	require.Nil(t, refusal)
	require.Equal(t, requestRefusalCode(otherMandate), requestRefusalCode(selectedMandate), "the refusal depends on the mandate's selection")
	require.Equal(t, codeBeforeFull, requestRefusalCode(otherMandate), "the refusal depends on whether the cohort is full")
}
