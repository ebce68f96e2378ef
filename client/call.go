package client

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

// Attempt describes one request to one server. The attempts of a consent write
// may overlap. The attempt that decides a call is observed last.
type Attempt struct {
	// Operation is the name of the call, such as "Write" or "CheckIn".
	Operation string
	// Server is the server's name in the cluster file.
	Server string
	// Number counts the attempts of one call, from 1.
	Number int
	// StartTime precedes the wait for a pooled connection.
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
type CallOption func(*call)

// StartAt sends the first attempt to the named server.
func StartAt(serverName string) CallOption {
	return func(c *call) { c.firstServer, c.firstServerOffset = serverName, 0 }
}

// StartAfter sends the first attempt to the server that follows the named one in the cluster file.
func StartAfter(serverName string) CallOption {
	return func(c *call) { c.firstServer, c.firstServerOffset = serverName, 1 }
}

// OnlyAt sends every attempt to the named server.
func OnlyAt(serverName string) CallOption {
	return func(c *call) { c.firstServer, c.firstServerOffset, c.pinned = serverName, 0, true }
}

// MaxAttempts ends the call with an UnavailableError after count failed attempts.
func MaxAttempts(count int) CallOption {
	return func(c *call) { c.maxAttempts = count }
}

// Observe passes each attempt of the call to observer, on the calling goroutine.
func Observe(observer func(Attempt)) CallOption {
	return func(c *call) { c.observer = observer }
}

// addObserver is Observe that keeps an earlier observer.
func addObserver(observer func(Attempt)) CallOption {
	return func(c *call) {
		earlier := c.observer
		c.observer = func(attempt Attempt) {
			if earlier != nil {
				earlier(attempt)
			}
			observer(attempt)
		}
	}
}

func collectAttempts(attempts *[]Attempt) CallOption {
	return addObserver(func(attempt Attempt) { *attempts = append(*attempts, attempt) })
}

// call is the retry policy of one operation.
type call struct {
	operation string
	// isDeviceCall selects the aggregators instead of the ledger replicas.
	isDeviceCall bool
	// link is that of a Patient or Device that has its own connections, and nil for a pooled call.
	link *link
	// extraTimeout allows for the server's work on an expensive request.
	extraTimeout time.Duration
	// isConsentWrite keeps a slow attempt open while another replica is tried.
	isConsentWrite bool
	// retryBudget, unless 0, ends the call after that many failures. A wait for an open round is not one.
	retryBudget int
	// congestionBudget, unless 0, ends the call after that many attempts that timed out or that a server shed.
	congestionBudget int
	// timeoutDeadline, unless zero, is the time after which a timeout ends the call.
	timeoutDeadline time.Time
	// isAudit makes a pooled call wait in the server's audit queue first.
	isAudit bool
	// preferredServer gets the first attempt if it is known, and if firstServer is empty.
	preferredServer string
	// onlyServer, unless nil, gets every attempt. A name is not enough, because a server that moved can have two addresses.
	onlyServer *server

	firstServer       string
	firstServerOffset int
	pinned            bool
	maxAttempts       int
	observer          func(Attempt)
	// checkAttempt, if set, runs before each attempt, except those of a consent write. Its error ends the call.
	checkAttempt func(context.Context) error
	// beforeWriteAttempt, if set, runs before each overlapping attempt of a consent write. It may cancel the call's context.
	beforeWriteAttempt func()
}

// orderServers returns the servers in the order of the call's attempts. The order is random
// among those of one kind, so that the load of a failed server spreads evenly.
func (c *call) orderServers(group serverGroup, prefersGateways bool) ([]*server, error) {
	if c.onlyServer != nil {
		return []*server{c.onlyServer}, nil
	}
	gateways, preferredCount := c.shuffleServers(group.gateways), 0
	if prefersGateways {
		preferredCount = group.countPreferredGateways()
	}
	servers := slices.Concat(gateways[:preferredCount], c.shuffleServers(group.listed), gateways[preferredCount:], c.shuffleServers(group.fallbacks))
	firstIndex := 0
	if c.firstServer != "" {
		firstIndex = slices.Index(servers, group.findServer(c.firstServer, c.firstServerOffset))
		if firstIndex < 0 {
			return nil, fmt.Errorf("%s: the cluster file has no server %q for this call", c.operation, c.firstServer)
		}
	} else if preferred := group.findServer(c.preferredServer, 0); preferred != nil {
		firstIndex = slices.Index(servers, preferred)
	} else if c.link == nil {
		// Devices with their own connections share no knowledge of failures, as phones do not.
		firstIndex = max(0, slices.IndexFunc(servers, func(s *server) bool {
			failure := s.queue.lastFailure.Load()
			return failure == nil || time.Since(failure.ReplyTime) > serverCooldown
		}))
	}
	first := servers[firstIndex]
	return slices.Insert(slices.Delete(servers, firstIndex, firstIndex+1), 0, first), nil
}

// shuffleServers returns a random order. For a pooled call to the ledger, servers with a shorter backlog come first.
func (c *call) shuffleServers(servers []*server) []*server {
	servers = slices.Clone(servers)
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	if c.link != nil || c.isDeviceCall {
		return servers
	}
	backlogs := make(map[*server]int64, len(servers))
	for _, s := range servers {
		for _, queue := range c.listQueues(s) {
			backlogs[s] += queue.getBacklog()
		}
	}
	slices.SortStableFunc(servers, func(a, b *server) int { return cmp.Compare(backlogs[a], backlogs[b]) })
	return servers
}
