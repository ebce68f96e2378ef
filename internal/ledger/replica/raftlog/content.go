package raftlog

import (
	"fmt"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// EntryOverheadBytes approximates the memory of an entry beyond its data.
const EntryOverheadBytes = 128

// Content is the durable state of a log.
type Content struct {
	Identity  *peerv1.Identity
	HardState *peerv1.HardState
	// Base is the entry before Entries.
	Base    *peerv1.EntryID
	Entries []*peerv1.LogEntry

	loadedBytes int
	// unloadedCount entries through Base are stored, but exceed Options.MaxLoadedBytes.
	unloadedCount uint64
	// onUnload, unless nil, gets each of them.
	onUnload func(*peerv1.LogEntry)
}

// GetLastIndex returns the index of the last entry, or of Base.
func (c *Content) GetLastIndex() uint64 {
	return c.Base.GetIndex() + uint64(len(c.Entries))
}

// GetStoredBaseIndex returns the index before the first stored entry. Log.ScanUnloadedEntries has those from there through Base.
func (c *Content) GetStoredBaseIndex() uint64 {
	return c.Base.GetIndex() - c.unloadedCount
}

func getMemoryBytes(entries ...*peerv1.LogEntry) (sizeBytes int) {
	for _, entry := range entries {
		sizeBytes += len(entry.Data) + EntryOverheadBytes
	}
	return sizeBytes
}

func (c *Content) resetEntries(base *peerv1.EntryID) {
	c.Base, c.Entries, c.loadedBytes, c.unloadedCount = base, nil, 0, 0
}

func (c *Content) applyRecord(record *peerv1.LogRecord) error {
	if record.Snapshot != nil {
		c.resetEntries(record.Snapshot)
	}
	for _, entry := range record.Entries {
		switch {
		case entry.Index > c.GetLastIndex()+1:
			return fmt.Errorf("%w: entry %d follows entry %d", ErrCorrupt, entry.Index, c.GetLastIndex())
		case entry.Index <= c.Base.GetIndex():
			// The entry replaced one in a segment that has since been compacted.
			c.resetEntries(&peerv1.EntryID{Term: entry.Term, Index: entry.Index})
		default:
			keptCount := entry.Index - c.Base.GetIndex() - 1
			c.loadedBytes += getMemoryBytes(entry) - getMemoryBytes(c.Entries[keptCount:]...)
			c.Entries = append(c.Entries[:keptCount], entry)
		}
	}
	return nil
}

// unloadEntries advances Base until maxBytes remain, but not beyond commitIndex, because a later record may replace such an entry.
func (c *Content) unloadEntries(maxBytes int, commitIndex uint64) {
	for maxBytes > 0 && c.loadedBytes > maxBytes && c.Base.GetIndex() < commitIndex {
		entry := c.Entries[0]
		c.Entries[0] = nil
		c.Base, c.Entries = &peerv1.EntryID{Term: entry.Term, Index: entry.Index}, c.Entries[1:]
		c.loadedBytes -= getMemoryBytes(entry)
		if c.unloadedCount++; c.onUnload != nil {
			c.onUnload(entry)
		}
	}
}
