package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestDeviceWithoutItsDataFileSendsItsPendingRevocation(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	device := cli.getPath("device.json")
	clustertest.RequireOutput(t, started.Directory, "device", "key", device)
	clustertest.RequireOutput(t, started.Directory, "device", "link", device, protocol.Pairing{Patient: protocol.NewID()}.FormatCode())
	countPendingFiles := func() int {
		paths, err := filepath.Glob(device + ".revocations/*.json")
		require.NoError(t, err)
		return len(paths)
	}
	require.NoError(t, started.KillNode("ledger-0"))
	cli.requireFailure("acknowledged", "device", "revoke", device, "--all", "--timeout=300ms")
	require.Equal(t, 1, countPendingFiles())
	require.NoError(t, started.RestartNode("ledger-0"))
	clustertest.RequireFailure(t, "absent.csv", started.Directory, "device", "run", device, "--data", cli.getPath("absent.csv"), "--window=5m")
	require.Zero(t, countPendingFiles())
}
