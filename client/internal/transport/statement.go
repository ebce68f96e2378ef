package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/tlsmessage"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// minFetchInterval separates two requests for one server's statement.
	minFetchInterval = time.Second
	// The interval between searches doubles within these bounds while no replica answers.
	minSearchInterval, maxSearchInterval = 2 * time.Second, time.Minute
	// searchServerCount bounds the servers that one search tries.
	searchServerCount = 3
	// searchAddressCount bounds the addresses of earlier descriptions that one search tries.
	searchAddressCount = 8
)

// errClusterChanged ends the attempts of a call, which then starts again with the servers and authorities of a new statement.
var errClusterChanged = fmt.Errorf("the client applied a statement of the root key: %w", context.Canceled)

// trustAnchor is one version of the cluster's description. It is immutable.
type trustAnchor struct {
	cluster *protocol.Cluster
	roots   *x509.CertPool
	// replaced is closed once a later version is in use.
	replaced chan struct{}
	// earlierServers are those that this process knew under the earlier clusters.
	earlierServers []protocol.Server
}

func newTrustAnchor(cluster *protocol.Cluster) (*trustAnchor, error) {
	roots, err := cluster.NewCertPool()
	return &trustAnchor{cluster: cluster, roots: roots, replaced: make(chan struct{})}, err
}

func (a *trustAnchor) isReplaced() bool {
	select {
	case <-a.replaced:
		return true
	default:
		return false
	}
}

// WatchCluster returns the current description, and a channel that is closed when a statement replaces it.
func (d *Directory) WatchCluster() (*protocol.Cluster, <-chan struct{}) {
	anchor := d.current.Load().anchor
	return anchor.cluster, anchor.replaced
}

// ApplyStoredStatement returns cluster itself unless the file at path has a valid, later statement.
func ApplyStoredStatement(cluster *protocol.Cluster, path string) *protocol.Cluster {
	for _, statement := range readStatements(path) {
		if next, err := cluster.ApplyStatement(statement); err == nil {
			cluster = next
		}
	}
	return cluster
}

// readStatements returns the last stored statement of each cluster that a client has followed, oldest first.
func readStatements(path string) [][]byte {
	data, _ := os.ReadFile(path) // A revocation must not depend on the file, and servers supply the statement again.
	return protocol.DecodeStatements(data)
}

// storeStatement keeps a later statement that another process has stored, and those of earlier clusters.
func storeStatement(path string, cluster *protocol.Cluster, statement []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	unlock, err := jsonfile.LockPath(ctx, path)
	if err != nil {
		return err
	}
	defer unlock()
	if ApplyStoredStatement(cluster, path) != cluster {
		return nil
	}
	earlier := slices.DeleteFunc(readStatements(path), func(stored []byte) bool {
		described, err := protocol.ParseStatement(stored)
		return err != nil || described.ID == cluster.ID
	})
	return durable.WriteFile(path, protocol.EncodeStatements(append(earlier, statement)...), 0o600)
}

// applyStatement ignores a statement that is invalid or outdated, because its sender is not authenticated.
func (d *Directory) applyStatement(statement []byte, path string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.current.Load()
	next, err := previous.anchor.cluster.ApplyStatement(statement)
	if err != nil || next == previous.anchor.cluster {
		return
	}
	anchor, err := newTrustAnchor(next)
	if err != nil {
		return
	}
	if path != "" {
		d.cacheWrites.RunTask(cacheWriteTimeout, func() {
			if err := storeStatement(path, next, statement); err != nil {
				slog.Warn("the root key's statement was not stored, so a restart must fetch it again", "error", err)
			}
		})
	}
	anchor.earlierServers = previous.anchor.earlierServers
	if d.anchor = anchor; next.ID == previous.anchor.cluster.ID {
		names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous.revoked.names, next.RevokedNodes))))
		// The tag of the retained entries makes a server resend a revocation that only the new authority verifies.
		d.adoptList(previous.list, protocol.ComputeServerListTag(previous.list.EncodeHeader()), revokedNodes{names, previous.revoked.learned})
	} else {
		anchor.earlierServers = slices.Concat(anchor.earlierServers, previous.list.Ledgers, previous.list.Aggregators)
		d.isLearned.Store(false)
		d.adoptClusterFile()
	}
	close(previous.anchor.replaced)
}

// fetchStatement applies the statement of the server at address. It sends no request, session ticket or credential.
// Concurrent calls share one handshake, which outlives ctx.
func (t *Transport) fetchStatement(ctx context.Context, address string) error {
	results := t.statementFetches.DoChan(address, func() (any, error) {
		if last, exists := t.statementFetchTimes.Load(address); exists && time.Since(last.(time.Time)) < minFetchInterval {
			return nil, errors.New("the statement was requested recently")
		}
		anchor := t.Directory.current.Load().anchor
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*t.getSlowLinkTimeout())
		defer cancel()
		socket, err := t.options.Dial(ctx, "tcp", address)
		if err == nil {
			var statement []byte
			statement, err = tlsmessage.ExchangeMessages(ctx, socket, protocol.StatementServerName, nil)
			t.Directory.applyStatement(statement, t.options.StatementPath)
		}
		if !anchor.isReplaced() {
			t.statementFetchTimes.Store(address, time.Now())
		}
		return nil, err
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fetchFromAny tries random servers until one presents a statement or says that it has none.
func (t *Transport) fetchFromAny(ctx context.Context, servers []*Server) (err error) {
	for _, index := range rand.Perm(len(servers))[:min(len(servers), searchServerCount)] {
		if err = t.fetchStatement(ctx, servers[index].Address); err == nil {
			break
		}
	}
	return err
}

// RefreshCluster applies the statement of one replica or gateway, or else that of an aggregator.
func (t *Transport) RefreshCluster(ctx context.Context) error {
	if t.fetchFromAny(ctx, t.Directory.ListLedgers()) == nil {
		return nil
	}
	return t.fetchFromAny(ctx, t.Directory.current.Load().aggregators.listAll())
}

// successorSearch limits how often a client that reaches no replica asks the aggregators for a statement.
type successorSearch struct {
	// mutex is held during a search.
	mutex    sync.Mutex
	lastTime time.Time
	interval time.Duration
}

// listEarlierAddresses returns the addresses of the cluster file and of the clusters that the client has left, except the current ones.
func (t *Transport) listEarlierAddresses() (addresses []string) {
	current, clusters := t.Directory.current.Load(), []*protocol.Cluster{t.Directory.clusterFile}
	for _, statement := range readStatements(t.options.StatementPath) {
		if cluster, err := protocol.ParseStatement(statement); err == nil {
			clusters = append(clusters, cluster)
		}
	}
	servers := current.anchor.earlierServers
	for _, cluster := range clusters {
		if cluster.ID != current.anchor.cluster.ID {
			servers = slices.Concat(servers, cluster.Ledgers, cluster.Gateways, cluster.Aggregators)
		}
	}
	currentServers := slices.Concat(current.ledgers.listAll(), current.aggregators.listAll())
	for _, server := range servers {
		if !slices.Contains(addresses, server.Address) && !slices.ContainsFunc(currentServers, func(known *Server) bool { return known.Address == server.Address }) {
			addresses = append(addresses, server.Address)
		}
	}
	return addresses
}

// fetchFromEarlierAddresses finds the cluster that has replaced a discarded restore. It asks concurrently, because most addresses have no server.
func (t *Transport) fetchFromEarlierAddresses(fetches *sync.WaitGroup) {
	addresses := t.listEarlierAddresses()
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), searchAddressCount)] {
		fetches.Go(func() { _ = t.fetchStatement(context.Background(), addresses[index]) })
	}
}

// searchSuccessor returns at once. After a restore at other addresses, only a surviving aggregator or a server at an earlier address can name them.
func (t *Transport) searchSuccessor() {
	search := &t.search
	if !search.mutex.TryLock() {
		return
	}
	go func() {
		defer search.mutex.Unlock()
		if elapsed := time.Since(search.lastTime); elapsed < search.interval {
			return
		} else if elapsed > 2*maxSearchInterval {
			search.interval = 0
		}
		var fetches sync.WaitGroup
		t.fetchFromEarlierAddresses(&fetches)
		_ = t.fetchFromAny(context.Background(), t.Directory.current.Load().aggregators.listAll())
		fetches.Wait()
		search.lastTime, search.interval = time.Now(), min(max(2*search.interval, minSearchInterval), maxSearchInterval)
	}()
}

// recordUnreachable starts a search once the call has reached none of the replicas.
func (r *retryState) recordUnreachable(result attemptResult) {
	isBusy := result.wasShed || result.wasDialed && errors.Is(result.Err, errAttemptTimeout) || errors.Is(result.Err, errQueueTimeout)
	if r.unreachableCount++; result.Answered || isBusy || r.IsDeviceCall || r.IsDiscovery || r.Pinned || r.OnlyServer != nil {
		r.unreachableCount = 0
	}
	if r.unreachableCount >= len(r.servers) && !slices.Contains(r.serverErrors, nil) {
		r.transport.searchSuccessor()
	}
}
