package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// FenceFileName is the file in a node directory that has the root's signature of GetFenceMessage.
const FenceFileName = "fence"

// ErrFenced stops a replica or gateway, and each later start of it.
var ErrFenced = errors.New("a restore has replaced this node's cluster: install a node directory of the successor")

// GetFenceMessage returns what the offline root signs to end a cluster.
func GetFenceMessage(cluster protocol.ClusterID) []byte {
	return []byte("fedfence/fence/1 " + cluster.String())
}

// AcceptFence returns an error unless signature is the root's of GetFenceMessage. Otherwise it stores it, and ends AwaitFence.
func (c *Config) AcceptFence(signature []byte) error {
	if err := c.GetCluster().VerifyRootSignature(GetFenceMessage(c.Cluster.ID), signature); err != nil {
		return fmt.Errorf("verify the fence: %w", err)
	}
	defer c.setFenced()
	return durable.WriteFile(filepath.Join(c.trust.directory, FenceFileName), signature, 0o600)
}

// CheckFence returns ErrFenced if the node directory has a fence or the statement of a successor.
func (c *Config) CheckFence() error {
	switch _, err := os.Stat(filepath.Join(c.trust.directory, FenceFileName)); {
	case err == nil || c.GetSuccessorID() != nil:
		return ErrFenced
	case errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return err
	}
}

// AwaitFence returns ErrFenced once the node has accepted a fence or the statement of a successor, or nil when ctx ends.
func (c *Config) AwaitFence(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-c.fenced.Done():
	case <-c.GetSuccessorSignal():
	}
	return ErrFenced
}

// GetSuccessorID returns nil unless the node holds the statement of a cluster that replaces its own.
func (c *Config) GetSuccessorID() []byte {
	c.statements.mutex.Lock()
	defer c.statements.mutex.Unlock()
	if c.statements.successor == nil {
		return nil
	}
	return c.statements.successor.ID[:]
}
