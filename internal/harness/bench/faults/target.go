package faults

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	// leaderTimeout exceeds an election, so it expires only while no majority is reachable.
	leaderTimeout    = 2 * time.Second
	readinessTimeout = 250 * time.Millisecond
	uploadWindowSize = 5 * time.Second
)

func getRole(target workload.FaultTarget) pki.Role {
	if target == workload.TargetAggregatorBusiest || target == workload.TargetAggregatorAll {
		return pki.RoleAggregator
	}
	return pki.RoleLedger
}

// resolveTarget returns the servers that target names now.
func (in *Injector) resolveTarget(ctx context.Context, target workload.FaultTarget) []string {
	all := in.cluster.ListNodes(getRole(target))
	if target == workload.TargetLedgerAll || target == workload.TargetAggregatorAll {
		return all
	}
	healthy := in.listHealthyServers(ctx, all)
	if len(healthy) == 0 {
		return nil
	}
	if target == workload.TargetAggregatorBusiest {
		return []string{in.Uploads.findBusiestNode(healthy, time.Now())}
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	leader, err := in.cluster.FindLeader(ctx)
	if err != nil {
		// Without a leader, any healthy replica serves as the leader or as a follower.
		leader = healthy[len(healthy)-1]
	}
	followers := slices.DeleteFunc(healthy, func(name string) bool { return name == leader })
	switch target {
	case workload.TargetLedgerLeader:
		return []string{leader}
	case workload.TargetLedgerFollower:
		return followers[:min(1, len(followers))]
	default:
		return append([]string{leader}, followers[:min(len(all)/2, len(followers))]...)
	}
}

// listHealthyServers returns those of names that have no fault and are ready.
// If none is ready, as without a ledger majority, it returns all without a fault.
func (in *Injector) listHealthyServers(ctx context.Context, names []string) []string {
	withoutFault := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		s := in.servers[name]
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.faultCount > 0
	})
	ready := slices.DeleteFunc(slices.Clone(withoutFault), func(name string) bool {
		ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
		defer cancel()
		return in.cluster.WaitUntilReady(ctx, name) != nil
	})
	if len(ready) == 0 {
		return withoutFault
	}
	return ready
}

// UploadWindow counts the acknowledged uploads of the last uploadWindowSize.
// It is safe for concurrent use.
type UploadWindow struct {
	mutex   sync.Mutex
	samples []uploadSample
}

type uploadSample struct {
	time   time.Time
	counts map[string]int
}

// AddCounts adds uploads by aggregator name, and keeps counts.
func (w *UploadWindow) AddCounts(counts map[string]int, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropExpiredSamples(now)
	w.samples = append(w.samples, uploadSample{now, counts})
}

func (w *UploadWindow) dropExpiredSamples(now time.Time) {
	w.samples = slices.DeleteFunc(w.samples, func(sample uploadSample) bool { return now.Sub(sample.time) > uploadWindowSize })
}

// findBusiestNode returns the first of names that has the most uploads.
func (w *UploadWindow) findBusiestNode(names []string, now time.Time) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropExpiredSamples(now)
	totals := make(map[string]int)
	for _, sample := range w.samples {
		for name, count := range sample.counts {
			totals[name] += count
		}
	}
	return slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(totals[a], totals[b]) })
}
