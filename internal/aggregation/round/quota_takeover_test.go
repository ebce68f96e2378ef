package round

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const takeoverCohortSize = mandateCount - 2

// quotaNode is an aggregator with a real coordinator. It is the Environment of both.
type quotaNode struct {
	*fixture
	coordinator *coordinator.Coordinator
	nodes       map[string]*quotaNode
	isIsolated  bool
}

type quotaNodeCalls struct {
	coordinator.Environment
	node *quotaNode
}

func (c quotaNodeCalls) ReadClock() time.Time { return c.node.now }

func (c quotaNodeCalls) ReturnQuota(_ context.Context, peers []view.Peer, request *fedfencev1.ReturnQuotaRequest) (usages []*fedfencev1.QuotaUsage) {
	for _, peer := range peers {
		if c.node.canReach(peer.Name) {
			usages = append(usages, c.node.nodes[peer.Name].ReturnQuota(request).GetUsage())
		}
	}
	return usages
}

func (n *quotaNode) canReach(name string) bool {
	return name == n.config.Name || !n.isIsolated && !n.nodes[name].isIsolated
}

func (*quotaNode) RequestQuorumRead() {}

func (*quotaNode) WaitForSignal(signal <-chan struct{}, _ time.Duration) bool {
	return isClosed(signal)
}

func (n *quotaNode) SendBatch(peer view.Peer, batch mirror.Batch, _ *node.LinkCall, _ time.Duration) (*fedfencev1.MirrorReply, error) {
	if !n.canReach(peer.Name) {
		return nil, context.DeadlineExceeded
	}
	return n.nodes[peer.Name].replicator.ReceiveBatch(n.config.Name, batch.Message, nil)
}

func (n *quotaNode) RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	return n.nodes[n.config.View.GetStudy(1).GetCoordinator()].coordinator.GrantQuota(ctx, request)
}

func (n *quotaNode) setCoordinator(name string, epoch uint64) {
	study := n.newStudy(1)
	study.Coordinator, study.Epoch, study.Config.CohortSize = name, epoch, takeoverCohortSize
	n.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
}

// countSelections selects at most maxCount devices that no other aggregator selects.
func (n *quotaNode) countSelections(maxCount int) (count int) {
	_, r := n.getOpenRound(1)
	for ; count < maxCount; count++ {
		v := &visit{session: &session{mayWait: true}, round: r, request: &protocol.StudyCheckIn{Mandate: uint32(100*n.config.ProcessID + r.selected.GetCardinality())}}
		code := n.selectMandate(v)
		for ; code == codeAwaitsQuota; code = n.selectMandate(v) {
			v.mayWait = n.finishWait(v.waits[len(v.waits)-1], n.now.Add(time.Hour))
		}
		if code != "" || n.mirrorOwnQuota(v.unmirroredRounds) != nil {
			break
		}
	}
	return count
}

// newQuotaNodes returns the aggregators a, b and c in a round of a.
func newQuotaNodes(t *testing.T) map[string]*quotaNode {
	nodes, heartbeat := make(map[string]*quotaNode), new(fedfencev1.HeartbeatResponse)
	for index, name := range []string{"a", "b", "c"} {
		heartbeat.Aggregators = append(heartbeat.Aggregators, &fedfencev1.AggregatorPresence{Name: name, ProcessId: uint64(index + 1)})
	}
	for _, presence := range heartbeat.GetAggregators() {
		n := &quotaNode{fixture: newSmallFixture(t), nodes: nodes}
		config := n.config
		n.coordinator = coordinator.New(coordinator.Config{Name: presence.GetName(), View: config.View, Environment: quotaNodeCalls{node: n}})
		config.Name, config.ProcessID, config.HasSavedState, config.Links = presence.GetName(), presence.GetProcessId(), true, new(node.LinkHealth)
		config.Environment, config.GetGrantedQuota = n, n.coordinator.GetGrantedQuota
		n.Aggregator, nodes[config.Name] = New(config), n
		n.setCoordinator("a", 1)
		config.View.ConfirmFreshness(heartbeat, n.now, n.now)
	}
	return nodes
}

func TestPartitionedCoordinatorAndItsSuccessorSelectExactlyOneCohort(t *testing.T) {
	nodes := newQuotaNodes(t)
	selectedCount := nodes["a"].countSelections(3)
	nodes["a"].isIsolated = true
	selectedCount += nodes["a"].countSelections(mandateCount)
	nodes["c"].setCoordinator("c", 2)
	require.Equal(t, takeoverCohortSize, selectedCount+nodes["c"].countSelections(mandateCount))
}

// The aggregators a and b reach their peers, but their views lack the new epoch.
func TestReplacedCoordinatorGrantsNoQuotaAfterItsSuccessorHasCounted(t *testing.T) {
	nodes := newQuotaNodes(t)
	selectedCount := nodes["a"].countSelections(2) + nodes["b"].countSelections(2)
	nodes["c"].setCoordinator("c", 2)
	selectedCount += nodes["c"].countSelections(mandateCount)
	require.Equal(t, takeoverCohortSize, selectedCount+nodes["a"].countSelections(mandateCount)+nodes["b"].countSelections(mandateCount))
}

func TestMirrorRefusesTheQuotaOfAReplacedCoordinator(t *testing.T) {
	nodes := newQuotaNodes(t)
	selectedCount := nodes["a"].countSelections(2)
	nodes["a"].isIsolated = true
	nodes["c"].setCoordinator("c", 2)
	selectedCount += nodes["c"].countSelections(mandateCount)
	nodes["a"].isIsolated = false
	require.Equal(t, takeoverCohortSize, selectedCount+nodes["a"].countSelections(mandateCount))
}

func TestLimitsTravelWithTalliesToAggregatorsThatRequestNoQuota(t *testing.T) {
	nodes := newQuotaNodes(t)
	nodes["a"].countSelections(3)
	nodes["a"].replicator.RunRepairStep()
	limits := nodes["c"].ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage().GetKnownLimits()
	require.EqualValues(t, 3, limits[1].GetSelectedLimit(), "the limits are %v", limits)
}
