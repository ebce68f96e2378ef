package cli

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// connectThroughLink returns a command line that reaches the cluster's replicas through link, and has no credentials.
func (c *remoteCLI) connectThroughLink(link *slowlink.Link) *remoteCLI {
	description, err := protocol.LoadCluster(provision.GetClusterPath(c.clusterDirectory))
	require.NoError(c.t, err)
	for index, server := range description.Ledgers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = listener.Close() })
		go link.ServeProxy(listener, server.Address)
		description.Ledgers[index].Address = listener.Addr().String()
	}
	remote := &remoteCLI{c.t, c.t.TempDir(), c.fileDirectory}
	require.NoError(c.t, jsonfile.WriteValue(provision.GetClusterPath(remote.clusterDirectory), description, 0o600))
	return remote
}

func TestTransferMayTakeLongerThanTheRetryTimeout(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	const parameterCount = 6000 // 3 s at 64 kbit/s.
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{parameterCount}}}, make([]float32, parameterCount), nil)
	require.NoError(t, err)
	study := cli.writeStudy()
	require.NoError(t, os.WriteFile(cli.getPath("initial.safetensors"), model, 0o600))
	cli.requireSuccess("study", "create", study)

	cli.connectThroughLink(slowlink.New(0, 64)).requireSuccess("model", "get", "dose-response", "--timeout=2500ms",
		"--output", cli.getPath("head.safetensors"), "--credential", provision.GetCredentialPath(cli.clusterDirectory, pki.RoleResearcher))
	downloaded, err := os.ReadFile(cli.getPath("head.safetensors"))
	require.NoError(t, err)
	require.Equal(t, model, downloaded)
}
