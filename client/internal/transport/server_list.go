package transport

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/ioqueue"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxDiscoveryDelay spreads the ledger calls of devices that reach no aggregator.
const maxDiscoveryDelay = 6 * time.Hour

const sourcePrefix = "source "

// serverGroup holds the servers of one API. It is never modified.
type serverGroup struct {
	// listed has no gateway.
	listed, gateways []*Server
	// fallbacks are the servers of the cluster file that the learned list lacks.
	fallbacks []*Server
}

func (g serverGroup) listAll() []*Server { return slices.Concat(g.listed, g.gateways, g.fallbacks) }

// findServer returns the server that is offset positions after the named one among those of its kind, or nil.
func (g serverGroup) findServer(name string, offset int) *Server {
	for _, servers := range [][]*Server{g.listed, g.gateways, g.fallbacks} {
		if index := slices.IndexFunc(servers, func(s *Server) bool { return s.Name == name }); index >= 0 {
			return servers[(index+offset)%len(servers)]
		}
	}
	return nil
}

// replaceServers returns the group of listed. Servers that remain keep their connections and queues.
func (g serverGroup) replaceServers(listed, fallbacks []protocol.Server, newServer func(protocol.Server) *Server) (next serverGroup) {
	previous := g.listAll()
	takeServer := func(entry protocol.Server) *Server {
		index := slices.IndexFunc(previous, func(s *Server) bool { return s.Server == entry })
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
		// The cluster file may predate the sites.
		if !slices.ContainsFunc(listed, func(s protocol.Server) bool { return s.Name == entry.Name && s.Address == entry.Address }) {
			next.fallbacks = append(next.fallbacks, takeServer(entry))
		}
	}
	for _, removed := range previous {
		removed.Pool.CloseIdleConnections()
	}
	return next
}

// serverSet is one version of a Client's servers.
type serverSet struct {
	anchor               *trustAnchor
	list                 protocol.ServerList
	tag                  string
	ledgers, aggregators serverGroup
	revoked              revokedNodes
}

func (s *serverSet) closeIdleConnections() {
	for _, target := range slices.Concat(s.ledgers.listAll(), s.aggregators.listAll()) {
		target.Pool.CloseIdleConnections()
	}
}

// Directory follows the server list that responses carry.
type Directory struct {
	clusterFile              *protocol.Cluster
	newLedger, newAggregator func(protocol.Server) *Server

	current   atomic.Pointer[serverSet]
	isLearned atomic.Bool
	// isOutageNew is set by each response of an aggregator, and cleared by IsDiscoveryDue.
	isOutageNew atomic.Bool
	// expiryMutex guards expiredLedgers, which are the names in the latest certificates that the wall clock takes for expired.
	expiryMutex    sync.Mutex
	expiredLedgers []string
	// mutex serializes changes of current, and guards the remaining fields.
	mutex         sync.Mutex
	anchor        *trustAnchor
	discoveryTime time.Time
	// supersededList was stored with another cluster file. It adds fallbacks until the Client learns a list.
	supersededList string
	// cachePaths are the files that keep the list. hasResponseList is set once a server has changed it.
	cachePaths      []string
	cacheWrites     ioqueue.Queue
	hasResponseList bool
}

// loadServers starts from the list at cachePath. Without a valid one, it starts from the cluster file.
func (d *Directory) loadServers(cachePath string) {
	d.current.Store(new(serverSet))
	d.adoptClusterFile()
	d.AddCacheFile(cachePath)
}

// AddCacheFile restores the list at path, and keeps each later one there. It ignores "".
func (d *Directory) AddCacheFile(path string) {
	if path == "" {
		return
	}
	cached, _ := os.ReadFile(path)
	d.RestoreServers(string(cached))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if slices.Contains(d.cachePaths, path) {
		return
	}
	d.cachePaths = append(d.cachePaths, path)
	lacksSource := len(cached) > 0 && !strings.HasPrefix(string(cached), sourcePrefix)
	if d.isLearned.Load() && (d.hasResponseList || lacksSource) && string(cached) != d.encodeLearnedList() {
		d.writeCache(path)
	}
}

func (d *Directory) adoptClusterFile() {
	list := d.anchor.cluster.ListServers()
	d.adoptList(list, protocol.ComputeServerListTag(list.EncodeHeader()), revokedNodes{names: d.anchor.cluster.RevokedNodes})
}

// formatSource returns the first entry of a stored list, which identifies the cluster file. Earlier releases wrote none.
func (d *Directory) formatSource() string {
	return fmt.Sprintf("%s%s %s,", sourcePrefix, d.anchor.cluster.ID, protocol.ComputeServerListTag(d.anchor.cluster.ListServers().EncodeHeader()))
}

// RestoreServers adopts a result of EncodeServers, if it is valid and the Client has only the cluster file's list.
// A call may end before it has tried every server, so those of a new cluster file come first.
func (d *Directory) RestoreServers(encoded string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	list, err := protocol.ParseServerList(encoded)
	if err != nil {
		return
	}
	current := d.current.Load()
	revoked := current.revoked.addRevocations(d.anchor.cluster, list.Revocations)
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

// EncodeServers returns "" for the cluster file's list.
func (d *Directory) EncodeServers() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isLearned.Load() {
		return d.supersededList
	}
	return d.encodeLearnedList()
}

func (d *Directory) encodeLearnedList() string {
	return d.formatSource() + strings.Join(d.current.Load().list.EncodeEntries(), ",")
}

// cacheWriteTimeout is the longest time for which a Directory waits for a file, during which it holds mutex.
const cacheWriteTimeout = 2 * time.Second

func (d *Directory) writeCache(path string) {
	content := []byte(d.encodeLearnedList())
	d.cacheWrites.RunTask(cacheWriteTimeout, func() {
		if err := cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, content, 0o600)); err != nil {
			slog.Warn("the server list was not cached", "error", err)
		}
	})
}

func (d *Directory) adoptList(list protocol.ServerList, tag string, revoked revokedNodes) {
	previous := d.current.Load()
	if len(revoked.names) > len(previous.revoked.names) || d.anchor != previous.anchor {
		// Any open connection may lead to a node that is no longer trusted, and none is reused for a new server.
		previous.closeIdleConnections()
		previous = new(serverSet)
	}
	list, clusterFile := list.OmitServers(revoked.names...), d.anchor.cluster.ListServers().OmitServers(revoked.names...)
	list.Revocations = revoked.learned
	// A call needs a server to try, and another node may have taken over the address of a revoked one.
	voters := slices.DeleteFunc(clusterFile.Ledgers, func(s protocol.Server) bool { return protocol.IsGateway(s.Name) })
	if len(voters) == 0 {
		voters = d.anchor.cluster.Ledgers
	}
	if len(clusterFile.Aggregators) == 0 {
		clusterFile.Aggregators = d.anchor.cluster.Aggregators
	}
	superseded, _ := protocol.ParseServerList(d.supersededList)
	if d.clusterFile.ID != d.anchor.cluster.ID && !d.isLearned.Load() {
		// The client may reach the successor only through the proxies of its cluster file.
		superseded = d.clusterFile.ListServers()
	}
	superseded = superseded.OmitServers(revoked.names...)
	d.current.Store(&serverSet{
		anchor: d.anchor, list: list, tag: tag, revoked: revoked,
		ledgers:     previous.ledgers.replaceServers(list.Ledgers, slices.Concat(voters, superseded.Ledgers), d.newLedger),
		aggregators: previous.aggregators.replaceServers(list.Aggregators, slices.Concat(clusterFile.Aggregators, superseded.Aggregators), d.newAggregator),
	})
}

// readServerList passes a response's header to learnServers, and notes whether the server has a later statement.
func (d *Directory) readServerList(attempt *AttemptContext, encoded string) {
	d.learnServers(attempt.Server, encoded)
	list := d.ListServers()
	if encoded != "" {
		list, _ = protocol.ParseServerList(encoded)
	}
	attempt.isStatementOutdated = list.Sequence > attempt.Server.anchor.cluster.Sequence
}

// learnServers takes the header of a response from sender, which TLS has authenticated.
func (d *Directory) learnServers(sender *Server, encoded string) {
	if encoded == "" {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	tag, current := protocol.ComputeServerListTag(encoded), d.current.Load()
	if tag == current.tag || sender.anchor != current.anchor {
		return
	}
	list, err := protocol.ParseServerList(encoded)
	revoked := current.revoked.addRevocations(d.anchor.cluster, list.Revocations)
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
	d.isLearned.Store(true)
	d.hasResponseList = true
	for _, path := range d.cachePaths {
		d.writeCache(path)
	}
}

// IsDiscoveryDue is true at once for a Client that has never reached an aggregator, and otherwise after a random delay.
func (d *Directory) IsDiscoveryDue() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isOutageNew := d.isOutageNew.Swap(false)
	isDue := !isOutageNew && time.Now().After(d.discoveryTime)
	if isOutageNew || isDue {
		d.discoveryTime = time.Now().Add(rand.N(maxDiscoveryDelay))
	}
	return isDue
}

// advanceDiscovery makes the next outage of the aggregators lead to a ledger call at once.
func (d *Directory) advanceDiscovery() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isOutageNew.Store(false)
	d.discoveryTime = time.Time{}
}

// ListServers returns the last list that a server sent, or else the cluster file's. The caller must not modify it.
func (d *Directory) ListServers() protocol.ServerList { return d.current.Load().list }

// ListLedgers returns every replica and gateway that a call may try.
func (d *Directory) ListLedgers() []*Server { return d.current.Load().ledgers.listAll() }

// PostponeDiscovery makes the next outage of the aggregators count as a new one.
func (d *Directory) PostponeDiscovery() { d.isOutageNew.Store(true) }
