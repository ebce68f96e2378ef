package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// planNodes returns nodes at host.test:1, host.test:2 and so on. Nothing dials them.
func planNodes(t *testing.T, ledgerCount, aggregatorCount int) []Node {
	port := 0
	nodes, err := PlanNodes(ledgerCount, aggregatorCount, func() (string, error) {
		port++
		return fmt.Sprint("host.test:", port), nil
	})
	require.NoError(t, err)
	return nodes
}

func skipBootstrap(*node.Config) error { return nil }

func createCluster(t *testing.T) string {
	directory := t.TempDir()
	_, err := CreateCluster(directory, planNodes(t, 3, 1), skipBootstrap)
	require.NoError(t, err)
	return directory
}

// readTree maps each path under directory to its content, which is empty for a subdirectory.
func readTree(t *testing.T, directory string) map[string]string {
	tree := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		tree[path] = string(data)
		return err
	}))
	return tree
}

func TestCreateClusterWritesPrivateNodeDirectories(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "cluster")
	var bootstrapped []string
	cluster, err := CreateCluster(directory, planNodes(t, 3, 2), func(config *node.Config) error {
		require.NoFileExists(t, GetClusterPath(directory))
		require.Len(t, config.Cluster.Ledgers, 3)
		bootstrapped = append(bootstrapped, config.Name)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"ledger-0", "ledger-1", "ledger-2"}, bootstrapped)
	require.Equal(t, []protocol.Server{{Name: "aggregator-0", Address: "host.test:4"}, {Name: "aggregator-1", Address: "host.test:6"}}, cluster.Aggregators)
	loaded, err := protocol.LoadCluster(GetClusterPath(directory))
	require.NoError(t, err)
	require.Equal(t, cluster, loaded)

	for path, content := range readTree(t, directory) {
		information, err := os.Stat(path)
		require.NoError(t, err)
		if filepath.Base(path) == node.ClusterFileName {
			require.NotContains(t, content, "PRIVATE")
		} else {
			require.Zero(t, information.Mode().Perm()&0o077, path)
		}
	}
	for _, role := range pki.ClientRoles {
		_, identity, err := pki.LoadCredential(GetCredentialPath(directory, role))
		require.NoError(t, err)
		require.Equal(t, role, identity.Role)
	}
}

func TestSingleVoterMustBeOnLoopback(t *testing.T) {
	require.ErrorContains(t, ValidateNodes(planNodes(t, 1, 1)), "must be on loopback")
}

func TestCreateClusterNeverOverwrites(t *testing.T) {
	unrelated := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(unrelated, "notes.txt"), []byte("text"), 0o600))
	for _, directory := range []string{createCluster(t), unrelated} {
		before := readTree(t, directory)
		_, err := CreateCluster(directory, planNodes(t, 3, 1), skipBootstrap)
		require.ErrorContains(t, err, "is not empty")
		require.Equal(t, before, readTree(t, directory))
	}
}

func TestCreateClusterCanBeRetriedAfterAFailure(t *testing.T) {
	directory := t.TempDir()
	errDisk := errors.New("disk full")
	_, err := CreateCluster(directory, planNodes(t, 3, 1), func(*node.Config) error { return errDisk })
	require.ErrorIs(t, err, errDisk)
	_, err = CreateCluster(directory, planNodes(t, 3, 1), skipBootstrap)
	require.NoError(t, err)
}

func TestCreateClusterRefusesBadNodes(t *testing.T) {
	aggregator := Node{Role: pki.RoleAggregator, Address: "b.test:1", PeerAddress: "b.test:2"}
	newLedger := func(address string) Node { return Node{Role: pki.RoleLedger, Address: address} }
	for expected, nodes := range map[string][]Node{
		"ledger count is 0":          {aggregator},
		"ledger count is 2":          {newLedger("a.test:1"), newLedger("a.test:2"), aggregator},
		"aggregator count is 0":      {newLedger("a.test:1")},
		"b.test:2 is assigned twice": {newLedger("b.test:2"), aggregator},
		"expected HOST:PORT":         {newLedger("a.test"), aggregator},
		"expected 1 to 65535":        {newLedger("a.test:65536"), aggregator},
		"cannot be dialed":           {newLedger("[::]:1"), aggregator},
		`host "a b" is malformed`:    {newLedger("a b:1"), aggregator},
		`role "auditor"`:             {{Role: pki.RoleAuditor, Address: "a.test:1"}},
	} {
		directory := filepath.Join(t.TempDir(), "cluster")
		_, err := CreateCluster(directory, nodes, skipBootstrap)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, directory)
	}
}

func TestAddNodeListsANodeWithAnEmptyDataDirectory(t *testing.T) {
	directory := createCluster(t)
	require.NoError(t, os.RemoveAll(GetNodePath(directory, "ledger-2")))
	name, err := AddNode(directory, Node{Role: pki.RoleLedger, Address: "new.test:1"})
	require.NoError(t, err)
	require.Equal(t, "ledger-3", name)

	config, err := node.LoadConfig(GetNodePath(directory, name))
	require.NoError(t, err)
	entries, err := os.ReadDir(config.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	cluster, err := protocol.LoadCluster(GetClusterPath(directory))
	require.NoError(t, err)
	require.Equal(t, protocol.Server{Name: name, Address: "new.test:1"}, cluster.Ledgers[3])
	require.Equal(t, cluster, config.Cluster)
}

func TestRefusedAddNodeChangesNothing(t *testing.T) {
	directory := createCluster(t)
	requireRefusal := func(planned Node, expected string) {
		before := readTree(t, directory)
		_, err := AddNode(directory, planned)
		require.ErrorContains(t, err, expected)
		require.Equal(t, before, readTree(t, directory))
	}
	requireRefusal(Node{Role: pki.RoleLedger, Address: "host.test:1"}, "assigned twice")
	requireRefusal(Node{Role: pki.RoleLedger, Address: "host.test:5"}, "assigned twice")
	requireRefusal(Node{Role: pki.RoleLedger, Address: protocol.AggregatorServerName + ":1"}, "reserved")

	aggregator := Node{Role: pki.RoleAggregator, Address: "new.test:1", PeerAddress: "new.test:2"}
	require.NoError(t, os.RemoveAll(GetNodePath(directory, "aggregator-0")))
	requireRefusal(aggregator, "holds no aggregator directory")
	require.NoError(t, os.Rename(GetAuthorityPath(createCluster(t)), GetAuthorityPath(directory)))
	requireRefusal(aggregator, "is not the certificate authority of cluster")
}

func TestMissingRoleIsIssuedOnlyIfItNeverWas(t *testing.T) {
	require.NoError(t, IssueMissingRoles(filepath.Join(t.TempDir(), "absent")))
	directory := createCluster(t)
	path := GetCredentialPath(directory, pki.RoleReviewer)
	moved, _, err := pki.LoadCredential(path)
	require.NoError(t, errors.Join(err, os.Remove(path), IssueMissingRoles(directory)))
	require.NoFileExists(t, path)

	certificatePath := filepath.Join(getCertificateDirectory(directory), Certificate{Certificate: moved.Leaf}.FormatSerialNumber()+".pem")
	require.NoError(t, errors.Join(os.Remove(certificatePath), IssueMissingRoles(directory)))
	_, holder, err := pki.LoadCredential(path)
	require.NoError(t, err)
	require.Equal(t, "reviewer/reviewer", holder.String())
}

func TestAggregatorDirectoryListsAnAddedLedger(t *testing.T) {
	directory := createCluster(t)
	nodeDirectory := GetNodePath(directory, "aggregator-0")
	edited, err := protocol.LoadCluster(GetClusterPath(nodeDirectory))
	require.NoError(t, err)
	edited.Ledgers[0].Address = "private.test:1"
	require.NoError(t, writeClusterFile(nodeDirectory, edited))

	name, err := AddNode(directory, Node{Role: pki.RoleLedger, Address: "new.test:1"})
	require.NoError(t, err)
	_, err = AddNode(directory, Node{Role: pki.RoleLedger, Address: "gateway.test:1", IsGateway: true})
	require.NoError(t, err)

	config, err := node.LoadConfig(nodeDirectory)
	require.NoError(t, err)
	require.Equal(t, append(edited.Ledgers, protocol.Server{Name: name, Address: "new.test:1"}), config.Cluster.Ledgers)
}

func TestAddedNodeGetsNoAddressOfAStoppedNode(t *testing.T) {
	directory, port := createCluster(t), 0
	cluster, err := protocol.LoadCluster(GetClusterPath(directory))
	require.NoError(t, err)
	planned, err := PlanAddedNode(directory, cluster, pki.RoleAggregator, func() (string, error) {
		port++
		return fmt.Sprint("host.test:", port), nil
	})
	require.NoError(t, err)
	require.Equal(t, Node{Role: pki.RoleAggregator, Address: "host.test:6", PeerAddress: "host.test:7"}, planned)
	_, err = AddNode(directory, planned)
	require.NoError(t, err)
}
