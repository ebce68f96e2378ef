package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	preferenceSaveInterval = 250 * time.Millisecond
	// maxPreferenceTargetCount bounds the size of each probe. It is a site and a name for each of seven voters.
	maxPreferenceTargetCount = 14
)

func (s operatorService) SetLeaderPreference(ctx context.Context, request *fedfencev1.SetLeaderPreferenceRequest) (*fedfencev1.SetLeaderPreferenceResponse, error) {
	if count := len(request.GetTargets()); count > maxPreferenceTargetCount {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "targets has %d entries, expected at most %d", count, maxPreferenceTargetCount)
	}
	status, err := s.GetClusterStatus(ctx, nil)
	if err != nil {
		return nil, err
	}
	for _, target := range request.GetTargets() {
		if target == "" || !slices.ContainsFunc(status.GetMembers(), func(member *fedfencev1.Member) bool {
			return member.GetVoter() && (member.GetName() == target || member.GetSite() == target)
		}) {
			return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%.100q is neither a voter nor the site of one: 'fedfence status' shows both", target)
		}
	}
	s.replica.SetLeaderPreference(request.GetTargets())
	return &fedfencev1.SetLeaderPreferenceResponse{}, nil
}

// storeLeaderPreference gives the replica the stored preference, and stores each later one, until ctx ends.
// A failure costs only the preference, which the other replicas also have.
func (s *server) storeLeaderPreference(ctx context.Context) {
	stored, err := node.LoadLeaderPreference(s.node.GetDirectory())
	if err != nil {
		s.logger.Warn("stored leader preference ignored", "error", err)
	}
	s.replica.ObserveLeaderPreference(stored)
	for isLast := false; !isLast; {
		isLast = timeutil.SleepUntilMultiple(ctx, preferenceSaveInterval) != nil
		if current := s.replica.GetStatus().GetLeaderPreference(); current != nil && !proto.Equal(current, stored) {
			if stored, err = current, node.SaveLeaderPreference(s.node.GetDirectory(), current); err != nil {
				s.logger.Warn("leader preference not stored", "error", err)
			}
		}
	}
}
