package demo

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type writerFunc func(line string)

func (f writerFunc) Write(data []byte) (int, error) {
	f(string(data))
	return len(data), nil
}

func TestCancellationLeavesNoServerAndNoFile(t *testing.T) {
	executable, directory := clustertest.BuildBinary(t), t.TempDir()
	t.Setenv("TMPDIR", directory)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var description *protocol.Cluster
	_, err := RunScenario(ctx, Options{Executable: executable, RoundCount: 4, RoundDuration: 2 * time.Second, Output: writerFunc(func(line string) {
		if strings.HasPrefix(line, "Cluster:") {
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			description, err = protocol.LoadCluster(provision.GetClusterPath(filepath.Join(directory, entries[0].Name(), "cluster")))
			require.NoError(t, err)
		}
		if strings.HasPrefix(line, "Fault: killed") {
			cancel()
		}
	})})
	require.ErrorIs(t, err, context.Canceled)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	for _, server := range append(description.Ledgers, description.Aggregators...) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", server.Address)
		require.NoError(t, err, "%s still holds its port", server.Name)
		require.NoError(t, listener.Close())
	}
}

func TestInvalidOptionsStartNothing(t *testing.T) {
	smallTable := filepath.Join(t.TempDir(), "beats.csv")
	require.NoError(t, os.WriteFile(smallTable, []byte(strings.Repeat("101,N,0.8,0.8,0.8"+strings.Repeat(",0", 64)+"\n", 70)), 0o600))
	for message, change := range map[string]func(*Options){
		"--rounds is 0":          func(o *Options) { o.RoundCount = 0 },
		"--round-duration is":    func(o *Options) { o.RoundDuration = time.Millisecond },
		"must be given together": func(o *Options) { o.TestDataPath = smallTable },
		"has 2 runs of 32 beats": func(o *Options) { o.TrainDataPath, o.TestDataPath = smallTable, smallTable },
	} {
		options := Options{Executable: filepath.Join(t.TempDir(), "absent"), RoundCount: 1, RoundDuration: time.Second, Output: io.Discard}
		change(&options)
		_, err := RunScenario(t.Context(), options)
		require.ErrorContains(t, err, message)
	}
}

func TestStormPrefersLatestUploadsAndSelectsEachDeviceOnce(t *testing.T) {
	storm := newStorm(1, 5)
	storm.recordUpload(1, 0)
	storm.recordUpload(1, 3)
	storm.recordUpload(2, 3)
	storm.recordUpload(2, 4)
	storm.recordUpload(1, 1)
	require.ElementsMatch(t, []int{3, 4}, []int{storm.selectDevice(true), storm.selectDevice(true)})
	require.ElementsMatch(t, []int{0, 1, 2}, []int{storm.selectDevice(true), storm.selectDevice(false), storm.selectDevice(true)})
	require.Equal(t, 3, storm.findMostActiveRevoked())
}

func TestBudgetsOfOnePatientAddUpToAtMostTheDefault(t *testing.T) {
	mainBudget, _, mainErr := privacy.ComputeBudget(mainEpsilon, 1)
	sideBudget, _, sideErr := privacy.ComputeBudget(sideEpsilon, 1)
	require.NoError(t, errors.Join(mainErr, sideErr))
	require.LessOrEqual(t, privacy.ComputeEpsilon(mainBudget+sideBudget), float64(privacy.DefaultEpsilon))
}
