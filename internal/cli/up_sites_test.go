package cli

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

const twoSites = `{
	"sites": [
		{"name": "north", "ledger_replica_count": 1, "aggregator_count": 0, "gateway_count": 0, "patient_fraction": 1},
		{"name": "south", "ledger_replica_count": 0, "aggregator_count": 1, "gateway_count": 1, "patient_fraction": 0}
	],
	"site_links": [{"sites": ["north", "south"], "round_trip_ms": 20, "megabits_per_second": 100}]
}`

func TestUpStartsSitesInThePortRange(t *testing.T) {
	t.Parallel()
	binary, directory, sitesPath := clustertest.BuildBinary(t), t.TempDir(), filepath.Join(t.TempDir(), "sites.json")
	require.NoError(t, os.WriteFile(sitesPath, []byte(twoSites), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	newCommand := func(flags ...string) *exec.Cmd {
		return exec.CommandContext(ctx, binary, append([]string{"up", "--cluster", directory}, flags...)...)
	}
	up := newCommand("--sites", sitesPath, "--ports=14000-14999")
	up.Stderr = os.Stderr
	pipe, err := up.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, localcluster.StartChild(up))
	var output strings.Builder
	for lines := bufio.NewScanner(pipe); lines.Scan() && !strings.Contains(lines.Text(), "The cluster is ready"); {
		output.WriteString(lines.Text() + "\n")
	}
	require.NoError(t, up.Process.Signal(os.Interrupt))
	require.NoError(t, up.Wait())
	require.Contains(t, output.String(), `gateway-0 at "south"`)
	addresses := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(output.String(), -1)
	require.Len(t, addresses, 7, "three nodes, their metrics servers and the portal")
	for _, address := range addresses {
		require.Regexp(t, `:14\d{3}$`, address)
	}

	for expected, flags := range map[string][]string{
		"outside the port range 15000-15999": {"--ports=15000-15999"},
		"widen --ports":                      {"--ports=14000-14001", "--cluster", t.TempDir()},
		"expected FIRST-LAST":                {"--ports=14999-14000"},
		"already has 1 ledgers":              {"--sites=../../workloads/three_sites.json"},
	} {
		message, err := newCommand(flags...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(message), expected)
	}
}
