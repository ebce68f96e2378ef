package core

// SetDiskReserved records whether only the reserve for consent writes is left on this replica's disk.
func (c *Core) SetDiskReserved(isReserved bool) { c.isDiskReserved = isReserved }

// HasMajorityDiskSpace reports whether a majority of the voters last reported space beyond the reserve.
func (c *Core) HasMajorityDiskSpace() bool {
	voterCount, reservedCount := 0, 0
	for _, member := range c.membership.members {
		if !member.Voter {
			continue
		}
		voterCount++
		if member.Name == c.identity.Name && c.isDiskReserved || c.getFreshStatus(c.findPeer(member.Name)).GetDiskReserved() {
			reservedCount++
		}
	}
	return 2*reservedCount < voterCount
}
