package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
)

func findDamage(t *testing.T, s *Storage, afterFile func()) error {
	damage, err := s.FindDamage(func(int) error { afterFile(); return nil })
	require.NoError(t, err)
	return damage
}

func TestScrubFindsDamageThatNoReadMeets(t *testing.T) {
	const logDirectory = "data/" + LogDirectoryName
	flipLastFrame := func(segmentIndex int) func(*testing.T, vfs.FS) {
		return func(t *testing.T, disk vfs.FS) {
			rewriteFile(t, disk, logDirectory+"/"+listNamesContaining(t, disk, logDirectory, ".log")[segmentIndex], func(data []byte) []byte {
				data[bytes.LastIndex(data, []byte("registrar"))] ^= 1
				return data
			})
		}
	}
	for name, damage := range map[string]func(*testing.T, vfs.FS){
		"table":            damageColdBlock,
		"earlier segment":  flipLastFrame(0),
		"the last segment": flipLastFrame(1),
		"missing segment": func(t *testing.T, disk vfs.FS) {
			require.NoError(t, disk.Remove(logDirectory+"/"+listNamesContaining(t, disk, logDirectory, ".log")[0]))
		},
		"missing table": func(t *testing.T, disk vfs.FS) {
			require.NoError(t, disk.Remove(storeDirectory+"/"+listNamesContaining(t, disk, storeDirectory, ".sst")[0]))
		},
		"MANIFEST": func(t *testing.T, disk vfs.FS) {
			rewriteFile(t, disk, storeDirectory+"/"+listNamesContaining(t, disk, storeDirectory, "MANIFEST-")[0], func(data []byte) []byte {
				data[0] ^= 1
				return data
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(vfs.NewMem())
			s := openWithRecords(t, options)
			defer s.Close()
			enrollRevokingPatient(t, s)
			require.NoError(t, findDamage(t, s, func() {}))
			damage(t, options.FS)
			require.Error(t, findDamage(t, s, func() {}))
			require.NoError(t, s.CheckLedger(), "the replica must continue until the cluster can spare it")
		})
	}
}

func TestScrubIgnoresFilesThatAreReplacedMeanwhile(t *testing.T) {
	s := openWithRecords(t, newOptions(vfs.NewMem()))
	defer s.Close()
	for range 5 {
		require.NoError(t, findDamage(t, s, func() {
			for range 100 {
				enrollRevokingPatient(t, s)
			}
			directory := s.newTransferPath()
			state, err := s.GetLedger().CreateCheckpoint(t.Context(), directory)
			require.NoError(t, err)
			require.NoError(t, s.GetLedger().RestoreCheckpoint(directory, state.AppliedIndex))
			require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{HardState: &peerv1.HardState{Term: 1}}, CompactIndex: state.AppliedIndex}))
		}))
	}
}
