package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Node describes a node to provision.
type Node struct {
	Role pki.Role
	// IsGateway makes a ledger a gateway.
	IsGateway bool
	// Address is the host:port that clients dial.
	Address string
	// PeerAddress is the host:port of an aggregator that other aggregators dial.
	PeerAddress string
	// Site is empty in a cluster with one site.
	Site string `json:",omitempty"`
}

// PlanNode returns a node whose addresses come from nextAddress.
func PlanNode(role pki.Role, nextAddress func() (string, error)) (planned Node, err error) {
	planned.Role = role
	if planned.Address, err = nextAddress(); err == nil && role == pki.RoleAggregator {
		planned.PeerAddress, err = nextAddress()
	}
	return planned, err
}

// PlanNodes calls PlanNode for each node of a new cluster.
func PlanNodes(ledgerCount, aggregatorCount int, nextAddress func() (string, error)) ([]Node, error) {
	if err := validateCounts(ledgerCount, aggregatorCount); err != nil {
		return nil, err
	}
	nodes := make([]Node, ledgerCount+aggregatorCount)
	for index := range nodes {
		role := pki.RoleAggregator
		if index < ledgerCount {
			role = pki.RoleLedger
		}
		var err error
		if nodes[index], err = PlanNode(role, nextAddress); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

func (n Node) listAddresses() []string {
	if n.Role == pki.RoleAggregator {
		return []string{n.Address, n.PeerAddress}
	}
	return []string{n.Address}
}

// validateAddresses checks that the addresses of nodes are well formed, distinct and not in used, and that all or none have a site.
func validateAddresses(nodes []Node, used []string) error {
	for _, planned := range nodes {
		if planned.Role.GetServerName() == "" {
			return fmt.Errorf("node has role %q, expected ledger, gateway or aggregator", planned.Role)
		}
		if (planned.Site == "") != (nodes[0].Site == "") {
			return fmt.Errorf("only one of the nodes at %s and %s has a site, expected SITE=HOST:PORT for all nodes or for none", nodes[0].Address, planned.Address)
		}
		if err := node.ValidateSiteName(planned.Site); err != nil {
			return err
		}
		for _, address := range planned.listAddresses() {
			if _, err := node.ParseHost(address); err != nil {
				return err
			}
			if slices.Contains(used, address) {
				return fmt.Errorf("address %s is assigned twice", address)
			}
			used = append(used, address)
		}
	}
	return nil
}

// appendServer lists a node in cluster under the first name KIND-INDEX that neither
// cluster nor a node directory has, and returns that name.
func appendServer(directory string, cluster *protocol.Cluster, planned Node) string {
	servers, prefix := &cluster.Aggregators, string(planned.Role)+"-"
	if planned.IsGateway {
		servers, prefix = &cluster.Gateways, protocol.GatewayNamePrefix
	} else if planned.Role == pki.RoleLedger {
		servers = &cluster.Ledgers
	}
	for index := len(*servers); ; index++ {
		name := prefix + strconv.Itoa(index)
		_, err := os.Lstat(GetNodePath(directory, name))
		isListed := slices.ContainsFunc(*servers, func(server protocol.Server) bool { return server.Name == name })
		if err != nil && !isListed && !slices.Contains(cluster.RevokedNodes, name) {
			*servers = append(*servers, protocol.Server{Name: name, Address: planned.Address, Site: planned.Site})
			return name
		}
	}
}

// writeNode writes a node directory with an empty data directory. It takes the role's secrets from settings.
func writeNode(directory, name string, planned Node, settings node.Settings, signer issuer, cluster *protocol.Cluster) error {
	var hosts []string
	for _, address := range planned.listAddresses() {
		host, err := node.ParseHost(address)
		if err != nil {
			return err
		}
		hosts = append(hosts, host)
	}
	settings.Address, settings.PeerAddress, settings.Site = planned.Address, planned.PeerAddress, planned.Site
	nodeDirectory := GetNodePath(directory, name)
	if err := durable.MkdirAll(filepath.Join(nodeDirectory, node.DataDirectoryName), secretDirectoryMode); err != nil {
		return err
	}
	identity := pki.Identity{Role: planned.Role, Name: name}
	if _, err := signer.writeCredential(filepath.Join(nodeDirectory, node.CredentialFileName), identity, pki.GetDefaultExpiry(), slices.Compact(hosts)...); err != nil {
		return err
	}
	if planned.Role == pki.RoleLedger {
		if err := errors.Join(copyArchiveKey(directory, name), copyArchiveSettings(directory, name)); err != nil {
			return err
		}
		if err := jsonfile.WriteValue(filepath.Join(nodeDirectory, node.KnownMembersFileName), node.NewKnownMembers(cluster.ID), 0o600); err != nil {
			return err
		}
	}
	return errors.Join(
		node.SaveSettings(nodeDirectory, &settings),
		writeClusterFile(nodeDirectory, cluster),
	)
}

// loadExistingNodes returns the addresses of the cluster's nodes, and the settings of a node with role, or nil.
func loadExistingNodes(directory string, cluster *protocol.Cluster, role pki.Role) (used []string, roleSettings *node.Settings, err error) {
	for _, server := range slices.Concat(cluster.Ledgers, cluster.Gateways, cluster.Aggregators) {
		used = append(used, server.Address)
		settings, err := node.LoadSettings(GetNodePath(directory, server.Name))
		if errors.Is(err, fs.ErrNotExist) {
			continue // The directory was moved to the node's machine.
		} else if err != nil {
			return nil, nil, err
		}
		used = append(used, settings.PeerAddress)
		if slices.Contains(cluster.Aggregators, server) == (role == pki.RoleAggregator) {
			roleSettings = settings
		}
	}
	return used, roleSettings, nil
}

// PlanAddedNode is PlanNode, but skips the addresses of the cluster's nodes, which are unbound while those are stopped.
func PlanAddedNode(directory string, cluster *protocol.Cluster, role pki.Role, nextAddress func() (string, error)) (Node, error) {
	used, _, _ := loadExistingNodes(directory, cluster, role) // AddNode reports the error.
	return PlanNode(role, func() (string, error) {
		for {
			if address, err := nextAddress(); err != nil || !slices.Contains(used, address) {
				return address, err
			}
		}
	})
}

// AddNode adds a node with an empty data directory to a cluster directory, lists it
// in the cluster file and returns its name. It needs the certificate authority and
// the directory of one node of the same role. Running nodes are not contacted.
// Concurrent callers must hold the lock of LockDirectory.
func AddNode(directory string, planned Node) (string, error) {
	signer, cluster, err := loadIssuer(directory)
	if err != nil {
		return "", err
	}
	if planned.IsGateway && len(cluster.Gateways) >= protocol.MaxGatewayCount {
		return "", fmt.Errorf("the cluster file already lists the maximum of %d gateways", protocol.MaxGatewayCount)
	}
	if site := cluster.Ledgers[0].Site; site != "" && planned.Site == "" {
		return "", fmt.Errorf("the cluster has sites, so the node needs one, such as --site %s", site)
	}
	used, roleSettings, err := loadExistingNodes(directory, cluster, planned.Role)
	if err != nil {
		return "", err
	}
	if err := validateAddresses([]Node{planned}, used); err != nil {
		return "", err
	}
	if roleSettings == nil {
		return "", fmt.Errorf("%s holds no %s directory to copy the role's secret from", GetNodePath(directory, ""), planned.Role)
	}
	name := appendServer(directory, cluster, planned)
	// Mkdir is exclusive, so concurrent calls cannot write to one node directory.
	if err := durable.Mkdir(GetNodePath(directory, name), secretDirectoryMode); err != nil {
		return "", err
	}
	err = errors.Join(durable.SyncDirectory(GetNodePath(directory, "")), writeNode(directory, name, planned, *roleSettings, signer, cluster))
	if err == nil && planned.Role == pki.RoleLedger && !planned.IsGateway {
		err = errors.Join(recordAddedLedger(directory, cluster, name), addLedgerToAggregators(directory, cluster, protocol.Server{Name: name, Address: planned.Address, Site: planned.Site}))
	}
	if err != nil {
		return "", errors.Join(err, os.RemoveAll(GetNodePath(directory, name)))
	}
	return name, writeClusterFile(directory, cluster)
}

// recordAddedLedger notes name in the other ledgers' directories, whose data may predate it and may be installed later.
func recordAddedLedger(directory string, cluster *protocol.Cluster, name string) error {
	for _, server := range cluster.Ledgers {
		if server.Name == name {
			continue
		}
		if err := updateKnownMembers(directory, cluster, server.Name, func(known *node.KnownMembers) { known.AddedNames = append(known.AddedNames, name) }); err != nil {
			return err
		}
	}
	return nil
}

// addLedgerToAggregators lists added in the aggregators' cluster files, so that one that is installed later finds the current replicas.
func addLedgerToAggregators(directory string, cluster *protocol.Cluster, added protocol.Server) error {
	for _, server := range cluster.Aggregators {
		nodeDirectory := GetNodePath(directory, server.Name)
		nodeCluster, err := protocol.LoadCluster(GetClusterPath(nodeDirectory))
		if errors.Is(err, fs.ErrNotExist) {
			continue // The directory was moved to the node's machine.
		} else if err != nil {
			return err
		}
		// A failed call may have listed the name with another address.
		nodeCluster.Ledgers = append(slices.DeleteFunc(nodeCluster.Ledgers, func(s protocol.Server) bool { return s.Name == added.Name }), added)
		if err := writeClusterFile(nodeDirectory, nodeCluster); err != nil {
			return err
		}
	}
	return nil
}

// RecordAdmission notes in voter's directory which incarnation is about to admit name. The voter may serve from a copy of that directory.
// The name stops a copy that was taken during the same incarnation.
func RecordAdmission(directory string, cluster *protocol.Cluster, voter *fedfencev1.Member, name string, mayRunEarlierRelease bool) error {
	return updateKnownMembers(directory, cluster, voter.GetName(), func(known *node.KnownMembers) {
		known.Incarnation, known.IsLowerBound = voter.GetIncarnation(), mayRunEarlierRelease
		if !protocol.IsGateway(name) && !slices.Contains(known.AddedNames, name) {
			known.AddedNames = append(known.AddedNames, name)
		}
	})
}

// updateKnownMembers does nothing if directory has no node directory for name. Like a replica, it replaces a malformed file.
func updateKnownMembers(directory string, cluster *protocol.Cluster, name string, update func(*node.KnownMembers)) error {
	nodeDirectory := GetNodePath(directory, name)
	if _, err := os.Stat(nodeDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path := filepath.Join(nodeDirectory, node.KnownMembersFileName)
	_, err := node.LoadKnownMembers(path, cluster.ID)
	if _, isReadError := errors.AsType[*fs.PathError](err); err != nil && !isReadError {
		_ = os.Remove(path) // The update fails if the file remains.
	}
	return node.UpdateKnownMembers(path, cluster.ID, update)
}
