package client

import (
	"context"
	"math"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// GetClusterStatus returns the members and aggregators, as a ledger majority
// confirms them. It requires the operator role.
func (c *Client) GetClusterStatus(ctx context.Context, options ...CallOption) (*fedfencev1.GetClusterStatusResponse, error) {
	return callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetClusterStatus, &fedfencev1.GetClusterStatusRequest{})
}

// GetReplicaStatus returns the local state of one replica, also without a
// majority. It requires the operator role.
func (c *Client) GetReplicaStatus(ctx context.Context, serverName string, options ...CallOption) (*fedfencev1.ReplicaStatus, error) {
	response, err := callLedger(ctx, c, transport.Call{FirstServer: serverName, Pinned: true}, options, (*transport.Services).GetReplicaStatus, &fedfencev1.GetReplicaStatusRequest{})
	return response.GetStatus(), err
}

// AddMember admits a replica, which joins as a learner and votes once it has
// caught up. It requires the operator role.
func (c *Client) AddMember(ctx context.Context, name, address string, options ...CallOption) error {
	_, err := callLedger(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout}, options, (*transport.Services).AddMember, &fedfencev1.AddMemberRequest{Name: name, Address: address})
	return err
}

// SetLeaderPreference moves the leadership to the first of targets, which are sites or voters, that can take it, and keeps it
// there. Without targets, the voter with the lowest write latency leads. It does not wait for the move. It requires the operator role.
func (c *Client) SetLeaderPreference(ctx context.Context, targets []string, options ...CallOption) error {
	_, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).SetLeaderPreference, &fedfencev1.SetLeaderPreferenceRequest{Targets: targets})
	return err
}

// RemoveMember removes a replica, if a majority of the other voters has all history. It requires the operator role.
func (c *Client) RemoveMember(ctx context.Context, name string, options ...CallOption) error {
	return c.removeMember(ctx, &fedfencev1.RemoveMemberRequest{Name: name}, options)
}

// ForceRemoveMember is RemoveMember without that condition. History that only the replica holds is lost.
func (c *Client) ForceRemoveMember(ctx context.Context, name string, options ...CallOption) error {
	return c.removeMember(ctx, &fedfencev1.RemoveMemberRequest{Name: name, AcceptHistoryLoss: true}, options)
}

func (c *Client) removeMember(ctx context.Context, request *fedfencev1.RemoveMemberRequest, options []CallOption) error {
	_, err := callLedger(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout}, options, (*transport.Services).RemoveMember, request)
	return err
}

// CheckHistory is GetReplicaStatus after a linearizable read at that replica. Unless minCheckTime is zero,
// the status has FilesUnchecked until the replica has checked its files after that time. It requires the operator role.
func (c *Client) CheckHistory(ctx context.Context, serverName string, minCheckTime time.Time, options ...CallOption) (*fedfencev1.ReplicaStatus, error) {
	request := new(fedfencev1.CheckHistoryRequest)
	if !minCheckTime.IsZero() {
		request.MaxCheckAgeMs = new(uint32(min(max(time.Since(minCheckTime).Milliseconds(), 0), math.MaxUint32)))
	}
	response, err := callLedger(ctx, c, transport.Call{FirstServer: serverName, Pinned: true, ExtraTimeout: slowCallTimeout}, options, (*transport.Services).CheckHistory, request)
	return response.GetStatus(), err
}

// ListLostHistory returns the segments and models for which one replica found no source. It requires the operator role.
func (c *Client) ListLostHistory(ctx context.Context, serverName string, options ...CallOption) (*fedfencev1.ListLostHistoryResponse, error) {
	return callLedger(ctx, c, transport.Call{FirstServer: serverName, Pinned: true}, options, (*transport.Services).ListLostHistory, &fedfencev1.ListLostHistoryRequest{})
}

// RepairHistory gives one replica a copy of a segment or a model. It requires the operator role.
func (c *Client) RepairHistory(ctx context.Context, serverName string, request *fedfencev1.RepairHistoryRequest, options ...CallOption) error {
	_, err := callLedger(ctx, c, transport.Call{FirstServer: serverName, Pinned: true, ExtraTimeout: slowCallTimeout}, options, (*transport.Services).RepairHistory, request)
	return err
}

// AcceptHistoryLoss records that history cannot be repaired, so that replicas no longer report it. It requires the operator role.
func (c *Client) AcceptHistoryLoss(ctx context.Context, loss *fedfencev1.HistoryLoss, options ...CallOption) error {
	request := &fedfencev1.AcceptHistoryLossRequest{RequestId: newRequestID(), Loss: loss}
	_, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).AcceptHistoryLoss, request)
	return err
}
