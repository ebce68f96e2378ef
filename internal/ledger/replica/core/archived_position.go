package core

// The archived position is a fact about committed records, so any replica may pass it on, in any term.
// Every envelope carries it, and the periodic probes make up for a lost one.

// AnnounceArchivedPosition tells all peers that the log archive has every record through position, and every model through modelPosition.
func (c *Core) AnnounceArchivedPosition(position, modelPosition uint64) {
	if position > c.archivedPosition || modelPosition > c.archivedModelPosition {
		c.archivedPosition, c.archivedModelPosition = max(c.archivedPosition, position), max(c.archivedModelPosition, modelPosition)
		for _, recipient := range c.peers {
			c.getEnvelope(recipient)
		}
	}
}

// GetArchivedPosition returns the highest announced position that this process has heard of.
func (c *Core) GetArchivedPosition() uint64 { return c.archivedPosition }

// GetArchivedModelPosition returns the highest announced model position that this process has heard of.
func (c *Core) GetArchivedModelPosition() uint64 { return c.archivedModelPosition }
