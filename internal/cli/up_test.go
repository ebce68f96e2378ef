package cli

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startUpCommand runs "fedfence up" until it is ready. It returns the arguments of
// the commands that up suggests, and a function that sends SIGINT and requires success.
func startUpCommand(t *testing.T, binary string) (suggestions [][]string, interrupt func()) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	up := exec.CommandContext(ctx, binary, "up", "--aggregators", "1")
	up.Stderr = os.Stderr
	output, err := up.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, localcluster.StartChild(up))
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if arguments, ok := strings.CutPrefix(lines.Text(), "  fedfence "); ok {
			suggestions = append(suggestions, strings.Fields(arguments))
		} else if len(suggestions) > 0 {
			break
		}
	}
	require.NotEmpty(t, suggestions)
	return suggestions, func() {
		require.NoError(t, up.Process.Signal(os.Interrupt))
		require.NoError(t, up.Wait())
	}
}

func TestUpRunsItsSuggestedCommandsAndKeepsData(t *testing.T) {
	binary, workingDirectory := clustertest.BuildBinary(t), t.TempDir()
	directory := filepath.Join(workingDirectory, "local cluster")
	t.Setenv(command.ClusterVariable, directory)
	require.NoError(t, os.CopyFS(filepath.Join(workingDirectory, "examples"), os.DirFS("../../examples")))
	runBinary := func(arguments ...string) string {
		cmd := exec.Command(binary, arguments...)
		cmd.Dir = workingDirectory
		cmd.Stdin = strings.NewReader("y\n") // Answers the confirmation prompt of "patient grant".
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
		return string(output)
	}

	suggestions, interrupt := startUpCommand(t, binary)
	for _, arguments := range suggestions {
		runBinary(arguments...)
	}
	description, err := protocol.LoadCluster(provision.GetClusterPath(directory))
	require.NoError(t, err)
	portalAddress, err := command.ReadLocalPortalAddress(directory)
	require.NoError(t, err)
	ports, storedAddresses := clustertest.NewPortPool(t), []string{portalAddress}
	for _, server := range slices.Concat(description.Ledgers, description.Aggregators) {
		config, err := node.LoadConfig(provision.GetNodePath(directory, server.Name))
		require.NoError(t, err)
		storedAddresses = append(storedAddresses, config.Address, cmp.Or(config.PeerAddress, config.Address))
	}
	for _, address := range storedAddresses {
		require.NoError(t, ports.ShareAddress(address))
	}
	interrupt()
	for _, address := range storedAddresses {
		require.NoError(t, ports.ReserveFixedAddress(address), "the server at %s outlived up", address)
	}

	_, interrupt = startUpCommand(t, binary)
	require.Contains(t, runBinary("study", "list"), "rare-arrhythmia")
	runBinary("backup", "backup")
	interrupt()

	t.Setenv(command.ClusterVariable, filepath.Join(workingDirectory, "restored"))
	addresses := clustertest.ReserveAddresses(t, 3)
	runBinary("restore", "backup", "--ledger-address", addresses[0], "--aggregator-address", addresses[1]+","+addresses[2])
	_, interrupt = startUpCommand(t, binary)
	require.Contains(t, runBinary("patient", "invite"), "http://"+portalAddress+"/#code=")
	interrupt()
}

func TestUpStartsWithAReplicaThatIsNoMember(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(command.ClusterVariable, directory)
	addresses := clustertest.ReserveAddresses(t, 4)
	clustertest.RequireOutput(t, directory, "init", "--ledger-address", addresses[0], "--aggregator-address", addresses[1]+","+addresses[2])
	clustertest.RequireOutput(t, directory, "init", "add", "ledger", addresses[3])
	_, interrupt := startUpCommand(t, clustertest.BuildBinary(t))
	interrupt()
}

func TestUpReservesTheStoredPortalAddress(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(command.ClusterVariable, directory)
	addresses := clustertest.ReserveAddresses(t, 3)
	clustertest.RequireOutput(t, directory, "init", "--ledger-address", addresses[0], "--aggregator-address", addresses[1]+","+addresses[2])
	ports := clustertest.NewPortPool(t)
	portalAddress, err := ports.ReserveAddress()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "portal-address"), []byte(portalAddress), 0o600))
	_, interrupt := startUpCommand(t, clustertest.BuildBinary(t))
	defer interrupt()
	ports.ReleaseAddresses()
	_, err = net.ListenPacket("udp", portalAddress)
	require.ErrorIs(t, err, syscall.EADDRINUSE, "without a reservation, a node's metrics server can get the portal's address")
}
