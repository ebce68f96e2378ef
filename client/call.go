package client

import (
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

// call is the retry policy of one operation.
type call struct {
	operation string
	servers   []*server
	// link is that of a Patient or Device that has its own connections, and nil for a pooled call.
	link *link
	// extraTimeout allows for the server's work on an expensive request.
	extraTimeout time.Duration
	// isConsentWrite keeps a slow attempt open while another replica is tried.
	isConsentWrite bool
	// retryBudget, unless 0, ends the call after that many failures. A wait for an open round is not one.
	retryBudget int
	// timeoutDeadline, unless zero, is the time after which a timeout ends the call.
	timeoutDeadline time.Time
	// isPaced makes a refusal final if it names an appointment.
	isPaced bool
	// standbyToken is that of a standby appointment.
	standbyToken []byte
	// isAudit makes a pooled call wait in the server's audit queue first.
	isAudit bool

	firstServer       string
	firstServerOffset int
	pinned            bool
	maxAttempts       int
	observer          func(Attempt)
}

func (c *call) selectFirstServer() (int, error) {
	count := len(c.servers)
	if c.firstServer != "" {
		index := slices.IndexFunc(c.servers, func(s *server) bool { return s.Name == c.firstServer })
		if index < 0 {
			return 0, fmt.Errorf("%s: the cluster file has no server %q for this call", c.operation, c.firstServer)
		}
		return (index + c.firstServerOffset) % count, nil
	}
	firstIndex, rotationOffset := rand.IntN(count), rand.IntN(count)
	// Devices with their own connections share no knowledge of failures, as phones do not.
	for i := 0; c.link == nil && i < count; i++ {
		index := selectServer(count, firstIndex, rotationOffset, i)
		if failure := c.servers[index].queue.lastFailure.Load(); failure == nil || time.Since(failure.ReplyTime) > serverCooldown {
			return index, nil
		}
	}
	return firstIndex, nil
}

// selectServer returns the server of an attempt. Each cycle visits firstIndex
// and then all others, from a random rotationOffset, so that the load of a
// failed server spreads evenly.
func selectServer(serverCount, firstIndex, rotationOffset, attemptIndex int) int {
	step := attemptIndex % serverCount
	if step == 0 {
		return firstIndex
	}
	return (firstIndex + 1 + (rotationOffset+step)%(serverCount-1)) % serverCount
}
