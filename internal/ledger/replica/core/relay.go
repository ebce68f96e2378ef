package core

import (
	"slices"
)

// findRelay returns a peer that can pass envelopes to a recipient that this replica cannot reach, or nil.
func (c *Core) findRelay(recipient *peer) *peer {
	recipientSenders, isKnown := c.getDirectSenders(recipient)
	if slices.Contains(recipientSenders, c.name) {
		return nil
	}
	for _, relay := range c.peers {
		relaySenders, _ := c.getDirectSenders(relay)
		if relay == recipient || !slices.Contains(relaySenders, c.name) {
			continue
		}
		// Without a report from the recipient, assume that its link to the relay is symmetric.
		if slices.Contains(recipientSenders, relay.name) || !isKnown && slices.Contains(relaySenders, recipient.name) {
			return relay
		}
	}
	return nil
}

func (c *Core) getDirectSenders(p *peer) (names []string, isKnown bool) {
	if p.lastProbe == nil || c.now-p.lastProbeAt > c.congestion.ScaleTimeout(linkTimeout) {
		return nil, false
	}
	return p.lastProbe.DirectSenders, true
}
