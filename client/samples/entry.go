package samples

import (
	"cmp"
	"slices"
	"time"
)

const (
	millisecondsPerDay = 24 * 60 * 60 * 1000
	// eveningDuration is the time before midnight from which sleep belongs to the next day.
	eveningDuration = 6 * time.Hour
)

// day is a calendar date, as the number of days since 1970-01-01.
type day int

func getDay(t time.Time) day {
	_, offsetSeconds := t.Zone()
	return convertToDay(t.UnixMilli() + 1000*int64(offsetSeconds))
}

func convertToDay(milliseconds int64) day { return day(divideDown(milliseconds, millisecondsPerDay)) }

func divideDown(dividend, divisor int64) int64 {
	return (dividend - (dividend%divisor+divisor)%divisor) / divisor
}

func (d day) getMidnight() time.Time { return time.UnixMilli(int64(d) * millisecondsPerDay).UTC() }

// entry is a stored sample.
type entry struct {
	startMs, endMs int64
	value          float64
	// offsetSeconds is the UTC offset of the end, after shiftEveningSleep. It is no part of the entry's identity.
	offsetSeconds int
	detail        *detail
}

// detail is shared by the entries with the same unit or text. It has either Text, or Unit and any Waveform.
type detail struct {
	Unit, Text string
	Waveform   []float32
}

// getDay returns the local date on which the entry ends. An interval that ends at midnight belongs to the day before.
func (e entry) getDay() day {
	return convertToDay(max(e.startMs, e.endMs-1) + 1000*int64(e.offsetSeconds))
}

// shiftEveningSleep returns a copy whose getDay is the next day, if the entry is a stage of sleep within the evening.
// A night's stages would otherwise count as two days.
func (e entry) shiftEveningSleep(code string) entry {
	midnightMs := int64(e.getDay()+1)*millisecondsPerDay - 1000*int64(e.offsetSeconds)
	if code == sleepCode && e.startMs < e.endMs && e.startMs >= midnightMs-eveningDuration.Milliseconds() {
		e.offsetSeconds += int(eveningDuration.Seconds())
	}
	return e
}

func compareTimes(a, b entry) int {
	return cmp.Or(cmp.Compare(a.endMs, b.endMs), cmp.Compare(a.startMs, b.startMs))
}

func compareEntries(a, b entry) int {
	// Nearly all comparisons end here, and cmp.Or evaluates all of its arguments.
	if a.endMs != b.endMs {
		return cmp.Compare(a.endMs, b.endMs)
	}
	if order := cmp.Or(compareTimes(a, b), cmp.Compare(a.value, b.value)); order != 0 || a.detail == b.detail {
		return order
	}
	return cmp.Or(cmp.Compare(a.detail.Unit, b.detail.Unit), cmp.Compare(a.detail.Text, b.detail.Text), slices.Compare(a.detail.Waveform, b.detail.Waveform))
}

// removeDuplicates sorts entries. Among equal ones it keeps one with a local offset, because UTC often means that the offset was lost.
func removeDuplicates(entries []entry) []entry {
	slices.SortFunc(entries, func(a, b entry) int {
		if order := compareEntries(a, b); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(b.offsetSeconds*b.offsetSeconds, a.offsetSeconds*a.offsetSeconds), cmp.Compare(a.offsetSeconds, b.offsetSeconds))
	})
	return slices.CompactFunc(entries, func(a, b entry) bool { return compareEntries(a, b) == 0 })
}
