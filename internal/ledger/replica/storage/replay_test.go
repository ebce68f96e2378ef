package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStartLoadsOnlyTheEndOfALongUnappliedLog(t *testing.T) {
	const committedCount, maxLoadedCount = 300, 20
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{1})
	require.NoError(t, err)
	for _, uncommittedCount := range []uint64{0, 2 * maxLoadedCount} {
		disk := vfs.NewCrashableMem()
		s := openBootstrapped(t, disk)
		state := s.GetLedger().GetState()
		commitIndex := state.AppliedIndex + committedCount
		appendEnrollment := func(term, index uint64) {
			patient := protocol.PatientID{byte(term), byte(index), byte(index >> 8)}
			command, err := proto.Marshal(&v1.Command{Actor: "registrar", Kind: &v1.Command_Enroll{Enroll: &v1.Enroll{PatientId: patient[:], PublicKey: key.PublicKey()}}})
			require.NoError(t, err)
			data, err := proto.Marshal(&peerv1.Batch{Commands: [][]byte{command}})
			require.NoError(t, err)
			require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{
				Entries: []*peerv1.LogEntry{{Term: term, Index: index, Data: data}}, HardState: &peerv1.HardState{Term: term, Commit: min(index-term%2, commitIndex)},
			}}))
		}
		for index := state.AppliedIndex + 1; index <= commitIndex+uncommittedCount; index++ {
			appendEnrollment(1, index)
			appendEnrollment(2, index)
		}

		// The second start follows a power loss.
		for range 2 {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			options := newOptions(disk)
			options.MaxLoadedLogBytes = maxLoadedCount * raftlog.EntryOverheadBytes
			restarted, content, err := Open(options)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, restarted.Close()) })
			require.Equal(t, state.Position+committedCount, restarted.GetLedger().GetState().Position)
			require.EqualValues(t, 2, restarted.GetLedger().GetState().AppliedTerm)
			require.Equal(t, commitIndex+uncommittedCount, content.GetLastIndex())
			require.LessOrEqual(t, uint64(len(content.Entries)), max(maxLoadedCount, uncommittedCount))
			require.LessOrEqual(t, content.Base.GetIndex(), commitIndex)
			names, err := disk.List(options.getPath(LogDirectoryName))
			require.NoError(t, err)
			require.Less(t, len(names), 10, "the applied segments remain")
		}
	}
}
