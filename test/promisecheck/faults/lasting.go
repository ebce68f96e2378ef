package faults

import (
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

const (
	// lastingFaultDuration exceeds the detection of a broken link and a coordinator's resignation together.
	lastingFaultDuration = 30 * time.Second
	// distantDelay gives a round trip between continents.
	distantDelay = 130 * time.Millisecond
	// A slow node alternates between slowPauseTime of SIGSTOP and slowRunTime.
	slowPauseTime, slowRunTime = 150 * time.Millisecond, 50 * time.Millisecond
)

// listLastingScenarios returns the partial faults during which training must continue: one cut link, or one slow or distant server.
func listLastingScenarios() (lasting []scenario) {
	type role struct {
		name     string
		findNode func(*injection) *node
	}
	leader := role{"leader", func(f *injection) *node { return f.ledgers[0] }}
	follower := role{"follower", func(f *injection) *node { return f.ledgers[1] }}
	aggregator := role{"aggregator", func(f *injection) *node { return f.aggregators[0] }}
	otherFollower := role{"follower", func(f *injection) *node { return f.ledgers[2] }}
	otherAggregator := role{"aggregator", func(f *injection) *node { return f.aggregators[1] }}
	addCut := func(name string, directions ...[2]role) {
		lasting = append(lasting, scenario{"lasting-cut-" + name, func(f *injection) {
			for _, direction := range directions {
				f.blockTraffic([]*node{direction[0].findNode(f)}, []*node{direction[1].findNode(f)})
			}
			f.sustainLastingFault(0, func() { time.Sleep(time.Second) })
		}})
	}
	for _, link := range [][2]role{{leader, follower}, {follower, otherFollower}, {aggregator, leader}, {aggregator, follower}, {aggregator, otherAggregator}} {
		reverse := [2]role{link[1], link[0]}
		addCut(link[0].name+"-and-"+link[1].name, link, reverse)
		if addCut(link[0].name+"-to-"+link[1].name, link); link[0].name != link[1].name {
			addCut(link[1].name+"-to-"+link[0].name, reverse)
		}
	}
	for _, target := range []role{leader, follower, aggregator} {
		lasting = append(lasting,
			scenario{"lasting-distant-" + target.name, func(f *injection) { f.delayLinks(target.findNode(f)) }},
			scenario{"lasting-slow-" + target.name, func(f *injection) { f.throttleNode(target.findNode(f)) }},
		)
	}
	return lasting
}

func (f *injection) delayLinks(target *node) {
	f.beginOutages(target)
	heal, err := f.DelayNode(target.Name, distantDelay)
	if f.err = err; err == nil {
		defer heal()
		var leaderRoundTrip time.Duration
		if target == f.ledgers[0] {
			leaderRoundTrip = 2 * distantDelay
		}
		f.sustainLastingFault(leaderRoundTrip, func() { time.Sleep(time.Second) })
	}
}

func (f *injection) throttleNode(target *node) {
	f.sustainLastingFault(0, func() {
		f.pauseNodes(target)
		time.Sleep(slowPauseTime)
		signalNodes(f.ResumeNode, target)
		time.Sleep(slowRunTime)
	})
}

// sustainLastingFault repeats runStep for lastingFaultDuration.
func (f *injection) sustainLastingFault(leaderRoundTrip time.Duration, runStep func()) {
	begin := f.trace.GetElapsedTime()
	for f.trace.GetElapsedTime() < begin+lastingFaultDuration {
		runStep()
	}
	f.recordFault(trace.Fault{Begin: begin, RequiresVersions: true, LeaderRoundTrip: leaderRoundTrip})
}
