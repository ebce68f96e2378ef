package statemachine

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

func (r rules) checkQueryRequest(actor string, request *fedfencev1.RequestQuery) *fedfencev1.Rejection {
	if rejection := r.checkOwner(actor, request.StudyId); rejection != nil {
		return rejection
	}
	study := proto.CloneOf(r.getStudy(request.StudyId))
	switch {
	case consent.IsPublic(study) && study.Terms.ConsentPosition == 0:
		return newRejection(reasonInvalidArgument, "study %d is from cluster version 1, and its patients have signed no terms: amend them", study.Id)
	case study.PendingQuery != nil:
		return newRejection(reasonAlreadyExists, "study %d has a pending query: wait for the end of its round", study.Id)
	}
	study.PendingQuery = request.Query
	return rejectInactiveStudy(study, consent.CheckOpensRounds(study, r.TimeMs))
}

func (t *transaction) requestQuery(study *fedfencev1.Study, query *fedfencev1.Query) {
	study.PendingQuery = proto.CloneOf(query)
	study.PendingQuery.Position = t.Position
}

// checkRoundKind requires a Publish to be what the open round asks for. A coordinator
// that does not know queries thus cannot publish a trained model in the round of one.
func checkRoundKind(study *fedfencev1.Study, publish *fedfencev1.Publish) *fedfencev1.Rejection {
	switch expected, next := study.LastRound.Query.GetPosition(), publish.NextClipNorm; {
	case publish.QueryPosition != expected:
		return newRejection(reasonInvalidArgument, "query_position is %d, but round %d has %d", publish.QueryPosition, publish.Round, expected)
	case !(next >= 0 && next <= math.MaxFloat32) || next > 0 && study.Config.TargetClippedShare == 0:
		return newRejection(reasonInvalidArgument, "next_clip_norm is %g, expected 0, or with a target_clipped_share a positive float32", next)
	}
	return nil
}

// recordClipping follows publishVersion, so that the version keeps the clip norm of its round.
func recordClipping(study *fedfencev1.Study, publish *fedfencev1.Publish) {
	study.LastRound.ClippedShare = publish.ClippedShare
	study.Config.ClipNorm = cmp.Or(publish.NextClipNorm, study.Config.ClipNorm)
}
