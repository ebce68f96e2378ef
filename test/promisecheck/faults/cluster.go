// Package faults schedules process, disk, network and clock faults on a local cluster, and records them in the trace.
package faults

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

const (
	aggregatorCount = 3
	recoveryTimeout = time.Minute
)

// Cluster is a running cluster. With a fault schedule its nodes reach each other through
// proxies in this process, so each stall of the recorder also delays their messages.
type Cluster struct {
	*localcluster.Cluster

	trace                                              *trace.Trace
	options                                            Options
	ports                                              freeport.Pool
	ledgers, gateways, aggregators, witnesses, revoked []*node
	// outages are those of the current scenario.
	outages  []trace.Outage
	setPeak  func(bool)
	operator *client.Client
	// corruptedNames has a key for each node that may exit, because its files were corrupted.
	corruptedNames sync.Map
	// heals ends the network faults that are in effect.
	heals []func()
}

type node struct {
	Name      string
	isStopped bool
}

// Options describe a cluster.
type Options struct {
	// Program is the fedfence binary. Directory must not exist.
	Program, Directory        string
	LedgerCount, GatewayCount int
	// SiteRoundTrip, unless it is 0, divides the nodes among three sites at that distance.
	SiteRoundTrip time.Duration
	// ArchiveDirectory, unless it is empty, is the absolute path of the log archive.
	ArchiveDirectory string
	HasWitness       bool
}

// StartCluster creates a cluster. The caller must call KillNodesAndCheckLogs.
func StartCluster(ctx context.Context, t *trace.Trace, options Options) (*Cluster, error) {
	c := &Cluster{trace: t, options: options}
	err := c.startNodes(ctx)
	if err != nil && c.Cluster != nil {
		c.KillNodesAndCheckLogs()
	}
	return c, err
}

func (c *Cluster) startNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	started, err := localcluster.StartNodes(ctx, localcluster.Options{
		Executable: c.options.Program, Directory: c.options.Directory, Ports: &c.ports,
		LedgerCount: c.options.LedgerCount, AggregatorCount: aggregatorCount, GatewayCount: c.options.GatewayCount,
		Witness: c.options.HasWitness, Topology: c.options.newTopology(), ConfigureDirectory: c.options.configureArchive,
		Proxies: c.trace.HasFaultSchedule, RestartOnExit: true, OnRestart: c.recordExit,
		// With no memory budget, the first aggregator retains its updates on disk.
		NodeArguments: map[string][]string{"aggregator-0": {"--memory-budget-mib", "0"}},
	})
	if err != nil {
		return err
	}
	c.Cluster = started
	c.ledgers, c.gateways = newNodes(c.ListNodes(pki.RoleLedger)), newNodes(c.ListGateways())
	c.aggregators, c.witnesses = newNodes(c.ListNodes(pki.RoleAggregator)), newNodes(c.ListNodes(pki.RoleWitness))
	if err := c.connectOperator(); err != nil {
		return err
	}
	return c.waitForRecovery(ctx)
}

func newNodes(names []string) (nodes []*node) {
	for _, name := range names {
		nodes = append(nodes, &node{Name: name})
	}
	return nodes
}

func (c *Cluster) connectOperator() error {
	credential, err := c.LoadCredential(pki.RoleOperator)
	if err == nil {
		c.operator, err = client.New(c.Description, client.Options{Credential: &credential})
	}
	return err
}

// corruptionPattern matches the log of a node that exits because it has detected corruption.
var corruptionPattern = regexp.MustCompile(`(?i)corrupt|checksum|damaged`)

func (c *Cluster) recordExit(name string, exit error) {
	if _, isCorrupted := c.corruptedNames.Load(name); !isCorrupted || !corruptionPattern.MatchString(exit.Error()) {
		c.recordError(exit)
	}
}

func (c *Cluster) recordError(err error) {
	if err != nil {
		c.trace.AddIncident("%v", err)
	}
}

func (c *Cluster) getNodes() []*node { return slices.Concat(c.ledgers, c.gateways, c.aggregators) }

func (c *Cluster) getNodesAndWitnesses() []*node { return slices.Concat(c.getNodes(), c.witnesses) }

// addGateways puts the gateways on one side of a partition, so that they cannot relay across it.
func (c *Cluster) addGateways(side []*node) []*node { return slices.Concat(side, c.gateways) }

func listNames(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func (c *Cluster) startStoppedNodes(nodes ...*node) { c.startWithClockOffset(0, nodes...) }

func (c *Cluster) startWithClockOffset(offset time.Duration, nodes ...*node) {
	for _, n := range nodes {
		if n.isStopped {
			n.isStopped = false
			c.recordError(c.RestartWithClockOffset(n.Name, offset))
		}
	}
}

// stopNodes calls stop for all nodes at once, and waits until they have exited.
func (c *Cluster) stopNodes(stop func(name string) error, nodes ...*node) {
	c.beginOutages(nodes...)
	var waiters sync.WaitGroup
	for _, n := range nodes {
		n.isStopped = true
		waiters.Go(func() { c.recordError(stop(n.Name)) })
	}
	waiters.Wait()
}

func signalNodes(signal func(name string) error, nodes ...*node) {
	for _, n := range nodes {
		_ = signal(n.Name) // It fails if the node is down.
	}
}

func (c *Cluster) pauseNodes(nodes ...*node) {
	c.beginOutages(nodes...)
	signalNodes(c.PauseNode, nodes...)
}

// blockTraffic stalls what senders send to receivers, until healNetwork.
func (c *Cluster) blockTraffic(senders, receivers []*node) {
	c.beginLinkOutage(senders, receivers)
	heal, err := c.BlockTraffic(listNames(senders), listNames(receivers))
	if c.recordError(err); err == nil {
		c.heals = append(c.heals, heal)
	}
}

func (c *Cluster) partitionNodes(a, b []*node) {
	c.blockTraffic(a, b)
	c.blockTraffic(b, a)
}

func (c *Cluster) healNetwork() {
	for _, heal := range c.heals {
		heal()
	}
	c.heals = nil
}

// waitForRecovery waits until every replica serves as a voter and every gateway serves, and moves the leader to c.ledgers[0].
func (c *Cluster) waitForRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, n := range c.addGateways(c.ledgers) {
		for {
			status, err := c.operator.GetClusterStatus(ctx, client.OnlyAt(n.Name))
			if err != nil {
				return fmt.Errorf("%s did not serve as one of %d voters within %v: %w", n.Name, len(c.ledgers), recoveryTimeout, err)
			}
			members := slices.DeleteFunc(status.GetMembers(), func(member *v1.Member) bool { return protocol.IsGateway(member.GetName()) })
			voterCount := 0
			for _, member := range members {
				if member.GetVoter() {
					voterCount++
				}
			}
			leaderIndex := slices.IndexFunc(c.ledgers, func(n *node) bool { return n.Name == status.GetLeader() })
			if voterCount == len(c.ledgers) && len(members) == voterCount && leaderIndex >= 0 {
				c.ledgers[0], c.ledgers[leaderIndex] = c.ledgers[leaderIndex], c.ledgers[0]
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

// KillNodesAndCheckLogs kills the nodes, and records an incident for each log that holds a patient ID.
func (c *Cluster) KillNodesAndCheckLogs() {
	defer c.ports.ReleaseAddresses()
	c.killNodesAndCheckLogs()
}

func (c *Cluster) killNodesAndCheckLogs() {
	nodes := slices.Concat(c.getNodesAndWitnesses(), c.revoked)
	c.stopNodes(c.KillNode, nodes...)
	c.recordError(c.StopNodes())
	for _, n := range nodes {
		output, err := os.ReadFile(c.GetLogPath(n.Name))
		c.recordError(err)
		if slices.ContainsFunc(c.trace.Patients, func(id protocol.PatientID) bool { return bytes.Contains(output, []byte(id.String())) }) {
			c.trace.AddIncident("%s holds a patient ID", c.GetLogPath(n.Name))
		}
	}
}
