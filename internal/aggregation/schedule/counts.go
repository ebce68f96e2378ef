package schedule

const (
	// binCount divides the first half of the latest round, to tell how many of its appointments are due.
	binCount = 32
	// maxSlotCount bounds the memory of the counts. Later appointments share the last slot.
	maxSlotCount = 1 << 20
)

// counts summarize a Schedule's entries under one Timing. They are a sum over
// the entries, so aggregators with the same entries have the same counts.
type counts struct {
	Timing
	// known counts the covered patients with a booking, and windowed those whose device is not always on.
	covered, known, windowed int
	// newMandateCount covered patients cannot join the latest round, because they granted after its open.
	newMandateCount int
	// booked has the appointments by slot, and bins divides booked[0] by time. Both leave
	// out patients whose coverage may end first, and devices that are rarely awake.
	booked []int
	bins   [binCount]int
	// overdue has the other patients who may come at any time from the latest round on, and from the next.
	overdue [2]int
	// selected, attended and returned count the check-ins of the latest round by their flags.
	selected, attended int
	returned           [len(returnFlags)]int
}

// returnFlags are the kinds of check-ins of overdue patients.
var returnFlags = [...]Flags{flagLate, flagUnscheduled}

// addEntry adds an entry with sign 1, and removes it with sign -1.
func (c *counts) addEntry(e entry, sign int) {
	countFlag := func(flag Flags) int { return sign * int(min(e.Flags&flag, 1)) }
	if e.Round == c.Round {
		c.selected += countFlag(flagSelected)
		c.attended += countFlag(flagAttended)
		for kind, flag := range returnFlags {
			c.returned[kind] += countFlag(flag)
		}
	}
	if !e.isCovered {
		return
	}
	if e.hasNewMandate {
		c.newMandateCount += sign
	}
	if c.covered += sign; e.TimeMs != 0 {
		c.known += sign
		c.windowed += countFlag(flagHasWindows)
	}
	switch slot := c.findSlot(e.TimeMs); {
	case e.Flags&flagExpiresFirst != 0, slot == 0 && e.hasNewMandate:
	case slot == 1 && e.Round == c.Round && e.Flags&flagMayExhaustBudget != 0:
		// A budget runs out at publication, when it is too late to replace the patient in the next round.
	case slot == missedSlot || e.Flags&flagRarelyAwake != 0:
		if slot < len(c.overdue) {
			c.overdue[max(slot, 0)] += sign
		}
	default:
		slot = min(slot, maxSlotCount-1)
		c.booked = append(c.booked, make([]int, max(slot+1-len(c.booked), 0))...)
		if c.booked[slot] += sign; slot == 0 {
			c.bins[min(2*(e.TimeMs-c.OpenMs)*binCount/c.DurationMs, binCount-1)] += sign
		}
	}
}

func (c *counts) isMostlyWindowed() bool { return 2*c.windowed > c.known }

func (c *counts) countBooked(slot int) int {
	if slot < len(c.booked) {
		return c.booked[slot]
	}
	return 0
}

// countAbsent returns the number of the latest round's appointments before timeMs without a check-in.
func (c *counts) countAbsent(timeMs int64) (absentCount float64) {
	position := float64(2*(timeMs-c.OpenMs)*binCount) / float64(c.DurationMs)
	for bin := 0; bin < binCount && float64(bin) < position; bin++ {
		absentCount += float64(c.bins[bin]) * min(position-float64(bin), 1)
	}
	return absentCount
}
