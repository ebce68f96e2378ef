package core

import (
	"bytes"
	"fmt"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	rootIntervalTicks = 20
	// rootTimeout is how long a replica repeats one root for a member that has not applied its position.
	rootTimeout = 10 * time.Second
)

// rootCheck compares this replica's records with those of the other members. Its probes
// carry a Merkle root, and each peer answers with its own root at that position. A
// root covers every earlier record, so any later comparison finds a difference too.
type rootCheck struct {
	root      *peerv1.TreeRoot
	expiresAt time.Duration
	isReading bool
}

// getEchoedHash returns the hash that the member name reports at the position of this replica's root, or nil.
func (c *Core) getEchoedHash(name string) []byte {
	if echo := c.getFreshStatus(c.findPeer(name)).GetEchoRoot(); echo.GetPosition() == c.roots.root.GetPosition() {
		return echo.GetHash()
	}
	return nil
}

func (c *Core) tickRoots() {
	if c.tickCount%rootIntervalTicks != 0 || c.roots.isReading {
		return
	}
	// Each element is a field that gets the root at a position.
	var fields []**peerv1.TreeRoot
	var positions []uint64
	appliedPosition := c.config.Ledger.GetState().Position
	requestRoot := func(field **peerv1.TreeRoot, position uint64) {
		if position != 0 && position <= appliedPosition && position != (*field).GetPosition() {
			fields, positions = append(fields, field), append(positions, position)
		}
	}
	if position := c.chooseRootPosition(appliedPosition); c.compareRoots() || c.now >= c.roots.expiresAt || position < c.roots.root.GetPosition() {
		c.roots.expiresAt = c.now + rootTimeout
		requestRoot(&c.roots.root, position)
	}
	for _, p := range c.peers {
		requestRoot(&p.echoRoot, p.lastProbe.GetRoot().GetPosition())
	}
	if len(fields) > 0 {
		c.readRoots(fields, positions)
	}
}

// chooseRootPosition prefers a position at which a member has another root, because that member may never reach appliedPosition.
func (c *Core) chooseRootPosition(appliedPosition uint64) uint64 {
	position := appliedPosition
	for _, member := range c.latestMembership.members {
		p := c.findPeer(member.Name)
		if root := c.getFreshStatus(p).GetRoot(); root != nil && root.Position == p.echoRoot.GetPosition() && !bytes.Equal(root.Hash, p.echoRoot.GetHash()) {
			position = min(position, root.Position)
		}
	}
	return position
}

func (c *Core) readRoots(fields []**peerv1.TreeRoot, positions []uint64) {
	c.roots.isReading = true
	c.output.Queries = append(c.output.Queries, func(state *statemachine.Ledger) func() {
		roots := make([]*peerv1.TreeRoot, len(positions))
		for i, position := range positions {
			// The ledger itself reports damage to the host.
			if hash, err := state.GetTreeHash(position); err == nil {
				roots[i] = &peerv1.TreeRoot{Position: position, Hash: hash[:]}
			}
		}
		return func() {
			c.roots.isReading = false
			for i, field := range fields {
				*field = roots[i]
			}
		}
	})
}

// compareRoots reports whether every reachable member has answered. It halts this replica only
// if a majority agrees on another hash: otherwise this replica may have the only right copy.
func (c *Core) compareRoots() (isComplete bool) {
	root, members := c.roots.root, c.latestMembership.members
	if root == nil {
		return true
	}
	isComplete = true
	dissenters := map[string][]string{}
	for _, member := range members {
		p, hash := c.findPeer(member.Name), c.getEchoedHash(member.Name)
		if hash == nil {
			isComplete = isComplete && c.getFreshStatus(p) == nil
			continue
		}
		hadDiverged := p.hasDiverged
		if p.hasDiverged = !bytes.Equal(hash, root.Hash); !p.hasDiverged {
			continue
		}
		if !hadDiverged {
			c.config.Logger.Error("a member has different records", "member", p.name, "position", root.Position)
		}
		if protocol.IsGateway(p.name) {
			continue
		}
		dissenters[string(hash)] = append(dissenters[string(hash)], p.name)
		if names := dissenters[string(hash)]; 2*len(names) > c.latestMembership.countVotingMembers() {
			c.output.Halt = fmt.Errorf("%w: its Merkle root at position %d is %x, but %v have %x", statemachine.ErrCorrupt, root.Position, root.Hash, names, hash)
		}
	}
	return isComplete
}
