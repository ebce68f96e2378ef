package core

import (
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// forwardInterval is the least time between a gateway's small messages of requests. Without it,
// each write of a storm is a packet of its own, and a wakeup of the leader. See journal/decisions/storm-storage.md.
const forwardInterval = 3 * time.Millisecond

// forwarding holds the requests that wait to share a message to the leader.
type forwarding struct {
	recipient *peer
	requests  []*peerv1.Request
	sizeBytes int
	dueAt     time.Duration
}

func (c *Core) forwardRequest(recipient *peer, request *peerv1.Request) {
	f := &c.requests.forwarding
	f.recipient, f.requests, f.sizeBytes = recipient, append(f.requests, request), f.sizeBytes+getRequestBytes(request)
	// A voter gets too few requests to gain from the delay.
	canWait := protocol.IsGateway(c.name) && (request.GetRead() != nil || getPriority(request) != priorityRound)
	// A sequential writer has nothing to share a message with.
	if !canWait || len(c.requests.pending) == 1 || f.sizeBytes >= unpacedBytesPerMember {
		f.dueAt = 0
	}
}

// sendDueRequests also uses an envelope that leaves anyway.
func (c *Core) sendDueRequests() {
	f := &c.requests.forwarding
	if len(f.requests) == 0 {
		return
	}
	if c.now < f.dueAt && f.recipient.envelope == nil {
		c.requestDeadline(f.dueAt)
		return
	}
	for _, request := range f.requests {
		envelope := c.getEnvelope(f.recipient)
		envelope.Requests = append(envelope.Requests, request)
		c.addEnvelopeBytes(f.recipient, getRequestBytes(request))
	}
	*f = forwarding{dueAt: c.now + forwardInterval}
}
