package core

import (
	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// An envelope is closed once it holds maxEnvelopeBytes.
const maxEnvelopeBytes = 1 << 20

// getEnvelope returns the envelope that is being filled for recipient.
func (c *Core) getEnvelope(recipient *peer) *peerv1.Envelope {
	if recipient.envelope == nil {
		recipient.envelope = &peerv1.Envelope{From: c.name, To: recipient.name, Incarnation: c.incarnation}
	}
	return recipient.envelope
}

func (c *Core) addEnvelopeBytes(recipient *peer, sizeBytes int) {
	if recipient.envelopeBytes += sizeBytes; recipient.envelopeBytes >= maxEnvelopeBytes {
		c.flushEnvelope(recipient)
	}
}

func (c *Core) flushEnvelopes() {
	for _, p := range c.peers {
		if p.envelope != nil {
			c.flushEnvelope(p)
		}
	}
}

func (c *Core) flushEnvelope(recipient *peer) {
	envelope := recipient.envelope
	recipient.envelope, recipient.envelopeBytes = nil, 0
	envelope.ArchivedPosition = c.archivedPosition
	newProbeEnvelope := func() *peerv1.Envelope {
		return &peerv1.Envelope{From: c.name, To: recipient.name, Incarnation: envelope.Incarnation, Probe: envelope.Probe}
	}
	if envelope.Probe != nil && recipient.seedAddress != "" && recipient.seedAddress != recipient.address && c.getFreshStatus(recipient) == nil {
		c.output.Messages = append(c.output.Messages, Message{Address: recipient.seedAddress, Envelope: newProbeEnvelope()})
	}
	relay := c.findRelay(recipient)
	// A relay may not know of the revocation. The transport refuses a direct connection.
	if relay == nil || c.isNodeRevoked(recipient.name) {
		c.sendDirectEnvelope(recipient, envelope)
		return
	}
	c.sendDirectEnvelope(relay, envelope)
	if envelope.Probe != nil {
		// The direct copy detects that the link is back.
		c.sendDirectEnvelope(recipient, newProbeEnvelope())
	}
}

func (c *Core) sendDirectEnvelope(recipient *peer, envelope *peerv1.Envelope) {
	if recipient.address != "" {
		c.output.Messages = append(c.output.Messages, Message{Address: recipient.address, Envelope: envelope})
	}
}
