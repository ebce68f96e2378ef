package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

// maxUnpagedListBytes bounds the answer to a client that does not ask for pages. With its copies it fits in scanLane's memory.
const maxUnpagedListBytes = 16 << 20

func (s studyService) ListStudies(ctx context.Context, request *fedfencev1.ListStudiesRequest) (*fedfencev1.ListStudiesResponse, error) {
	caller, response, sizeBytes := getCaller(ctx), &fedfencev1.ListStudiesResponse{Cluster: s.getClusterInfo()}, 0
	pageBytes := limits.SlotBytes
	if limits.GetCall(ctx).Memory.IsHalfFull() {
		pageBytes = limits.UnchargedBytes / 2 // Many more slow readers then fit before any is evicted.
	}
	for study := range s.ledger.IterateStudies(request.GetFirstId()) {
		if !disclosure.IsVisible(caller, study) || request.GetOmitsClosed() && study.GetState() == fedfencev1.StudyState_STUDY_STATE_CLOSED {
			continue
		}
		if request.KnownTermsPosition != nil {
			study = compactStudy(study, request.GetKnownTermsPosition())
		}
		if request.GetFirstId() != 0 && sizeBytes >= pageBytes {
			response.NextId = study.GetId()
			break
		}
		if sizeBytes += estimateStudyBytes(study); sizeBytes > maxUnpagedListBytes {
			return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument,
				"the studies take more than %d bytes: upgrade the client, or set first_id to 1 and follow next_id", maxUnpagedListBytes)
		}
		response.Studies = append(response.Studies, study)
	}
	return response, nil
}

// estimateStudyBytes depends on no count, because the end of a page must not reveal one.
func estimateStudyBytes(study *fedfencev1.Study) int {
	const otherBytes = 512
	return otherBytes + proto.Size(study.GetTerms()) + proto.Size(study.GetPendingTerms()) + proto.Size(study.GetPendingQuery()) +
		proto.Size(study.GetLastRound().GetTerms()) + proto.Size(study.GetLastRound().GetQuery())
}

// compactTerms returns terms without what a client has who knows those approved through knownPosition.
func compactTerms(terms *fedfencev1.Terms, knownPosition uint64) *fedfencev1.Terms {
	if len(terms.GetDocument()) == 0 {
		return terms
	}
	terms = schema.CopyShallow(terms)
	if terms.Description = ""; knownPosition > 0 && terms.GetApprovalPosition() <= knownPosition {
		terms.Document = nil
	}
	return terms
}

func compactStudy(study *fedfencev1.Study, knownPosition uint64) *fedfencev1.Study {
	study = schema.CopyShallow(study)
	study.Terms, study.LastRound = compactTerms(study.GetTerms(), knownPosition), nil
	return study
}

// compactAudit makes an audit all that a client needs to show a patient's own studies.
func (s *server) compactAudit(audit *fedfencev1.GetAuditResponse, knownPosition uint64) error {
	for _, entry := range audit.GetStudies() {
		study, err := s.ledger.GetStudy(entry.GetStudyId())
		if err != nil {
			return err
		}
		if entry.Study, err = s.getAuditedStudy(study, audit.GetPosition()); err != nil {
			return err
		}
		for i, terms := range entry.GetTerms() {
			entry.Terms[i] = compactTerms(terms, knownPosition)
		}
	}
	return nil
}

// auditedStudy is the result of getAuditedStudy for source, which the ledger replaces at each change.
type auditedStudy struct{ source, compact *fedfencev1.Study }

// getAuditedStudy returns the public part of study for an audit at position. The result is shared.
func (s *server) getAuditedStudy(study *fedfencev1.Study, position uint64) (*fedfencev1.Study, error) {
	isCacheable := study.GetTerms().GetApprovalPosition() <= position
	if cached, found := s.auditedStudies.Load(study.GetId()); found && isCacheable && cached.(auditedStudy).source == study {
		return cached.(auditedStudy).compact, nil
	}
	compact, err := disclosure.FilterMessage(disclosure.Filter{FindStudy: s.classifyStudy}, compactStudy(study, position))
	if err == nil && isCacheable {
		s.auditedStudies.Store(study.GetId(), auditedStudy{study, compact})
	}
	return compact, err
}
