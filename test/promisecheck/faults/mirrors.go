package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// remirrorTime is the time after an aggregator's failure in which its updates get a second holder again.
const remirrorTime = 2 * time.Second

// mirrorScenarios fail several aggregators, in turn or at once.
var mirrorScenarios = []scenario{
	{"mirror-kill-in-turn", func(f *injection) { f.restartAggregatorsInTurn(f.KillNode) }},
	{"mirror-terminate-in-turn", func(f *injection) { f.restartAggregatorsInTurn(f.TerminateNode) }},
	{"mirror-kill-two", func(f *injection) { f.killNodes(f.aggregators[:2]...); f.sustainFault(nil) }},
	{"mirror-pause-two", func(f *injection) { f.pauseNodes(f.aggregators[:2]...); f.sustainFault(nil) }},
	// The stall ends in the last 10 s in which the open rounds can be published.
	{"mirror-stall-all-nodes", func(f *injection) {
		f.pauseNodes(f.getNodes()...)
		f.sustainFaultFor(25*time.Second, f.getNodes(), true)
	}},
	{"mirror-stall-all-replicas", func(f *injection) { f.pauseNodes(f.ledgers...); f.sustainFaultFor(25*time.Second, f.getNodes(), true) }},
}

// restartAggregatorsInTurn leaves each aggregator time to recover, so that no update may be lost.
func (f *injection) restartAggregatorsInTurn(stop func(name string) error) {
	begin := f.trace.GetElapsedTime()
	for _, n := range f.aggregators {
		f.stopNodes(stop, n)
		f.startStoppedNodes(n)
		f.endOutages()
		time.Sleep(2 * remirrorTime)
	}
	f.recordFault(trace.Fault{Begin: begin})
}

func (c *Cluster) filterAggregators(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !slices.Contains(c.aggregators, n) })
}

// beginOutages ignores the nodes that are not aggregators.
func (c *Cluster) beginOutages(nodes ...*node) {
	for _, n := range c.filterAggregators(nodes) {
		c.outages = append(c.outages, trace.Outage{Aggregator: n.Name, Begin: c.trace.GetElapsedTime()})
	}
}

// beginLinkOutage counts a cut as the failure of an aggregator that is the only one on its side. A cut between two counts as one failure.
func (c *Cluster) beginLinkOutage(senders, receivers []*node) {
	sides := slices.DeleteFunc([][]*node{c.filterAggregators(senders), c.filterAggregators(receivers)}, func(side []*node) bool { return len(side) != 1 })
	if len(sides) > 0 {
		c.beginOutages(slices.MinFunc(slices.Concat(sides...), func(a, b *node) int { return slices.Index(c.aggregators, a) - slices.Index(c.aggregators, b) }))
	}
}

// endOutages waits until the aggregators that have failed are ready.
func (c *Cluster) endOutages() {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	var err error
	for _, outage := range c.outages {
		if slices.Contains(listNames(c.aggregators), outage.Aggregator) {
			err = errors.Join(err, c.WaitUntilReady(ctx, outage.Aggregator))
		}
		outage.End = c.trace.GetElapsedTime()
		trace.AppendEvent(c.trace, &c.trace.Outages, outage)
	}
	c.outages = nil
	c.recordError(err)
}

// recordMirrorStarts runs after each node's upgrade. An upgraded aggregator has a mirror once a second one is upgraded.
func (c *Cluster) recordMirrorStarts(upgraded []*node) {
	upgraded = c.filterAggregators(upgraded)
	for _, n := range upgraded {
		if _, isStarted := c.trace.MirrorStarts[n.Name]; !isStarted && len(upgraded) > 1 {
			c.trace.MirrorStarts[n.Name] = c.trace.GetElapsedTime() + remirrorTime
		}
	}
}
