package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// RequestQuery makes the study's next round answer a query, such as one from query.EncodeDefinition.
// It returns the position that the Query of that round has. The caller must own the study.
func (c *Client) RequestQuery(ctx context.Context, study uint32, requested *fedfencev1.Query, options ...CallOption) (uint64, error) {
	request := &fedfencev1.RequestQueryRequest{RequestId: newRequestID(), StudyId: study, Query: requested}
	response, err := callCommand(ctx, c, transport.Call{}, options, (*transport.Services).RequestQuery, request)
	return response.GetPosition(), err
}

// GetReport returns the result in a version that the round of a query published. It downloads the version's file.
func (c *Client) GetReport(ctx context.Context, study uint32, version uint64, options ...CallOption) (*query.Report, error) {
	response, err := c.GetModel(ctx, study, version, options...)
	if err != nil {
		return nil, err
	}
	return query.ParseReport(response.GetModel())
}
