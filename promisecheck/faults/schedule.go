package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/promisecheck/trace"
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

// scenarios may leave nodes stopped, paused or partitioned: InjectFaults restores them.
var scenarios = []scenario{
	{"kill-leader", func(f *injection) { f.kill(f.ledgers[0]); f.hold(nil) }},
	{"kill-minority", func(f *injection) { f.kill(f.anyMinority...); f.hold(nil) }},
	{"kill-majority", func(f *injection) { f.kill(f.majority...); f.holdWithoutMajority() }},
	{"kill-all", func(f *injection) { f.kill(f.getNodes()...); f.holdWithoutMajority() }},
	{"kill-all-start-majority", func(f *injection) {
		f.kill(f.ledgers...)
		f.start(f.exclude(f.anyMinority)...)
		f.holdFor(12*time.Second, nil, false)
	}},
	{"overlap", func(f *injection) { f.overlapFaults(nil) }},
	{"overlap-with-disk-loss", func(f *injection) { f.overlapFaults(f.anyMinority) }},
	{"kill-repeatedly", func(f *injection) {
		begin := f.trace.GetElapsed()
		for range 8 {
			f.restartWith(keepData, selectRandom(f.random, f.ledgers))
			time.Sleep(time.Duration(f.random.IntN(800)) * time.Millisecond)
		}
		// A replica that still recovers does not count toward a majority.
		f.record(trace.Fault{Begin: begin, NoMajority: true})
	}},
	{"terminate-leader-and-aggregator", func(f *injection) { f.stop(syscall.SIGTERM, f.ledgers[0], f.aggregators[0]); f.hold(nil) }},
	{"pause-minority", func(f *injection) { sendSignal(syscall.SIGSTOP, f.minority...); f.hold(nil) }},
	{"pause-majority", func(f *injection) {
		sendSignal(syscall.SIGSTOP, f.exclude(f.minority)...)
		f.holdWithoutMajority()
	}},
	{"kill-aggregator", func(f *injection) { f.kill(f.aggregators[0]); f.hold(nil) }},
	{"restart-all-aggregators", func(f *injection) { f.kill(f.aggregators...); f.start(f.aggregators...); f.hold(nil) }},
	{"pause-aggregator", func(f *injection) { sendSignal(syscall.SIGSTOP, f.aggregators[0]); f.hold(nil) }},
	{"partition-minority", func(f *injection) {
		isolated := slices.Concat(f.minority, f.aggregators[:1])
		f.network.partition(isolated, slices.Concat(f.exclude(f.minority), f.aggregators[1:]))
		f.hold(isolated)
	}},
	{"partition-all-replicas", func(f *injection) { f.network.partition(f.ledgers, f.ledgers); f.holdWithoutMajority() }},
	{"partition-leader-inbound", func(f *injection) { f.network.block(f.ledgers[1:], f.ledgers[:1]); f.hold(f.ledgers[:1]) }},
	{"partition-leader-outbound", func(f *injection) { f.network.block(f.ledgers[:1], f.ledgers[1:]); f.hold(f.ledgers[:1]) }},
	{"partition-all-but-one-link", func(f *injection) { f.network.partition(f.ledgers[:1], f.ledgers[2:]); f.hold(nil) }},
	{"partition-aggregator-from-ledger", func(f *injection) { f.network.partition(f.aggregators[:1], f.ledgers); f.hold(f.aggregators[:1]) }},
	{"partition-aggregators", func(f *injection) { f.network.partition(f.aggregators[:1], f.aggregators[1:]); f.hold(nil) }},
	{"wipe-minority", func(f *injection) { f.restartWith(wipeData, f.anyMinority...); f.hold(nil) }},
	{"wipe-then-kill-all", func(f *injection) {
		f.restartWith(wipeData, f.anyMinority[0])
		time.Sleep(time.Duration(f.random.IntN(1500)) * time.Millisecond)
		f.kill(f.ledgers...)
		f.holdWithoutMajority()
	}},
	{"roll-back-minority", func(f *injection) {
		f.restartWith(backUpData, f.anyMinority...)
		f.waitForAllVoters()
		f.hold(nil)
		f.restartWith(restoreData, f.anyMinority...)
	}},
	{"roll-back-with-stale-peers", func(f *injection) { f.loseDiskWithStalePeers(restoreData) }},
	{"wipe-with-stale-peers", func(f *injection) { f.loseDiskWithStalePeers(wipeData) }},
	{"corrupt-models", func(f *injection) { f.corrupt("models") }},
	{"corrupt-raft-log", func(f *injection) { f.corrupt("raft") }},
	{"corrupt-state", func(f *injection) { f.corrupt("state") }},
	{"clock-ahead", func(f *injection) { f.offsetClocks("1h") }},
	{"clock-behind", func(f *injection) { f.offsetClocks("-1h") }},
}

// InjectFaults runs the scenarios whose names contain filter, in an order that
// seed determines, passCount times. It waits for recovery after each.
func (c *Cluster) InjectFaults(ctx context.Context, seed uint64, passCount int, filter string) error {
	random := rand.New(rand.NewPCG(seed, 0))
	selected := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool { return !strings.Contains(s.name, filter) })
	if len(selected) == 0 {
		return fmt.Errorf("no fault name contains %q", filter)
	}
	minorityCount := len(c.ledgers) / 2
	for range passCount {
		shuffle(random, selected)
		for _, next := range selected {
			time.Sleep(time.Duration(500+random.IntN(2500)) * time.Millisecond)
			shuffle(random, c.ledgers[1:])
			shuffle(random, c.aggregators)
			ledgers := slices.Clone(c.ledgers)
			offset := random.IntN(2)
			f := &injection{
				Cluster: c, name: next.name, random: random,
				minority: ledgers[:minorityCount], majority: ledgers[:minorityCount+1], anyMinority: ledgers[offset:][:minorityCount],
			}
			next.inject(f)
			c.network.blocked.Clear()
			sendSignal(syscall.SIGCONT, c.getNodes()...)
			c.start(c.getNodes()...)
			if err := errors.Join(f.err, c.waitForRecovery(ctx)); err != nil {
				return fmt.Errorf("fault %s at %v: %w", next.name, c.trace.GetElapsed(), err)
			}
		}
	}
	return nil
}

func shuffle[Element any](random *rand.Rand, elements []Element) {
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

func (f *injection) kill(nodes ...*node) { f.stop(syscall.SIGKILL, nodes...) }

// exclude returns the replicas that are not among nodes.
func (f *injection) exclude(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(f.ledgers), func(n *node) bool { return slices.Contains(nodes, n) })
}

func (f *injection) waitForAllVoters() {
	f.err = errors.Join(f.err, f.waitForRecovery(context.Background()))
}

func (f *injection) hold(isolated []*node) { f.holdFor(f.selectDuration(), isolated, false) }

func (f *injection) holdWithoutMajority() { f.holdFor(f.selectDuration(), f.getNodes(), true) }

// selectDuration is usually above the aggregators' freshness timeout. One in
// five exceeds the checker's bound on the delay of a write.
func (f *injection) selectDuration() time.Duration {
	if f.random.IntN(5) == 0 {
		return 12 * time.Second
	}
	return time.Duration(1000+f.random.IntN(4000)) * time.Millisecond
}

func (f *injection) holdFor(duration time.Duration, isolated []*node, noMajority bool) {
	// SIGSTOP takes effect asynchronously.
	time.Sleep(200 * time.Millisecond)
	fault := trace.Fault{Begin: f.trace.GetElapsed(), NoMajority: noMajority}
	for _, n := range isolated {
		fault.Isolated = append(fault.Isolated, n.Name)
	}
	time.Sleep(duration)
	f.record(fault)
}

func (f *injection) record(fault trace.Fault) {
	fault.Name, fault.End = f.name, f.trace.GetElapsed()
	trace.Append(f.trace, &f.trace.Faults, fault)
}

// restartWith kills nodes, applies change to each, and starts them.
func (f *injection) restartWith(change func(*node) error, nodes ...*node) {
	f.kill(nodes...)
	for _, n := range nodes {
		f.err = errors.Join(f.err, change(n))
	}
	f.start(nodes...)
}

// loseDiskWithStalePeers commits writes that a minority misses, and then starts
// only that minority and one replica that has lost those writes. Together they
// are a majority by count, and must not serve.
func (f *injection) loseDiskWithStalePeers(loseData func(*node) error) {
	target, stale := f.majority[0], f.exclude(f.majority)
	f.restartWith(backUpData, target)
	f.waitForAllVoters()
	f.kill(stale...)
	f.hold(nil)
	f.kill(f.getNodes()...)
	f.restartWith(loseData, target)
	f.start(stale...)
	f.start(f.aggregators...)
	f.holdFor(4*time.Second, f.getNodes(), true)
}

// overlapFaults kills, pauses and disconnects random nodes without waiting for
// recovery. It wipes or rolls back each of diskTargets once.
func (f *injection) overlapFaults(diskTargets []*node) {
	begin, nodes := f.trace.GetElapsed(), f.getNodes()
	f.restartWith(backUpData, diskTargets...)
	for range 50 {
		// Half of the steps choose among the replicas only.
		candidates := selectRandom(f.random, [][]*node{f.ledgers, nodes})
		target := selectRandom(f.random, candidates)
		switch percent := f.random.IntN(100); {
		case percent < 10 && len(diskTargets) > 0:
			f.restartWith(selectRandom(f.random, []func(*node) error{wipeData, restoreData}), diskTargets[0])
			diskTargets = diskTargets[1:]
		case percent < 40:
			f.restartWith(keepData, target)
		case percent < 50:
			sendSignal(syscall.SIGSTOP, target)
		case percent < 60:
			f.network.block([]*node{target}, []*node{selectRandom(f.random, nodes)})
		case percent < 70:
			f.network.partition([]*node{target}, nodes)
		case percent < 85:
			sendSignal(syscall.SIGCONT, nodes...)
		default:
			f.network.blocked.Clear()
		}
		time.Sleep(time.Duration(f.random.IntN(600)) * time.Millisecond)
	}
	// It is unknown when a majority was able to serve.
	f.record(trace.Fault{Begin: begin, NoMajority: true})
}

func selectRandom[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (f *injection) corrupt(subdirectory string) {
	f.restartWith(func(n *node) error { return corruptData(n, subdirectory, f.random) }, f.anyMinority[0])
	f.hold(nil)
}

// offsetClocks gives a minority and one aggregator a wrong clock, and then
// forces elections, so that a replica with a wrong clock is likely to lead.
func (f *injection) offsetClocks(offset string) {
	targets := slices.Concat(f.anyMinority, f.aggregators[:1])
	f.kill(targets...)
	for _, n := range targets {
		f.startWithArguments(n, "--clock-offset="+offset)
	}
	for range 4 {
		if f.waitForAllVoters(); slices.Contains(targets, f.ledgers[0]) {
			break
		}
		f.restartWith(keepData, f.ledgers[0])
	}
	f.hold(nil)
	f.kill(targets...)
}
