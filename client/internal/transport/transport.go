// Package transport sends the calls of package client. It keeps the server list and the
// connections, and selects the server, the timeout and the delay of each attempt.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Options are the fields of client.Options that concern connections and retries.
type Options struct {
	Credential *tls.Certificate
	Dial       func(ctx context.Context, network, address string) (net.Conn, error)
	Observer   func(Attempt)
	// IsPooled is set if Patients and Devices share connections.
	IsPooled                         bool
	AttemptTimeout, WriteWaitTimeout time.Duration
	MaxPooledConnections             int
	ServerListPath                   string
	// StatementPath, if set, is the file that keeps the root key's latest statement.
	StatementPath string
	// Now is the wall clock, which may be wrong. The default is time.Now.
	Now func() time.Time
}

// Transport is what all calls of a client share. It is safe for concurrent use.
type Transport struct {
	options   Options
	Directory Directory
	hedges    poolHedges

	// The keys of statementFetches and statementFetchTimes are addresses.
	statementFetches    singleflight.Group
	statementFetchTimes sync.Map
	search              successorSearch
}

// Server is a ledger replica, which has services, or an aggregator.
type Server struct {
	protocol.Server
	Services *Services
	// anchor is the description under which the Server was listed. A statement replaces every Server.
	anchor *trustAnchor
	// tls has no authorities and no session cache: each dial supplies them.
	tls *tls.Config
	// Pool and pooledLink serve pooled calls. The servers of a role share pooledLink.
	Pool       ConnectionPool
	pooledLink *Link
	// An audit takes a slot of auditQueue, which only replicas have, before one of queue.
	queue, auditQueue *attemptQueue
}

// New opens no connection.
func New(cluster *protocol.Cluster, options Options) (*Transport, error) {
	if options.Dial == nil {
		options.Dial = newDialer(options.Credential != nil).DialContext
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	anchor, err := newTrustAnchor(ApplyStoredStatement(cluster, options.StatementPath))
	if err != nil {
		return nil, err
	}
	t := &Transport{options: options}
	ledgerTLS, aggregatorTLS := newTLSConfig(protocol.LedgerServerName), newTLSConfig(protocol.AggregatorServerName)
	if options.Credential != nil {
		ledgerTLS.Certificates = []tls.Certificate{*options.Credential}
		ledgerTLS.NextProtos = append(ledgerTLS.NextProtos, protocol.CredentialALPN)
	}
	ledgerLink, aggregatorLink := &Link{IsPooled: true}, &Link{IsPooled: true}
	t.Directory.clusterFile, t.Directory.anchor = cluster, anchor
	t.Directory.newLedger = func(ledger protocol.Server) *Server {
		return &Server{
			Server: ledger, anchor: t.Directory.anchor, Services: newControlServices(t, ledger.Address), tls: ledgerTLS, pooledLink: ledgerLink,
			queue: newAttemptQueue(options.MaxPooledConnections), auditQueue: newAttemptQueue(max(1, options.MaxPooledConnections/auditShareDivisor)),
		}
	}
	t.Directory.newAggregator = func(aggregator protocol.Server) *Server {
		return &Server{
			Server: aggregator, anchor: t.Directory.anchor, tls: aggregatorTLS, pooledLink: aggregatorLink, queue: newAttemptQueue(options.MaxPooledConnections),
		}
	}
	t.Directory.loadServers(options.ServerListPath)
	return t, nil
}

func newDialer(hasCredential bool) *net.Dialer {
	// Attempt timeouts detect dead peers, so TCP keep-alive would only add system calls.
	dialer := &net.Dialer{KeepAlive: -1, Control: netconn.ConfigureClientSocket}
	if hasCredential {
		dialer.Control = func(network, address string, socket syscall.RawConn) error {
			return errors.Join(netconn.ConfigureClientSocket(network, address, socket), netconn.MarkPriority(network, address, socket))
		}
	}
	return dialer
}

// CloseIdleConnections closes the pooled connections that no call is using.
func (t *Transport) CloseIdleConnections() { t.Directory.current.Load().closeIdleConnections() }
