package cosignatures

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
}

func TestCollectorKeepsTheLargestCheckpointWithAMajorityOfCurrentKeys(t *testing.T) {
	root := newKey(9)
	witness := &protocol.Witness{Name: "clinic", RootKey: root.Public().(ed25519.PublicKey)}
	signList := func(sequence uint64, seeds ...byte) *protocol.WitnessList {
		list := &protocol.WitnessList{Name: witness.Name, Sequence: sequence}
		for index, seed := range seeds {
			list.Replicas = append(list.Replicas, protocol.WitnessReplica{Name: fmt.Sprint(index), CosigningKey: newKey(seed).Public().(ed25519.PublicKey)})
		}
		content, err := json.Marshal(list)
		require.NoError(t, err)
		list.Signed = append(ed25519.Sign(root, append([]byte(protocol.WitnessListDomain), content...)), content...)
		return list
	}
	path := filepath.Join(t.TempDir(), "file")
	collector, list, branch := OpenCollector(path, slog.Default()), signList(1, 0, 1, 2), byte(0)
	collector.saveTimeout = time.Hour
	tree := Tree{Origin: "ledger", Size: 100, GetTreeHash: func(size uint64) (tlog.Hash, error) { return tlog.Hash{byte(size)}, nil }}
	sendReport := func(name string, seed byte, sizes ...uint64) (knownSize uint64) {
		report := &fedfencev1.ReportWitnessRequest{Status: &fedfencev1.WitnessReplicaStatus{Name: name}, ReplicaList: list.Signed}
		for _, size := range sizes {
			text := protocol.FormatCheckpoint(tree.Origin, size, tlog.Hash{byte(size), branch})
			report.CosignedCheckpoints = append(report.CosignedCheckpoints, list.CosignCheckpoint(name, newKey(seed), text, time.Now()))
		}
		knownSize, err := collector.AddReport(witness, report, tree)
		require.NoError(t, err)
		return knownSize
	}
	requireCosigned := func(expectedSize uint64, expectedReplicas ...string) {
		t.Helper()
		cosigned := collector.GetCheckpoint()
		require.Equal(t, expectedSize, cosigned.Size)
		require.Equal(t, cosigned, OpenCollector(path, slog.Default()).GetCheckpoint(), "a restart withdraws no confirmation")
		require.ElementsMatch(t, expectedReplicas, witness.CheckCosignatures(cosigned.Text+"\n"+cosigned.Lines).Replicas)
	}

	require.EqualValues(t, 11, sendReport("0", 0, 8, 10, 11, 101), "a size above the tree must be sent again")
	requireCosigned(0)
	sendReport("1", 1, 8, 10, 12)
	requireCosigned(10, "0", "1")
	sendReport("2", 2, 8)
	requireCosigned(10, "0", "1")
	sendReport("2", 2, 10)
	requireCosigned(10, "0", "1", "2")

	branch = 1
	sendReport("0", 0, 12)
	requireCosigned(10, "0", "1", "2")

	// The later list drops the key that has cosigned 12, also for a sender of the earlier list.
	earlierList, laterList := list, signList(2, 0, 3, 2)
	branch, list = 0, laterList
	sendReport("0", 0, 12)
	list = earlierList
	sendReport("1", 1, 12)
	requireCosigned(10, "0", "1", "2")
	require.Zero(t, sendReport("2", 2, 12), "a cosignature under the earlier list must be sent again")
	requireCosigned(10, "0", "1", "2")
	list = laterList
	sendReport("1", 3, 12)
	requireCosigned(12, "0", "1")

	// A pending cosignature of a retained key does not count under the next list.
	sendReport("0", 0, 13)
	list = signList(3, 0, 3, 4)
	sendReport("1", 3, 13)
	requireCosigned(12, "0", "1")
	require.Zero(t, sendReport("0", 0))
	sendReport("0", 0, 13)
	requireCosigned(13, "0", "1")

	_, err := collector.AddReport(witness, &fedfencev1.ReportWitnessRequest{ReplicaList: list.Signed[1:]}, tree)
	require.ErrorIs(t, err, ErrInvalidReport)

	// The open of a FIFO blocks until it has a reader.
	collector.saveTimeout = defaultSaveTimeout
	require.NoError(t, syscall.Mkfifo(path+".next", 0o600))
	for size := uint64(14); size <= 15; size++ {
		sendReport("0", 0, size)
		sendReport("1", 3, size)
		require.Equal(t, size, collector.GetCheckpoint().Size, "a stalled disk stops no confirmation")
	}
	_, err = os.ReadFile(path + ".next")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Mode().IsRegular() && OpenCollector(path, slog.Default()).GetCheckpoint().Size == 15
	}, time.Minute, time.Millisecond, "the save needs no further report")
}
