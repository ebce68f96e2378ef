package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

// quotaEnvironment answers ReturnQuota for the aggregators in usages.
type quotaEnvironment struct {
	Environment
	now    time.Time
	usages map[string]*fedfencev1.QuotaUsage
}

func (e *quotaEnvironment) ReadClock() time.Time { return e.now }

func (e *quotaEnvironment) ReturnQuota(_ context.Context, peers []view.Peer, _ *fedfencev1.ReturnQuotaRequest) (usages []*fedfencev1.QuotaUsage) {
	for _, peer := range peers {
		if usage := e.usages[peer.Name]; usage != nil {
			usages = append(usages, usage)
		}
	}
	return usages
}

func TestSuccessorWaitsForASilentOpenersQuota(t *testing.T) {
	for _, openerReturns := range []bool{true, false} {
		message := &fedfencev1.FollowResponse{Position: new(uint64(9)), Scopes: []*fedfencev1.Scope{{}}, Studies: []*fedfencev1.Study{{
			Id: 1, Coordinator: "successor", Config: &fedfencev1.RoundConfig{CohortSize: 2}, LastRound: &fedfencev1.Round{Number: 1, OpenPosition: 9},
		}}}
		for index := range uint32(3) {
			message.Granted = append(message.Granted, &fedfencev1.ViewMandate{StudyId: 1, Index: index, GrantPosition: 1, ExpiryMs: 1 << 40, DeviceFingerprints: []byte("0123456789abcdef")})
		}
		v, environment := view.New(), &quotaEnvironment{usages: map[string]*fedfencev1.QuotaUsage{"successor": {ProcessId: 2}}}
		require.NoError(t, v.ApplyMessage(message))
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: []*fedfencev1.AggregatorPresence{{Name: "opener", AgeMs: 1500}, {Name: "successor"}}}, time.Time{}, time.Time{})
		c := New(Config{Name: "successor", View: v, Environment: environment})
		request := &fedfencev1.RequestQuotaRequest{StudyId: 1, Round: 1, Usage: environment.usages["successor"]}
		_, err := c.GrantQuota(t.Context(), request)
		require.ErrorIs(t, err, errUsageUnknown)

		if environment.now = environment.now.Add(inheritTimeout); openerReturns {
			environment.usages["opener"] = &fedfencev1.QuotaUsage{ProcessId: 1}
		}
		response, err := c.GrantQuota(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, !openerReturns, response.GetCohortFull())
	}
}
