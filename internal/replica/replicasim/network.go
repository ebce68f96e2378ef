package replicasim

import "time"

// Network holds the conditions between named processes. They may be changed at any time.
type Network struct {
	// Each message is delayed by MinDelay plus up to MaxDelay, independently, so messages are reordered.
	MinDelay, MaxDelay time.Duration
	LossProbability    float64
	// A duplicate arrives up to maxDuplicateDelay late.
	DuplicateProbability float64

	blocked map[link]bool
}

const maxDuplicateDelay = 2 * time.Second

type link struct{ from, to string }

// Block drops everything that from sends to to, until Heal.
func (n *Network) Block(from, to string) {
	if n.blocked == nil {
		n.blocked = map[link]bool{}
	}
	n.blocked[link{from, to}] = true
}

// IsBlocked reports whether Block drops what from sends to to.
func (n *Network) IsBlocked(from, to string) bool {
	return n.blocked[link{from, to}]
}

// Heal removes all blocks.
func (n *Network) Heal() {
	n.blocked = nil
}

// Isolate blocks both directions between replica and all other replicas.
func (c *Cluster) Isolate(replica *Replica) {
	for _, other := range c.Replicas {
		c.Network.Block(replica.Name, other.Name)
		c.Network.Block(other.Name, replica.Name)
	}
}

// Transmit runs deliver zero, one or two times, as the network would deliver a message.
func (c *Cluster) Transmit(from, to string, deliver func()) {
	n := &c.Network
	if n.blocked[link{from, to}] || c.Random.Float64() < n.LossProbability {
		return
	}
	c.Schedule(n.MinDelay+c.DrawDuration(n.MaxDelay), deliver)
	if c.Random.Float64() < n.DuplicateProbability {
		c.Schedule(n.MinDelay+c.DrawDuration(maxDuplicateDelay), deliver)
	}
}
