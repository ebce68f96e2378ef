package node_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newRevocationTrust(t *testing.T, cluster *nodetest.Cluster, name string) *fedfencev1.NodeTrust {
	rotation, err := provision.PrepareRotation(cluster.Directory, nil, pki.RoleAggregator, name)
	require.NoError(t, err)
	return &fedfencev1.NodeTrust{
		Position: 1, Rotations: []*fedfencev1.RotateSecret{rotation.Command}, Revocations: []*fedfencev1.NodeRevocation{rotation.Command.Revocation},
	}
}

func startGreeter(t *testing.T, config *node.Config) {
	startGreeterAt(t, config.Address, config.NewServerTLSConfig())
}

// startGreeterAt sends one byte on each TLS connection, and keeps it open.
func startGreeterAt(t *testing.T, address string, config *tls.Config) {
	listener, err := tls.Listen("tcp", address, config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	greetPeer := func(conn net.Conn) {
		defer conn.Close()
		_, _ = conn.Write([]byte{1})
		_, _ = io.Copy(io.Discard, conn)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go greetPeer(conn)
		}
	}()
}

func newResumingConfig(t *testing.T, cluster *nodetest.Cluster, role pki.Role) *tls.Config {
	config := cluster.NewHTTPClient(t, role, pki.RoleAggregator).Transport.(*http.Transport).TLSClientConfig
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return config
}

func readGreeting(conn *tls.Conn, err error) (isResumed bool, _ error) {
	if err != nil {
		return false, err
	}
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return conn.ConnectionState().DidResume, err
}

func TestRevokedNodeIsRefusedInBothDirectionsAndAfterARestart(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 2)
	remaining, revoked := cluster.Aggregators[0], cluster.Aggregators[1]
	startGreeter(t, revoked)
	open, err := remaining.DialPeer(t.Context(), pki.RoleAggregator, revoked.Address)
	require.NoError(t, err)
	remaining.ApplyTrust(newRevocationTrust(t, cluster, revoked.Name))
	_, err = io.ReadAll(open)
	require.ErrorIs(t, err, net.ErrClosed)

	restarted := cluster.LoadNode(t, remaining.Name)
	startGreeter(t, restarted)
	_, err = restarted.DialPeer(t.Context(), pki.RoleAggregator, revoked.Address)
	require.ErrorContains(t, err, "node aggregator-1 is revoked")
	_, err = readGreeting(revoked.DialPeer(t.Context(), pki.RoleAggregator, restarted.Address))
	require.ErrorContains(t, err, "bad certificate")
}

func TestRotationEndsEveryTLSSession(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 2)
	server := cluster.Aggregators[0]
	startGreeter(t, server)
	config := newResumingConfig(t, cluster, "")
	requireSecondResumes := func() {
		for _, expected := range []bool{false, true} {
			isResumed, err := readGreeting(tls.Dial("tcp", server.Address, config))
			require.NoError(t, err)
			require.Equal(t, expected, isResumed)
		}
	}
	requireSecondResumes()
	server.ApplyTrust(newRevocationTrust(t, cluster, "aggregator-1"))
	requireSecondResumes()
}

func TestOnlyRemainingNodesGetTheSecretAndKeepItAcrossARenewal(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 3)
	previous, trust := cluster.Aggregators[0].GetSecrets(), newRevocationTrust(t, cluster, "aggregator-2")
	for _, config := range append(cluster.Ledgers, cluster.Aggregators...) {
		config.ApplyTrust(trust)
	}
	current, ofRevoked := cluster.Aggregators[0].GetSecrets(), cluster.Aggregators[2].GetSecrets()
	require.NotEqual(t, previous.Value, current.Value)
	require.ErrorContains(t, ofRevoked.Err, "not encrypted to the credential of aggregator-2")
	require.NotContains(t, [][]byte{previous.Value, current.Value}, ofRevoked.Value)
	require.Zero(t, cluster.LoadNode(t, "ledger-0").GetSecrets().Generation)

	credentialPath := filepath.Join(provision.GetNodePath(cluster.Directory, "aggregator-1"), node.CredentialFileName)
	_, err := provision.RenewCredential(cluster.Directory, credentialPath, pki.GetDefaultExpiry())
	require.NoError(t, err)
	restarted := cluster.LoadNode(t, "aggregator-1")
	restarted.ApplyTrust(trust)
	require.Equal(t, current, restarted.GetSecrets())
}

func TestTicketKeyAloneGivesNoRole(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 2)
	server, other := cluster.Aggregators[0], cluster.Aggregators[1]
	startGreeter(t, server)
	// The other node writes the client's certificate into a ticket, as any holder of the ticket key could.
	permissive := other.NewServerTLSConfig()
	wrapSession := permissive.WrapSession
	permissive.WrapSession = func(_ tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return wrapSession(tls.ConnectionState{}, session)
	}
	startGreeterAt(t, other.Address, permissive)
	config := newResumingConfig(t, cluster, pki.RoleOperator)
	for _, address := range []string{server.Address, server.Address, other.Address} {
		isResumed, err := readGreeting(tls.Dial("tcp", address, config))
		require.NoError(t, err)
		require.False(t, isResumed)
	}
	_, err := readGreeting(tls.Dial("tcp", server.Address, config))
	require.ErrorContains(t, err, "bad certificate")
}
