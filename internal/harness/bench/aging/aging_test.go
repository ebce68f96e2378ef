// Package aging measures how a replica's recovery, start, memory and audits depend on the ledger's age:
//
//	go test ./internal/harness/bench/aging -run '^$' -bench . -benchtime 1x -timeout 1h
//
// It needs 15 GB of disk space. With -directory PATH, later runs reuse the generated clusters.
// With -short, it does not wait for the wiped replica's history.
package aging

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const revocationInterval = time.Millisecond

var clusterDirectory = flag.String("directory", "", "directory that keeps the generated clusters")

func waitUntil(b *testing.B, condition func() bool) {
	require.Eventually(b, condition, 30*time.Minute, 50*time.Millisecond)
}

func getQuantileSeconds(latencies []time.Duration, quantile float64) float64 {
	return slices.Sorted(slices.Values(latencies))[int(quantile*float64(len(latencies)-1))].Seconds()
}

func loadReplicaConfig(b *testing.B, directory string, index int) *node.Config {
	config, err := node.LoadConfig(provision.GetNodePath(directory, fmt.Sprint("ledger-", index)))
	require.NoError(b, err)
	return config
}

// createTemplate returns the directory of a cluster in which only the first replica has data.
func createTemplate(b *testing.B, dayCount int) string {
	directory := filepath.Join(cmp.Or(*clusterDirectory, b.TempDir()), fmt.Sprint("days-", dayCount))
	if _, err := os.Stat(directory); err == nil {
		return directory
	}
	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	nodes, err := provision.PlanNodes(3, 1, ports.ReserveAddress)
	require.NoError(b, err)
	_, err = provision.CreateCluster(directory, nodes, func(*node.Config) error { return nil })
	require.NoError(b, err)
	generateData(b, loadReplicaConfig(b, directory, 0), time.Duration(dayCount)*24*time.Hour)
	return directory
}

// cloneDirectory links the files that never change, and copies the others.
func cloneDirectory(b *testing.B, source, destination string) {
	require.NoError(b, filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(destination, strings.TrimPrefix(path, source))
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case strings.Contains(path, "/state/store-") && filepath.Ext(path) != ".sst", entry.Name() == "LOCK":
			return vfs.Copy(vfs.Default, path, target)
		}
		return os.Link(path, target)
	}))
}

// createAgedCluster returns the directory of a new, stopped cluster.
func createAgedCluster(b *testing.B, dayCount int) string {
	directory := filepath.Join(b.TempDir(), "cluster")
	cloneDirectory(b, createTemplate(b, dayCount), directory)
	first := loadReplicaConfig(b, directory, 0)
	state := openLedger(b, first)
	appliedIndex := state.GetState().AppliedIndex
	require.NoError(b, state.Close())
	for _, index := range []int{2, 1, 0} {
		config := loadReplicaConfig(b, directory, index)
		if index > 0 {
			cloneDirectory(b, first.DataDirectory, config.DataDirectory)
		}
		require.NoError(b, replica.BootstrapFromState(vfs.Default, config.DataDirectory, config.Name, config.Cluster.ID, config.ListLedgerMembers(), appliedIndex))
	}
	syscall.Sync()
	return directory
}

// startStorm sends revocations on a fixed schedule. The returned function ends it, and returns the latencies in that order.
func startStorm(b *testing.B, exchange *client.Client) func() []time.Duration {
	latencies, sentCount, stopped := make([]time.Duration, patientCount), 0, new(atomic.Bool)
	var senders sync.WaitGroup
	senders.Go(func() {
		for start := time.Now(); sentCount < patientCount && !stopped.Load(); sentCount++ {
			index, dueTime := sentCount, start.Add(time.Duration(sentCount)*revocationInterval)
			time.Sleep(time.Until(dueTime))
			senders.Go(func() {
				_, err := exchange.NewPatient(getPatient(b, index)).Revoke(b.Context(), protocol.AllStudies)
				latencies[index] = time.Since(dueTime)
				assert.NoError(b, err)
			})
		}
	})
	return func() []time.Duration {
		stopped.Store(true)
		senders.Wait()
		return latencies[:sentCount]
	}
}

func BenchmarkWipedReplica(b *testing.B) {
	for _, dayCount := range []int{1, 30} {
		b.Run(fmt.Sprintf("days=%d", dayCount), func(b *testing.B) {
			for b.Loop() {
				directory := createAgedCluster(b, dayCount)
				reportAuditCost(b, loadReplicaConfig(b, directory, 0))
				measureRecovery(b, clustertest.StartCluster(b, localcluster.Options{Directory: directory, GOMAXPROCS: 4}))
			}
		})
	}
}

func measureRecovery(b *testing.B, servers *localcluster.Cluster) {
	operator := clustertest.NewRoleClient(b, servers, pki.RoleOperator)
	leader, err := servers.FindLeader(b.Context())
	require.NoError(b, err)
	name := slices.DeleteFunc(servers.ListNodes(pki.RoleLedger), func(name string) bool { return name == leader })[0]
	getStatus := func() *fedfencev1.ReplicaStatus {
		status, _ := operator.GetReplicaStatus(b.Context(), name, client.MaxAttempts(1))
		return status
	}
	require.NoError(b, servers.KillNode(name))
	start := time.Now()
	require.NoError(b, servers.RestartNode(name))
	waitUntil(b, func() bool { return getStatus().GetServing() })
	b.ReportMetric(time.Since(start).Seconds(), "start-s")
	usage, err := servers.GetUsage()
	require.NoError(b, err)
	b.ReportMetric(float64(usage[name].PeakRSSBytes)/1e6, "peak-memory-MB")

	require.NoError(b, servers.KillNode(name))
	require.NoError(b, servers.WipeNode(name))
	syscall.Sync()
	start, stopStorm := time.Now(), startStorm(b, clustertest.NewClient(b, operator.Cluster(), client.Options{}))
	require.NoError(b, servers.RestartNode(name))
	waitUntil(b, func() bool { return getStatus().GetMember().GetVoter() })
	voteDuration := time.Since(start)
	waitUntil(b, func() bool {
		status := getStatus()
		return testing.Short() || status.GetServing() && !status.GetModelsMissing()
	})
	b.ReportMetric(voteDuration.Seconds(), "vote-s")
	b.ReportMetric(time.Since(start).Seconds(), "complete-s")
	latencies := stopStorm()
	b.ReportMetric(1e3*getQuantileSeconds(latencies[:min(len(latencies), int(voteDuration/revocationInterval))], 0.99), "p99-until-vote-ms")
	b.ReportMetric(1e3*getQuantileSeconds(latencies, 0.99), "p99-until-complete-ms")
}

func reportAuditCost(b *testing.B, config *node.Config) {
	state := openLedger(b, config)
	defer func() { require.NoError(b, state.Close()) }()
	for _, pageSize := range []uint32{20, 1000} {
		latencies := make([]time.Duration, 400_000/pageSize)
		for i := range latencies {
			id, _ := getPatient(b, rand.IntN(patientCount))
			start := time.Now()
			_, err := state.GetAudit(b.Context(), id, 0, pageSize, nil)
			latencies[i] = time.Since(start)
			require.NoError(b, err)
		}
		b.ReportMetric(1e6*getQuantileSeconds(latencies, 0.5), fmt.Sprintf("audit-of-%d-µs", pageSize))
	}
}

// BenchmarkStalledObjectStore times revocations while the object store accepts requests and answers none.
func BenchmarkStalledObjectStore(b *testing.B) {
	var requestCount atomic.Int64
	store := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	defer store.Close()
	settings := objectstore.Settings{
		FormatVersion: objectstore.SettingsFormatVersion, Endpoint: store.URL, Bucket: "history",
		AccessKeyID: "test-key", SecretAccessKey: "test-secret", LocalDays: new(uint16(0)),
	}
	for _, isStalled := range []bool{false, true} {
		b.Run(fmt.Sprint("stalled=", isStalled), func(b *testing.B) {
			directory := createAgedCluster(b, 1)
			for index := 0; isStalled && index < 3; index++ {
				path := loadReplicaConfig(b, directory, index).ObjectStorePath
				require.NoError(b, jsonfile.WriteValue(path, settings, 0o600))
			}
			servers := clustertest.StartCluster(b, localcluster.Options{Directory: directory, GOMAXPROCS: 4})
			for b.Loop() {
				stopStorm := startStorm(b, clustertest.NewClient(b, clustertest.NewRoleClient(b, servers, pki.RoleOperator).Cluster(), client.Options{}))
				time.Sleep(10 * time.Second)
				latencies := stopStorm()
				b.ReportMetric(1e3*getQuantileSeconds(latencies, 0.5), "p50-ms")
				b.ReportMetric(1e3*getQuantileSeconds(latencies, 0.99), "p99-ms")
			}
			require.Equal(b, isStalled, requestCount.Load() > 0)
		})
	}
}
