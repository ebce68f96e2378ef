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
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var firstClusterID, secondClusterID, thirdClusterID = protocol.ClusterID{1}, protocol.ClusterID{2}, protocol.ClusterID{3}

func newClusterOptions(disk *vfs.MemFS, clusterID protocol.ClusterID, previousIDs ...protocol.ClusterID) Options {
	options := newOptions(disk)
	options.Cluster, options.PreviousClusters = clusterID, previousIDs
	return options
}

// appendCommands appends one entry to the log.
func appendCommands(t *testing.T, s *Storage, isCommitted bool, commands ...*v1.Command) []*peerv1.LogEntry {
	batch := new(peerv1.Batch)
	for _, command := range commands {
		data, err := proto.Marshal(command)
		require.NoError(t, err)
		batch.Commands = append(batch.Commands, data)
	}
	data, err := proto.Marshal(batch)
	require.NoError(t, err)
	entries := []*peerv1.LogEntry{{Term: 1, Index: s.GetLedger().GetState().AppliedIndex + 1, Data: data}}
	record := &peerv1.LogRecord{Entries: entries}
	if isCommitted {
		record.HardState = &peerv1.HardState{Term: 1, Commit: entries[0].Index}
	}
	require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: record}))
	return entries
}

func commitCommands(t *testing.T, s *Storage, commands ...*v1.Command) {
	results, err := s.RunApplyTask(&core.ApplyTask{Entries: appendCommands(t, s, true, commands...)})
	require.NoError(t, err)
	for _, result := range results[0] {
		require.Nil(t, result.GetRejection())
	}
}

// enrollRevokingPatient returns the revocation of a new patient.
func enrollRevokingPatient(t *testing.T, s *Storage) *v1.Command {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	header := protocol.Header{Cluster: s.options.Cluster, Nonce: protocol.NewID(), Patient: protocol.NewID(), KeyGeneration: 1}
	commitCommands(t, s, &v1.Command{Actor: "registrar", Kind: &v1.Command_Enroll{Enroll: &v1.Enroll{PatientId: header.Patient[:], PublicKey: key.PublicKey()}}})
	payload, err := (&protocol.Revocation{Header: header, Study: protocol.AllStudies}).Marshal()
	require.NoError(t, err)
	return &v1.Command{Kind: &v1.Command_Revocation{Revocation: &v1.SignedPayload{Payload: payload, Signature: make([]byte, protocol.SignatureSize)}}}
}

func commitRevocation(t *testing.T, s *Storage) { commitCommands(t, s, enrollRevokingPatient(t, s)) }

func openAtClusterVersion(t *testing.T, options Options, clusterVersion uint32) *Storage {
	require.NoError(t, BootstrapMember(options, []*v1.Member{{Name: "ledger-0", Address: "host:1"}}, clusterVersion))
	s, _, err := Open(options)
	require.NoError(t, err)
	return s
}

// clearClusterID makes the log that of an earlier release.
func clearClusterID(t *testing.T, s *Storage) {
	require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{Identity: &peerv1.Identity{Name: "ledger-0", RaftId: 1}}}))
}

func requireOtherCluster(t *testing.T, options Options, expectedText string) {
	t.Helper()
	_, _, err := Open(options)
	require.ErrorIs(t, err, raftlog.ErrOtherCluster)
	require.ErrorContains(t, err, expectedText)
	require.ErrorContains(t, err, options.Cluster.String())
}

func TestDirectoryOfAnotherClusterIsRefusedAndKept(t *testing.T) {
	for name, isEarlierRelease := range map[string]bool{"with a cluster ID": false, "of an earlier release": true} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			s := openAtClusterVersion(t, newClusterOptions(disk, firstClusterID), 3)
			if commitRevocation(t, s); isEarlierRelease {
				clearClusterID(t, s)
			}
			unflushed := disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, s.Close())
			for _, disk := range []*vfs.MemFS{unflushed, disk} {
				requireOtherCluster(t, newClusterOptions(disk, secondClusterID), firstClusterID.String())
				requireOtherCluster(t, newClusterOptions(disk, secondClusterID, firstClusterID), firstClusterID.String())
				require.EqualValues(t, 2, getPositionAfterRestart(t, newClusterOptions(disk, firstClusterID)))
			}
		})
	}
}

func TestFirstStartStoresTheClusterID(t *testing.T) {
	disk := vfs.NewMem()
	require.Zero(t, getPositionAfterRestart(t, newClusterOptions(disk, firstClusterID)))
	requireOtherCluster(t, newClusterOptions(disk, secondClusterID), firstClusterID.String())
}

func TestEarlierReleaseWithoutLoggedWritesNeedsItsRestoreRecord(t *testing.T) {
	disk := vfs.NewMem()
	s := openAtClusterVersion(t, newClusterOptions(disk, firstClusterID), 3)
	clearClusterID(t, s)
	require.NoError(t, s.Close())
	requireOtherCluster(t, newClusterOptions(disk, secondClusterID, firstClusterID), "no record of a restore")

	s, _, err := Open(newClusterOptions(disk, firstClusterID))
	require.NoError(t, err)
	commitCommands(t, s, &v1.Command{RequestId: make([]byte, 16), Actor: "operator", Kind: &v1.Command_Restore{
		Restore: &v1.Restore{PreviousClusterId: firstClusterID[:], ClusterId: secondClusterID[:]},
	}})
	require.Less(t, s.GetLedger().GetState().ClusterVersion, uint32(statemachine.ArchiveClusterVersion))
	clearClusterID(t, s)
	require.NoError(t, s.Close())
	requireOtherCluster(t, newClusterOptions(disk, thirdClusterID, firstClusterID, secondClusterID), secondClusterID.String())
	require.EqualValues(t, 1, getPositionAfterRestart(t, newClusterOptions(disk, secondClusterID, firstClusterID)))
}
