package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/tlsmessage"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// statementInterval separates a node's exchanges with the replicas, and is the timeout of each.
const statementInterval = 5 * time.Second

// statementState holds the latest statements of the offline root.
type statementState struct {
	current atomic.Pointer[authoritySet]
	// serverTLS presents the result of getLatestLocked.
	serverTLS       atomic.Pointer[tls.Config]
	successorSignal chan struct{}

	// mutex serializes changes, and guards the remaining fields.
	mutex                            sync.Mutex
	successor                        *protocol.Cluster
	ownStatement, successorStatement []byte
}

func (s *statementState) getLatestLocked() []byte {
	if s.successor != nil {
		return s.successorStatement
	}
	return s.ownStatement
}

// applyLocked reports whether statement is valid and new.
func (s *statementState) applyLocked(statement []byte) bool {
	previous := s.current.Load()
	next, err := cmp.Or(s.successor, previous.cluster).ApplyStatement(statement)
	switch {
	case err != nil, next == s.successor, next == previous.cluster && s.ownStatement != nil:
		return false
	case next.ID != previous.cluster.ID:
		s.successor, s.successorStatement = next, statement
		return true
	}
	authorities, err := newAuthoritySet(next, previous.lifetimes)
	if err != nil {
		return false
	}
	s.ownStatement = statement
	s.current.Store(authorities)
	for key, lifetime := range previous.lifetimes {
		if authorities.lifetimes[key] == nil {
			lifetime.cancel()
		}
	}
	return true
}

// loadStatements applies the stored statements to Cluster. A credential file has the statement that introduces its issuer.
func (c *Config) loadStatements() error {
	authorities, err := newAuthoritySet(c.Cluster, nil)
	if err != nil {
		return err
	}
	c.statements = &statementState{successorSignal: make(chan struct{})}
	c.statements.current.Store(authorities)
	for _, name := range []string{CredentialFileName, StatementFileName} {
		data, err := os.ReadFile(filepath.Join(c.trust.directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, statement := range protocol.DecodeStatements(data) {
			c.statements.applyLocked(statement)
		}
	}
	c.Cluster = c.GetCluster()
	return c.announceStatementLocked()
}

func (c *Config) announceStatementLocked() error {
	certificate, err := tlsmessage.NewCertificate(c.statements.getLatestLocked())
	if err != nil {
		return err
	}
	c.statements.serverTLS.Store(tlsmessage.NewServerConfig(certificate, c.receiveStatement))
	if c.statements.successor == nil {
		c.ServerList.sequence.Store(c.GetCluster().Sequence)
	} else if c.ServerList.sequence.Swap(successorSequence) != successorSequence {
		close(c.statements.successorSignal)
	}
	return nil
}

// receiveStatement ignores a statement that is invalid or outdated, because anyone can send one.
func (c *Config) receiveStatement(statement []byte) {
	s := c.statements
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bytes.Equal(statement, s.getLatestLocked()) || !s.applyLocked(statement) {
		return
	}
	saveErr := durable.WriteFile(filepath.Join(c.trust.directory, StatementFileName), protocol.EncodeStatements(s.ownStatement, s.successorStatement), 0o600)
	if err := errors.Join(saveErr, c.announceStatementLocked()); err != nil {
		c.Logger.Error("the statement is in effect, but was not saved or announced", "error", err)
	}
	latest := cmp.Or(s.successor, c.GetCluster())
	c.Logger.Info("applied a statement of the root key", "cluster", latest.ID, "sequence", latest.Sequence)
}

// GetSuccessorSignal returns a channel that is closed once the node holds the statement of a cluster that replaces its own.
func (c *Config) GetSuccessorSignal() <-chan struct{} { return c.statements.successorSignal }

// FollowStatements exchanges statements with the replicas until ctx ends: at the start with each, and then with a random one.
// A node that was down or partitioned during a rotation or a restore learns of it in this way.
func (c *Config) FollowStatements(ctx context.Context) {
	ticker := time.NewTicker(statementInterval)
	defer ticker.Stop()
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		addresses := c.listReplicaAddresses()
		if !isFirst {
			addresses = []string{addresses[rand.N(len(addresses))]}
		}
		var group sync.WaitGroup
		for _, address := range addresses {
			group.Go(func() { c.exchangeWithReplica(ctx, address) })
		}
		group.Wait()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// listReplicaAddresses returns those of the last confirmed server list, or else those of the node directory.
func (c *Config) listReplicaAddresses() (addresses []string) {
	var list protocol.ServerList
	if confirmed := c.ServerList.current.Load(); confirmed != nil {
		list, _ = protocol.ParseServerList(confirmed.encoded)
	}
	if len(list.Ledgers) == 0 {
		saved, _ := c.LoadReplicaList()
		list.Ledgers = slices.Concat(saved, c.Cluster.Ledgers)
	}
	for _, server := range list.Ledgers {
		addresses = append(addresses, server.Address)
	}
	return mergeNames(addresses, nil)
}

func (c *Config) exchangeWithReplica(ctx context.Context, address string) {
	if address == c.Address {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, statementInterval)
	defer cancel()
	c.statements.mutex.Lock()
	latest := c.statements.getLatestLocked()
	c.statements.mutex.Unlock()
	if received, err := ExchangeStatement(ctx, cmp.Or(c.Routes[address], address), latest); err == nil {
		c.receiveStatement(received)
	}
}

// ExchangeStatement sends statement, which may be empty, to the node at address. It returns the unverified one that the node held before.
// The error is tlsmessage.ErrUnsupported for a node of an earlier release.
func ExchangeStatement(ctx context.Context, address string, statement []byte) ([]byte, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return tlsmessage.ExchangeMessages(ctx, socket, protocol.StatementServerName, statement)
}
