// Package nodetest provisions node configurations for tests that run servers in their own process.
package nodetest

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Cluster is a temporary cluster directory whose data directories are empty. The
// addresses of its nodes are loopback ports that stay reserved until the test ends.
type Cluster struct {
	Directory   string
	Description *protocol.Cluster
	Ledgers     []*node.Config
	Aggregators []*node.Config

	ports freeport.Pool
}

// NewCluster provisions a cluster. It starts nothing.
func NewCluster(t testing.TB, ledgerCount, aggregatorCount int) *Cluster {
	t.Helper()
	c := &Cluster{Directory: t.TempDir()}
	t.Cleanup(c.ports.ReleaseAddresses)
	nodes, err := provision.PlanNodes(ledgerCount, aggregatorCount, c.ports.ReserveAddress)
	require.NoError(t, err)
	c.Description, err = provision.CreateCluster(c.Directory, nodes, func(*node.Config) error { return nil })
	require.NoError(t, err)
	for _, server := range c.Description.Ledgers {
		c.Ledgers = append(c.Ledgers, c.LoadNode(t, server.Name))
	}
	for _, server := range c.Description.Aggregators {
		c.Aggregators = append(c.Aggregators, c.LoadNode(t, server.Name))
	}
	return c
}

// LoadNode returns a new configuration of a node, with its own metrics registry.
func (c *Cluster) LoadNode(t testing.TB, name string) *node.Config {
	t.Helper()
	config, err := node.LoadConfig(provision.GetNodePath(c.Directory, name))
	require.NoError(t, err)
	return config
}

// AddNode provisions one more node. It leaves the fields of c unchanged.
func (c *Cluster) AddNode(t testing.TB, role pki.Role) *node.Config {
	t.Helper()
	planned, err := provision.PlanNode(role, c.ports.ReserveAddress)
	require.NoError(t, err)
	name, err := provision.AddNode(c.Directory, planned)
	require.NoError(t, err)
	return c.LoadNode(t, name)
}

// LoadCredential returns the credential of a client role, or of the first node of a node role.
func (c *Cluster) LoadCredential(t testing.TB, role pki.Role) tls.Certificate {
	t.Helper()
	switch role {
	case pki.RoleLedger:
		return *c.Ledgers[0].GetCredential()
	case pki.RoleAggregator:
		return *c.Aggregators[0].GetCredential()
	default:
		credential, _, err := pki.LoadCredential(provision.GetCredentialPath(c.Directory, role))
		require.NoError(t, err)
		return credential
	}
}

// NewHTTPClient returns a client for servers of serverRole. An empty role sends no certificate.
func (c *Cluster) NewHTTPClient(t testing.TB, role, serverRole pki.Role) *http.Client {
	t.Helper()
	roots, err := c.Description.NewCertPool()
	require.NoError(t, err)
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: serverRole.GetServerName()}
	if role != "" {
		config.Certificates = []tls.Certificate{c.LoadCredential(t, role)}
	}
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// IssueCredential returns a new credential from the authority in a cluster directory.
func IssueCredential(t testing.TB, directory string, identity pki.Identity) tls.Certificate {
	t.Helper()
	authority, err := pki.LoadAuthority(provision.GetAuthorityPath(directory))
	require.NoError(t, err)
	encoded, err := authority.IssueCredential(identity, pki.GetDefaultExpiry())
	require.NoError(t, err)
	credential, err := tls.X509KeyPair(encoded, encoded)
	require.NoError(t, err)
	return credential
}
