package compatibility

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/test/compatibility/releasetest"
)

func TestWipedReplicaVotesOnlyWithTheSegmentsOfRecords(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(3)
	paths := f.listPaths("restored/nodes/ledger-2/data/state/segments/" + strings.Repeat("[0-9a-f]", 64))
	// With a snapshot from before the archival of models, the replica would need the blocked segments to list them.
	require.Eventually(t, func() bool {
		return len(f.listPaths("restored/nodes/ledger-*/data/models/studies/3/0/[0-3]/*")) == 0
	}, 2*time.Minute, 50*time.Millisecond)
	require.NoError(t, cluster.KillNode("ledger-2"))
	require.NoError(t, cluster.WipeNode("ledger-2"))
	// A directory at its path keeps the replica from storing a segment.
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(path, 0o700))
	}
	require.NoError(t, cluster.RestartNode("ledger-2"))
	operator := clustertest.NewRoleClient(t, cluster, pki.RoleOperator)
	require.Eventually(t, func() bool {
		status, _ := operator.GetReplicaStatus(t.Context(), "ledger-2")
		return status.GetServing() && status.GetMissingModelCount() == 0
	}, 2*time.Minute, 50*time.Millisecond)
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status, err := operator.GetReplicaStatus(t.Context(), "ledger-2")
		require.NoError(t, err)
		require.False(t, status.GetMember().GetVoter())
	}
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	f.waitForOutput(true, "", "status")
}

func TestReplicaWithoutTheBucketGetsEvictedHistoryFromItsPeers(t *testing.T) {
	f := extractFixture(t, version2Archive)
	f.startStoredBucket()
	require.NoError(t, os.Remove(f.getPath("cluster/nodes/ledger-2/object-store.json")))
	releasetest.StartStoredCluster(t, f.directory)
	f.waitForOutput(true, "", "status")
}

func TestLostModelBlocksNeitherAStopNorARemovalNorABackup(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(3)
	f.waitForOutput(true, "", "status")
	modelName := filepath.Base(f.listPaths("restored/nodes/ledger-0/data/models/initial/*")[0])
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		require.NoError(t, cluster.TerminateNode(name))
		require.NoError(t, os.Remove(f.getPath("restored/nodes/"+name+"/data/models/initial/"+modelName)))
	}
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		require.NoError(t, cluster.RestartNode(name))
	}
	f.waitForOutput(true, "It is safe", "member", "safe-to-stop", "ledger-0")
	f.waitForOutput(false, "1 models and 0 segments are lost", "status")
	f.decodeOutput([]string{"member", "remove", "ledger-0", "--yes"})
	require.NoError(t, cluster.KillNode("ledger-0"))
	require.EqualValues(t, 1, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func TestStalledReadsOfTheBucketLeaveSlotsForLocalModels(t *testing.T) {
	f := extractFixture(t, version2Archive)
	stalled := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	t.Cleanup(stalled.Close)
	for _, path := range f.listPaths("cluster/nodes/ledger-*") {
		require.NoError(t, jsonfile.WriteValue(filepath.Join(path, "object-store.json"), objectstore.Settings{
			FormatVersion: objectstore.SettingsFormatVersion, Endpoint: stalled.URL, Region: "test", Bucket: "history", AccessKeyID: "id", SecretAccessKey: "key", LocalDays: new(uint16(0)),
		}, 0o600))
	}
	auditor := clustertest.NewRoleClient(t, releasetest.StartStoredCluster(t, f.directory), pki.RoleAuditor)
	studies, err := auditor.ListStudies(t.Context())
	require.NoError(t, err)
	large := slices.MaxFunc(studies, func(a, b *fedfencev1.Study) int { return cmp.Compare(a.GetParameterCount(), b.GetParameterCount()) })

	var refusedCount atomic.Int32
	var reads sync.WaitGroup
	t.Cleanup(reads.Wait)
	for range 16 {
		reads.Go(func() {
			_, _ = auditor.GetModel(t.Context(), large.GetId(), 0, client.OnlyAt("ledger-0"), client.Observe(func(attempt client.Attempt) {
				if attempt.Err != nil && strings.Contains(attempt.Err.Error(), "concurrency limit") {
					refusedCount.Add(1)
				}
			}))
		})
	}
	require.Eventually(t, func() bool { return refusedCount.Load() >= 12 }, time.Minute, 10*time.Millisecond)
	_, err = auditor.GetModel(t.Context(), large.GetId(), client.HeadVersion, client.OnlyAt("ledger-0"))
	require.NoError(t, err)
}
