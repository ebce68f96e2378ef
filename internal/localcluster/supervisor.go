package localcluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

const (
	// InterruptedExitCode is the status of a fedfence command that a signal cancelled.
	InterruptedExitCode = 130

	// A node that keeps exiting is restarted with exponential backoff. The delay
	// resets once a process has run for maxRestartDelay.
	minRestartDelay = 250 * time.Millisecond
	maxRestartDelay = 10 * time.Second

	errorLogLineCount = 20
)

// supervisor runs the successive processes of one node.
type supervisor struct {
	cluster *Cluster
	name    string
	role    pki.Role
	// directory is the node directory, or that of a witness replica.
	directory string
	// peerAddress is what other nodes dial. On a ledger it equals address.
	address, peerAddress string
	metricsAddress       string
	routeArguments       []string

	// operationMutex serializes starts, signals and changes to the data directory.
	operationMutex sync.Mutex
	executable     string
	clockOffset    time.Duration
	restartDelay   time.Duration
	// operationCount lets a pending automatic restart detect that it was superseded.
	operationCount int

	// processMutex guards processes, so that readers do not wait for an operation.
	processMutex sync.Mutex
	processes    []*process
}

func newSupervisor(c *Cluster, name string) (*supervisor, error) {
	directory := provision.GetNodePath(c.Directory, name)
	config, err := node.LoadConfig(directory)
	if err != nil {
		return nil, err
	}
	return &supervisor{cluster: c, name: name, role: config.Role, directory: directory, address: config.Address, peerAddress: cmp.Or(config.PeerAddress, config.Address)}, nil
}

func (s *supervisor) listProcesses() []*process {
	s.processMutex.Lock()
	defer s.processMutex.Unlock()
	return slices.Clone(s.processes)
}

// getLiveProcess returns the running or paused process, or nil if the node is down.
func (s *supervisor) getLiveProcess() *process {
	if processes := s.listProcesses(); len(processes) > 0 && !isClosed(processes[len(processes)-1].exited) {
		return processes[len(processes)-1]
	}
	return nil
}

// isResponsive reports whether the node has a process that is not paused.
func (s *supervisor) isResponsive() bool {
	live := s.getLiveProcess()
	return live != nil && !live.isPaused.Load()
}

func (s *supervisor) newCommand() *exec.Cmd {
	options := &s.cluster.options
	arguments := []string{string(s.role), "--node", s.directory, "--metrics-address", s.metricsAddress}
	if s.clockOffset != 0 {
		arguments = append(arguments, "--clock-offset="+s.clockOffset.String())
	}
	roleArguments := map[pki.Role][]string{pki.RoleLedger: options.LedgerArguments, pki.RoleAggregator: options.AggregatorArguments, pki.RoleWitness: options.WitnessArguments}[s.role]
	command := exec.Command(cmp.Or(s.executable, options.Executable), slices.Concat(arguments, s.routeArguments, roleArguments, options.NodeArguments[s.name])...)
	command.Env = append(os.Environ(), options.Environment...)
	if options.GOMAXPROCS > 0 {
		command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(options.GOMAXPROCS))
	}
	return command
}

// startProcess requires operationMutex, and a node that is down.
func (s *supervisor) startProcess() error {
	if isClosed(s.cluster.stopped) {
		return fmt.Errorf("start %s: the cluster is stopped", s.name)
	}
	logFile, err := durable.OpenFile(s.cluster.GetLogPath(s.name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := s.newCommand()
	command.Stdout, command.Stderr = logFile, logFile
	if err := StartChild(command); err != nil {
		return fmt.Errorf("start %s: %w", s.name, err)
	}
	started := &process{command: command, startTime: time.Now(), exited: make(chan struct{})}
	s.operationCount++
	s.processMutex.Lock()
	s.processes = append(s.processes, started)
	s.processMutex.Unlock()
	go s.watchProcess(started, s.operationCount)
	return nil
}

// stopProcess requires operationMutex. The node stays down until startProcess.
func (s *supervisor) stopProcess(signal syscall.Signal) {
	s.operationCount++
	if live := s.getLiveProcess(); live != nil {
		live.stopWithSignal(signal)
	}
}

// watchProcess records a failure before it closes p.exited, so that StopNodes cannot miss one.
func (s *supervisor) watchProcess(p *process, operationCount int) {
	p.waitForExit()
	state, isExpected := p.command.ProcessState, p.isStopRequested.Load()
	needsRestart := !isExpected && s.cluster.options.RestartOnExit && s.cluster.isStarted.Load()
	switch {
	case needsRestart:
		slog.Warn("node exited, restarting", "node", s.name, "status", state.String(), "log", s.cluster.GetLogPath(s.name))
		if notify := s.cluster.options.OnRestart; notify != nil {
			notify(s.name, s.describeExit("exited unexpectedly", state))
		}
	case !isExpected:
		s.cluster.recordFailure(s.describeExit("exited unexpectedly", state))
	case state.ExitCode() > 0 && state.ExitCode() != InterruptedExitCode:
		s.cluster.recordFailure(s.describeExit("failed during shutdown", state))
	}
	close(p.exited)
	if needsRestart {
		s.restartAfterBackoff(time.Since(p.startTime), operationCount)
	}
}

func (s *supervisor) describeExit(event string, state *os.ProcessState) error {
	return fmt.Errorf("%s %s (%s); %s ends with:\n%s",
		s.name, event, state, s.cluster.GetLogPath(s.name), ReadLogTail(s.cluster.GetLogPath(s.name), errorLogLineCount))
}

func (s *supervisor) restartAfterBackoff(uptime time.Duration, operationCount int) {
	s.operationMutex.Lock()
	defer s.operationMutex.Unlock()
	if uptime >= maxRestartDelay {
		s.restartDelay = 0
	}
	s.restartDelay = min(max(2*s.restartDelay, minRestartDelay), maxRestartDelay)
	time.AfterFunc(s.restartDelay, func() {
		s.operationMutex.Lock()
		defer s.operationMutex.Unlock()
		if s.operationCount != operationCount || isClosed(s.cluster.stopped) {
			return
		}
		if err := s.startProcess(); err != nil {
			s.cluster.recordFailure(err)
		}
	})
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
