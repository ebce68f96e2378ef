package browser

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

const (
	heartTitle = "Detecting rare arrhythmias from single heartbeats"
	markup     = `<img src=x onerror="document.title='run'"><script>document.title='run'</script>&amp;`
)

// exchange is a cluster that a test uses through the command line.
type exchange struct {
	*clustertest.Exchange
	portalAddress string
	proxy         *proxy
	// portalURL is where browsers reach the portal.
	portalURL string
	// roundDuration is that of createBeatStudy. By default a round outlasts the test: a restore charges every round that
	// may have been lost, so with short rounds the test's speed would decide whether any budget is left.
	roundDuration time.Duration
}

func startExchange(t *testing.T, ledgerCount int) *exchange {
	requireEngine(t)
	return newExchange(t, clustertest.StartCluster(t, localcluster.Options{LedgerCount: ledgerCount}))
}

func newExchange(t *testing.T, running *localcluster.Cluster) *exchange {
	address := reserveAddress(t)
	front := startProxy(t, address)
	return &exchange{Exchange: clustertest.NewExchange(t, running), portalAddress: address, proxy: front, portalURL: front.URL, roundDuration: time.Hour}
}

func reserveAddress(t *testing.T) string {
	var ports freeport.Pool
	t.Cleanup(ports.ReleaseAddresses)
	address, err := ports.ReserveAddress()
	require.NoError(t, err)
	return address
}

func waitForListener(t *testing.T, address string) {
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}, waitTimeout, pollInterval)
}

func (e *exchange) runCommand(arguments ...string) string {
	e.T.Helper()
	return clustertest.RequireOutput(e.T, e.Directory, arguments...)
}

// callLedger runs a command that calls the ledger, and returns its JSON output.
func callLedger[T any](e *exchange, arguments ...string) T {
	e.T.Helper()
	return clustertest.RequireJSON[T](e.T, e.Directory, append(arguments, "--timeout", waitTimeout.String())...)
}

// process is a command that runs until stopProcess or the end of the test.
type process struct {
	t           *testing.T
	outputPath  string
	stopProcess func()
}

func (e *exchange) startProcess(arguments ...string) *process {
	output, err := os.Create(filepath.Join(e.T.TempDir(), "output"))
	require.NoError(e.T, err)
	defer output.Close()
	command := clustertest.NewCommand(e.T, e.Directory, arguments...)
	command.Stdout, command.Stderr = output, output
	require.NoError(e.T, localcluster.StartChild(command))
	p := &process{t: e.T, outputPath: output.Name(), stopProcess: sync.OnceFunc(func() {
		_ = command.Process.Kill() // It may have exited.
		_ = command.Wait()
	})}
	e.T.Cleanup(func() {
		if p.stopProcess(); e.T.Failed() {
			e.T.Logf("output of %v ends with:\n%s", arguments, localcluster.ReadLogTail(p.outputPath, 20))
		}
	})
	return p
}

// waitForOutput returns the rest of the first line that contains text.
func (p *process) waitForOutput(text string) (rest string) {
	p.t.Helper()
	require.Eventually(p.t, func() bool {
		output, _ := os.ReadFile(p.outputPath)
		_, after, _ := strings.Cut(string(output), text)
		var isComplete bool
		rest, _, isComplete = strings.Cut(after, "\n")
		return isComplete
	}, waitTimeout, pollInterval, "no output contains %q", text)
	return rest
}

func (e *exchange) startPortal() *process {
	portal := e.startProcess("portal", "--listen", e.portalAddress)
	waitForListener(e.T, e.portalAddress)
	return portal
}

// createStudy creates a study from YAML that lacks the keys which no test varies, and returns the study file.
func (e *exchange) createStudy(name, title, rest string) string {
	path := filepath.Join(e.T.TempDir(), "study.yaml")
	require.NoError(e.T, os.WriteFile(path, fmt.Appendf(nil, "name: %s\ntitle: %q\ncohort_size: 1000\nmin_contributors: 1\nclip_norm: 1\n%s", name, title, rest), 0o600))
	callLedger[any](e, "study", "create", path)
	return path
}

func (e *exchange) createBeatStudy(name, title, description, currency string, compensation int) string {
	return e.createStudy(name, title, fmt.Sprintf(`terms: {purpose: arrhythmia_research, compensation: %d, currency: %s, description: %q}
schedule: {round_duration: %s}
model: {architecture: logistic, preset: ecg_beats}`, compensation, currency, description, e.roundDuration))
}
