package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// testTimeout bounds waits that are expected to succeed.
const testTimeout = time.Minute

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func newMockOptions(t *testing.T, mode string) Options {
	return Options{
		Directory: t.TempDir(), LedgerCount: 1, AggregatorCount: 1, GOMAXPROCS: 3,
		Environment: []string{mockVariable + "=" + cmp.Or(mode, "healthy"), "GORACE=atexit_sleep_ms=0"},
	}
}

func startCluster(t *testing.T, options Options) *Cluster {
	c, err := StartNodes(newTestContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.StopNodes() })
	return c
}

// callNode returns the HTTP status of a mock node's handler, or 0 without a response.
func callNode(t *testing.T, c *Cluster, name, path string) int {
	node, err := c.findNode(name)
	require.NoError(t, err)
	client, err := c.newOperatorClient()
	require.NoError(t, err)
	defer client.CloseIdleConnections()
	client.Timeout = testTimeout
	client.Transport.(*http.Transport).TLSClientConfig.ServerName = node.role.GetServerName()
	response, err := client.Get("https://" + node.peerAddress + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func readLog(c *Cluster, name string) string { return ReadLogTail(c.GetLogPath(name), 100) }

func isPortFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

func TestStartStopAndStartAgain(t *testing.T) {
	options := newMockOptions(t, "")
	options.LedgerCount, options.AggregatorCount = 3, 2
	first := startCluster(t, options)
	require.Equal(t, []string{"aggregator-0", "aggregator-1"}, first.ListNodes(pki.RoleAggregator))
	require.Len(t, first.ListNodes(""), 5)
	_, err := StartNodes(newTestContext(t), options)
	require.ErrorContains(t, err, "may be running already")
	require.ErrorContains(t, first.KillNode("ledger-9"), `node "ledger-9" is unknown`)

	require.NoError(t, first.PauseNode("ledger-1"))
	require.NoError(t, first.StopNodes())
	require.NoError(t, first.StopNodes())
	for _, name := range first.ListNodes("") {
		require.Equal(t, "started with GOMAXPROCS=3 offset=0s\ndrained", readLog(first, name))
	}
	require.ErrorContains(t, first.RestartNode("ledger-0"), "the cluster is stopped")
	require.Equal(t, first.Description, startCluster(t, options).Description)
}

func TestFailedStartNamesTheCauseAndStopsAllNodes(t *testing.T) {
	options := newMockOptions(t, "fail-start")
	options.RestartOnExit = true
	_, err := StartNodes(newTestContext(t), options)
	require.ErrorContains(t, err, "aggregator-0 exited unexpectedly (exit status 1)")
	require.ErrorContains(t, err, "mock start failure")
	description, err := protocol.LoadCluster(filepath.Join(options.Directory, "cluster.json"))
	require.NoError(t, err)
	require.True(t, isPortFree(description.Ledgers[0].Address))
}

func TestStartEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := StartNodes(ctx, newMockOptions(t, "never-ready"))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "ledger-0 is not ready")
}

func TestOnlyUnrequestedExitsAreFailures(t *testing.T) {
	c := startCluster(t, newMockOptions(t, ""))
	require.NoError(t, c.KillNode("ledger-0"))
	require.NoError(t, c.KillNode("ledger-0"))
	require.ErrorContains(t, c.PauseNode("ledger-0"), "node is down")
	require.NoError(t, c.WaitUntilReady(newTestContext(t)))
	require.NoError(t, c.GetError())

	callNode(t, c, "aggregator-0", "/exit")
	<-c.WatchFailure()
	require.NoError(t, c.RestartNode("aggregator-0"))
	require.NoError(t, c.WaitUntilReady(newTestContext(t), "aggregator-0"))
	err := c.StopNodes()
	require.ErrorContains(t, err, "aggregator-0 exited unexpectedly (exit status 3)")
	require.ErrorContains(t, err, "mock crash")
}

func TestStopReportsAFailedShutdown(t *testing.T) {
	require.ErrorContains(t, startCluster(t, newMockOptions(t, "fail-shutdown")).StopNodes(), "ledger-0 failed during shutdown")
}

func TestRestartOnExitRestartsOnlyCrashedNodes(t *testing.T) {
	options := newMockOptions(t, "")
	options.RestartOnExit = true
	c := startCluster(t, options)
	require.NoError(t, c.KillNode("ledger-0"))
	for range 2 {
		callNode(t, c, "aggregator-0", "/exit")
		require.NoError(t, c.WaitUntilReady(newTestContext(t), "aggregator-0"))
	}
	require.NoError(t, c.StopNodes())
	require.Equal(t, 3, strings.Count(readLog(c, "aggregator-0"), "started"))
	require.Equal(t, 1, strings.Count(readLog(c, "ledger-0"), "started"))
}

func TestClockOffsetPersistsAcrossRestarts(t *testing.T) {
	c := startCluster(t, newMockOptions(t, ""))
	require.NoError(t, c.RestartWithClockOffset("ledger-0", -time.Hour))
	require.NoError(t, c.RestartNode("ledger-0"))
	require.NoError(t, c.WaitUntilReady(newTestContext(t)))
	require.Equal(t, "started with GOMAXPROCS=3 offset=-1h0m0s", ReadLogTail(c.GetLogPath("ledger-0"), 1))
}

func TestFindLeaderPrefersTheHighestResponsiveTerm(t *testing.T) {
	options := newMockOptions(t, "")
	options.LedgerCount = 3
	c := startCluster(t, options)
	requireLeader := func(expected string) {
		leader, err := c.FindLeader(newTestContext(t))
		require.NoError(t, err)
		require.Equal(t, expected, leader)
	}
	requireLeader("ledger-0")
	require.NoError(t, c.KillNode("ledger-0"))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := c.FindLeader(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded, "followers still name the dead leader")

	for name, term := range map[string]string{"ledger-1": "5", "ledger-2": "4"} {
		require.NoError(t, os.WriteFile(filepath.Join(c.GetDataDirectory(name), "term"), []byte(term), 0o600))
	}
	requireLeader("ledger-1")
	require.NoError(t, c.PauseNode("ledger-1"))
	requireLeader("ledger-2")
	require.NoError(t, c.ResumeNode("ledger-1"))
	requireLeader("ledger-1")
}

func TestCopyIsCrashConsistentAndRestorable(t *testing.T) {
	c := startCluster(t, newMockOptions(t, "write"))
	require.NoError(t, c.KillNode("aggregator-0"))
	data := c.GetDataDirectory("ledger-0")
	getSize := func(directory, name string) int {
		content, _ := os.ReadFile(filepath.Join(directory, name))
		return len(content)
	}
	var backup string
	for range 5 {
		copiedSize := getSize(cmp.Or(backup, data), "b")
		require.Eventually(t, func() bool { return getSize(data, "b") > copiedSize }, testTimeout, time.Millisecond, "the node was resumed")
		backup = t.TempDir()
		require.NoError(t, c.CopyData("ledger-0", backup))
		require.InDelta(t, getSize(backup, "a"), getSize(backup, "b"), 1)
	}
	require.ErrorContains(t, c.CopyData("ledger-0", backup), "is not empty")
	require.Error(t, c.RestoreData("ledger-0", filepath.Join(backup, "missing")))
	require.True(t, c.nodes[0].isResponsive(), "a refused restore changes nothing")

	require.NoError(t, c.PauseNode("ledger-0"))
	require.NoError(t, c.CopyData("ledger-0", t.TempDir()))
	require.False(t, c.nodes[0].isResponsive(), "a paused node stays paused")

	require.NoError(t, c.RestoreData("ledger-0", backup))
	require.Equal(t, getSize(backup, "a"), getSize(data, "a"))
	require.NoError(t, c.WipeNode("ledger-0"))
	entries, err := os.ReadDir(data)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.NoError(t, c.StopNodes())
}

func TestUsageCoversAllIncarnationsAndNotTheParent(t *testing.T) {
	// A child inherits the peak RSS of this process in ru_maxrss.
	parentMemory := make([]byte, 4*consumedBytes)
	for offset := 0; offset < len(parentMemory); offset += 4096 {
		parentMemory[offset] = 1
	}
	c := startCluster(t, newMockOptions(t, ""))
	getUsage := func(name string) Usage {
		usages, err := c.GetUsage()
		require.NoError(t, err)
		return usages[name]
	}
	for range 2 {
		before := getUsage("ledger-0")
		require.Equal(t, http.StatusOK, callNode(t, c, "ledger-0", "/consume"))
		live := getUsage("ledger-0")
		require.Greater(t, live.CPUSeconds-before.CPUSeconds, 0.9*consumedCPU.Seconds())
		require.NoError(t, c.KillNode("ledger-0"))
		require.GreaterOrEqual(t, getUsage("ledger-0").CPUSeconds, live.CPUSeconds)
		require.NoError(t, c.RestartNode("ledger-0"))
		require.NoError(t, c.WaitUntilReady(newTestContext(t)))
	}
	require.NoError(t, c.StopNodes())
	require.Greater(t, getUsage("ledger-0").CPUSeconds, 2*consumedCPU.Seconds())
	require.Greater(t, getUsage("ledger-0").PeakRSSBytes, int64(consumedBytes))
	require.Positive(t, getUsage("aggregator-0").PeakRSSBytes)
	require.Less(t, getUsage("aggregator-0").PeakRSSBytes, int64(len(parentMemory)))
}

func TestNodesEndWhenTheParentIsKilled(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	parent := exec.CommandContext(newTestContext(t), executable, "parent", t.TempDir())
	parent.Env = append(os.Environ(), newMockOptions(t, "").Environment...)
	parent.Stderr = os.Stderr
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, StartChild(parent))
	var pausedAddress, runningAddress string
	_, err = fmt.Fscanln(output, &pausedAddress, &runningAddress)
	require.NoError(t, err)
	require.False(t, isPortFree(pausedAddress) || isPortFree(runningAddress))

	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	for _, address := range []string{pausedAddress, runningAddress} {
		require.Eventually(t, func() bool { return isPortFree(address) }, testTimeout, pollInterval)
	}
}
