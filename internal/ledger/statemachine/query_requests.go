package statemachine

import (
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
		return newRejection(reasonInvalidArgument, "study %d is from cluster version 1, and its patients have signed no terms: "+
			"queries need an amendment that they must sign, such as one of the description", study.Id)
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
