package storage

import (
	"io"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// requireSavedCommands also checks that only a successful resubmission deletes them.
func requireSavedCommands(t *testing.T, s *Storage, expectsCommitted bool, expected ...*v1.Command) {
	require.ErrorIs(t, s.DrainSavedRevocations(func([]*v1.Record, bool) error { return io.EOF }), io.EOF)
	var actual []*v1.Record
	for range 2 {
		require.NoError(t, s.DrainSavedRevocations(func(records []*v1.Record, isCommitted bool) error {
			require.Equal(t, expectsCommitted, isCommitted)
			actual = append(actual, records...)
			return nil
		}))
	}
	require.Len(t, actual, len(expected))
	for index, command := range expected {
		require.True(t, proto.Equal(command, actual[index].GetCommand()), "record %d is %v", index, actual[index])
	}
}

func TestStartSavesTheRevocationsOfUncommittedEntries(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openBootstrapped(t, disk)
	commitRevocation(t, s)
	revocation := enrollRevokingPatient(t, s)
	withoutExpiry := &v1.Command{Kind: &v1.Command_RegistrarRevoke{RegistrarRevoke: new(v1.RegistrarRevoke)}}
	expiring := &v1.Command{Kind: withoutExpiry.Kind, Validity: &v1.Validity{ClusterVersion: statemachine.MaxClusterVersion, ExpiryMs: 1}}
	rotation := &v1.Command{Kind: &v1.Command_RotateKey{RotateKey: new(v1.RotateKey)}, Validity: expiring.Validity}
	closure := &v1.Command{Kind: &v1.Command_RegistrarRevoke{RegistrarRevoke: &v1.RegistrarRevoke{ClosesAccount: true}}, Validity: expiring.Validity}
	removal := &v1.Command{Kind: &v1.Command_DeviceRemoval{DeviceRemoval: revocation.GetRevocation()}}
	appendCommands(t, s, false, revocation, withoutExpiry, expiring, rotation, closure, removal)
	for range 2 {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		s = openStorage(t, disk)
	}
	requireSavedCommands(t, s, false, revocation, expiring)
}

func TestDivergedLedgerSavesItsRevocationsBeforeTheQuarantine(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openWithRecords(t, newOptions(disk))
	defer s.Close()
	first := enrollRevokingPatient(t, s)
	commitCommands(t, s, first)
	for range scanPageLength {
		enrollRevokingPatient(t, s)
	}
	last := enrollRevokingPatient(t, s)
	commitCommands(t, s, last)
	require.ErrorIs(t, s.MarkDiverged(statemachine.ErrCorrupt), statemachine.ErrCorrupt)

	restarted := openStorage(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Zero(t, restarted.GetLedger().GetState().Position)
	require.Equal(t, 1, restarted.CountDivergedLedgers())
	requireSavedCommands(t, restarted, true, first, last)
}

func TestCommittedKeyReplacementKeepsItsGenerationButNoExpiry(t *testing.T) {
	record := &v1.Record{KeyGeneration: 3, Command: &v1.Command{
		Kind: &v1.Command_RotateKey{RotateKey: new(v1.RotateKey)}, Validity: &v1.Validity{ExpiryMs: 1}, CodeConditions: &v1.CodeConditions{ExpiryMs: 1, ClosureCount: 2},
	}}
	prepareResubmission(record)
	require.True(t, proto.Equal(&v1.Command{
		Kind: &v1.Command_RotateKey{RotateKey: &v1.RotateKey{KeyGeneration: 3}}, CodeConditions: &v1.CodeConditions{ExpiryMs: math.MaxInt64, ClosureCount: 2},
	}, record.Command), record.Command)
}
