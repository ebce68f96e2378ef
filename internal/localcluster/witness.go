package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/witness"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// localWitnessName tells patients that the operator runs this witness.
const localWitnessName = "witness.localhost"

// GetWitnessPath returns the directory of the witness that runs with the cluster in directory.
func GetWitnessPath(directory string) string { return filepath.Join(directory, "witness") }

// loadWitness adds the replicas of the cluster directory's witness, which it first creates if Options.Witness is set.
func (c *Cluster) loadWitness(ctx context.Context) error {
	directory := GetWitnessPath(c.Directory)
	_, err := os.Stat(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew && !c.options.Witness {
		return nil
	} else if isNew {
		if err := c.createWitness(directory); err != nil {
			return fmt.Errorf("create witness: %w", err)
		}
	}
	described, list, err := witness.LoadDirectory(directory)
	if err != nil {
		return err
	}
	if c.options.Witness && c.Description.Witness == nil {
		if err := c.nameWitness(ctx, described); err != nil {
			return err
		}
	}
	for _, replica := range list.Replicas {
		if !isNew {
			if err := errors.Join(c.options.Ports.Range.CheckAddress(replica.Address), c.options.Ports.ReserveFixedAddress(replica.Address)); err != nil {
				return fmt.Errorf("%s: %w", replica.Name, err)
			}
		}
		c.nodes = append(c.nodes, &supervisor{
			cluster: c, name: replica.Name, role: pki.RoleWitness, directory: witness.GetReplicaPath(directory, replica.Name), address: replica.Address, peerAddress: replica.Address,
		})
	}
	return nil
}

// createWitness renames the directory last, so that an interruption leaves none.
func (c *Cluster) createWitness(directory string) error {
	if named := c.Description.Witness; named != nil {
		return fmt.Errorf("the cluster already has the witness %s, whose directory is not %s", named.Name, directory)
	}
	pin, err := witness.LoadPin(c.Description, provision.GetCredentialPath(c.Directory, pki.RoleWitness))
	addresses := make([]string, protocol.WitnessReplicaCount)
	for index := 0; err == nil && index < len(addresses); index++ {
		addresses[index], err = c.options.Ports.ReserveAddress()
	}
	if err := errors.Join(err, os.RemoveAll(directory+".new")); err != nil {
		return err
	}
	if _, err := witness.CreateWitness(directory+".new", localWitnessName, addresses, pin); err != nil {
		return err
	}
	return durable.RenameFile(directory+".new", directory)
}

func (c *Cluster) nameWitness(ctx context.Context, described *protocol.Witness) error {
	unlock, err := provision.LockDirectory(ctx, c.Directory)
	if err != nil {
		return err
	}
	defer unlock()
	root, err := pki.LoadRoot(provision.GetRootPath(c.Directory))
	if err != nil {
		return fmt.Errorf("only the exchange's root key can name a witness: %w", err)
	}
	if c.Description, err = protocol.LoadCluster(provision.GetClusterPath(c.Directory)); err != nil {
		return err
	}
	return provision.SetWitness(c.Directory, root, c.Description, described)
}
