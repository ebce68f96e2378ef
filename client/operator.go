package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// GetClusterStatus returns the members and aggregators, as a ledger majority
// confirms them. It requires the operator role.
func (c *Client) GetClusterStatus(ctx context.Context, options ...CallOption) (*fedfencev1.GetClusterStatusResponse, error) {
	return callLedger(ctx, c, call{operation: "GetClusterStatus"}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.GetClusterStatusResponse, error) {
			return services.operator.GetClusterStatus(ctx, &fedfencev1.GetClusterStatusRequest{})
		})
}

// GetReplicaStatus returns the local state of one replica, also without a
// majority. It requires the operator role.
func (c *Client) GetReplicaStatus(ctx context.Context, serverName string, options ...CallOption) (*fedfencev1.ReplicaStatus, error) {
	response, err := callLedger(ctx, c, call{operation: "GetReplicaStatus", firstServer: serverName, pinned: true}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.GetReplicaStatusResponse, error) {
			return services.operator.GetReplicaStatus(ctx, &fedfencev1.GetReplicaStatusRequest{})
		})
	return response.GetStatus(), err
}

// AddMember admits a replica, which joins as a learner and votes once it has
// caught up. It requires the operator role.
func (c *Client) AddMember(ctx context.Context, name, address string, options ...CallOption) error {
	_, err := callLedger(ctx, c, call{operation: "AddMember", extraTimeout: slowCallTimeout}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.AddMemberResponse, error) {
			return services.operator.AddMember(ctx, &fedfencev1.AddMemberRequest{Name: name, Address: address})
		})
	return err
}

// RemoveMember removes a replica. It requires the operator role.
func (c *Client) RemoveMember(ctx context.Context, name string, options ...CallOption) error {
	_, err := callLedger(ctx, c, call{operation: "RemoveMember", extraTimeout: slowCallTimeout}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.RemoveMemberResponse, error) {
			return services.operator.RemoveMember(ctx, &fedfencev1.RemoveMemberRequest{Name: name})
		})
	return err
}
