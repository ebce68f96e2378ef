package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// sizedLedger reports a population and a history of any size.
type sizedLedger struct {
	StateReader
	patientCount int
	position     uint64
}

func (l sizedLedger) GetPatientCount() int         { return l.patientCount }
func (l sizedLedger) GetState() statemachine.State { return statemachine.State{Position: l.position} }

func TestRetainedLogFollowsTheSlowestMember(t *testing.T) {
	const entryBytes, entriesPerMiB, lastIndex = 64 << 10, 16, 1000
	// The flush interval of an empty ledger is 7.5 MiB below its maximum.
	const unusedFlushCount = 7.5 * entriesPerMiB
	for name, test := range map[string]struct {
		patientCount                  int
		position, lag, unflushedCount uint64
		isSendingSnapshot, isGateway  bool
		expectedCount                 uint64
	}{
		"long history":       {position: 1e9, expectedCount: entriesPerMiB},
		"large population":   {position: 5e6, patientCount: 2e6, expectedCount: 32 * entriesPerMiB},
		"lagging member":     {position: 1e9, lag: 300, expectedCount: 300},
		"absent member":      {position: 1e9, lag: lastIndex, expectedCount: 40*entriesPerMiB + unusedFlushCount},
		"gateway":            {position: 1e9, lag: lastIndex, isGateway: true, expectedCount: entriesPerMiB},
		"snapshot is faster": {lag: lastIndex, expectedCount: entriesPerMiB + unusedFlushCount},
		"snapshot recipient": {isSendingSnapshot: true, expectedCount: snapshotRetentionFactor * entriesPerMiB},
		"unflushed entries":  {unflushedCount: 900, expectedCount: 900},
	} {
		t.Run(name, func(t *testing.T) {
			r := newScriptedReplica(t)
			r.node, r.applies.appliedIndex = nil, lastIndex
			r.config.FlushIntervalBytes, r.config.RetainedLogBytes = 8<<20, 40<<20
			r.config.Ledger = sizedLedger{r.config.Ledger, test.patientCount, test.position}
			data := make([]byte, entryBytes-entryOverheadBytes)
			for index := uint64(2); index <= lastIndex; index++ {
				require.NoError(t, r.log.Append([]*raftpb.Entry{{Index: &index, Term: new(uint64(leaderTerm)), Data: data}}))
			}
			r.receiveProbe(r.getOrAddPeer("b"), &peerv1.Probe{AppliedIndex: lastIndex}, true)
			r.receiveProbe(r.getOrAddPeer("c"), &peerv1.Probe{AppliedIndex: lastIndex - test.lag}, true)
			if test.isSendingSnapshot {
				r.snapshotRecipients[3] = true
			}
			if test.isGateway {
				r.name = "gateway-0"
			}
			r.FinishFlush(lastIndex - test.unflushedCount)
			require.Equal(t, test.expectedCount, lastIndex-r.log.getBaseIndex())
			require.Equal(t, r.log.getBaseIndex(), r.writes.compactIndex)
		})
	}
}

func TestBurstOfWritesDefersAnEarlyFlush(t *testing.T) {
	r := newScriptedReplica(t)
	r.config.FlushIntervalBytes = 8 << 20
	r.applies.lastFlushTime, r.applies.unflushedBytes = r.now, minFlushIntervalBytes
	require.False(t, r.isFlushDue())
	r.applies.unflushedBytes = r.config.FlushIntervalBytes
	require.True(t, r.isFlushDue())
	r.now += minEarlyFlushGap
	r.applies.unflushedBytes = minFlushIntervalBytes
	require.True(t, r.isFlushDue())
	r.applies.unflushedBytes--
	require.False(t, r.isFlushDue())
}
