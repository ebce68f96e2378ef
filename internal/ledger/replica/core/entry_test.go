package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// FuzzDecodeEntry requires that an entry changes either the membership or the records, never both.
func FuzzDecodeEntry(f *testing.F) {
	f.Add(mustMarshalMessage(newConfChange([]*v1.Member{{Name: "a"}})), true)
	f.Add(mustMarshalMessage(&peerv1.Batch{TimeMs: 1, Commands: [][]byte{mustMarshalMessage(&v1.Command{Actor: "a"})}}), false)
	f.Fuzz(func(t *testing.T, data []byte, isMembershipChange bool) {
		entry, err := DecodeEntry(&peerv1.LogEntry{Term: 1, Index: 7, MembershipChange: isMembershipChange, Data: data})
		if err != nil {
			require.ErrorContains(t, err, "raft entry 7")
			return
		}
		require.Equal(t, isMembershipChange, entry.Membership != nil)
		require.False(t, isMembershipChange && (entry.ClockConfirmed || len(entry.Commands) > 0))
		require.NotContains(t, entry.Commands, (*v1.Command)(nil))
	})
}

func TestCommandCountFollowsTheLogAndReadsEachEntryOnce(t *testing.T) {
	log := newScriptedReplica(t).log
	appendEntry := func(term, index uint64, commandCount int) []byte {
		data := mustMarshalMessage(&peerv1.Batch{TimeMs: 1, Commands: make([][]byte, commandCount)})
		require.NoError(t, log.Append(convertToRaftEntries([]*peerv1.LogEntry{{Term: term, Index: index, Data: data}})))
		return data
	}
	first := appendEntry(2, 2, 100)
	appendEntry(2, 3, 20)
	appendEntry(2, 4, 3)
	require.EqualValues(t, 123, log.countCommandsAfter(1))
	clear(first)
	require.EqualValues(t, 123, log.countCommandsAfter(1), "an entry was read again")
	appendEntry(3, 3, 40)
	require.EqualValues(t, 140, log.countCommandsAfter(1))
	require.EqualValues(t, 40, log.countCommandsAfter(2))
	require.Zero(t, log.countCommandsAfter(3))
}
