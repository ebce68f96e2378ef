package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// otherProcess answers for a process of the same name, and for a ledger that lists it, until endTime.
type otherProcess struct {
	fedfencev1connect.RoundServiceClient
	fedfencev1connect.AggregatorServiceClient
	name, address string
	endTime       time.Time
}

func (p otherProcess) Heartbeat(context.Context, *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, error) {
	presence := &fedfencev1.AggregatorPresence{Name: p.name, PeerAddress: p.address, AgeMs: uint32(max(time.Since(p.endTime).Milliseconds(), 0))}
	return &fedfencev1.HeartbeatResponse{LeaderTenureMs: 5000, Aggregators: []*fedfencev1.AggregatorPresence{presence}}, nil
}

func (p otherProcess) ReturnQuota(context.Context, *fedfencev1.ReturnQuotaRequest) (*fedfencev1.ReturnQuotaResponse, error) {
	if time.Now().After(p.endTime) {
		return nil, context.DeadlineExceeded
	}
	return new(fedfencev1.ReturnQuotaResponse), nil
}

func TestDuplicateProcessStaysIdleWhileTheOtherRuns(t *testing.T) {
	for _, hasSameAddress := range []bool{true, false} {
		config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
		synctest.Test(t, func(t *testing.T) {
			s, other := newServer(config, nil, new(stateFiles)), otherProcess{name: config.Name, address: config.PeerAddress, endTime: time.Now().Add(time.Minute)}
			if s.peers.remote.Store(config.PeerAddress, other); !hasSameAddress {
				other.address = "other"
				s.peers.remote.Store(config.PeerAddress, s.peers.local)
			}
			s.ledger.replicas[0].rounds = other
			require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{Position: new(uint64)}))
			go s.runHeartbeats(t.Context())
			go s.runAddressChecks(t.Context())
			time.Sleep(5 * time.Second)
			require.ErrorIs(t, s.checkReadiness(), errDuplicate)
			require.Nil(t, s.newHeartbeatRequest().GetPresence())
			time.Sleep(time.Minute)
			_, refusal := s.aggregator.CheckAdmission()
			require.Nil(t, refusal)
		})
	}
}
