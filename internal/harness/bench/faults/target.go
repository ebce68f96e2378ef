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

// listCandidates returns the servers that target can name at any time.
func (in *Injector) listCandidates(target workload.FaultTarget) []string {
	if siteName := target.GetSiteName(); siteName != "" {
		return slices.DeleteFunc(in.cluster.ListNodes(""), func(name string) bool { return in.cluster.GetSiteName(name) != siteName })
	}
	if target == workload.TargetAggregatorBusiest || target == workload.TargetAggregatorAll {
		return in.cluster.ListNodes(pki.RoleAggregator)
	}
	return in.cluster.ListNodes(pki.RoleLedger)
}

// listAffectedServers returns the servers of a history.Fault. They are targetNames, unless those are
// a partitioned site with a ledger majority: that site keeps serving, and all other servers lose the majority.
func (in *Injector) listAffectedServers(fault workload.Fault, targetNames []string) (ledgers, aggregators []string) {
	targetReplicas, otherReplicas := splitNames(in.cluster.ListNodes(pki.RoleLedger), targetNames)
	affectedNames := targetNames
	if fault.Action == workload.FaultPartition && fault.Target.GetSiteName() != "" && len(targetReplicas) > len(otherReplicas) {
		_, affectedNames = splitNames(in.cluster.ListNodes(""), targetNames)
	}
	aggregators, ledgers = splitNames(affectedNames, in.cluster.ListNodes(pki.RoleAggregator))
	return ledgers, aggregators
}

// splitNames divides names by their membership in set.
func splitNames(names, set []string) (members, others []string) {
	for _, name := range names {
		if slices.Contains(set, name) {
			members = append(members, name)
		} else {
			others = append(others, name)
		}
	}
	return members, others
}

// resolveTarget returns the servers that target names now.
func (in *Injector) resolveTarget(ctx context.Context, target workload.FaultTarget) []string {
	all := in.listCandidates(target)
	if target == workload.TargetLedgerAll || target == workload.TargetAggregatorAll || target.GetSiteName() != "" {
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
	withoutFault := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return in.servers[name].faultCount.Load() > 0 })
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
