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
	// bins and standbyBins divide booked[0] and standby[0] by time.
	bins, standbyBins [binCount]int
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
	if e.TimeMs == 0 || !e.isCovered || e.expiresFirst || e.Flags&flagExpiresFirst != 0 {
		return
	}
	if c.findSlot(e.TimeMs) == missedSlot {
		c.missed += sign
	}
	addAppointment := func(timeMs int64, slots *slotCounts, bins *[binCount]int) {
		slot := c.findSlot(timeMs)
		// A budget runs out at publication, when it is too late to replace the patient in the next round.
		mayBeExhausted := e.Round == c.Round && e.Flags&flagMayExhaustBudget != 0
		if slot == missedSlot || slot == 0 && e.hasNewMandate || slot == 1 && mayBeExhausted {
			return
		}
		if slots.addCount(slot, sign); slot == 0 {
			bins[min((timeMs-c.OpenMs)*binCount/c.DurationMs, binCount-1)] += sign
		}
	}
	if addAppointment(e.TimeMs, &c.booked, &c.bins); e.StandbyLead != 0 {
		addAppointment(c.getStandbyTime(e.Booking), &c.standby, &c.standbyBins)
	}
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

// countDue returns the number of appointments in bins that are due at nowMs.
func (c *counts) countDue(bins *[binCount]int, nowMs int64) (dueCount float64) {
	position := float64(nowMs-c.OpenMs) * binCount / float64(c.DurationMs)
	for bin := 0; bin < binCount && float64(bin) < position; bin++ {
		dueCount += float64(bins[bin]) * min(position-float64(bin), 1)
	}
	return dueCount
}
