package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestDeviceInAnotherModuleContributes(t *testing.T) {
	t.Parallel()
	const module = "github.com/vuong-health-commons/fedfence"
	directory := t.TempDir()
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/external_device")))
	// With this module's requirements, the build needs no download.
	for _, name := range []string{"go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(root, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	runProgram := func(name string, arguments ...string) {
		command := exec.CommandContext(e.Context, name, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runProgram("go", "mod", "edit", "-module=example.com/device", "-require="+module+"@v0.0.0", "-replace="+module+"="+root)
	runProgram("go", "build", "-buildvcs=false", "-o", "device")

	identityPath, modelPath := filepath.Join(directory, "patient.json"), filepath.Join(directory, "model.safetensors")
	clustertest.RequireOutput(t, e.Directory, "patient", "enroll", identityPath)
	clustertest.RequireOutput(t, e.Directory, "patient", "grant", identityPath, "study", "--yes")
	e.resumeStudy()
	runProgram("./device", provision.GetClusterPath(e.Directory), identityPath)
	e.waitForVersion(1)
	clustertest.RequireOutput(t, e.Directory, "model", "get", "study", "--output", modelPath)
	file, err := os.ReadFile(modelPath)
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	require.InDeltaSlice(t, []float32{0.25}, model.Parameters, 1e-4)
}
