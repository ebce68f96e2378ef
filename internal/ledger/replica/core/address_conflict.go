package core

import (
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// Two processes can have one name: `init add` ran in two copies of the cluster directory, or a
// replaced machine was switched on again. Each would answer the other's incarnation with a later one.
// The name therefore belongs to the process at the member's address, until that is silent for addressTimeoutTicks.
// The timeout counts ticks, so that a pause of this replica does not end it.
const addressTimeoutTicks = uint64(5 * time.Second / TickInterval)

// getClaimedAddress returns the address in the envelope's probe or join request, or "".
func getClaimedAddress(envelope *peerv1.Envelope) string {
	if envelope.Probe != nil {
		return envelope.Probe.Address
	}
	for _, request := range envelope.Requests {
		if join := request.GetJoin(); join != nil {
			return join.GetMember().GetAddress()
		}
	}
	return ""
}

// rejectAddressConflict reports whether envelope is from a second process with the name of a running member.
func (c *Core) rejectAddressConflict(envelope *peerv1.Envelope) bool {
	address := getClaimedAddress(envelope)
	if address == "" {
		return false
	}
	member, origin := c.latestMembership.findByName(envelope.From), c.findPeer(envelope.From)
	if member == nil || origin == nil {
		return false
	}
	if address == member.Address {
		origin.addressExpiryTick = c.tickCount + addressTimeoutTicks
		return false
	}
	if c.tickCount >= origin.addressExpiryTick {
		return false
	}
	if envelope.Probe != nil && envelope.To == c.name {
		c.answerConflictingProbe(origin, member.Address, envelope.Probe)
	}
	return true
}

// answerConflictingProbe tells the second process the membership, and gives it the evidence that its directory is superseded.
// The answer echoes nothing, so that process can neither find a leader nor count this replica in a cold start.
func (c *Core) answerConflictingProbe(origin *peer, memberAddress string, probe *peerv1.Probe) {
	if origin.conflictingBootID != probe.BootId {
		origin.conflictingBootID = probe.BootId
		c.config.Logger.Warn("ignoring a second process with the name of a running member", "member", origin.name, "member_address", memberAddress, "address", probe.Address)
	}
	answer := c.newProbe()
	answer.RecipientIncarnation, answer.Membership = origin.incarnation, c.latestMembership.convertToProto()
	envelope := &peerv1.Envelope{From: c.name, To: origin.name, Incarnation: c.incarnation, Probe: answer}
	c.output.Messages = append(c.output.Messages, Message{Address: probe.Address, Envelope: envelope})
}

// describeAddressConflict returns "" unless the membership has this replica's name at another address.
func (c *Core) describeAddressConflict() string {
	member := c.latestMembership.findByName(c.name)
	if member == nil || member.Address == c.config.Address {
		return ""
	}
	return ". The member " + c.name + " has the address " + member.Address + ", and keeps that name while it runs"
}
