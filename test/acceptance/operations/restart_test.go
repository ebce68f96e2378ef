package operations

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

var deviceCount = flag.Int("device-count", 40, "devices that train during the rolling restart")

func TestRollingRestartUnderLoadPassesTheChecker(t *testing.T) {
	e := startExchange(t, localcluster.Options{AggregatorCount: 3})
	e.createStudy(e.Researcher, "study")
	start, log := history.ReadClock(), new(eventLog)
	stopLoad := e.startLoad(log, e.enrollPatients(*deviceCount), e.enrollPatients(10))
	e.waitForNewVersion()
	for index, ledger := range e.ListNodes(pki.RoleLedger) {
		aggregator := e.ListNodes(pki.RoleAggregator)[index]
		e.restartNode(log, aggregator, &history.Fault{Aggregators: []string{aggregator}})
		e.restartNode(log, ledger, &history.Fault{Ledgers: []string{ledger}})
	}
	e.waitForNewVersion()
	stopLoad()

	result := e.checkHistory(start, log.events)
	require.Empty(t, result.Violations)
	var ledgerLogs []byte
	for _, name := range e.ListNodes(pki.RoleLedger) {
		data, err := os.ReadFile(e.GetLogPath(name))
		require.NoError(t, err)
		ledgerLogs = append(ledgerLogs, data...)
	}
	require.Contains(t, string(ledgerLogs), `"transferring leadership"`)

	var writeCount, eligibleCount, includedCount int
	var slowestWrite time.Duration
	for _, event := range log.events {
		if write, ok := event.(*history.ConsentWrite); ok {
			writeCount, slowestWrite = writeCount+1, max(slowestWrite, write.GetLastAttempt().Received.Sub(write.Scheduled))
		}
	}
	for _, round := range result.Rounds[studyID] {
		eligibleCount, includedCount = eligibleCount+round.EligibleCount, includedCount+round.IncludedEligibleCount
	}
	t.Logf("%d versions include %d of %d eligible updates; the slowest of %d consent writes took %v",
		result.CountPublishedVersions(), includedCount, eligibleCount, writeCount, slowestWrite)
}

// restartNode does what systemctl restart does, and waits for /readyz.
func (e *exchange) restartNode(log *eventLog, name string, fault *history.Fault) {
	fault.Action, fault.Start = history.ActionCrash, history.ReadClock()
	require.NoError(e.T, e.TerminateNode(name))
	fault.Applied, fault.End = history.ReadClock(), history.ReadClock()
	require.NoError(e.T, e.RestartNode(name))
	require.NoError(e.T, e.WaitUntilReady(e.Context))
	log.addEvent(fault)
}
