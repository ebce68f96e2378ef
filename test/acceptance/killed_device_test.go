package acceptance

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// killPoint is a moment in a process. Each read of the proxy, in either direction, is one transfer.
type killPoint struct {
	transferNumber int64
	// With a delay of 0, the transfer is dropped. Otherwise the process runs that much longer, which reaches its file writes.
	delay time.Duration
	// isReached, if not nil, kills the process at an earlier transfer, which is dropped.
	isReached func(*proxiedProcess) bool
}

// getKillPoint enumerates three points for each transfer.
func getKillPoint(index int) killPoint {
	return killPoint{transferNumber: int64(1 + index/3), delay: []time.Duration{0, time.Millisecond, 5 * time.Millisecond}[index%3]}
}

// proxiedProcess is a command whose connections pass through a killingProxy.
type proxiedProcess struct {
	killPoint
	command                                            *exec.Cmd
	output                                             bytes.Buffer
	transferCount, fullHandshakeCount, resumptionCount atomic.Int64
	// firstTicket is the identity in the first psk_ke ClientHello.
	firstTicket atomic.Pointer[string]
}

// killingProxy forwards the connections of one process at a time to a cluster of one ledger and one aggregator.
type killingProxy struct {
	t *testing.T
	// directory has a cluster file with the proxy's addresses.
	directory string
	mutex     sync.Mutex
	process   *proxiedProcess
}

func startKillingProxy(t *testing.T, description protocol.Cluster) *killingProxy {
	proxy := &killingProxy{t: t, directory: t.TempDir()}
	description.Ledgers, description.Aggregators = slices.Clone(description.Ledgers), slices.Clone(description.Aggregators)
	for isAggregator, server := range map[bool]*protocol.Server{false: &description.Ledgers[0], true: &description.Aggregators[0]} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go proxy.acceptConnections(listener, server.Address, isAggregator)
		server.Address = listener.Addr().String()
	}
	require.NoError(t, jsonfile.WriteValue(filepath.Join(proxy.directory, "cluster.json"), description, 0o600))
	return proxy
}

func (k *killingProxy) acceptConnections(listener net.Listener, serverAddress string, isAggregator bool) {
	for device, err := listener.Accept(); err == nil; device, err = listener.Accept() {
		k.mutex.Lock()
		process := k.process
		k.mutex.Unlock()
		if server, err := net.Dial("tcp", serverAddress); err == nil {
			go process.forwardBytes(device, server, false)
			go process.forwardBytes(server, device, isAggregator)
		}
	}
}

func (p *proxiedProcess) forwardBytes(source, destination net.Conn, isServerHello bool) {
	defer destination.Close()
	// This is the extension pre_shared_key of a ServerHello, which selects the first ticket.
	resumptionExtension := []byte{0, 41, 0, 2, 0, 0}
	for buffer := make([]byte, 64<<10); ; isServerHello = false {
		count, err := source.Read(buffer)
		switch {
		case err != nil:
			return
		case isServerHello && bytes.Contains(buffer[:count], resumptionExtension):
			p.resumptionCount.Add(1)
		case isServerHello:
			p.fullHandshakeCount.Add(1)
		case tlspsk.OffersTicket(buffer[:count]):
			// The ticket's age and one binder end the record.
			end := 5 + int(binary.BigEndian.Uint16(buffer[3:])) - 4 - 35
			p.firstTicket.CompareAndSwap(nil, new(string(buffer[end-tlspsk.IdentitySize:end])))
		}
		isAtPoint := p.transferCount.Add(1) == p.transferNumber
		if isAtPoint && p.delay == 0 || p.isReached != nil && p.isReached(p) {
			_ = p.command.Process.Kill()
			return
		}
		if isAtPoint {
			time.AfterFunc(p.delay, func() { _ = p.command.Process.Kill() })
		}
		_, _ = destination.Write(buffer[:count])
	}
}

// runCommand requires that the process is killed or succeeds.
func (k *killingProxy) runCommand(point killPoint, arguments ...string) *proxiedProcess {
	process := &proxiedProcess{killPoint: point, command: clustertest.NewCommand(k.t, k.directory, arguments...)}
	process.command.Stdout, process.command.Stderr = &process.output, &process.output
	k.mutex.Lock()
	k.process = process
	require.NoError(k.t, process.command.Start())
	k.mutex.Unlock()
	_ = process.command.Wait()
	require.LessOrEqual(k.t, process.command.ProcessState.ExitCode(), 0, "%+v: %s", point, &process.output)
	return process
}

// startProxiedDevice links a device to a private study, and returns the path of its state.
func startProxiedDevice(t *testing.T, contributionLimit int) (e *exchange, p *patient, path string, proxy *killingProxy) {
	e = startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	clustertest.RequireOutput(t, e.Directory, "study", "create", writeTextFile(t, fmt.Sprintf(`
name: beats
title: Beats
terms: {purpose: research, currency: USD, compensation: 5, description: Test., privacy: {epsilon: 4, max_contributions: %d}}
schedule: {round_duration: 1s, version_limit: 0}
cohort_size: 1000
min_contributors: 1
clip_norm: 1
model: {architecture: logistic, preset: ecg_beats}`, contributionLimit)))
	var err error
	e.study, err = e.Public.FindStudy(e.Context, "beats")
	require.NoError(t, err)
	p, path = e.linkDevice()
	return e, p, path, startKillingProxy(t, *e.Description)
}

func TestKilledDeviceNeverSendsATicketTwice(t *testing.T) {
	t.Parallel()
	e, _, path, proxy := startProxiedDevice(t, 100)
	session := []string{"device", "run", path, "--synthetic", "--window", "3s"}
	var sentTicket string
	// The first session stores a ticket, and the second is killed when it has sent that, before the aggregator has it.
	e.WaitUntil("a process begins with the ticket of the previous one", func() bool {
		proxy.runCommand(killPoint{}, session...)
		killed := proxy.runCommand(killPoint{isReached: func(p *proxiedProcess) bool { return p.firstTicket.Load() != nil }}, session...)
		if ticket := killed.firstTicket.Load(); ticket != nil && killed.fullHandshakeCount.Load()+killed.resumptionCount.Load() == 0 {
			sentTicket = *ticket
		}
		return sentTicket != ""
	})
	e.WaitUntil("a later process sends a ticket", func() bool {
		ticket := proxy.runCommand(killPoint{}, session...).firstTicket.Load()
		require.True(t, ticket == nil || *ticket != sentTicket)
		return ticket != nil
	})
}

func TestKilledDeviceKeepsItsBudgetTicketAndRevocation(t *testing.T) {
	t.Parallel()
	const contributionLimit = 3
	e, p, path, proxy := startProxiedDevice(t, contributionLimit)
	terms, err := client.ParseStudyTerms(e.study)
	require.NoError(t, err)
	session := []string{"device", "run", path, "--synthetic", "--window", "20s"}

	var pointIndex, resumptionCount int
	var spending client.Spending
	e.WaitUntil("the device has spent its budget", func() bool {
		point := getKillPoint(pointIndex)
		if spending.Spent == 0 {
			// The first charge ends its session, which could otherwise spend the whole budget before a late point.
			point.isReached = func(*proxiedProcess) (isCharged bool) {
				assert.NoError(t, client.NewSpendingStore(path, p.id)(e.study.GetName(), func(stored *client.Spending) { isCharged = stored.Spent > 0 }))
				return isCharged
			}
		}
		process := proxy.runCommand(point, session...)
		// The device stores its first ticket before it charges the budget.
		require.False(t, spending.Spent > 0 && process.fullHandshakeCount.Load() > 0, "full handshake after kill point %d", pointIndex-1)
		pointIndex, resumptionCount = pointIndex+1, resumptionCount+int(process.resumptionCount.Load())
		require.NoError(t, client.NewSpendingStore(path, p.id)(e.study.GetName(), func(stored *client.Spending) {
			// So far the early points were in the first read of the mandates and the first handshake.
			if spending.Spent == 0 && stored.Spent > 0 {
				pointIndex = 0
			}
			spending = *stored
		}))
		audit, err := p.GetAudit(e.Context)
		require.NoError(t, err)
		require.LessOrEqual(t, audit.GetStudies()[0].GetSpent(), spending.Spent, "the device has not counted a contribution")
		require.LessOrEqual(t, spending.Spent, terms.Privacy.Budget)
		return !terms.Privacy.AllowsContribution(audit.GetStudies()[0].GetSpent())
	})
	require.NotContains(t, proxy.runCommand(killPoint{}, append(session, "--window", "3s")...).output.String(), "accepted")
	t.Logf("%d sessions after the first charge resumed TLS %d times", pointIndex, resumptionCount)
	require.Greater(t, resumptionCount, contributionLimit)

	require.False(t, proxy.runCommand(getKillPoint(0), "device", "revoke", path, "--all").command.ProcessState.Success())
	pointIndex = 0
	e.WaitUntil("a session ends by itself", func() bool {
		pointIndex++
		return proxy.runCommand(getKillPoint(pointIndex), session...).command.ProcessState.Success()
	})
	t.Logf("the revocation took %d sessions", pointIndex)
	audit, err := p.GetAudit(e.Context)
	require.NoError(t, err)
	require.Len(t, audit.GetRevocations(), 1)
	require.Len(t, audit.GetContributions(), contributionLimit)
}
