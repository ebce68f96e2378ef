// Package aging measures how a replica's recovery, start, memory and audits depend on the ledger's age:
//
//	go test ./internal/harness/bench/aging -run '^$' -bench . -benchtime 1x -timeout 30m
//
// It needs 8 GB of disk space.
package aging

import (
	"fmt"
	"path/filepath"
	"slices"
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
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const revocationInterval = time.Millisecond

func waitUntil(b *testing.B, condition func() bool) {
	require.Eventually(b, condition, 3*time.Minute, 50*time.Millisecond)
}

func getQuantileSeconds(latencies []time.Duration, quantile float64) float64 {
	return slices.Sorted(slices.Values(latencies))[int(quantile*float64(len(latencies)-1))].Seconds()
}

func startAgedCluster(b *testing.B, age time.Duration) *localcluster.Cluster {
	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	nodes, err := provision.PlanNodes(3, 1, ports.ReserveAddress)
	require.NoError(b, err)
	directory, firstDataDirectory, appliedIndex := filepath.Join(b.TempDir(), "cluster"), "", uint64(0)
	_, err = provision.CreateCluster(directory, nodes, func(config *node.Config) error {
		if firstDataDirectory == "" {
			firstDataDirectory, appliedIndex = config.DataDirectory, generateData(b, config, age)
		} else if _, err := vfs.Clone(vfs.Default, vfs.Default, firstDataDirectory, config.DataDirectory); err != nil {
			return err
		}
		return nil
	})
	require.NoError(b, err)
	for index := range 3 {
		config, err := node.LoadConfig(provision.GetNodePath(directory, fmt.Sprint("ledger-", index)))
		require.NoError(b, err)
		require.NoError(b, replica.BootstrapFromState(vfs.Default, config.DataDirectory, config.Name, config.ListLedgerMembers(), appliedIndex))
	}
	syscall.Sync()
	ports.ReleaseAddresses()
	return clustertest.StartCluster(b, localcluster.Options{Directory: directory, GOMAXPROCS: 4})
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
				measureRecovery(b, startAgedCluster(b, time.Duration(dayCount)*24*time.Hour))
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
		return status.GetServing() && !status.GetModelsMissing()
	})
	b.ReportMetric(voteDuration.Seconds(), "vote-s")
	b.ReportMetric(time.Since(start).Seconds(), "complete-s")
	latencies := stopStorm()
	b.ReportMetric(1e3*getQuantileSeconds(latencies[:min(len(latencies), int(voteDuration/revocationInterval))], 0.99), "p99-until-vote-ms")
	b.ReportMetric(1e3*getQuantileSeconds(latencies, 0.99), "p99-until-complete-ms")
}
