package client

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Cluster returns the description that New received, with the latest statement of the exchange's root key applied.
// Any call may learn of a new certificate authority, or of a restored cluster with another ID. The caller must not modify the result.
func (c *Client) Cluster() *protocol.Cluster {
	cluster, _ := c.WatchCluster()
	return cluster
}

// WatchCluster returns the result of Cluster, and a channel that is closed when that changes.
func (c *Client) WatchCluster() (*protocol.Cluster, <-chan struct{}) {
	return c.transport.Directory.WatchCluster()
}

// RefreshCluster asks a server for its statement, without retries. Calls do that themselves when they need it.
func (c *Client) RefreshCluster(ctx context.Context) error { return c.transport.RefreshCluster(ctx) }

// ApplyStoredStatement returns the description from which a Client with that Options.StateDirectory starts. It opens no connection.
// The result keeps the witness of cluster, if that has one: see Client.GetWitness.
func ApplyStoredStatement(cluster *protocol.Cluster, stateDirectory string) *protocol.Cluster {
	applied := *transport.ApplyStoredStatement(cluster, getStatementPath(cluster, stateDirectory))
	applied.Witness = cmp.Or(cluster.Witness, applied.Witness)
	return &applied
}

// getStatementPath returns "" if the client has no state directory.
func getStatementPath(cluster *protocol.Cluster, stateDirectory string) string {
	switch stateDirectory {
	case InMemory:
		return ""
	case "":
		parent, err := os.UserConfigDir()
		if err != nil {
			return ""
		}
		stateDirectory = filepath.Join(parent, "fedfence")
	}
	return filepath.Join(stateDirectory, "trust-"+cluster.GetExchangeID().String()+".pem")
}
