// Package clustertest starts clusters of real fedfence processes for tests.
package clustertest

import (
	"cmp"
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

const (
	startTimeout        = 2 * time.Minute
	printedLogLineCount = 100
)

// StartCluster starts a cluster and stops it when the test ends. It defaults to 3 ledgers
// and 2 aggregators with GOMAXPROCS=2 in a temporary directory. A node's
// unexpected exit fails the test, and a failed test prints every node's log.
func StartCluster(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.Ports = NewPortPool(t)
	options.LedgerCount = cmp.Or(options.LedgerCount, 3)
	options.AggregatorCount = cmp.Or(options.AggregatorCount, 2)
	options.GOMAXPROCS = cmp.Or(options.GOMAXPROCS, 2)
	// A data race ends the node at once, because a later SIGKILL would hide its exit status.
	options.Environment = append([]string{"GORACE=halt_on_error=1 atexit_sleep_ms=0"}, options.Environment...)
	t.Cleanup(func() {
		if t.Failed() {
			printLogs(t, options.Directory)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	started, err := localcluster.StartNodes(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := started.StopNodes(); err != nil {
			t.Error(err)
		}
	})
	return started
}

func printLogs(t testing.TB, directory string) {
	paths, _ := filepath.Glob(localcluster.GetLogPath(directory, "*"))
	for _, path := range paths {
		t.Logf("%s ends with:\n%s", filepath.Base(path), localcluster.ReadLogTail(path, printedLogLineCount))
	}
}
