package operations

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func (e *exchange) readMetrics(name string) string {
	return clustertest.ReadMetrics(e.T, e.Cluster, name)
}

func TestEveryMetricInTheAlertsAndTheManualExists(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1, Witness: true})
	e.createStudy(e.Researcher, "study")
	require.NoError(t, e.WaitUntilReady(e.Context, "witness-0"))
	exported := e.readMetrics("ledger-0") + e.readMetrics("aggregator-0") + e.readMetrics("witness-0")
	for _, path := range []string{"deploy/prometheus/alerts.yml", "docs/reference/recovery.md", "docs/reference/traffic.md", "deploy/prometheus/witness-alerts.yml", "docs/reference/witness.md"} {
		text, err := os.ReadFile("../../../" + path)
		require.NoError(t, err)
		names := regexp.MustCompile(`\b(fedfence|process)_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names, path)
		for _, name := range names {
			require.Regexp(t, `(?m)^(# TYPE )?`+name+`[ {]`, exported, path)
		}
	}
}

func TestNodesLogOneJSONObjectPerLine(t *testing.T) {
	testprogram.RunInParallel(t)
	arguments := []string{"--log-format", "json", "--log-level", "debug"}
	e := startExchange(t, localcluster.Options{AggregatorCount: 1, LedgerArguments: arguments, AggregatorArguments: arguments})
	e.createStudy(e.Researcher, "study")
	patients := e.enrollPatients(1)
	stopLoad := e.startLoad(new(eventLog), patients, nil)
	e.waitForNewVersion()
	stopLoad()
	require.NoError(t, e.StopNodes())
	for _, name := range e.ListNodes("") {
		data, err := os.ReadFile(e.GetLogPath(name))
		require.NoError(t, err)
		require.NotEmpty(t, data)
		require.NotContains(t, string(data), patients[0].id.String())
		for line := range strings.Lines(string(data)) {
			var record struct{ Node, Msg string }
			require.NoError(t, json.Unmarshal([]byte(line), &record), line)
			require.Equal(t, name, record.Node, line)
		}
	}
}

func (e *exchange) waitForMetric(name, linePattern string) {
	pattern := regexp.MustCompile("(?m)^" + linePattern + "$")
	e.WaitUntil(name+" exports "+linePattern, func() bool { return pattern.MatchString(e.readMetrics(name)) })
}

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	testprogram.RunInParallel(t)
	command := exec.CommandContext(t.Context(), testprogram.RequireProgram(t, "promtool"), "test", "rules", "testdata/alerts_test.yml")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestMetricsFollowAbortsAndBackups(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.createStudy(e.Researcher, "study")
	patients := e.enrollPatients(1)
	e.changeConsent(new(eventLog), patients[0], false)
	e.waitForMetric("ledger-0", `fedfence_ledger_consecutive_aborted_rounds\{study="study"\} ([3-9]|10)`)
	e.startLoad(new(eventLog), patients, nil)
	e.waitForMetric("ledger-0", `fedfence_ledger_consecutive_aborted_rounds\{study="study"\} 0`)

	e.waitForMetric("ledger-0", "fedfence_ledger_backup_timestamp_seconds 0")
	e.createBackup(t.TempDir())
	e.waitForMetric("ledger-0", `fedfence_ledger_backup_timestamp_seconds \S+e\+09`)
}

func TestLeaderCountsADeadGateway(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1, GatewayCount: 1})
	e.waitForMetric("ledger-0", "fedfence_ledger_disconnected_gateways 0")
	require.NoError(t, e.KillNode("gateway-0"))
	e.waitForMetric("ledger-0", "fedfence_ledger_disconnected_gateways 1")
}
