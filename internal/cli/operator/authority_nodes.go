package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/tlsmessage"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// nodeHandshakeTimeout bounds one step of an authority command at one node.
const nodeHandshakeTimeout = 3 * time.Second

// listedNode is a node that the ledger or the cluster file knows.
type listedNode struct {
	protocol.Server
	role pki.Role
}

// readLedger lists the nodes, and adds to the cluster file what a retired authority can no longer attest.
func (c *authorityChange) readLedger(ctx context.Context) error {
	trust, err := c.exchange.GetNodeTrust(ctx)
	if err != nil {
		return err
	}
	status, err := c.exchange.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	if err := applyNodeTrust(c.cluster, trust); err != nil {
		return err
	}
	addNode := func(role pki.Role, name, address string) {
		if !slices.Contains(c.cluster.RevokedNodes, name) && !slices.ContainsFunc(c.nodes, func(other *listedNode) bool { return other.Name == name }) {
			c.nodes = append(c.nodes, &listedNode{protocol.Server{Name: name, Address: address}, role})
		}
	}
	for _, server := range c.cluster.ListServers().Ledgers {
		addNode(pki.RoleLedger, server.Name, server.Address)
	}
	for _, member := range status.GetMembers() {
		addNode(pki.RoleLedger, member.GetName(), member.GetAddress())
	}
	for _, server := range c.cluster.Aggregators {
		addNode(pki.RoleAggregator, server.Name, server.Address)
	}
	for _, presence := range status.GetAggregators() {
		addNode(pki.RoleAggregator, presence.GetName(), presence.GetDeviceAddress())
	}
	return nil
}

// callNodes runs call for all nodes concurrently, and returns each one's error.
func (c *authorityChange) callNodes(call func(context.Context, *listedNode) error) []error {
	ctx, cancel := context.WithTimeout(c.cmd.Context(), nodeHandshakeTimeout)
	defer cancel()
	nodeErrors := make([]error, len(c.nodes))
	var group sync.WaitGroup
	for index, target := range c.nodes {
		group.Go(func() { nodeErrors[index] = call(ctx, target) })
	}
	group.Wait()
	return nodeErrors
}

// checkNodeStatements refuses a change that a node cannot follow, or that would undo one from another copy of the cluster directory.
func (c *authorityChange) checkNodeStatements() error {
	return cmp.Or(c.callNodes(func(ctx context.Context, target *listedNode) error {
		statement, err := node.ExchangeStatement(ctx, target.Address, nil)
		if errors.Is(err, tlsmessage.ErrUnsupported) {
			return fmt.Errorf("%s runs an earlier release: upgrade every node first", target.Name)
		}
		if next, err := c.cluster.ApplyStatement(statement); err == nil && next != c.cluster {
			return fmt.Errorf("%s holds statement %d of cluster %v, and the cluster file only %d: use the cluster directory that made the last change",
				target.Name, next.Sequence, next.ID, c.cluster.Sequence)
		}
		return nil
	})...)
}

// checkNodeCertificates requires each node to present a certificate of the newest authority.
func (c *authorityChange) checkNodeCertificates() error {
	newest, err := provision.KeepNewestAuthority(c.cluster)
	if err != nil {
		return err
	}
	roots, err := newest.NewCertPool()
	if err != nil {
		return err
	}
	ignoresUnreachable, _ := c.cmd.Flags().GetBool(ignoreUnreachableFlag)
	return errors.Join(c.callNodes(func(ctx context.Context, target *listedNode) error {
		// A node may have read its credential file just before the renewal.
		time.Sleep(node.CredentialCheckInterval)
		dialer := tls.Dialer{Config: &tls.Config{RootCAs: roots, ServerName: target.role.GetServerName()}}
		switch connection, err := dialer.DialContext(ctx, "tcp", target.Address); {
		case err == nil:
			_ = connection.Close()
		case errors.As(err, new(*tls.CertificateVerificationError)):
			return fmt.Errorf("%s does not use the newest authority: install its renewed %s", target.Name, node.CredentialFileName)
		case !ignoresUnreachable:
			return fmt.Errorf("%s does not answer, so start it or pass --%s: %w", target.Name, ignoreUnreachableFlag, err)
		}
		return nil
	})...)
}

// sendStatement sends the cluster directory's statement to all nodes, and reads it back.
func (c *authorityChange) sendStatement() (authorityRecord, error) {
	record := authorityRecord{Sequence: c.cluster.Sequence, AdoptedNodes: []command.UserText{}, PendingNodes: []command.UserText{}}
	statement, err := provision.LoadStatement(c.directory, c.cluster)
	if err != nil {
		return record, err
	}
	for index, err := range c.callNodes(func(ctx context.Context, target *listedNode) error {
		for range 2 {
			if held, err := node.ExchangeStatement(ctx, target.Address, statement); err != nil || bytes.Equal(held, statement) {
				return err
			}
		}
		return errors.New("the node holds another statement")
	}) {
		if name := command.UserText(c.nodes[index].Name); err == nil {
			record.AdoptedNodes = append(record.AdoptedNodes, name)
		} else {
			record.PendingNodes = append(record.PendingNodes, name)
		}
	}
	return record, nil
}
