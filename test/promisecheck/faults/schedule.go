package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// injection is one fault in progress. The leader is ledgers[0] when it begins.
type injection struct {
	*Cluster
	name   string
	random *rand.Rand
	// minority and majority are the largest minority and the smallest majority that include the leader.
	minority, majority []*node
	// anyMinority is a largest minority that may or may not include the leader.
	anyMinority []*node
	err         error
}

type scenario struct {
	name   string
	inject func(f *injection)
}

// scenarios may leave nodes stopped, paused or partitioned: runScenario restores them.
var scenarios = []scenario{
	{"kill-leader", func(f *injection) { f.killNodes(f.ledgers[0]); f.sustainFault(nil) }},
	{"kill-minority", func(f *injection) { f.killNodes(f.anyMinority...); f.sustainFault(nil) }},
	{"kill-majority", func(f *injection) { f.killNodes(f.majority...); f.sustainMajorityLoss() }},
	{"kill-all", (*injection).killAllNodes},
	{"kill-all-start-majority", func(f *injection) {
		f.killNodes(f.ledgers...)
		f.startStoppedNodes(f.listOtherReplicas(f.anyMinority)...)
		f.sustainFaultFor(12*time.Second, nil, false)
	}},
	{"overlap", func(f *injection) { f.overlapFaults(nil) }},
	{"overlap-with-disk-loss", func(f *injection) { f.overlapFaults(f.anyMinority) }},
	{"kill-repeatedly", func(f *injection) {
		begin := f.trace.GetElapsedTime()
		for range 8 {
			f.restartWithChange(keepData, selectRandomElement(f.random, f.ledgers))
			time.Sleep(time.Duration(f.random.IntN(800)) * time.Millisecond)
		}
		// A replica that still recovers does not count toward a majority.
		f.recordFault(trace.Fault{Begin: begin, NoMajority: true})
	}},
	{"terminate-leader-and-aggregator", func(f *injection) { f.stopNodes(f.TerminateNode, f.ledgers[0], f.aggregators[0]); f.sustainFault(nil) }},
	{"pause-minority", func(f *injection) { f.pauseNodes(f.minority...); f.sustainFault(nil) }},
	{"pause-majority", func(f *injection) {
		f.pauseNodes(f.listOtherReplicas(f.minority)...)
		f.sustainMajorityLoss()
	}},
	{"kill-aggregator", func(f *injection) { f.killNodes(f.aggregators[0]); f.sustainFault(nil) }},
	{"restart-all-aggregators", func(f *injection) {
		f.killNodes(f.aggregators...)
		f.startStoppedNodes(f.aggregators...)
		f.sustainFault(nil)
	}},
	{"pause-aggregator", func(f *injection) { f.pauseNodes(f.aggregators[0]); f.sustainFault(nil) }},
	{"partition-minority", func(f *injection) {
		isolated := slices.Concat(f.minority, f.gateways, f.aggregators[:1])
		f.partitionNodes(isolated, slices.Concat(f.listOtherReplicas(f.minority), f.aggregators[1:]))
		f.sustainFault(isolated)
	}},
	{"partition-all-replicas", func(f *injection) { f.partitionNodes(f.ledgers, f.addGateways(f.ledgers)); f.sustainMajorityLoss() }},
	{"partition-leader-inbound", func(f *injection) {
		f.blockTraffic(f.addGateways(f.ledgers[1:]), f.ledgers[:1])
		f.sustainFault(f.ledgers[:1])
	}},
	{"partition-leader-outbound", func(f *injection) {
		f.blockTraffic(f.ledgers[:1], f.addGateways(f.ledgers[1:]))
		f.sustainFault(f.ledgers[:1])
	}},
	{"partition-all-but-one-link", func(f *injection) {
		f.partitionNodes(f.ledgers[:1], f.addGateways(f.ledgers[2:]))
		f.sustainFault(nil)
	}},
	{"partition-aggregator-from-ledger", func(f *injection) {
		f.partitionNodes(f.aggregators[:1], f.addGateways(f.ledgers))
		f.sustainFault(f.aggregators[:1])
	}},
	{"partition-aggregators", func(f *injection) {
		f.partitionNodes(f.aggregators[:1], f.aggregators[1:])
		f.sustainFault(nil)
	}},
	{"wipe-minority", func(f *injection) { f.restartWithChange(f.wipeData, f.anyMinority...); f.sustainFault(nil) }},
	{"wipe-then-kill-all", func(f *injection) {
		f.restartWithChange(f.wipeData, f.anyMinority[0])
		time.Sleep(time.Duration(f.random.IntN(1500)) * time.Millisecond)
		f.killNodes(f.ledgers...)
		f.sustainMajorityLoss()
	}},
	{"roll-back-minority", func(f *injection) { f.rollBackDisks(f.anyMinority) }},
	{"roll-back-with-stale-peers", func(f *injection) { f.loseDiskWithStalePeers(f.restoreData) }},
	{"wipe-with-stale-peers", func(f *injection) { f.loseDiskWithStalePeers(f.wipeData) }},
	{"corrupt-models", func(f *injection) { f.corruptReplica("models") }},
	{"corrupt-raft-log", func(f *injection) { f.corruptReplica("raft") }},
	{"corrupt-state", func(f *injection) { f.corruptReplica("state") }},
	{"clock-ahead", func(f *injection) { f.offsetClocks(time.Hour) }},
	{"clock-behind", func(f *injection) { f.offsetClocks(-time.Hour) }},
}

// Schedule selects the faults of a run.
type Schedule struct {
	Seed      uint64
	PassCount int
	// Filter must match the name of a fault.
	Filter *regexp.Regexp
	// ShardCount runs with one seed and every ShardIndex divide the faults among them. Each has the final ones.
	ShardIndex, ShardCount int
	// EndsWithRestore replaces the revocations of nodes with the loss of every ledger disk. It ignores Filter.
	EndsWithRestore bool
}

// InjectFaults runs the scenarios in an order that the seed determines, then the lasting
// faults, and then revokes nodes or restores the cluster. setPeak starts and ends peak traffic.
func (c *Cluster) InjectFaults(ctx context.Context, options Schedule, setPeak func(bool)) error {
	c.setPeak = setPeak
	random := rand.New(rand.NewPCG(options.Seed, 0))
	var candidates []scenario
	for range options.PassCount {
		pass := slices.Concat(scenarios, recoveryScenarios, operationScenarios, mirrorScenarios, siteScenarios, archiveScenarios, witnessScenarios)
		shuffleElements(random, pass)
		candidates = append(candidates, pass...)
	}
	isOmitted := func(s scenario) bool { return !options.Filter.MatchString(s.name) || !c.hasTargetOf(s.name) }
	var schedule []scenario
	for index, next := range slices.DeleteFunc(append(candidates, listLastingScenarios()...), isOmitted) {
		if index%options.ShardCount == options.ShardIndex {
			schedule = append(schedule, next)
		}
	}
	if options.EndsWithRestore {
		schedule = append(schedule, restoreScenario)
	} else {
		schedule = append(schedule, slices.DeleteFunc(slices.Clone(revocationScenarios), isOmitted)...)
	}
	if len(schedule) == 0 {
		return fmt.Errorf("no fault name matches %q", options.Filter)
	}
	for _, next := range schedule {
		if err := c.runScenario(ctx, next, random); err != nil {
			return err
		}
	}
	return nil
}

// hasTargetOf reports whether the cluster has the optional part that a scenario's name ends with.
func (c *Cluster) hasTargetOf(name string) bool {
	isPresent, isOptional := map[string]bool{
		"gateway": len(c.gateways) > 0, "site": c.options.SiteRoundTrip > 0, "archive": c.options.ArchiveDirectory != "", "witness": c.options.HasWitness,
	}[name[strings.LastIndex(name, "-")+1:]]
	return isPresent || !isOptional
}

// runScenario injects a fault, ends it, and waits for the recovery.
func (c *Cluster) runScenario(ctx context.Context, next scenario, random *rand.Rand) error {
	time.Sleep(time.Duration(500+random.IntN(2500)) * time.Millisecond)
	shuffleElements(random, c.ledgers[1:])
	shuffleElements(random, c.aggregators)
	ledgers, minorityCount, offset := slices.Clone(c.ledgers), len(c.ledgers)/2, random.IntN(2)
	f := &injection{
		Cluster: c, name: next.name, random: random,
		minority: ledgers[:minorityCount], majority: ledgers[:minorityCount+1], anyMinority: ledgers[offset:][:minorityCount],
	}
	next.inject(f)
	c.healNetwork()
	signalNodes(c.ResumeNode, c.getNodesAndWitnesses()...)
	c.startStoppedNodes(c.getNodesAndWitnesses()...)
	defer c.endOutages()
	if err := errors.Join(f.err, c.waitForRecovery(ctx)); err != nil {
		return fmt.Errorf("fault %s at %v: %w", next.name, c.trace.GetElapsedTime(), err)
	}
	return nil
}

func shuffleElements[Element any](random *rand.Rand, elements []Element) {
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

func (f *injection) killNodes(nodes ...*node) { f.stopNodes(f.KillNode, nodes...) }

// listOtherReplicas returns the replicas that are not among nodes.
func (f *injection) listOtherReplicas(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(f.ledgers), func(n *node) bool { return slices.Contains(nodes, n) })
}

func (f *injection) waitForAllVoters() {
	f.err = errors.Join(f.err, f.waitForRecovery(context.Background()))
}

func (f *injection) sustainFault(isolated []*node) {
	f.sustainFaultFor(f.selectDuration(), isolated, false)
}

func (f *injection) sustainMajorityLoss() { f.sustainFaultFor(f.selectDuration(), f.getNodes(), true) }

// selectDuration is usually above the aggregators' freshness timeout. One in
// five exceeds the checker's bound on the delay of a write.
func (f *injection) selectDuration() time.Duration {
	if f.random.IntN(5) == 0 {
		return 12 * time.Second
	}
	return time.Duration(1000+f.random.IntN(4000)) * time.Millisecond
}

func (f *injection) sustainFaultFor(duration time.Duration, isolated []*node, noMajority bool) {
	// Messages that were sent before the fault can still arrive.
	time.Sleep(200 * time.Millisecond)
	fault := trace.Fault{Begin: f.trace.GetElapsedTime(), NoMajority: noMajority}
	for _, n := range isolated {
		fault.Isolated = append(fault.Isolated, n.Name)
	}
	time.Sleep(duration)
	f.recordFault(fault)
}

func (f *injection) recordFault(fault trace.Fault) {
	fault.Name, fault.End = f.name, f.trace.GetElapsedTime()
	trace.AppendEvent(f.trace, &f.trace.Faults, fault)
}

// restartWithChange kills nodes, applies change to each, and starts them.
func (f *injection) restartWithChange(change func(*node) error, nodes ...*node) {
	f.killNodes(nodes...)
	for _, n := range nodes {
		f.err = errors.Join(f.err, change(n))
	}
	f.startStoppedNodes(nodes...)
}

func (f *injection) killAllNodes() {
	f.killNodes(f.getNodes()...)
	f.sustainMajorityLoss()
}

func (f *injection) rollBackDisks(nodes []*node) {
	f.restartWithChange(f.backUpData, nodes...)
	f.waitForAllVoters()
	f.sustainFault(nil)
	f.restartWithChange(f.restoreData, nodes...)
}

// loseDiskWithStalePeers commits writes that a minority misses, and then starts
// only that minority and one replica that has lost those writes. Together they
// are a majority by count, and must not serve.
func (f *injection) loseDiskWithStalePeers(loseData func(*node) error) {
	target, stale := f.majority[0], f.listOtherReplicas(f.majority)
	f.restartWithChange(f.backUpData, target)
	f.waitForAllVoters()
	f.killNodes(stale...)
	f.sustainFault(nil)
	f.killNodes(f.getNodes()...)
	f.restartWithChange(loseData, target)
	f.startStoppedNodes(stale...)
	f.startStoppedNodes(f.aggregators...)
	f.sustainFaultFor(4*time.Second, f.getNodes(), true)
}

// overlapFaults kills, pauses and disconnects random nodes without waiting for
// recovery. It wipes or rolls back each of diskTargets once.
func (f *injection) overlapFaults(diskTargets []*node) {
	begin, nodes := f.trace.GetElapsedTime(), f.getNodes()
	f.restartWithChange(f.backUpData, diskTargets...)
	for range 50 {
		// Half of the steps choose among the replicas only.
		candidates := selectRandomElement(f.random, [][]*node{f.ledgers, nodes})
		target := selectRandomElement(f.random, candidates)
		switch percent := f.random.IntN(100); {
		case percent < 10 && len(diskTargets) > 0:
			f.restartWithChange(selectRandomElement(f.random, []func(*node) error{f.wipeData, f.restoreData}), diskTargets[0])
			diskTargets = diskTargets[1:]
		case percent < 40:
			f.restartWithChange(keepData, target)
		case percent < 50:
			f.pauseNodes(target)
		case percent < 60:
			if receiver := selectRandomElement(f.random, nodes); receiver != target {
				f.blockTraffic([]*node{target}, []*node{receiver})
			}
		case percent < 70:
			f.partitionNodes([]*node{target}, nodes)
		case percent < 85:
			signalNodes(f.ResumeNode, nodes...)
		default:
			f.healNetwork()
		}
		time.Sleep(time.Duration(f.random.IntN(600)) * time.Millisecond)
	}
	// It is unknown when a majority was able to serve.
	f.recordFault(trace.Fault{Begin: begin, NoMajority: true})
}

func selectRandomElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (f *injection) corruptReplica(subdirectory string) {
	f.restartWithChange(func(n *node) error { return f.corruptData(n, subdirectory, f.random) }, f.anyMinority[0])
	f.sustainFault(nil)
}

// offsetClocks gives a minority and one aggregator a wrong clock, and then
// forces elections, so that a replica with a wrong clock is likely to lead.
func (f *injection) offsetClocks(offset time.Duration) {
	targets := slices.Concat(f.anyMinority, f.aggregators[:1])
	f.killNodes(targets...)
	f.startWithClockOffset(offset, targets...)
	for range 4 {
		if f.waitForAllVoters(); slices.Contains(targets, f.ledgers[0]) {
			break
		}
		f.restartWithChange(keepData, f.ledgers[0])
	}
	f.sustainFault(nil)
	f.killNodes(targets...)
}
