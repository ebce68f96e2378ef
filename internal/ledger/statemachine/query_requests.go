package statemachine

import (
	"errors"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func (r rules) checkQueryRequest(actor string, request *fedfencev1.RequestQuery) *fedfencev1.Rejection {
	if rejection := r.checkOwner(actor, request.StudyId); rejection != nil {
		return rejection
	}
	study := proto.CloneOf(r.getStudy(request.StudyId))
	switch {
	case request.Refusal != "":
		return newRejection(reasonInvalidArgument, "%s", request.Refusal)
	case consent.IsPublic(study) && study.Terms.ConsentPosition == 0:
		return newRejection(reasonInvalidArgument, "study %d is from cluster version 1, and its patients have signed no terms: "+
			"queries need an amendment that they must sign, such as one of the description", study.Id)
	case study.PendingQuery != nil:
		return newRejection(reasonAlreadyExists, "study %d has a pending query: wait for the end of its round", study.Id)
	case r.ClusterVersion >= QuotaClusterVersion && request.Query.Persistent &&
		(study.HeadTrained || study.LastRound.GetState() == roundOpen && study.LastRound.Query == nil):
		return newRejection(reasonStudyNotActive, "a persistent query must precede training: pause study %d, and roll it back to version 0", study.Id)
	}
	study.PendingQuery = request.Query
	return rejectInactiveStudy(study, consent.CheckOpensRounds(study, r.TimeMs))
}

func validateInitialQuery(query *fedfencev1.Query) error {
	switch {
	case query == nil:
		return nil
	case !query.Persistent:
		return errors.New("initial_query.persistent is false, expected true")
	}
	return tensor.ValidateQuery(query)
}

// assignQueryPosition returns a copy of query, which may be nil, with the position of the current record.
func (t *transaction) assignQueryPosition(query *fedfencev1.Query) *fedfencev1.Query {
	if query = proto.CloneOf(query); query != nil {
		query.Position = t.Position
	}
	return query
}
