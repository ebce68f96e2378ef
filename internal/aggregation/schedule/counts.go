package schedule

const (
	// binCount divides the latest round, to tell how many of its appointments are due.
	binCount = 128
	// maxSlotCount bounds the memory of the counts. Later appointments share the last slot.
	maxSlotCount = 1 << 20
)

// counts summarize a Schedule's entries under one Timing. They are a sum over
// the entries, so aggregators with the same entries have the same counts.
type counts struct {
	Timing
	covered int
	// booked has the appointments by slot, and missed those before slot 0. Both
	// leave out patients whose coverage has ended or may end first.
	booked slotCounts
	missed int
	// standby has the standby appointments of the same patients by slot.
	standby slotCounts
	// bins divides booked[0] by time.
	bins [binCount]int
	// selected, attended and late count the check-ins of the latest round by their flags.
	selected, attended int
	late               [2]int
}

// addEntry adds an entry with sign 1, and removes it with sign -1.
func (c *counts) addEntry(e entry, sign int) {
	if e.isCovered {
		c.covered += sign
	}
	if e.Round == c.Round {
		countFlag := func(flag Flags) int { return sign * int(min(e.Flags&flag, 1)) }
		c.selected += countFlag(flagSelected)
		c.attended += countFlag(flagAttended)
		c.late[0] += countFlag(flagLateInFirstHalf)
		c.late[1] += countFlag(flagLateInSecondHalf)
	}
	if e.TimeMs == 0 || !e.isCovered || e.expiresFirst || e.Flags&flagUnreliable != 0 {
		return
	}
	if e.StandbyLead != 0 {
		c.standby.addCount(max(c.findSlot(c.getStandbyTime(e.Booking)), 0), sign)
	}
	slot := c.findSlot(e.TimeMs)
	switch slot {
	case missedSlot:
		c.missed += sign
		return
	case 0:
		c.bins[min((e.TimeMs-c.OpenMs)*binCount/c.DurationMs, binCount-1)] += sign
	}
	c.booked.addCount(slot, sign)
}

// slotCounts holds a number for each slot from 0.
type slotCounts []int

func (c *slotCounts) addCount(slot, count int) {
	slot = min(slot, maxSlotCount-1)
	if missing := slot + 1 - len(*c); missing > 0 {
		*c = append(*c, make([]int, missing)...)
	}
	(*c)[slot] += count
}

func (c *slotCounts) getCount(slot int) int {
	if slot < len(*c) {
		return (*c)[slot]
	}
	return 0
}

// countAbsent returns the number of appointments in the latest round that are due at nowMs and not yet kept.
func (c *counts) countAbsent(nowMs int64) float64 {
	position := float64(nowMs-c.OpenMs) * binCount / float64(c.DurationMs)
	absent := 0.0
	for bin := 0; bin < binCount && float64(bin) < position; bin++ {
		absent += float64(c.bins[bin]) * min(position-float64(bin), 1)
	}
	return absent
}
