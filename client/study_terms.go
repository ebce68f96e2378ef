package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// EncodeTerms returns terms as CreateStudy, with version 1, and AmendTerms take them.
func EncodeTerms(version uint32, terms *protocol.Terms) (*fedfencev1.Terms, error) {
	return consent.EncodeTerms(version, terms)
}

// clearDerivedScope removes a scope that only repeats the document. A ledger that predates
// documents then refuses the terms, and does not run the study without noise and review.
func clearDerivedScope(message *fedfencev1.Terms) {
	if terms, err := protocol.ParseTerms(message.GetDocument()); err == nil && proto.Equal(message.GetScope(), consent.ConvertScopeToProto(terms.GetScope())) {
		message.Scope = nil
	}
}

// ParseStudyTerms decodes a study's current terms, for display to a patient.
func ParseStudyTerms(study *fedfencev1.Study) (*protocol.Terms, error) {
	document := study.GetTerms().GetDocument()
	if len(document) == 0 {
		return protocol.NewScopeTerms(GetStudyScope(study), study.GetTitle(), study.GetTerms().GetDescription(), study.GetConfig().GetMinContributorCount()), nil
	}
	terms, err := protocol.ParseTerms(document)
	if err != nil {
		return nil, fmt.Errorf("terms of study %d: %w", study.GetId(), err)
	}
	return terms, nil
}

// ComputeStudyTermsHash returns the hash of what ParseStudyTerms decodes, for a
// grant to sign. It is zero at cluster version 1, which has only grant format 1.
func ComputeStudyTermsHash(study *fedfencev1.Study) protocol.Hash {
	if document := study.GetTerms().GetDocument(); len(document) > 0 {
		return protocol.ComputeTermsHash(document)
	}
	return protocol.Hash{}
}

// GetStudyScope returns the use of data that a study's current terms ask for.
func GetStudyScope(study *fedfencev1.Study) protocol.Scope {
	return consent.ConvertScopeFromProto(study.GetTerms().GetScope())
}

// ListTerms returns every version of a study's terms that has been in effect, oldest first. It needs no credential.
func (c *Client) ListTerms(ctx context.Context, study uint32, options ...CallOption) (terms []*fedfencev1.Terms, err error) {
	for firstVersion := uint32(1); ; firstVersion = terms[len(terms)-1].GetVersion() + 1 {
		response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ListTerms, &fedfencev1.ListTermsRequest{StudyId: study, FirstVersion: firstVersion})
		if err != nil {
			return nil, err
		}
		if len(response.GetTerms()) == 0 {
			return terms, nil
		}
		terms = append(terms, response.GetTerms()...)
	}
}

// GetClusterInfo returns the ledger's current time and settings. It needs no credential.
func (c *Client) GetClusterInfo(ctx context.Context, options ...CallOption) (*fedfencev1.ClusterInfo, error) {
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetClusterInfo, &fedfencev1.GetClusterInfoRequest{})
	return response.GetCluster(), err
}

// ReviewStudy approves or rejects pending terms, or suspends or reinstates a
// study. It requires the reviewer role.
func (c *Client) ReviewStudy(ctx context.Context, review *fedfencev1.Review, options ...CallOption) (*fedfencev1.Study, error) {
	request := &fedfencev1.ReviewStudyRequest{RequestId: newRequestID(), Review: review}
	response, err := callCommand(ctx, c, transport.Call{}, options, (*transport.Services).ReviewStudy, request)
	return response.GetStudy(), err
}

// ApproveStudy approves the pending terms and configuration in study, unless they have been replaced
// since. It requires the reviewer role.
func (c *Client) ApproveStudy(ctx context.Context, study *fedfencev1.Study, options ...CallOption) (*fedfencev1.Study, error) {
	return c.ReviewStudy(ctx, NewApproval(study), options...)
}

// NewApproval returns the review that approves exactly what awaits review in study.
func NewApproval(study *fedfencev1.Study) *fedfencev1.Review {
	review := &fedfencev1.Review{
		StudyId: study.GetId(), Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, Config: study.GetPendingConfig(),
	}
	if terms := study.GetPendingTerms(); terms != nil {
		hash := protocol.ComputeTermsHash(terms.GetDocument())
		review.TermsHash = hash[:]
	}
	return review
}

// MarkBenchmarkCluster lets aggregators disclose their noise, permanently. The
// ledger must be empty, or marked already. It requires the operator role.
func (c *Client) MarkBenchmarkCluster(ctx context.Context, options ...CallOption) error {
	request := &fedfencev1.MarkBenchmarkClusterRequest{RequestId: newRequestID()}
	_, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).MarkBenchmarkCluster, request)
	return err
}
