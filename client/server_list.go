package client

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxDiscoveryDelay spreads the ledger calls of devices that reach no aggregator.
const maxDiscoveryDelay = 6 * time.Hour

const sourcePrefix = "source "

// serverGroup holds the servers of one API. It is never modified.
type serverGroup struct {
	// listed has no gateway.
	listed, gateways []*server
	// fallbacks are the servers of the cluster file that the learned list lacks.
	fallbacks []*server
}

func (g serverGroup) listAll() []*server { return slices.Concat(g.listed, g.gateways, g.fallbacks) }

// findServer returns the server that is offset positions after the named one among those of its kind, or nil.
func (g serverGroup) findServer(name string, offset int) *server {
	for _, servers := range [][]*server{g.listed, g.gateways, g.fallbacks} {
		if index := slices.IndexFunc(servers, func(s *server) bool { return s.Name == name }); index >= 0 {
			return servers[(index+offset)%len(servers)]
		}
	}
	return nil
}

// replaceServers returns the group of listed. Servers that remain keep their connections and queues.
func (g serverGroup) replaceServers(listed, fallbacks []protocol.Server, newServer func(protocol.Server) *server) (next serverGroup) {
	previous := g.listAll()
	takeServer := func(entry protocol.Server) *server {
		index := slices.IndexFunc(previous, func(s *server) bool { return s.Server == entry })
		if index < 0 {
			return newServer(entry)
		}
		kept := previous[index]
		previous = slices.Delete(previous, index, index+1)
		return kept
	}
	for _, entry := range listed {
		if protocol.IsGateway(entry.Name) {
			next.gateways = append(next.gateways, takeServer(entry))
		} else {
			next.listed = append(next.listed, takeServer(entry))
		}
	}
	for _, entry := range fallbacks {
		if !slices.Contains(listed, entry) {
			next.fallbacks = append(next.fallbacks, takeServer(entry))
		}
	}
	for _, removed := range previous {
		removed.pool.closeIdleConnections()
	}
	return next
}

// serverSet is one version of a Client's servers.
type serverSet struct {
	list                 protocol.ServerList
	tag                  string
	ledgers, aggregators serverGroup
	revoked              revokedNodes
}

func (s *serverSet) closeIdleConnections() {
	for _, target := range slices.Concat(s.ledgers.listAll(), s.aggregators.listAll()) {
		target.pool.closeIdleConnections()
	}
}

// serverDirectory follows the server list that responses carry.
type serverDirectory struct {
	cluster                  *protocol.Cluster
	cachePath                string
	newLedger, newAggregator func(protocol.Server) *server

	current   atomic.Pointer[serverSet]
	isLearned atomic.Bool
	// isOutageNew is set by each response of an aggregator, and cleared by isDiscoveryDue.
	isOutageNew atomic.Bool
	// mutex serializes changes of current, and guards the next two fields.
	mutex         sync.Mutex
	discoveryTime time.Time
	// supersededList was stored with another cluster file. It adds fallbacks until the Client learns a list.
	supersededList string
}

// loadServers starts from the cached list. Without a valid one, it starts from the cluster file.
func (d *serverDirectory) loadServers() {
	d.current.Store(new(serverSet))
	cached, _ := os.ReadFile(d.cachePath)
	list := d.cluster.ListServers()
	d.adoptList(list, protocol.ComputeServerListTag(list.EncodeHeader()), revokedNodes{names: d.cluster.RevokedNodes})
	if d.restoreServers(string(cached)); d.isLearned.Load() && !strings.HasPrefix(string(cached), sourcePrefix) {
		d.writeCache()
	}
}

// formatSource returns the first entry of a stored list, which identifies the cluster file. Earlier releases wrote none.
func (d *serverDirectory) formatSource() string {
	return fmt.Sprintf("%s%s %s,", sourcePrefix, d.cluster.ID, protocol.ComputeServerListTag(d.cluster.ListServers().EncodeHeader()))
}

// restoreServers adopts a result of encodeServers, if it is valid and the Client has only the cluster file's list.
// A call may end before it has tried every server, so those of a new cluster file come first.
func (d *serverDirectory) restoreServers(encoded string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	list, err := protocol.ParseServerList(encoded)
	if err != nil {
		return
	}
	current := d.current.Load()
	revoked := current.revoked.addRevocations(d.cluster, list.Revocations)
	switch {
	case d.isLearned.Load():
	case strings.HasPrefix(encoded, sourcePrefix) && !strings.HasPrefix(encoded, d.formatSource()):
		d.supersededList = encoded
	default:
		d.isLearned.Store(true)
		d.adoptList(list, protocol.ComputeServerListTag(list.EncodeHeader()), revoked)
		return
	}
	d.adoptList(current.list, current.tag, revoked)
}

// encodeServers returns "" for the cluster file's list.
func (d *serverDirectory) encodeServers() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isLearned.Load() {
		return d.supersededList
	}
	return d.encodeLearnedList()
}

func (d *serverDirectory) encodeLearnedList() string {
	return d.formatSource() + strings.Join(d.current.Load().list.EncodeEntries(), ",")
}

func (d *serverDirectory) writeCache() {
	if err := durable.WriteFile(d.cachePath, []byte(d.encodeLearnedList()), 0o600); err != nil {
		slog.Warn("the server list was not cached", "error", err)
	}
}

func (d *serverDirectory) adoptList(list protocol.ServerList, tag string, revoked revokedNodes) {
	previous := d.current.Load()
	if len(revoked.names) > len(previous.revoked.names) {
		// Any open connection may lead to the revoked node, and none is reused for a new server.
		previous.closeIdleConnections()
		previous = new(serverSet)
	}
	list, clusterFile := list.OmitServers(revoked.names...), d.cluster.ListServers().OmitServers(revoked.names...)
	list.Revocations = revoked.learned
	// A call needs a server to try, and another node may have taken over the address of a revoked one.
	voters := slices.DeleteFunc(clusterFile.Ledgers, func(s protocol.Server) bool { return protocol.IsGateway(s.Name) })
	if len(voters) == 0 {
		voters = d.cluster.Ledgers
	}
	if len(clusterFile.Aggregators) == 0 {
		clusterFile.Aggregators = d.cluster.Aggregators
	}
	superseded, _ := protocol.ParseServerList(d.supersededList)
	superseded = superseded.OmitServers(revoked.names...)
	d.current.Store(&serverSet{
		list: list, tag: tag, revoked: revoked,
		ledgers:     previous.ledgers.replaceServers(list.Ledgers, slices.Concat(voters, superseded.Ledgers), d.newLedger),
		aggregators: previous.aggregators.replaceServers(list.Aggregators, slices.Concat(clusterFile.Aggregators, superseded.Aggregators), d.newAggregator),
	})
}

// learnServers takes the header of a response from sender, which TLS has authenticated.
func (d *serverDirectory) learnServers(sender *server, encoded string) {
	if encoded == "" {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	tag, current := protocol.ComputeServerListTag(encoded), d.current.Load()
	if tag == current.tag {
		return
	}
	list, err := protocol.ParseServerList(encoded)
	revoked := current.revoked.addRevocations(d.cluster, list.Revocations)
	// A client that reached the sender at an unlisted address uses a proxy, and may not reach the listed ones.
	isSender := func(s protocol.Server) bool { return s.Address == sender.Address }
	if err != nil || !slices.ContainsFunc(slices.Concat(list.Ledgers, list.Aggregators), isSender) {
		if len(revoked.names) == len(current.revoked.names) {
			return
		}
		list, tag = current.list, current.tag
	}
	d.supersededList = ""
	d.adoptList(list, tag, revoked)
	if d.isLearned.Store(true); d.cachePath != "" {
		d.writeCache()
	}
}

// isDiscoveryDue is true at once for a Client that has never reached an aggregator, and otherwise after a random delay.
func (d *serverDirectory) isDiscoveryDue() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isOutageNew := d.isOutageNew.Swap(false)
	isDue := !isOutageNew && time.Now().After(d.discoveryTime)
	if isOutageNew || isDue {
		d.discoveryTime = time.Now().Add(rand.N(maxDiscoveryDelay))
	}
	return isDue
}

// discoverAggregators gets the server list from the ledger after no aggregator has served a check-in.
func (c *Client) discoverAggregators(ctx context.Context) {
	const attemptCount = 3
	if ctx.Err() != nil || !c.directory.isDiscoveryDue() {
		return
	}
	// Only the response's header matters.
	_, _ = callLedger(ctx, c, call{link: new(link), maxAttempts: attemptCount}, nil, (*controlServices).GetClusterInfo, new(fedfencev1.GetClusterInfoRequest))
}

// ListServers returns the last list that a server sent, or else the cluster file's. The caller must not modify it.
func (c *Client) ListServers() protocol.ServerList { return c.directory.current.Load().list }
