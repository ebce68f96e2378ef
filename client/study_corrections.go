package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// RollBackStudy makes the model of sourceVersion the study's next version, and returns
// that version. It aborts the open round. The caller must own the study.
func (c *Client) RollBackStudy(ctx context.Context, study uint32, sourceVersion uint64, options ...CallOption) (*fedfencev1.Version, error) {
	request := &fedfencev1.RollBackStudyRequest{RequestId: newRequestID(), StudyId: study, SourceVersion: sourceVersion}
	response, err := callCommand(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout}, options, (*transport.Services).RollBackStudy, request)
	return response.GetVersion(), err
}

// ExcludeMandates permanently excludes the patients of up to 1,000 mandates from a study. It returns
// the position after which no version includes them. It requires the reviewer role.
func (c *Client) ExcludeMandates(ctx context.Context, study uint32, indexes []uint32, reason string, options ...CallOption) (uint64, error) {
	request := &fedfencev1.ExcludeMandatesRequest{RequestId: newRequestID(), StudyId: study, Indexes: indexes, Reason: reason}
	response, err := callCommand(ctx, c, transport.Call{}, options, (*transport.Services).ExcludeMandates, request)
	return response.GetPosition(), err
}
