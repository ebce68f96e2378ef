package node_test

import (
	"bufio"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStatementsAreOrderedByLineageAndThenBySequence(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 1, 1)
	root, err := pki.LoadRoot(provision.GetRootPath(cluster.Directory))
	require.NoError(t, err)
	// Each character of lineage stands for a cluster ID.
	describeCluster := func(lineage string, sequence uint64) *protocol.Cluster {
		description := *cluster.Description
		for _, character := range []byte(lineage[:len(lineage)-1]) {
			description.PreviousIDs = append(description.PreviousIDs, protocol.ClusterID{character})
		}
		description.ID, description.Sequence = protocol.ClusterID{lineage[len(lineage)-1]}, sequence
		return &description
	}
	for _, test := range []struct {
		lineage   string
		sequence  uint64
		isApplied bool
	}{{"ab", 6, true}, {"ab", 5, false}, {"ab", 4, false}, {"abc", 1, true}, {"a", 9, false}, {"ac", 6, true}, {"ac", 4, false}, {"db", 9, false}} {
		content, err := json.Marshal(describeCluster(test.lineage, test.sequence))
		require.NoError(t, err)
		statement, current := append(root.SignMessage(append([]byte(protocol.StatementDomain), content...)), content...), describeCluster("ab", 5)
		next, err := current.ApplyStatement(statement)
		require.Equal(t, test.isApplied, err == nil && next != current, test)

		_, err = current.ApplyStatement(append(slices.Clone(statement), ' '))
		require.Error(t, err, "changed content")
		for _, current.RootKey = range []ed25519.PublicKey{nil, make([]byte, ed25519.PublicKeySize)} {
			_, err = current.ApplyStatement(statement)
			require.Error(t, err, "a root that is neither pinned nor endorsed")
		}
	}
}

// acceptsCredential reports whether the node of config completes a handshake with the credential at path.
func acceptsCredential(t *testing.T, config *node.Config, path string) bool {
	credential, _, err := pki.LoadCredential(path)
	require.NoError(t, err)
	local, remote := net.Pipe()
	defer local.Close()
	go func() {
		_, _ = io.Copy(io.Discard, tls.Client(remote, &tls.Config{
			InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &credential, nil },
		}))
	}()
	return tls.Server(bufferedPipe{local, bufio.NewReaderSize(local, 1<<16)}, config.NewServerTLSConfig()).Handshake() == nil
}

// bufferedPipe reads a whole flight at once, so that an alert does not block on the peer's unfinished write.
type bufferedPipe struct {
	net.Conn
	reader io.Reader
}

func (p bufferedPipe) Read(buffer []byte) (int, error) { return p.reader.Read(buffer) }

func TestSuccessorTrustsNoEarlierNodeAndStaffOnlyWithACompleteLog(t *testing.T) {
	t.Parallel()
	previous := nodetest.NewCluster(t, 1, 1)
	nodes := []provision.Node{{Role: pki.RoleLedger, Address: "127.0.0.1:1"}, {Role: pki.RoleAggregator, Address: "127.0.0.1:2", PeerAddress: "127.0.0.1:3"}}
	for _, isLogComplete := range []bool{false, true} {
		var config *node.Config
		successor, statement, err := provision.CreateSuccessor(t.TempDir(), nodes, func(created *node.Config) error { config = created; return nil },
			provision.Predecessor{Cluster: previous.Description, IsLogComplete: isLogComplete, RootPath: provision.GetRootPath(previous.Directory)})
		require.NoError(t, err)
		followed, err := previous.Description.ApplyStatement(statement)
		require.NoError(t, err)
		require.Equal(t, successor, followed)
		require.Equal(t, isLogComplete, acceptsCredential(t, config, provision.GetCredentialPath(previous.Directory, pki.RoleRegistrar)))
		require.False(t, acceptsCredential(t, config, filepath.Join(provision.GetNodePath(previous.Directory, "aggregator-0"), node.CredentialFileName)))
	}
}

func TestClusterFileWithoutARootFollowsTheEndorsedOneThroughARotation(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 1, 1)
	shipped := *cluster.Description
	shipped.RootKey = nil
	require.NoError(t, os.Remove(provision.GetRootPath(cluster.Directory)))
	require.NoError(t, jsonfile.WriteValue(provision.GetClusterPath(cluster.Directory), shipped, 0o600))
	require.NoError(t, provision.UpgradeDirectory(t.Context(), cluster.Directory))

	current, err := protocol.LoadCluster(provision.GetClusterPath(cluster.Directory))
	require.NoError(t, err)
	root, err := pki.LoadRoot(provision.GetRootPath(cluster.Directory))
	require.NoError(t, err)
	require.NoError(t, provision.AddAuthority(cluster.Directory, root, current))
	require.NoError(t, provision.RetireAuthorities(cluster.Directory, root, current))
	statement, err := provision.LoadStatement(cluster.Directory, current)
	require.NoError(t, err)
	followed, err := shipped.ApplyStatement(statement)
	require.NoError(t, err)
	require.Equal(t, current, followed)
	require.NotContains(t, followed.CACertificate, shipped.CACertificate)
}
