package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var errNoProxies = errors.New("network faults require Options.Proxies")

// direction is the path of the bytes that one node sends to another, whichever of them dialed.
type direction struct{ sender, receiver string }

// network holds the site links and the faults that all proxies of a cluster apply.
type network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	delayNs    atomic.Int64
	// nodeDelays maps a node's name to the further time.Duration of its links.
	nodeDelays sync.Map
	// reserveAddress returns the address at which a new proxy listens.
	reserveAddress func() (string, error)

	// siteNames maps a node's name to its site. The keys of siteLinks hold site names.
	siteNames map[string]string
	siteLinks map[direction]*siteLink
	// localLink has no delay and no rate limit. It connects the nodes that have no entry in siteLinks.
	localLink siteLink

	mutex sync.Mutex
	// blocks has an entry for each blocked direction.
	blocks map[direction]*block
}

type block struct {
	faultCount int
	healed     chan struct{}
}

func newNetwork() *network {
	ctx, cancel := context.WithCancel(context.Background())
	getEphemeralAddress := func() (string, error) { return "127.0.0.1:0", nil }
	return &network{ctx: ctx, cancel: cancel, reserveAddress: getEphemeralAddress, blocks: map[direction]*block{}}
}

// closeProxies ends all proxies and their connections.
func (n *network) closeProxies() {
	n.cancel()
	n.goroutines.Wait()
}

// blockDirections blocks all directions at once. Each stays blocked until every
// fault that names it has been healed. heal is idempotent.
func (n *network) blockDirections(directions []direction) (heal func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, path := range directions {
		if n.blocks[path] == nil {
			n.blocks[path] = &block{healed: make(chan struct{})}
		}
		n.blocks[path].faultCount++
	}
	return sync.OnceFunc(func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, path := range directions {
			entry := n.blocks[path]
			if entry.faultCount--; entry.faultCount == 0 {
				close(entry.healed)
				delete(n.blocks, path)
			}
		}
	})
}

// waitUntilOpen reports whether path is open, or opens before ctx ends.
func (n *network) waitUntilOpen(ctx context.Context, path direction) bool {
	for {
		n.mutex.Lock()
		entry := n.blocks[path]
		n.mutex.Unlock()
		if entry == nil {
			return true
		}
		select {
		case <-entry.healed:
		case <-ctx.Done():
			return false
		}
	}
}

// routeThroughProxies starts a proxy for each ordered pair of nodes.
func (c *Cluster) routeThroughProxies() error {
	c.network = newNetwork()
	c.network.connectSites(c.siteNames, c.options.Topology.SiteLinks)
	if c.options.Ports != &c.ports {
		c.network.reserveAddress = c.options.Ports.ReserveAddress
	}
	for _, dialer := range c.nodes {
		for _, listener := range c.nodes {
			if dialer == listener {
				continue
			}
			via, err := c.network.startProxy(direction{dialer.name, listener.name}, listener.peerAddress)
			if err != nil {
				return err
			}
			dialer.routeArguments = append(dialer.routeArguments, "--route", listener.peerAddress+"="+via)
		}
	}
	return nil
}

// BlockTraffic stops the bytes that any node in senders sends to any node in receivers.
// As in a real partition, connections stall without an error, and those that are
// still open deliver their backlog after heal. Clients still reach every node.
func (c *Cluster) BlockTraffic(senders, receivers []string) (heal func(), err error) {
	return c.blockDirections(listDirections(senders, receivers))
}

// IsolateNodes blocks both directions between the named nodes and all others.
func (c *Cluster) IsolateNodes(names ...string) (heal func(), err error) {
	others := slices.DeleteFunc(c.ListNodes(""), func(name string) bool { return slices.Contains(names, name) })
	return c.blockDirections(append(listDirections(names, others), listDirections(others, names)...))
}

func listDirections(senders, receivers []string) []direction {
	var directions []direction
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				directions = append(directions, direction{sender, receiver})
			}
		}
	}
	return directions
}

func (c *Cluster) blockDirections(directions []direction) (heal func(), err error) {
	if c.network == nil {
		return nil, errNoProxies
	}
	if len(directions) == 0 {
		return nil, errors.New("network fault separates no pair of nodes")
	}
	for _, path := range directions {
		for _, name := range []string{path.sender, path.receiver} {
			if _, err := c.findNode(name); err != nil {
				return nil, err
			}
		}
	}
	return c.network.blockDirections(directions), nil
}

// SetDelay sets the one-way delay of every node-to-node link.
func (c *Cluster) SetDelay(delay time.Duration) error {
	if c.network == nil {
		return errNoProxies
	}
	if delay < 0 {
		return fmt.Errorf("delay is %s, expected at least 0", delay)
	}
	c.network.delayNs.Store(int64(delay))
	return nil
}

// DelayNode adds a one-way delay to every link of one node.
func (c *Cluster) DelayNode(name string, delay time.Duration) (heal func(), err error) {
	if c.network == nil {
		return nil, errNoProxies
	}
	if _, err := c.findNode(name); err != nil {
		return nil, err
	}
	c.network.nodeDelays.Store(name, delay)
	return func() { c.network.nodeDelays.Delete(name) }, nil
}

func (n *network) getDelay(path direction) time.Duration {
	delay := time.Duration(n.delayNs.Load())
	for _, name := range [...]string{path.sender, path.receiver} {
		if nodeDelay, ok := n.nodeDelays.Load(name); ok {
			delay += nodeDelay.(time.Duration)
		}
	}
	return delay
}
