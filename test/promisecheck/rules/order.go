package rules

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// observation says that by time some client knew position to be committed.
type observation struct {
	time     time.Duration
	position uint64
}

// collectObservations takes a position from every reply that reveals one.
func (c *checker) collectObservations() {
	add := func(reply time.Duration, position uint64) {
		c.observations = append(c.observations, observation{reply, position})
	}
	for _, write := range c.Writes {
		add(write.Reply, max(write.Receipt.GetPosition(), write.Rejection.GetCurrentPosition()))
	}
	for _, command := range c.Commands {
		add(command.Reply, command.Position)
	}
	for _, audit := range c.Audits {
		add(audit.Reply, audit.Response.GetPosition())
	}
	for _, read := range c.Reads {
		for _, version := range read.Versions {
			add(read.Reply, version.GetPinnedPosition())
		}
		for _, round := range read.Rounds {
			add(read.Reply, max(round.GetOpenPosition(), round.GetEndPosition()))
		}
		if read.ModelVersion > 0 {
			add(read.Reply, getElement(c.studies[read.Study].versions, read.ModelVersion).GetPinnedPosition())
		}
		if len(read.RecordHashes) > 0 {
			add(read.Reply, read.Number+uint64(len(read.RecordHashes)))
		}
	}
	for _, checkIn := range c.CheckIns {
		add(checkIn.Reply, getElement(c.studies[checkIn.Study].rounds, checkIn.Task.Round-1).GetOpenPosition())
	}
	slices.SortFunc(c.observations, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	for i := 1; i < len(c.observations); i++ {
		c.observations[i].position = max(c.observations[i].position, c.observations[i-1].position)
	}
}

// mayPrecede reports whether the record at position exists, and can have been committed before reply.
func (c *checker) mayPrecede(position uint64, reply time.Duration) bool {
	record := c.getRecord(position)
	return record != nil && record.GetTimeMs() <= c.ConvertToUnixMs(reply+maxClockOffset+c.ClockTolerance)
}

// getKnownPosition returns the highest position that any client knew before
// sendTime. A linearizable call sent then takes effect at or after it.
func (c *checker) getKnownPosition(sendTime time.Duration) uint64 {
	count := sort.Search(len(c.observations), func(i int) bool { return c.observations[i].time >= sendTime })
	return getElement(c.observations, uint64(count)-1).position
}
