package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func (s script) newQueryRequest() operation {
	query := &fedfencev1.Query{Kind: "statistics/1", Definition: []byte("{}"), ValueCount: 1}
	request := &fedfencev1.RequestQuery{StudyId: privateStudy, Query: query}
	return s.newRequest(privateStudy, &fedfencev1.Command{Kind: &fedfencev1.Command_RequestQuery{RequestQuery: request}})
}

func TestQueryTakesExactlyTheNextRound(t *testing.T) {
	s := newScript(t)
	training, malformed := s.openVersion(0), s.newQueryRequest()
	malformed.command.GetRequestQuery().Query.Definition = []byte("{")
	s.requireRejected(malformed, reasonInvalidArgument, "not valid JSON")
	position := s.commitOperation(s.newQueryRequest()).Position
	s.requireRejected(s.newQueryRequest(), reasonAlreadyExists, "pending query")
	s.commitOperation(training)

	answer := s.openVersion(0)
	s.requireRejected(answer, reasonInvalidArgument, "query_position is 0")
	answer.command.GetPublish().QueryPosition, answer.command.GetPublish().NextClipNorm = position, 2
	s.requireRejected(answer, reasonInvalidArgument, "next_clip_norm is 2")
	answer.command.GetPublish().NextClipNorm = 0
	s.commitOperation(answer)
	require.Nil(t, s.getStudy().PendingQuery)

	s.commitOperation(s.newQueryRequest())
	s.openVersion(0)
	s.commitOperation(s.newReview(privateStudy, decisionSuspend, false))
	s.requireRejected(s.newQueryRequest(), reasonStudyNotActive, "suspended")
}

func TestTrainingLeavesTheCostOfAQuery(t *testing.T) {
	s := newScript(t)
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.CohortSize, c.CompensationBudget, c.ReservesQueryCost = 1, 20, true })
	s.commitOperation(s.openVersion(0))
	s.requireRejected(s.newOpening(), reasonStudyNotActive, "cannot pay a full round")
	position := s.commitOperation(s.newQueryRequest()).Position
	answer := s.openVersion(0)
	answer.command.GetPublish().QueryPosition = position
	s.commitOperation(answer)
}

func TestInitialQueryRepeatsUntilItIsPublished(t *testing.T) {
	const id = privateStudy + 1
	s := newScript(t)
	creation := s.newCreation(id, encodeTerms(1, newTerms(scopes[0], initialPrivacy, "")))
	create := creation.command.GetCreateStudy()
	create.InitialQuery = s.newQueryRequest().command.GetRequestQuery().Query
	s.requireRejected(creation, reasonInvalidArgument, "initial_query.persistent is false")
	create.InitialQuery.Persistent = true
	initialPosition := s.requireAccepted(s.newRequest(id, creation.command)).Position
	s.requireAccepted(s.newReview(id, decisionApprove, false))
	s.commitOperation(s.newWrite(t, 1, id, &scopes[0], 1<<40))
	s.commitOperation(s.newRequest(id, &fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: id}}}))
	var round uint64
	openRound := func(expectedPosition uint64) {
		round++
		s.commitOperation(s.newRequest(id, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: id, Epoch: 1, Round: round}}}))
		require.Equal(t, expectedPosition, s.ledger.ListStudies()[id-1].LastRound.Query.GetPosition(), "round %d", round)
	}
	publishAnswer := func(parentVersion, queryPosition uint64) {
		command := s.openVersion(0).command
		publish := command.GetPublish()
		publish.StudyId, publish.Epoch, publish.Round, publish.ParentVersion, publish.QueryPosition = id, 1, round, parentVersion, queryPosition
		s.commitOperation(s.newRequest(id, command))
	}
	openRound(initialPosition)
	s.commitOperation(s.newRequest(id, &fedfencev1.Command{Kind: &fedfencev1.Command_AbortRound{AbortRound: &fedfencev1.AbortRound{StudyId: id, Epoch: 1, Round: round, Reason: "test"}}}))
	s.restartLedger()
	openRound(initialPosition)
	request := s.newQueryRequest().command
	request.GetRequestQuery().StudyId = id
	requestPosition := s.commitOperation(s.newRequest(id, request)).Position
	publishAnswer(0, initialPosition)
	openRound(requestPosition)
	publishAnswer(1, requestPosition)
	openRound(0)
}

func TestPersistentQueryNeverFollowsTraining(t *testing.T) {
	s := newScript(t)
	newRequest := func() operation {
		request := s.newQueryRequest()
		request.command.GetRequestQuery().Query.Persistent = true
		return request
	}
	training := s.openVersion(0)
	s.requireRejected(newRequest(), reasonStudyNotActive, "must precede training")
	s.commitOperation(training)
	s.restartLedger()
	s.requireRejected(newRequest(), reasonStudyNotActive, "must precede training")
	s.commitOperation(s.newRollback(0))
	s.commitOperation(newRequest())
	s.commitOperation(s.newRollback(0))
	require.NotNil(t, s.getStudy().PendingQuery)
	s.commitOperation(s.newRollback(1))
	s.restartLedger()
	require.Nil(t, s.getStudy().PendingQuery)
	s.requireRejected(newRequest(), reasonStudyNotActive, "must precede training")
	s.commitOperation(s.openVersion(0))
}
