// Package faults runs a cluster of fedfence processes on loopback, and injects
// process, disk, network and clock faults.
package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

const (
	aggregatorCount = 3
	recoveryTimeout = time.Minute
	logTailBytes    = 500
)

// Cluster is a running cluster whose nodes reach each other through proxies.
type Cluster struct {
	// Directory is the cluster directory.
	Directory string

	trace                *trace.Trace
	program              string
	ledgers, aggregators []*node
	network              *network
	ports                freeport.Pool
	operator             *client.Client
}

type node struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	Address     string `json:"address"`
	PeerAddress string `json:"peer_address"`
	Directory   string `json:"directory"`
	arguments   []string

	mutex sync.Mutex
	// process is nil while the node is meant to be down.
	process *os.Process
	exited  chan struct{}
	// mayExit is set once the node's files were corrupted.
	mayExit bool
}

// StartCluster creates a cluster in directory, which must not exist. The caller must call KillNodesAndCheckLogs.
func StartCluster(ctx context.Context, t *trace.Trace, program, directory string, ledgerCount int) (*Cluster, error) {
	c := &Cluster{Directory: directory, trace: t, program: program, network: newNetwork()}
	if err := c.startNodes(ctx, ledgerCount); err != nil {
		c.KillNodesAndCheckLogs()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context, ledgerCount int) error {
	addresses := make([]string, ledgerCount+2*aggregatorCount)
	for i := range addresses {
		var err error
		if addresses[i], err = c.ports.ReserveAddress(); err != nil {
			return err
		}
	}
	arguments := []string{"init", "--json", "--cluster", c.Directory}
	for _, address := range addresses[:ledgerCount] {
		arguments = append(arguments, "--ledger-address", address)
	}
	for pair := range slices.Chunk(addresses[ledgerCount:], 2) {
		arguments = append(arguments, "--aggregator-address", strings.Join(pair, ","))
	}
	command := exec.CommandContext(ctx, c.program, arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("run %s init: %w", c.program, err)
	}
	var created struct{ Nodes []*node }
	if err := json.Unmarshal(output, &created); err != nil {
		return err
	}
	c.ledgers, c.aggregators = created.Nodes[:ledgerCount:ledgerCount], created.Nodes[ledgerCount:]
	description, err := protocol.LoadCluster(filepath.Join(c.Directory, "cluster.json"))
	if err != nil {
		return err
	}
	credential, err := client.LoadCredential(filepath.Join(c.Directory, "credentials", "operator.pem"))
	if err != nil {
		return err
	}
	if c.operator, err = client.New(description, client.Options{Credential: credential}); err != nil {
		return err
	}
	for _, n := range created.Nodes {
		if n.arguments, err = c.network.addRoutes(n, created.Nodes); err != nil {
			return err
		}
	}
	// With no memory budget, the first aggregator retains its updates on disk.
	c.aggregators[0].arguments = append(c.aggregators[0].arguments, "--memory-budget-mib", "0")
	c.startStoppedNodes(created.Nodes...)
	return c.waitForRecovery(ctx)
}

func (c *Cluster) getNodes() []*node { return slices.Concat(c.ledgers, c.aggregators) }

func (n *node) getLogPath() string { return filepath.Join(n.Directory, "output.log") }

// readLogTail returns the end of the node's log, which a test deletes with its temporary directory.
func (n *node) readLogTail() []byte {
	output, _ := os.ReadFile(n.getLogPath())
	return output[max(0, len(output)-logTailBytes):]
}

func (c *Cluster) startStoppedNodes(nodes ...*node) {
	for _, n := range nodes {
		c.startWithArguments(n)
	}
}

func (c *Cluster) startWithArguments(n *node, arguments ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		c.startNodeLocked(n, arguments)
	}
}

// startNodeLocked restarts the node if it exits by itself, as a service manager does.
func (c *Cluster) startNodeLocked(n *node, arguments []string) {
	command := exec.Command(c.program, slices.Concat([]string{n.Role, "--node", n.Directory}, n.arguments, arguments)...)
	logFile, err := os.OpenFile(n.getLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err == nil {
		defer logFile.Close()
		command.Stdout, command.Stderr = logFile, logFile
		err = command.Start()
	}
	if n.process = command.Process; err != nil {
		c.trace.AddIncident("start %s: %v", n.Name, err)
		return
	}
	exited := make(chan struct{})
	n.exited = exited
	go func() {
		err := command.Wait()
		close(exited)
		time.Sleep(200 * time.Millisecond)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.process == command.Process {
			if !n.mayExit {
				c.trace.AddIncident("%s exited by itself (%v); %s ends with %q", n.Name, err, n.getLogPath(), n.readLogTail())
			}
			c.startNodeLocked(n, arguments)
		}
	}()
}

// stopNodes sends signal to all nodes at once, and waits until they have exited.
func (c *Cluster) stopNodes(signal syscall.Signal, nodes ...*node) {
	var waiters sync.WaitGroup
	for _, n := range nodes {
		waiters.Go(func() {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			if n.process == nil {
				return
			}
			_ = n.process.Signal(signal)
			select {
			case <-n.exited:
			case <-time.After(recoveryTimeout):
				c.trace.AddIncident("%s did not exit within %v of signal %q", n.Name, recoveryTimeout, signal)
				_ = n.process.Kill()
				<-n.exited
			}
			n.process = nil
		})
	}
	waiters.Wait()
}

func sendSignal(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		n.mutex.Lock()
		if n.process != nil {
			_ = n.process.Signal(signal)
		}
		n.mutex.Unlock()
	}
}

// waitForRecovery waits until every replica serves as a voter, and moves the leader to c.ledgers[0].
func (c *Cluster) waitForRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, n := range slices.Clone(c.ledgers) {
		for {
			status, err := c.operator.GetClusterStatus(ctx, client.OnlyAt(n.Name))
			if err != nil {
				return fmt.Errorf("%s did not serve as one of %d voters within %v: %w", n.Name, len(c.ledgers), recoveryTimeout, err)
			}
			voterCount := 0
			for _, member := range status.GetMembers() {
				if member.GetVoter() {
					voterCount++
				}
			}
			leaderIndex := slices.IndexFunc(c.ledgers, func(n *node) bool { return n.Name == status.GetLeader() })
			if voterCount == len(c.ledgers) && len(status.GetMembers()) == voterCount && leaderIndex >= 0 {
				c.ledgers[0], c.ledgers[leaderIndex] = c.ledgers[leaderIndex], c.ledgers[0]
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

// KillNodesAndCheckLogs kills the nodes, and records an incident for each log that holds a patient ID.
func (c *Cluster) KillNodesAndCheckLogs() {
	c.stopNodes(syscall.SIGKILL, c.getNodes()...)
	c.network.close()
	c.ports.ReleaseAddresses()
	for _, n := range c.getNodes() {
		output, err := os.ReadFile(n.getLogPath())
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			c.trace.AddIncident("%v", err)
		}
		if slices.ContainsFunc(c.trace.Patients, func(id protocol.PatientID) bool { return bytes.Contains(output, []byte(id.String())) }) {
			c.trace.AddIncident("%s holds a patient ID", n.getLogPath())
		}
	}
}
