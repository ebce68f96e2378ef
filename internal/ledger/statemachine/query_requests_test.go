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
