package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// GetRoundProgress returns a study with the counts of its open round so far.
// The caller must be a reader of the study.
func (c *Client) GetRoundProgress(ctx context.Context, study uint32, options ...CallOption) (*fedfencev1.GetRoundProgressResponse, error) {
	return callLedger(ctx, c, transport.Call{ExtraTimeout: c.options.AttemptTimeout}, options, (*transport.Services).GetRoundProgress, &fedfencev1.GetRoundProgressRequest{StudyId: study})
}
