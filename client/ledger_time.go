package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// CommitLedgerTime returns a current ledger time in Unix milliseconds, before which later reads have every version.
// The time of GetClusterInfo is no such bound: a version with an earlier time may not be committed yet.
func (c *Client) CommitLedgerTime(ctx context.Context, options ...CallOption) (int64, error) {
	commitTime := func(services *transport.Services, ctx context.Context, request *fedfencev1.GetClusterInfoRequest) (*fedfencev1.GetClusterInfoResponse, error) {
		response, err := services.GetClusterInfo(ctx, request)
		if err == nil && response.CompleteBeforeMs == nil {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("the replica ignored commits_time: upgrade it"))
		}
		return response, err
	}
	response, err := callLedger(ctx, c, transport.Call{}, options, commitTime, &fedfencev1.GetClusterInfoRequest{CommitsTime: true})
	return response.GetCompleteBeforeMs(), err
}
