package view

import (
	"cmp"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// readyTimeout is the silence after which an aggregator is not ready, and
	// its studies move to other coordinators.
	readyTimeout = time.Second
	// forgetTimeout is the silence after which an aggregator is not asked for its updates.
	forgetTimeout = time.Minute
)

// Peer is an aggregator, possibly this one.
type Peer struct {
	Name        string
	PeerAddress string
	Site        string
	// ProcessID is random for each start, and 0 in a release without mirrors.
	ProcessID uint64
	// IsDraining is set while the aggregator hands its updates over before it stops.
	IsDraining bool
	// DeclinesCoordination is set while the aggregator drains or cannot reach most voters.
	DeclinesCoordination bool
	// DeclinedStudyIDs are the studies that it has recently failed to publish, or all after a resignation.
	DeclinedStudyIDs []uint32
	// SlowPeerNames are the aggregators whose sums it has recently failed to collect.
	SlowPeerNames []string
	// distantNames are the aggregators to which its round trip is above the supported one.
	distantNames []string
	// unreachableNames are the aggregators that it cannot call.
	unreachableNames []string
	// CPULimit and LinkLimit are nil unless the resource has been saturated.
	CPULimit, LinkLimit *fedfencev1.ResourceLimit
	// encodings are those that the aggregator supports.
	encodings protocol.Encodings
	// silence is for how long a ledger leader has not heard from it.
	silence time.Duration
	// excusedSilence is the part of silence in which this aggregator's own heartbeats were not answered either.
	excusedSilence time.Duration
}

// IsReady reports whether the ledger leader heard from the aggregator recently, apart from a stall of the ledger or of this process.
func (p Peer) IsReady() bool { return p.silence-p.excusedSilence < readyTimeout }

// GetSilence returns for how long a ledger leader has not heard from the aggregator.
func (p Peer) GetSilence() time.Duration { return p.silence }

// ReportsFaultyLinks is false if IsCutOffFrom and IsExcludedBy never hold because of this aggregator's heartbeat.
func (p Peer) ReportsFaultyLinks() bool {
	return len(p.unreachableNames)+len(p.SlowPeerNames)+len(p.distantNames) > 0
}

// IsCutOffFrom reports whether two ready aggregators cannot call each other in both directions, as a round needs for quota and collection.
func (p Peer) IsCutOffFrom(other Peer) bool {
	return p.IsReady() && other.IsReady() && (slices.Contains(p.unreachableNames, other.Name) || slices.Contains(other.unreachableNames, p.Name))
}

// IsExcludedBy reports whether the aggregator is cut off from coordinator or too slow or distant for it, and so must accept no updates for its studies.
func (p Peer) IsExcludedBy(coordinator Peer) bool {
	return p.IsCutOffFrom(coordinator) ||
		p.IsReady() && coordinator.IsReady() && (slices.Contains(coordinator.SlowPeerNames, p.Name) || slices.Contains(coordinator.distantNames, p.Name))
}

// Presence is the set of nodes as of the latest heartbeat. It is immutable.
type Presence struct {
	// Aggregators is sorted by name.
	Aggregators []Peer
	// Complete is true once the leader has listened for long enough that an
	// aggregator missing from Aggregators is not ready.
	Complete bool
	// StartTime is the start of the first leader that has answered this process. Aggregators may lack one that no leader has heard since.
	StartTime time.Time
	Replicas  []*fedfencev1.Member
	// LeaderSite is the site of the ledger leader.
	LeaderSite string
	// ClusterVersion is 0 if the leader knows none above 3.
	ClusterVersion uint32
}

// mergeHeartbeat returns the presence after a heartbeat. A new leader starts with an
// empty table, so aggregators that it has not heard from yet are carried over.
// interval is the time since the previous reply.
func (p Presence) mergeHeartbeat(reply *fedfencev1.HeartbeatResponse, interval time.Duration) Presence {
	tenure := time.Duration(reply.GetLeaderTenureMs()) * time.Millisecond
	next := Presence{Complete: tenure >= readyTimeout, Replicas: reply.GetMembers(), ClusterVersion: reply.GetClusterVersion()}
	for _, member := range reply.GetMembers() {
		if member.GetName() == reply.GetLeader() {
			next.LeaderSite = member.GetSite()
		}
	}
	next.Aggregators = slices.Grow(next.Aggregators, len(reply.GetAggregators()))
	for _, reported := range reply.GetAggregators() {
		next.Aggregators = append(next.Aggregators, Peer{
			Name: reported.GetName(), PeerAddress: reported.GetPeerAddress(), ProcessID: reported.GetProcessId(), IsDraining: reported.GetIsDraining(),
			DeclinesCoordination: reported.GetDeclinesCoordination(), DeclinedStudyIDs: reported.GetDeclinedStudyIds(), unreachableNames: reported.GetUnreachablePeers(),
			CPULimit: reported.GetCpuLimit(), LinkLimit: reported.GetLinkLimit(), SlowPeerNames: reported.GetSlowPeers(), Site: reported.GetSite(), distantNames: reported.GetDistantPeers(),
			silence: time.Duration(reported.GetAgeMs()) * time.Millisecond, encodings: protocol.Encodings(reported.GetEncodings()),
		})
	}
	for _, known := range p.Aggregators {
		carried := known
		// The tenure says nothing of a stall in which the same leader has dropped the aggregator.
		if carried.silence += interval; known.excusedSilence == 0 && (interval < stallTimeout || tenure <= carried.silence) {
			carried.silence = max(known.silence, tenure)
		}
		carried.excuseSilence(known, interval)
		if _, reported := next.FindAggregator(known.Name); !reported && carried.silence-carried.excusedSilence < forgetTimeout {
			next.Aggregators = append(next.Aggregators, carried)
		}
	}
	for i := range next.Aggregators {
		if known, isKnown := p.FindAggregator(next.Aggregators[i].Name); isKnown {
			next.Aggregators[i].excuseSilence(known, interval)
		}
	}
	slices.SortFunc(next.Aggregators, func(a, b Peer) int { return cmp.Compare(a.Name, b.Name) })
	return next
}

// excuseSilence counts a stall as one heartbeat interval of silence, so that a failure is detected also between repeated stalls.
func (p *Peer) excuseSilence(previous Peer, interval time.Duration) {
	switch {
	case interval >= stallTimeout:
		p.excusedSilence = max(p.silence-(previous.silence-previous.excusedSilence+HeartbeatInterval), 0)
	case p.silence >= previous.silence:
		p.excusedSilence = previous.excusedSilence
	default:
		p.excusedSilence = 0
	}
}

func (p Presence) hasSameReadiness(other Presence) bool {
	return p.Complete == other.Complete && p.LeaderSite == other.LeaderSite && slices.EqualFunc(p.Aggregators, other.Aggregators, func(a, b Peer) bool {
		return a.Name == b.Name && a.IsReady() == b.IsReady() && a.DeclinesCoordination == b.DeclinesCoordination && a.encodings == b.encodings &&
			slices.Equal(a.distantNames, b.distantNames) &&
			slices.Equal(a.DeclinedStudyIDs, b.DeclinedStudyIDs) && slices.Equal(a.unreachableNames, b.unreachableNames) && slices.Equal(a.SlowPeerNames, b.SlowPeerNames)
	})
}

// FindAggregator returns the aggregator with the given name.
func (p Presence) FindAggregator(name string) (Peer, bool) {
	for i := range p.Aggregators {
		if p.Aggregators[i].Name == name {
			return p.Aggregators[i], true
		}
	}
	return Peer{}, false
}

// AreCutOff is IsExcludedBy by name. It is false for an unknown name.
func (p Presence) AreCutOff(peerName, coordinatorName string) bool {
	peer, _ := p.FindAggregator(peerName)
	coordinator, _ := p.FindAggregator(coordinatorName)
	return peer.IsExcludedBy(coordinator)
}

// RestrictToCoordinator returns a presence in which the aggregators that the named one excludes are not ready.
func (p Presence) RestrictToCoordinator(name string) Presence {
	coordinator, _ := p.FindAggregator(name)
	for i := range p.Aggregators {
		if p.Aggregators[i].IsExcludedBy(coordinator) {
			p.Aggregators = slices.Clone(p.Aggregators)
			p.Aggregators[i].silence, p.Aggregators[i].excusedSilence = readyTimeout, 0
		}
	}
	return p
}

// GetCommonEncodings returns the encodings that all aggregators support. A device may upload to any of them.
func (p Presence) GetCommonEncodings() protocol.Encodings {
	encodings := protocol.AllEncodings
	for i := range p.Aggregators {
		encodings &= p.Aggregators[i].encodings
	}
	return encodings
}

// ListReady returns the ready aggregators, sorted by name. The list must not be modified.
func (p Presence) ListReady() []Peer {
	for i := range p.Aggregators {
		if !p.Aggregators[i].IsReady() {
			return slices.DeleteFunc(slices.Clone(p.Aggregators), func(peer Peer) bool { return !peer.IsReady() })
		}
	}
	return slices.Clip(p.Aggregators)
}

// GetPresence returns the nodes as of the latest heartbeat.
func (v *View) GetPresence() Presence {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.presence
}
