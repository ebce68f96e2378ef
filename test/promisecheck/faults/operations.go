package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// gatewayCutDuration exceeds the checker's bound on the delay of a write, so writes must reach the voters.
const gatewayCutDuration = 15 * time.Second

// operationScenarios inject faults into gateways, segments, rotations of secrets and peak traffic.
var operationScenarios = []scenario{
	{"kill-gateway", func(f *injection) { f.killNodes(f.gateways...); f.sustainFault(nil) }},
	{"pause-gateway", func(f *injection) { f.pauseNodes(f.gateways...); f.sustainFault(nil) }},
	{"partition-gateway", func(f *injection) { f.partitionNodes(f.gateways, f.ledgers); f.sustainFault(f.gateways) }},
	{"cut-outbound-of-gateway", func(f *injection) {
		f.blockTraffic(f.gateways, f.ledgers)
		f.sustainFaultFor(gatewayCutDuration, f.gateways, false)
	}},
	{"cut-inbound-of-gateway", func(f *injection) {
		f.blockTraffic(f.ledgers, f.gateways)
		f.sustainFaultFor(gatewayCutDuration, f.gateways, false)
	}},
	{"stall-gateway", func(f *injection) { f.pauseNodes(f.gateways...); f.sustainFaultFor(gatewayCutDuration, nil, false) }},
	{"wipe-gateway", func(f *injection) { f.restartWithChange(f.wipeData, f.gateways...); f.sustainFault(nil) }},
	{"roll-back-gateway", func(f *injection) { f.rollBackDisks(f.gateways) }},
	{"corrupt-segments", func(f *injection) {
		f.waitForSegment(f.anyMinority[0])
		f.corruptReplica(segmentDirectory)
	}},
	{"rotate-secrets-with-nodes-down", func(f *injection) {
		f.killNodes(slices.Concat(f.anyMinority, f.aggregators[:1])...)
		f.err = errors.Join(f.runCommand("node", "rotate-secret", "ledger", "--yes"), f.runCommand("node", "rotate-secret", "aggregator", "--yes"))
		f.sustainFault(nil)
	}},
	{"peak-with-kill", func(f *injection) {
		f.injectAtPeak(func() { f.killNodes(f.ledgers[0], f.aggregators[0]); f.sustainFault(nil) })
	}},
	{"peak-with-wipe", func(f *injection) {
		f.injectAtPeak(func() { f.restartWithChange(f.wipeData, f.minority...); f.sustainFault(nil) })
	}},
}

// revocationScenarios cannot be undone, so they run once, after all others.
var revocationScenarios = []scenario{
	{"revoke-aggregator", func(f *injection) { f.revokeFirstNode(&f.aggregators) }},
	{"revoke-gateway", func(f *injection) { f.killNodes(f.ledgers[0]); f.revokeFirstNode(&f.gateways) }},
	{"revoke-leader", func(f *injection) { f.revokeFirstNode(&f.ledgers) }},
	{"revoke-then-kill-all", (*injection).killAllNodes},
}

// upgradeFaultNames has the scenario that follows each node's upgrade, in turn.
var upgradeFaultNames = []string{"partition-minority", "wipe-minority", "kill-leader", "pause-minority", "kill-aggregator"}

const segmentDirectory = "state/segments"

// UpgradeNodes follows "Rolling upgrade" of docs/operators.md, with a fault in each mix of releases.
func (c *Cluster) UpgradeNodes(ctx context.Context, program string, seed uint64) error {
	c.options.Program = program
	random := rand.New(rand.NewPCG(seed, 1))
	var upgraded []*node
	for i, n := range c.getNodes() {
		time.Sleep(3 * time.Second)
		c.beginOutages(n)
		if err := c.UpgradeNode(n.Name, program); err != nil {
			return err
		}
		upgraded = append(upgraded, n)
		c.recordMirrorStarts(upgraded)
		name := upgradeFaultNames[i%len(upgradeFaultNames)]
		if i == len(c.ledgers)+len(c.gateways)-1 {
			name = "kill-all" // It races with the entry that raises the cluster version.
		} else if err := c.waitForRecovery(ctx); err != nil {
			return err
		}
		c.endOutages()
		if err := c.runScenario(ctx, scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })], random); err != nil {
			return fmt.Errorf("after the upgrade of %s: %w", n.Name, err)
		}
	}
	return nil
}

// UseObjectStore gives every replica a copy of an object-store.json, and restarts them.
func (c *Cluster) UseObjectStore(ctx context.Context, settingsPath string) error {
	settings, err := os.ReadFile(settingsPath)
	if err != nil {
		return err
	}
	replicas := c.addGateways(c.ledgers)
	c.stopNodes(c.KillNode, replicas...)
	for _, n := range replicas {
		err = errors.Join(err, os.WriteFile(filepath.Join(c.GetDataDirectory(n.Name), "..", "object-store.json"), settings, 0o600))
	}
	c.startStoppedNodes(replicas...)
	c.trace.HasObjectStore = true
	return errors.Join(err, c.waitForRecovery(ctx))
}

func (c *Cluster) runCommand(arguments ...string) error {
	if output, err := exec.Command(c.options.Program, append(arguments, "--cluster", c.options.Directory)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", arguments, err, output)
	}
	return nil
}

// revokeFirstNode removes the node from group, and leaves it running as a stolen one would be. It must never serve again.
func (f *injection) revokeFirstNode(group *[]*node) {
	target := (*group)[0]
	f.beginOutages(target)
	if f.err = f.runCommand("node", "revoke", target.Name, "--yes"); f.err != nil {
		return
	}
	*group, f.revoked = (*group)[1:], append(f.revoked, target)
	fault := trace.Fault{Name: "revoked-node", Begin: f.trace.GetElapsedTime(), End: math.MaxInt64, Isolated: []string{target.Name}}
	trace.AppendEvent(f.trace, &f.trace.Faults, fault)
	f.sustainFault(nil)
}

func (f *injection) injectAtPeak(inject func()) {
	f.setPeak(true)
	defer f.setPeak(false)
	// Each client changes its rate after its current interval.
	time.Sleep(4 * time.Second)
	inject()
}

func (f *injection) waitForSegment(n *node) {
	const timeout = 5 * time.Minute
	for start := time.Now(); time.Since(start) < timeout; time.Sleep(time.Second) {
		if paths, _ := filepath.Glob(filepath.Join(f.GetDataDirectory(n.Name), segmentDirectory, "*")); len(paths) > 0 {
			return
		}
	}
	f.err = fmt.Errorf("%s wrote no segment within %v", n.Name, timeout)
}
