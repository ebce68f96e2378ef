package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// TestDeviceFitsTheLine follows examples/README.md.
func TestDeviceFitsTheLine(t *testing.T) {
	started := clustertest.StartCluster(t, localcluster.Options{})
	identityPath, modelPath := filepath.Join(t.TempDir(), "patient.json"), filepath.Join(t.TempDir(), "line.safetensors")
	runCommand := func(arguments ...string) string {
		output, err := exec.Command(clustertest.BuildBinary(t), append(arguments, "--cluster", started.Directory, "--timeout=1m")...).CombinedOutput()
		require.NoError(t, err, "output: %s", output)
		return string(output)
	}
	runCommand("study", "create", "study.yaml")
	runCommand("patient", "enroll", identityPath)
	runCommand("patient", "grant", identityPath, "dose-response", "--yes")

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	stopped := make(chan error, 1)
	go func() {
		stopped <- runDevice(ctx, provision.GetClusterPath(started.Directory), identityPath, "data.json")
	}()
	for !strings.Contains(runCommand("study", "show", "dose-response", "--rounds=1000"), "published version 4,") {
		select {
		case err := <-stopped:
			require.FailNow(t, "device stopped before version 4", "error: %v", err)
		case <-time.After(500 * time.Millisecond):
		}
	}
	cancel()
	require.ErrorIs(t, <-stopped, context.Canceled)

	runCommand("model", "get", "dose-response", "--version=4", "--output", modelPath)
	file, err := os.ReadFile(modelPath)
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	require.InDeltaSlice(t, []float32{2, 1}, model.Parameters, 0.1)
	require.Regexp(t, `dose-response +0 +4 +\d+ +\S+ +0\.10 USD`, runCommand("patient", "audit", identityPath))
}
