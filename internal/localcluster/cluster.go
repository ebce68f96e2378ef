// Package localcluster runs the nodes of a cluster as local child processes, measures
// them and injects faults. It uses only the command line and the network interfaces
// of the fedfence binary, so the nodes behave as they do in production.
//
// Nodes are addressed by name. All methods are safe for concurrent use.
package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Options configures StartNodes.
type Options struct {
	// Executable is the fedfence binary. Empty means the running program.
	Executable string
	// Directory is the cluster directory. If it has no cluster file, StartNodes
	// initializes it with LedgerCount and AggregatorCount nodes on free loopback ports.
	Directory                    string
	LedgerCount, AggregatorCount int
	// GatewayCount is the minimum number of gateways. StartNodes adds the missing ones to Directory.
	GatewayCount int
	// Witness adds a witness to Directory, unless it has one. The replicas of such a witness always run, with the role pki.RoleWitness.
	Witness bool
	// ConfigureDirectory, if set, may change Directory once it has all nodes, before they start.
	ConfigureDirectory func(directory string) error
	// GOMAXPROCS limits each node. Zero keeps the Go runtime's default.
	GOMAXPROCS int
	// Proxies routes node-to-node connections through this process, which IsolateNodes,
	// BlockTraffic and SetDelay require. It adds two socket hops to every message.
	Proxies bool
	// Topology assigns the nodes to sites, and must have the same node counts as the cluster. Its links imply Proxies.
	Topology workload.Topology
	// RestartOnExit restarts a node that exits unexpectedly after StartNodes has
	// returned, instead of reporting the exit through GetError.
	RestartOnExit bool
	// AllowsNonMembers counts a replica as ready if it was removed, has not been added yet, or is still a learner.
	AllowsNonMembers bool
	// OnRestart, if set, receives the description of each exit that RestartOnExit handles.
	OnRestart func(name string, exit error)
	// LedgerArguments, AggregatorArguments and WitnessArguments are appended to the nodes' command lines.
	LedgerArguments, AggregatorArguments, WitnessArguments []string
	// NodeArguments holds further arguments by node name.
	NodeArguments map[string][]string
	// Environment holds KEY=VALUE entries to add to the nodes' environment.
	Environment []string
	// Ports, if set, holds the reservations of the nodes and the proxies, which then outlast StopNodes.
	Ports *freeport.Pool
}

// Cluster is a set of supervised node processes.
type Cluster struct {
	Directory   string
	Description *protocol.Cluster

	options Options
	ports   freeport.Pool // The default of Options.Ports.
	nodes   []*supervisor
	network *network // Nil without proxies.
	// siteNames maps the name of each node to its site.
	siteNames map[string]string

	isStarted atomic.Bool
	stopOnce  sync.Once
	stopped   chan struct{}

	mutex    sync.Mutex
	failures []error
	failed   chan struct{}
}

// StartNodes starts every node of the cluster and returns once all are ready. ctx
// bounds only the start: the nodes run until StopNodes, or until this process ends.
func StartNodes(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{Directory: options.Directory, options: options, stopped: make(chan struct{}), failed: make(chan struct{})}
	c.options.Ports = cmp.Or(options.Ports, &c.ports)
	if err := c.startNodes(ctx); err != nil {
		_ = c.StopNodes() // err already names the first failure.
		return nil, err
	}
	c.isStarted.Store(true)
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context) (err error) {
	if c.Directory == "" {
		return errors.New("start cluster: Options.Directory is empty")
	}
	if c.options.Executable == "" {
		if c.options.Executable, err = os.Executable(); err != nil {
			return fmt.Errorf("locate the fedfence binary: %w", err)
		}
	}
	if err := c.loadNodes(ctx); err != nil {
		return err
	}
	if c.options.ConfigureDirectory != nil {
		if err := c.options.ConfigureDirectory(c.Directory); err != nil {
			return err
		}
	}
	if err := c.configureSites(); err != nil {
		return err
	}
	if c.options.Proxies || len(c.options.Topology.SiteLinks) > 0 {
		if err := c.routeThroughProxies(); err != nil {
			return err
		}
	}
	if err := durable.MkdirAll(filepath.Dir(c.GetLogPath("")), 0o700); err != nil {
		return err
	}
	for _, node := range c.nodes {
		if err := c.RestartNode(node.name); err != nil {
			return err
		}
	}
	// The exchange must start although its witness is halted.
	return c.WaitUntilReady(ctx, slices.Concat(c.ListNodes(pki.RoleLedger), c.ListGateways(), c.ListNodes(pki.RoleAggregator))...)
}

// loadNodes reads the cluster directory, initializing it if needed, and reserves every node's ports.
func (c *Cluster) loadNodes(ctx context.Context) error {
	_, err := os.Stat(provision.GetClusterPath(c.Directory))
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err := c.initializeDirectory(ctx); err != nil {
			return err
		}
	}
	if c.Description, err = protocol.LoadCluster(provision.GetClusterPath(c.Directory)); err != nil {
		return err
	}
	for _, server := range slices.Concat(c.Description.Ledgers, c.Description.Gateways, c.Description.Aggregators) {
		node, err := newSupervisor(c, server.Name)
		if err != nil {
			return err
		}
		c.nodes = append(c.nodes, node)
		if isNew {
			continue
		}
		for _, address := range slices.Compact([]string{node.address, node.peerAddress}) {
			if err := c.options.Ports.Range.CheckAddress(address); err != nil {
				return fmt.Errorf("%s: stored %w", node.name, err)
			}
			if err := c.options.Ports.ReserveFixedAddress(address); err != nil {
				return fmt.Errorf("address %s of %s is unavailable; the cluster may be running already, or belong on other machines: %w", address, node.name, err)
			}
		}
	}
	for len(c.Description.Gateways) < c.options.GatewayCount {
		if err := c.addGateway(); err != nil {
			return err
		}
	}
	if err := c.loadWitness(ctx); err != nil {
		return err
	}
	for _, node := range c.nodes {
		if node.metricsAddress, err = c.options.Ports.ReserveAddress(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addGateway() error {
	address, err := c.options.Ports.ReserveAddress()
	if err != nil {
		return err
	}
	name, err := provision.AddNode(c.Directory, provision.Node{Role: pki.RoleLedger, IsGateway: true, Address: address})
	if err != nil {
		return err
	}
	node, err := newSupervisor(c, name)
	if err != nil {
		return err
	}
	c.nodes = append(c.nodes, node)
	c.Description, err = protocol.LoadCluster(provision.GetClusterPath(c.Directory))
	return err
}

func (c *Cluster) initializeDirectory(ctx context.Context) error {
	nodes, err := provision.PlanNodes(c.options.LedgerCount, c.options.AggregatorCount, c.options.Ports.ReserveAddress)
	if err != nil {
		return err
	}
	arguments := []string{"init", "--cluster", c.Directory}
	for _, node := range nodes {
		if node.Role == pki.RoleLedger {
			arguments = append(arguments, "--ledger-address", node.Address)
		} else {
			arguments = append(arguments, "--aggregator-address", node.Address+","+node.PeerAddress)
		}
	}
	// init is short and must not be interrupted: a partial directory cannot be initialized again.
	command := exec.CommandContext(context.WithoutCancel(ctx), c.options.Executable, arguments...)
	command.Env = append(os.Environ(), c.options.Environment...)
	var output bytes.Buffer
	command.Stderr = &output
	if err = StartChild(command); err == nil {
		err = command.Wait()
	}
	if err != nil {
		return fmt.Errorf("initialize cluster: %w: %s", err, bytes.TrimSpace(output.Bytes()))
	}
	return nil
}

// StopNodes terminates all nodes, voters last, and returns GetError. It is idempotent.
func (c *Cluster) StopNodes() error {
	c.stopOnce.Do(func() {
		close(c.stopped)
		for _, names := range [][]string{slices.Concat(c.ListNodes(pki.RoleAggregator), c.ListGateways(), c.ListNodes(pki.RoleWitness)), c.ListNodes(pki.RoleLedger)} {
			var group sync.WaitGroup
			for _, name := range names {
				group.Go(func() { _ = c.TerminateNode(name) }) // The node is down in any case.
			}
			group.Wait()
		}
		if c.network != nil {
			c.network.closeProxies()
		}
		c.ports.ReleaseAddresses()
	})
	return c.GetError()
}

// GetError describes each node that exited without being told to, or that returned a
// failure status when it was. Each error ends with the tail of the node's log.
func (c *Cluster) GetError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return errors.Join(c.failures...)
}

// WatchFailure returns a channel that is closed once GetError is not nil.
func (c *Cluster) WatchFailure() <-chan struct{} { return c.failed }

// CancelOnFailure returns a context that also ends once GetError is not nil.
func (c *Cluster) CancelOnFailure(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		select {
		case <-c.failed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

func (c *Cluster) recordFailure(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.failures) == 0 {
		close(c.failed)
	}
	c.failures = append(c.failures, err)
}

// ListNodes returns the names of the nodes of a role, without gateways, or of all nodes if role is empty.
func (c *Cluster) ListNodes(role pki.Role) []string {
	var names []string
	for _, node := range c.nodes {
		if role == "" || node.role == role && !protocol.IsGateway(node.name) {
			names = append(names, node.name)
		}
	}
	return names
}

// ListServers returns the name and the address of each node.
func (c *Cluster) ListServers() []protocol.Server {
	servers := make([]protocol.Server, len(c.nodes))
	for index, node := range c.nodes {
		servers[index] = protocol.Server{Name: node.name, Address: node.address}
	}
	return servers
}

// ListGateways returns the names of the gateways.
func (c *Cluster) ListGateways() []string {
	return slices.DeleteFunc(c.ListNodes(""), func(name string) bool { return !protocol.IsGateway(name) })
}

func (c *Cluster) findNode(name string) (*supervisor, error) {
	for _, node := range c.nodes {
		if node.name == name {
			return node, nil
		}
	}
	return nil, fmt.Errorf("node %q is unknown, expected one of %v", name, c.ListNodes(""))
}

// LoadCredential returns the credential of a client role.
func (c *Cluster) LoadCredential(role pki.Role) (tls.Certificate, error) {
	credential, _, err := pki.LoadCredential(provision.GetCredentialPath(c.Directory, role))
	return credential, err
}

// GetMetricsAddress returns the host:port of a node's metrics server, or "" for an unknown name.
func (c *Cluster) GetMetricsAddress(name string) string {
	node, err := c.findNode(name)
	if err != nil {
		return ""
	}
	return node.metricsAddress
}

// ListNoiseSeedFiles returns the files in which the aggregators of a benchmark cluster have stored noise seeds.
func (c *Cluster) ListNoiseSeedFiles() (paths []string) {
	for _, name := range c.ListNodes(pki.RoleAggregator) {
		path := filepath.Join(provision.GetNodePath(c.Directory, name), node.NoiseSeedFileName)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, path)
		}
	}
	return paths
}
