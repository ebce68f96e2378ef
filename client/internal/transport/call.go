package transport

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// serverCooldown is how long pooled calls avoid starting at a server that gave no answer.
const serverCooldown = 2 * time.Second

// CheckInOperation names the only call whose retries wait for a refusal's RetryAfterMs.
const CheckInOperation = "CheckIn"

// Attempt describes one request to one server. The attempts of a consent write
// may overlap. The attempt that decides a call is observed last.
type Attempt struct {
	// Operation is the name of the call, such as "Write" or "CheckIn".
	Operation string
	// Server is the server's name in the cluster file.
	Server string
	// Number counts the attempts of one call, from 1.
	Number int
	// StartTime precedes the wait for a pooled connection, or for a handshake that this attempt has replaced.
	StartTime time.Time
	// SendTime follows that wait, and precedes the first byte sent. ReplyTime follows the reply or the failure.
	SendTime, ReplyTime time.Time
	// Err is nil for a success.
	Err error
	// Answered is false if the connection failed or the attempt timed out.
	Answered bool
	// WasResent is set if a reused connection failed after the request was written to it.
	// Err describes only the second copy, and the first may have taken effect.
	WasResent bool
}

// CallOption adjusts one call.
type CallOption func(*Call)

// Call is the retry policy of one operation.
type Call struct {
	Operation string
	// IsDeviceCall selects the aggregators instead of the ledger replicas.
	IsDeviceCall bool
	// Link is that of a Patient or Device that has its own connections, and nil for a pooled call.
	Link *Link
	// ExtraTimeout allows for the server's work on an expensive request.
	ExtraTimeout time.Duration
	// IsConsentWrite keeps a slow attempt open while another replica is tried.
	IsConsentWrite bool
	// IsRevocation lets the call's handshakes pass the others at a busy replica.
	IsRevocation bool
	// RetryBudget, unless 0, ends the call after that many failures. A wait for an open round is not one.
	RetryBudget int
	// CongestionBudget, unless 0, ends the call after that many attempts that timed out or that a server shed.
	CongestionBudget int
	// ConfirmsDecline repeats a first attempt whose handshake was declined at a second server.
	// A TCP proxy whose server has stopped ends a connection in the same way.
	ConfirmsDecline bool
	// TimeoutDeadline, unless zero, is the time after which a timeout ends the call.
	TimeoutDeadline time.Time
	// IsDiscovery marks a call that follows failures at the aggregators, so it does not ask them for a successor.
	IsDiscovery bool
	// IsAudit makes a pooled call wait in the server's audit queue first, and overlaps the attempts of any other.
	IsAudit bool
	// PreferredServer gets the first attempt if it is known, and if FirstServer is empty.
	PreferredServer string
	// OnlyServer, unless nil, gets every attempt. A name is not enough, because a server that moved can have two addresses.
	OnlyServer *Server

	FirstServer       string
	FirstServerOffset int
	Pinned            bool
	MaxAttempts       int
	Observer          func(Attempt)
	// CheckAttempt, if set, runs before each attempt, except those of a consent write. Its error ends the call.
	CheckAttempt func(context.Context) error

	// nearSite is empty unless preferNearSite has found one.
	nearSite string
}

// orderServers returns the servers in the order of the call's attempts. Among those of one kind, the near site
// comes first and the order is otherwise random, so that the load of a failed server spreads evenly.
func (c *Call) orderServers(group serverGroup, prefersGateways bool) ([]*Server, error) {
	if c.OnlyServer != nil {
		return []*Server{c.OnlyServer}, nil
	}
	gateways, preferredCount := c.shuffleServers(group.gateways), 0
	if prefersGateways {
		preferredCount = group.countPreferredGateways()
	}
	servers := slices.Concat(gateways[:preferredCount], c.shuffleServers(group.listed), gateways[preferredCount:], c.shuffleServers(group.fallbacks))
	firstIndex := 0
	if c.FirstServer != "" {
		firstIndex = slices.Index(servers, group.findServer(c.FirstServer, c.FirstServerOffset))
		if firstIndex < 0 {
			return nil, fmt.Errorf("%s: the cluster file has no server %q for this call", c.Operation, c.FirstServer)
		}
	} else if preferred := group.findServer(c.PreferredServer, 0); preferred != nil {
		firstIndex = slices.Index(servers, preferred)
	} else if c.Link == nil {
		// Devices with their own connections share no knowledge of failures, as phones do not.
		firstIndex = max(0, slices.IndexFunc(servers, func(s *Server) bool {
			failure := s.queue.lastFailure.Load()
			return failure == nil || time.Since(failure.ReplyTime) > serverCooldown
		}))
	}
	first := servers[firstIndex]
	return leaveFirstSite(slices.Insert(slices.Delete(servers, firstIndex, firstIndex+1), 0, first)), nil
}

// shuffleServers returns a random order that begins with the near site. For a pooled call to the ledger, servers with a shorter backlog come first.
func (c *Call) shuffleServers(servers []*Server) []*Server {
	servers = slices.Clone(servers)
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	if c.nearSite != "" {
		isNear := map[string]int{c.nearSite: 1}
		slices.SortStableFunc(servers, func(a, b *Server) int { return cmp.Compare(isNear[b.Site], isNear[a.Site]) })
	}
	if c.Link != nil || c.IsDeviceCall {
		return servers
	}
	backlogs := make(map[*Server]int64, len(servers))
	for _, s := range servers {
		for _, queue := range c.listQueues(s) {
			backlogs[s] += queue.getBacklog()
		}
	}
	slices.SortStableFunc(servers, func(a, b *Server) int { return cmp.Compare(backlogs[a], backlogs[b]) })
	return servers
}
