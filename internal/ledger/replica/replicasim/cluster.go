// Package replicasim runs ledger replicas in a seeded discrete-event simulation.
//
// The protocol core, the Raft log, the storage layer and the ledger are the
// production code. Time, the network and the disks are simulated, so a seed
// reproduces a run. Other simulated processes join through ScheduleAction and Random.
// Nothing in this package is safe for concurrent use.
package replicasim

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// StartTimeMs is the true Unix time at which every simulation starts.
const StartTimeMs = 1_800_000_000_000

// Options configures a Cluster.
type Options struct {
	Seed         uint64
	ReplicaCount int
	ClusterID    protocol.ClusterID
	// ClusterVersion is the initial one, and each replica's initial MaxClusterVersion. It defaults to the ledger's maximum.
	ClusterVersion uint32
	// Sites has the sites of the first replicas.
	Sites []string
	// Logger may be nil.
	Logger *slog.Logger
	// OnStart, unless nil, is called with each replica that starts, and its disk.
	OnStart func(*Replica, vfs.FS)
}

// Cluster is a simulation of replicas.
type Cluster struct {
	// Random is the only source of randomness in a reproducible run.
	Random   *rand.Rand
	Replicas []*Replica
	Network  Network

	options    Options
	seeds      []*v1.Member
	now        time.Duration
	events     eventQueue
	eventCount uint64
	durability durabilityChecker
	err        error
}

// New bootstraps and starts a cluster. The caller must Close it.
func New(options Options) *Cluster {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.ClusterVersion = cmp.Or(options.ClusterVersion, statemachine.MaxClusterVersion)
	c := &Cluster{
		Random:     rand.New(rand.NewPCG(options.Seed, 0)),
		Network:    Network{MaxDelay: time.Millisecond},
		options:    options,
		durability: newDurabilityChecker(),
	}
	for range options.ReplicaCount {
		replica := c.AddReplica()
		c.seeds = append(c.seeds, &v1.Member{Name: replica.Name, Address: replica.Address})
	}
	for _, replica := range c.Replicas {
		if c.checkError(storage.BootstrapMember(replica.getStorageOptions(), c.seeds, options.ClusterVersion)) {
			replica.StartProcess()
		}
	}
	return c
}

// AddReplica returns a new stopped replica with an empty disk. It is not yet a member.
func (c *Cluster) AddReplica() *Replica {
	name := fmt.Sprintf("ledger-%d", len(c.Replicas))
	replica := &Replica{Name: name, Address: name + ":1", MaxDiskLatency: 2 * time.Millisecond, cluster: c, disk: vfs.NewCrashableMem()}
	replica.MaxClusterVersion = c.options.ClusterVersion
	if index := len(c.Replicas); index < len(c.options.Sites) {
		replica.Site = c.options.Sites[index]
	}
	c.Replicas = append(c.Replicas, replica)
	return replica
}

// Close stops every replica and returns the storage errors and durability violations of the run.
func (c *Cluster) Close() error {
	for _, replica := range c.Replicas {
		replica.CrashProcess()
	}
	return c.err
}

func (c *Cluster) checkError(err error) (ok bool) {
	c.err = errors.Join(c.err, err)
	return err == nil
}

// GetElapsedTime returns the simulated time since the start.
func (c *Cluster) GetElapsedTime() time.Duration {
	return c.now
}

// GetTrueTimeMs returns the simulated Unix time.
func (c *Cluster) GetTrueTimeMs() int64 {
	return StartTimeMs + c.now.Milliseconds()
}

// DrawDuration returns a uniformly random duration from 0 to limit.
func (c *Cluster) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.Random.Int64N(int64(limit) + 1))
}

// ScheduleAction runs action after delay. Actions due at the same time run in the order of scheduling.
func (c *Cluster) ScheduleAction(delay time.Duration, action func()) {
	c.eventCount++
	heap.Push(&c.events, event{at: c.now + delay, sequence: c.eventCount, action: action})
}

// RunUntil advances time until condition holds or timeout passes, and reports whether it holds.
func (c *Cluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now + timeout
	for !condition() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.action()
	}
	return true
}

// RunFor advances time by duration.
func (c *Cluster) RunFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}

// FindLeader returns the running replica that leads in the highest term, or nil.
func (c *Cluster) FindLeader() *Replica {
	var leader *Replica
	for _, replica := range c.Replicas {
		if status := replica.GetStatus(); status.GetLeader() == replica.Name && status.Term > leader.GetStatus().GetTerm() {
			leader = replica
		}
	}
	return leader
}

// IsHealthy reports whether there is a leader and all its members are serving voters.
func (c *Cluster) IsHealthy() bool {
	leader := c.FindLeader()
	if !leader.GetStatus().GetServing() {
		return false
	}
	return !slices.ContainsFunc(leader.GetLedger().GetState().Membership.Members, func(member *v1.Member) bool {
		status := c.findReplica(member.Address).GetStatus()
		return !status.GetServing() || !member.Voter || !status.Member.Voter || status.Member.Incarnation != member.Incarnation
	})
}

func (c *Cluster) findReplica(address string) *Replica {
	if index := slices.IndexFunc(c.Replicas, func(r *Replica) bool { return r.Address == address }); index >= 0 {
		return c.Replicas[index]
	}
	return nil
}

type event struct {
	at       time.Duration
	sequence uint64
	action   func()
}

// eventQueue implements heap.Interface.
type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
