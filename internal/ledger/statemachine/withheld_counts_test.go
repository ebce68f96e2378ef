package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStudyThatHadCriteriaEstimatesCountsAndReservesFullCohorts(t *testing.T) {
	s := newScript(t)
	publication := s.newPublication(0)
	publication.command.GetPublish().ContributorEstimate = &fedfencev1.CountEstimate{Value: 10}
	s.requireRejected(publication, reasonInvalidArgument, "contributor_estimate is 10")
	s.requireAccepted(s.newPublication(0))
	require.Empty(t, s.getStudy().CompensationReserved)

	compensation := scopes[0].Compensation
	for i, criteria := range [][]protocol.Criterion{{{Column: scopes[0].Fields[0], Operator: "=", Value: "0"}}, nil} {
		terms := newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, "")
		terms.Criteria = criteria
		s.approveAmendment(terms, false)
		publication = s.newPublication(s.grantMandate())
		publication.command.GetPublish().ContributorEstimate = &fedfencev1.CountEstimate{Value: 10}
		s.requireAccepted(publication)
		s.restartLedger()
		require.Equal(t, uint64(i+2)*compensation, s.getStudy().CompensationPaid["USD"])
		require.Equal(t, uint64(i+2)*11*compensation, s.getStudy().CompensationReserved["USD"])
	}
	s.commitOperation(s.newConfigAmendment(func(config *fedfencev1.RoundConfig) { config.CompensationBudget = 4*11*compensation - 1 }))
	s.commitOperation(s.newRequest(privateStudy, &fedfencev1.Command{Kind: &fedfencev1.Command_Review{
		Review: &fedfencev1.Review{StudyId: privateStudy, Decision: decisionApprove, Config: s.getStudy().PendingConfig},
	}}))
	s.requireRejected(s.newOpening(), reasonStudyNotActive, "cannot pay a full round")
}

func TestSpentBudgetsStopTrainingOnlyWithoutCriteria(t *testing.T) {
	for _, criteria := range [][]protocol.Criterion{nil, {{Column: scopes[0].Fields[0], Operator: "=", Value: "0"}}} {
		s := newScript(t)
		terms := newTerms(scopes[0], protocol.Privacy{Budget: 10, Charge: 10}, "Other terms.")
		terms.Criteria = criteria
		s.approveAmendment(terms, false)
		s.requireAccepted(s.newPublication(s.grantMandate()))
		require.Equal(t, criteria == nil, s.getStudy().PrivacyBudgetsSpent)
	}
}

func TestThresholdSeedIsSetOnceByTheFirstRoundWithCriteria(t *testing.T) {
	s := newScript(t)
	s.requireAccepted(s.newPublication(0))
	require.Empty(t, s.getStudy().ThresholdSeed)
	var seeds [][]byte
	for _, criteria := range [][]protocol.Criterion{{{Column: scopes[0].Fields[0], Operator: "=", Value: "0"}}, nil} {
		terms := newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, "")
		terms.Criteria = criteria
		s.approveAmendment(terms, false)
		s.requireAccepted(s.newPublication(s.grantMandate()))
		seeds = append(seeds, s.getStudy().ThresholdSeed)
		s.restartLedger()
	}
	require.Len(t, seeds[0], len(protocol.ID{}))
	require.Equal(t, seeds[0], seeds[1])
}

func TestPrivateRoundEstimatesCountsOnlyIfItsRecordSaysSo(t *testing.T) {
	s := newScript(t)
	s.approveAmendment(newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, "Other terms."), false)
	s.requireAccepted(s.newPublication(s.grantMandate()))
	require.False(t, s.getStudy().LastRound.EstimatesCount, "an earlier record replays unchanged")

	for _, criteria := range [][]protocol.Criterion{nil, {{Column: scopes[0].Fields[0], Operator: "=", Value: "0"}}} {
		if criteria != nil {
			terms := newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, "")
			terms.Criteria = criteria
			s.approveAmendment(terms, false)
		}
		mandate, opening := s.grantMandate(), s.newOpening()
		opening.command.GetOpenRound().EstimatesPrivateCount = true
		s.requireAccepted(opening)
		s.restartLedger()
		require.True(t, s.getStudy().LastRound.EstimatesCount)
		require.Equal(t, criteria == nil, s.getStudy().LastRound.HasPublicThreshold)
		require.Equal(t, criteria == nil, len(s.getStudy().ThresholdSeed) == 0)
		s.requireAccepted(s.newPublication(mandate))
	}
}
