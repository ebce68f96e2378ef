package consent

// GetCoverageEndMs returns the ledger time at which the mandate's expiry ends its
// coverage of round, or 0 if it does not cover round for another reason.
func (x *Index) GetCoverageEndMs(index uint32, round Round) int64 {
	if !x.CoversRound(index, round, 0) {
		return 0
	}
	return x.entries.getEntry(index).expiryMs - MaxClockOffsetMs
}
