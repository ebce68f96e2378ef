package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ConnectionMode says how the Patients and Devices of a Client connect.
type ConnectionMode int

const (
	// PerDevice gives each Patient and Device its own TLS connections and
	// session, as on a phone. An idle one holds no connection.
	PerDevice ConnectionMode = iota
	// Pooled shares keep-alive connections, as a proxy for many devices does.
	Pooled
)

// ParseConnectionMode returns the mode named "per-device" or "pooled".
func ParseConnectionMode(name string) (ConnectionMode, error) {
	for _, mode := range []ConnectionMode{PerDevice, Pooled} {
		if mode.String() == name {
			return mode, nil
		}
	}
	return 0, fmt.Errorf("unknown connection mode %q: use per-device or pooled", name)
}

func (m ConnectionMode) String() string {
	if m == Pooled {
		return "pooled"
	}
	return "per-device"
}

// Options configure a Client. The zero value suits a patient's device.
type Options struct {
	// Credential is the certificate and key of a role, usually from LoadCredential.
	// Patients and devices have none.
	Credential *tls.Certificate
	// Connections applies to Patients and Devices. The Client's own methods
	// always use pooled connections.
	Connections ConnectionMode
	// Dial opens a TCP connection. The default is a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Observer receives every attempt of every call, on the calling goroutine.
	Observer func(Attempt)
	// AttemptTimeout is how long a first attempt may make no progress, before the allowances
	// for the link. It starts after any wait for a pooled connection. The default is 1 s.
	AttemptTimeout time.Duration
	// WriteWaitTimeout, if set, bounds how long a consent write waits in the queues of silent replicas.
	// After that time from the start of the call, an attempt fails after 3.5 times AttemptTimeout.
	WriteWaitTimeout time.Duration
	// MaxPooledConnections bounds the pooled connections to one server. Audits and consent receipts use at most
	// an eighth of them. The default is 256.
	MaxPooledConnections int
	// ServerListPath, if set, is a file that keeps the server list, which the Client learns
	// from responses, across restarts. A Patient with a file keeps the list without it (see Patient.PersistAt).
	ServerListPath string
	// StateDirectory keeps the state of each device that has no file of its own (see Patient.PersistAt),
	// and the latest statement of the root key (see Client.Cluster).
	// The default is fedfence/devices in os.UserConfigDir. InMemory keeps nothing.
	StateDirectory string
	// Now is the local wall clock, which may be wrong. It dates audit requests, checks the expiry of
	// certificates, and measures the time between two sessions. The default is time.Now.
	Now func() time.Time
}

// LoadCredential reads a PEM file that holds a role's certificate and key.
func LoadCredential(path string) (*tls.Certificate, error) {
	credential, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load credential %s: %w", path, err)
	}
	return &credential, nil
}

// Client holds what all callers in a process share: the cluster's description,
// its parsed CA certificate, and pooled connections. It is safe for concurrent use.
type Client struct {
	options Options
	// pinnedWitness is that of the description that New received.
	pinnedWitness *protocol.Witness

	transport  *transport.Transport
	closeCount atomic.Uint32
}

// New returns a Client of cluster. It opens no connection.
func New(cluster *protocol.Cluster, options Options) (*Client, error) {
	if len(cluster.Ledgers) == 0 || len(cluster.Aggregators) == 0 {
		return nil, fmt.Errorf("cluster lists %d ledgers and %d aggregators, expected at least one of each",
			len(cluster.Ledgers), len(cluster.Aggregators))
	}
	if options.AttemptTimeout < 0 || options.MaxPooledConnections < 0 {
		return nil, errors.New("options AttemptTimeout and MaxPooledConnections must not be negative")
	}
	options.AttemptTimeout = cmp.Or(options.AttemptTimeout, time.Second)
	options.MaxPooledConnections = cmp.Or(options.MaxPooledConnections, 256)
	if options.Now == nil {
		options.Now = time.Now
	}
	shared, err := transport.New(cluster, transport.Options{
		Credential: options.Credential, Dial: options.Dial, Observer: options.Observer, IsPooled: options.Connections == Pooled,
		AttemptTimeout: options.AttemptTimeout, WriteWaitTimeout: options.WriteWaitTimeout,
		MaxPooledConnections: options.MaxPooledConnections, ServerListPath: options.ServerListPath,
		StatementPath: getStatementPath(cluster, options.StateDirectory), Now: options.Now,
	})
	if err != nil {
		return nil, err
	}
	return &Client{options: options, pinnedWitness: cluster.Witness, transport: shared}, nil
}

// ListServers returns the last list that a server sent, or else the cluster file's. The caller must not modify it.
func (c *Client) ListServers() protocol.ServerList { return c.transport.Directory.ListServers() }

// Close closes the pooled connections that no call is using, and ends the retries of patients whose state could not be saved.
func (c *Client) Close() {
	c.closeCount.Add(1)
	c.transport.CloseIdleConnections()
}
