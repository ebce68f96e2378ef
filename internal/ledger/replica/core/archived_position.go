package core

// The archived position is a fact about committed records, so any replica may pass it on, in any term.
// Every envelope carries it, and the periodic probes make up for a lost one.

// AnnounceArchivedPosition tells all peers that the log archive has every record through position.
func (c *Core) AnnounceArchivedPosition(position uint64) {
	if position > c.archivedPosition {
		c.archivedPosition = position
		for _, recipient := range c.peers {
			c.getEnvelope(recipient)
		}
	}
}

// GetArchivedPosition returns the highest announced position that this process has heard of.
func (c *Core) GetArchivedPosition() uint64 { return c.archivedPosition }
