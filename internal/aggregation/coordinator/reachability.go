package coordinator

import (
	"maps"
	"slices"
	"time"
)

const (
	// ProbeInterval is the time between two probes of each replica and ready aggregator. It is below every idle timeout.
	ProbeInterval = time.Second
	// ProbeTimeout is the wait for a probe's reply.
	ProbeTimeout = 2 * time.Second
	// unreachableTimeout exceeds view.FreshnessBound, so the loss of the ledger majority marks no link as broken.
	unreachableTimeout = 3 * time.Second
)

// reachability holds the results of the probes. Heartbeats carry them, so all aggregators know the same broken links.
type reachability struct {
	// failureTimes has, by node name, the start of the first probe in a series of failures.
	failureTimes map[string]time.Time
	// unreachableNames is sorted.
	unreachableNames []string
}

// RecordProbes takes the names of the nodes that did not answer the probes sent at startTime.
func (c *Coordinator) RecordProbes(startTime time.Time, failedNames []string) {
	now, next := c.config.Environment.ReadClock(), reachability{failureTimes: make(map[string]time.Time)}
	if _, isFresh := c.config.View.GetTime(now); !isFresh {
		failedNames = nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range failedNames {
		next.failureTimes[name] = startTime
	}
	for _, name := range slices.Sorted(maps.Keys(next.failureTimes)) {
		if firstTime, isRepeated := c.reachability.failureTimes[name]; isRepeated {
			if next.failureTimes[name] = firstTime; now.Sub(firstTime) >= unreachableTimeout {
				next.unreachableNames = append(next.unreachableNames, name)
			}
		}
	}
	if !slices.Equal(next.unreachableNames, c.reachability.unreachableNames) {
		c.config.Logger.Info("unreachable nodes changed", "names", next.unreachableNames)
	}
	c.reachability = next
}

// lacksStagingMajorityLocked reports whether this aggregator cannot call enough voters to stage a model. Heartbeats need only one.
func (c *Coordinator) lacksStagingMajorityLocked() bool {
	var voterCount, unreachableCount int
	for _, member := range c.config.View.GetPresence().Replicas {
		if !member.GetVoter() {
			continue
		}
		if voterCount++; slices.Contains(c.reachability.unreachableNames, member.GetName()) {
			unreachableCount++
		}
	}
	return 2*unreachableCount >= max(voterCount, 1)
}

func (c *Coordinator) listUnreachablePeersLocked() (names []string) {
	for _, peer := range c.config.View.GetPresence().ListReady() {
		if slices.Contains(c.reachability.unreachableNames, peer.Name) {
			names = append(names, peer.Name)
		}
	}
	return names
}
