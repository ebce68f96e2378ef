package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// A restarted replica cannot tell its last acknowledged entry from an uncommitted one, and saves neither command for a resubmission.
func TestKnownBugClosureAndDeviceRemovalBeyondTheStoredCommitIndexAreNotSaved(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openBootstrapped(t, disk)
	revocation := enrollRevokingPatient(t, s)
	closure := &v1.Command{
		Kind:     &v1.Command_RegistrarRevoke{RegistrarRevoke: &v1.RegistrarRevoke{ClosesAccount: true}},
		Validity: &v1.Validity{ClusterVersion: statemachine.MaxClusterVersion, ExpiryMs: 1},
	}
	removal := &v1.Command{Kind: &v1.Command_DeviceRemoval{DeviceRemoval: revocation.GetRevocation()}}
	appendCommands(t, s, false, closure, removal, revocation)
	var saved []*v1.Record
	require.NoError(t, openStorage(t, disk.CrashClone(vfs.CrashCloneCfg{})).DrainSavedRevocations(func(records []*v1.Record, _ bool) error {
		saved = append(saved, records...)
		return nil
	}))
	require.Len(t, saved, 1, "if all three commands are now saved, update resubmission-ends-later-grant.md")
	require.NotNil(t, saved[0].GetCommand().GetRevocation())
}
