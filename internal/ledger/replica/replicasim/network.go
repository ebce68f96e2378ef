package replicasim

import "time"

// Network holds the conditions between named processes. They may be changed at any time.
type Network struct {
	// Each message is delayed by MinDelay plus up to MaxDelay, independently, so messages are reordered.
	MinDelay, MaxDelay time.Duration
	LossProbability    float64
	// A duplicate arrives up to maxDuplicateDelay late.
	DuplicateProbability float64
	// NodeDelays has, by name, a further delay for each message to or from that process.
	NodeDelays map[string]time.Duration
	// GetLinkDelay, unless nil, returns a further delay for a message of sizeBytes, which is 0 if it is unknown.
	GetLinkDelay func(from, to string, sizeBytes int) time.Duration

	blocked map[link]bool
}

const maxDuplicateDelay = 2 * time.Second

type link struct{ from, to string }

// BlockLink drops everything that from sends to to, until UnblockLinks.
func (n *Network) BlockLink(from, to string) {
	if n.blocked == nil {
		n.blocked = map[link]bool{}
	}
	n.blocked[link{from, to}] = true
}

// IsBlocked reports whether BlockLink drops what from sends to to.
func (n *Network) IsBlocked(from, to string) bool {
	return n.blocked[link{from, to}]
}

// UnblockLinks removes all blocks.
func (n *Network) UnblockLinks() {
	n.blocked = nil
}

// IsolateReplica blocks both directions between replica and all other replicas.
func (c *Cluster) IsolateReplica(replica *Replica) {
	for _, other := range c.Replicas {
		c.Network.BlockLink(replica.Name, other.Name)
		c.Network.BlockLink(other.Name, replica.Name)
	}
}

// TransmitMessage runs deliver zero, one or two times, as the network would deliver a message.
func (c *Cluster) TransmitMessage(from, to string, deliver func()) {
	c.TransmitBytes(from, to, 0, deliver)
}

// TransmitBytes is TransmitMessage for a message of sizeBytes.
func (c *Cluster) TransmitBytes(from, to string, sizeBytes int, deliver func()) {
	n := &c.Network
	if n.blocked[link{from, to}] || c.Random.Float64() < n.LossProbability {
		return
	}
	delay := n.MinDelay + n.NodeDelays[from] + n.NodeDelays[to] + c.DrawDuration(n.MaxDelay)
	if n.GetLinkDelay != nil {
		delay += n.GetLinkDelay(from, to, sizeBytes)
	}
	c.ScheduleAction(delay, deliver)
	if c.Random.Float64() < n.DuplicateProbability {
		c.ScheduleAction(n.MinDelay+c.DrawDuration(maxDuplicateDelay), deliver)
	}
}
