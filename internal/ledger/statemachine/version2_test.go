package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (s script) newOwnerExclusion() operation {
	return s.newRequest(privateStudy, &fedfencev1.Command{Kind: &fedfencev1.Command_ExcludeMandates{
		ExcludeMandates: &fedfencev1.ExcludeMandates{StudyId: privateStudy, Indexes: []uint32{0}, Reason: "By the owner."},
	}})
}

// A replica of the previous release may have proposed it just before the cluster version rose.
func TestExclusionByTheOwnerIsRejectedAfterClusterVersion2(t *testing.T) {
	s := newScript(t)
	s.requireRejected(s.newOwnerExclusion(), reasonInvalidArgument, "expected a reviewer")
}

// During a rolling upgrade, replicas of the previous release apply the same entries, and load this build's snapshots.
func TestNoLaterRuleOrTableIsUsedAtClusterVersion2(t *testing.T) {
	s := script{newMachine(t), t}
	t.Cleanup(func() { require.NoError(t, s.ledger.Close()) })
	s.clusterVersion = signedTermsVersion
	terms := newTerms(scopes[0], protocol.Privacy{Budget: 10, Charge: 10}, "")
	terms.Criteria = []protocol.Criterion{{Column: scopes[0].Fields[0], Operator: "=", Value: "0"}}
	s.applyOperations(t, true, s.newCreation(privateStudy, encodeTerms(1, terms)), s.newAcquisition(privateStudy))
	s.requireAccepted(s.newReview(privateStudy, decisionApprove, false))
	s.requireAccepted(s.newPublication(s.grantMandate()))
	require.False(t, s.getStudy().LastRound.EstimatesCount)
	require.False(t, s.getStudy().PrivacyBudgetsSpent)
	require.Empty(t, s.getStudy().CompensationReserved)

	s.requireAccepted(s.newReview(privateStudy, decisionSuspend, false))
	for i := range int64(2 * maxRejectedGrantCount) {
		s.applyUnmodeled(s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40+2*i))
	}
	require.NotNil(t, s.applyUnmodeled(s.newReview(privateStudy, decisionReject, false))[0].Rejection)
	accepted := []operation{
		s.newReview(privateStudy, decisionReinstate, false),
		s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40+3*maxRejectedGrantCount+1),
		s.newOwnerExclusion(),
	}
	largeTerms := encodeTerms(1, newLargeTerms())
	for id := range uint32(maxUnapprovedBytes/len(largeTerms.Document) + 1) {
		accepted = append(accepted, s.newCreation(privateStudy+1+id, largeTerms))
	}
	for _, o := range accepted {
		require.Nil(t, s.applyUnmodeled(o)[0].Rejection)
	}
	for _, table := range []schema.Table{schema.GrantCountTable, schema.RejectionCountTable, schema.StudyPartTable} {
		require.Empty(t, listLiveRows(t, s.ledger, table), "table %c", table)
	}
}
