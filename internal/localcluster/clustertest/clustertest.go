// Package clustertest starts clusters of real fedfence processes for tests.
package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

const (
	startTimeout        = 2 * time.Minute
	printedLogLineCount = 100
)

// BuildBinary returns the path of the fedfence binary, which it builds once per test
// process. If the test has the race detector, so does the binary.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) {
	// go test deletes the directory of the test binary.
	testBinary, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := testBinary + ".fedfence"
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("locate module root: %w", err)
	}
	root := strings.TrimSpace(string(output))
	if err := registerSourceFiles(root); err != nil {
		return "", err
	}
	arguments := []string{"build", "-buildvcs=false", "-o", path}
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	if output, err := exec.Command("go", append(arguments, filepath.Join(root, "cmd", "fedfence"))...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build fedfence: %w\n%s", err, output)
	}
	return path, nil
})

// registerSourceFiles lists the module's directories. go test records that, and
// then does not reuse a cached result after a change to the binary's source.
func registerSourceFiles(root string) error {
	for _, directory := range []string{"api", "client", "cmd", "internal", "model", "protocol"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(string, fs.DirEntry, error) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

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
