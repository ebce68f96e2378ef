package core

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
)

const entryOverheadBytes = raftlog.EntryOverheadBytes

// memoryLog is Raft's view of the log. It includes writes that are not yet
// durable, which is safe because Raft reads those from its own unstable log.
type memoryLog struct {
	*raft.MemoryStorage
	// hardState is replaced, never modified.
	hardState *peerv1.HardState
	confState *raftpb.ConfState
	// commandSums has a running count of commands for consecutive entries. It may be stale or short.
	commandSums []commandSum
}

type commandSum struct {
	term, index, count uint64
}

func newMemoryLog(content *raftlog.Content, appliedIndex uint64) (*memoryLog, error) {
	log := &memoryLog{
		MemoryStorage: raft.NewMemoryStorage(),
		hardState:     &peerv1.HardState{Term: content.HardState.GetTerm(), Vote: content.HardState.GetVote(), Commit: appliedIndex},
	}
	if err := log.ApplySnapshot(newRaftSnapshot(content.Base, nil)); err != nil {
		return nil, fmt.Errorf("load raft log: %w", err)
	}
	return log, log.Append(convertToRaftEntries(content.Entries))
}

func newRaftSnapshot(entry *peerv1.EntryID, confState *raftpb.ConfState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(entry.GetIndex()), Term: new(entry.GetTerm()), ConfState: confState}}
}

// InitialState implements raft.Storage.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := l.hardState
	return &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.Commit)}, l.confState, nil
}

// Snapshot implements raft.Storage. It is a lower bound: the host sends a checkpoint of the current ledger.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(l.getEntryID(l.getBaseIndex()), l.confState), nil
}

func (l *memoryLog) getBaseIndex() uint64 {
	index, _ := l.FirstIndex()
	return index - 1
}

func (l *memoryLog) getLastEntry() *peerv1.EntryID {
	index, _ := l.LastIndex()
	return l.getEntryID(index)
}

// getEntryID returns term 0 for an index outside the log.
func (l *memoryLog) getEntryID(index uint64) *peerv1.EntryID {
	term, _ := l.Term(index)
	return &peerv1.EntryID{Term: term, Index: index}
}

// containsEntry reports whether the log holds entry, or has committed its index.
func (l *memoryLog) containsEntry(entry *peerv1.EntryID) bool {
	return entry.GetIndex() <= l.hardState.Commit || entry.Term != 0 && l.getEntryID(entry.Index).Term == entry.Term
}

// listEntriesAfter returns the entries after index, which must be at or after the base.
func (l *memoryLog) listEntriesAfter(index uint64) []*raftpb.Entry {
	lastIndex, _ := l.LastIndex()
	if index >= lastIndex {
		return nil
	}
	entries, err := l.Entries(index+1, lastIndex+1, math.MaxUint64)
	requireNoError(err)
	return entries
}

// countCommandsAfter bounds the records that the entries after index can add. index must be at or
// after the base. Every probe of a leaderless replica calls it, so each entry is read only once.
func (l *memoryLog) countCommandsAfter(index uint64) uint64 {
	sums := l.commandSums
	for len(sums) > 0 && sums[0].index < index {
		sums = sums[1:]
	}
	for len(sums) > 0 && l.getEntryID(sums[len(sums)-1].index).Term != sums[len(sums)-1].term {
		sums = sums[:len(sums)-1]
	}
	if len(sums) == 0 || sums[0].index != index {
		sums = []commandSum{{term: l.getEntryID(index).Term, index: index}}
	}
	for _, entry := range l.listEntriesAfter(sums[len(sums)-1].index) {
		sums = append(sums, commandSum{entry.GetTerm(), entry.GetIndex(), sums[len(sums)-1].count + countCommands(entry)})
	}
	l.commandSums = sums
	return sums[len(sums)-1].count - sums[0].count
}

// findIndexBefore returns the index that precedes the last sizeBytes of the log, or 0 if the log is no larger.
func (l *memoryLog) findIndexBefore(sizeBytes int) uint64 {
	for _, entry := range slices.Backward(l.listEntriesAfter(l.getBaseIndex())) {
		if sizeBytes -= len(entry.GetData()) + entryOverheadBytes; sizeBytes < 0 {
			return entry.GetIndex()
		}
	}
	return 0
}
