package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// RestoreOptions describe the cluster that RestoreCluster creates.
type RestoreOptions struct {
	// ClusterDirectory must be missing or empty.
	ClusterDirectory string
	Nodes            []provision.Node
	// ReplacedIDs are clusters from earlier restores of the same backup.
	ReplacedIDs []protocol.ClusterID
	StartStage  StartStage
}

// RestoreCluster creates a cluster whose ledger has the records of the backup in
// directory, followed by one that suspends every mandate.
//
// The ledger continues from an earlier state, so it assigns positions, mandate
// indexes, study IDs and round numbers a second time. The cluster therefore gets
// a new ID and new keys: no signed payload, ticket, credential or node of the
// previous cluster is valid in it.
func RestoreCluster(ctx context.Context, directory string, options RestoreOptions) (*protocol.Cluster, *Manifest, error) {
	manifest, err := LoadManifest(directory)
	if err != nil {
		return nil, nil, err
	}
	r := &restorer{Manifest: manifest, directory: directory, startStage: options.StartStage}
	cluster, err := provision.CreateCluster(options.ClusterDirectory, options.Nodes,
		func(config *node.Config) error { return r.restoreReplica(ctx, config) }, slices.Concat(manifest.ListClusterIDs(), options.ReplacedIDs)...)
	return cluster, manifest, err
}

type restorer struct {
	*Manifest
	directory  string
	startStage StartStage
	// firstDataDirectory is that of the replica that was rebuilt. The others are copies of it.
	firstDataDirectory string
	appliedIndex       uint64
}

func (r *restorer) restoreReplica(ctx context.Context, config *node.Config) (err error) {
	if r.firstDataDirectory == "" {
		r.firstDataDirectory, err = config.DataDirectory, r.rebuildReplica(ctx, config)
	} else {
		err = r.copyReplica(ctx, config)
	}
	if err != nil {
		return err
	}
	return replica.BootstrapFromState(vfs.Default, config.DataDirectory, config.Name, config.ListLedgerMembers(), r.appliedIndex)
}

func (r *restorer) rebuildReplica(ctx context.Context, config *node.Config) (err error) {
	state, err := statemachine.Open(statemachine.Options{
		Directory: filepath.Join(config.DataDirectory, storage.StateDirectoryName), Cluster: r.getInitialClusterID(), Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	models, err := r.rebuildState(ctx, r.directory, config.DataDirectory, state, r.startStage)
	if err == nil {
		err = state.DeleteModelReferences()
	}
	if err != nil {
		return err
	}
	if err := state.AppendRestore(config.Cluster.ID, time.Now().UnixMilli()); err != nil {
		return err
	}
	if r.appliedIndex, err = state.FlushEntries(ctx); err != nil {
		return err
	}
	return r.restoreModels(ctx, config, state, models)
}

// restoreModels has a model store repair itself, with the backup as its only peer.
func (r *restorer) restoreModels(ctx context.Context, config *node.Config, state *statemachine.Ledger, models []modelReference) error {
	advance, modelsByVersion := r.startStage("models", len(models)), make(map[versionKey]modelReference, len(models))
	for _, model := range models {
		modelsByVersion[versionKey{model.studyID, model.version}] = model
	}
	fetchModel := func(ctx context.Context, studyID uint32, number uint64) ([]byte, error) {
		defer advance(1)
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		model, isListed := modelsByVersion[versionKey{studyID, number}]
		if !isListed || r.isLost(model) {
			return nil, modelstore.ErrMissing
		}
		return readModel(r.directory, model)
	}
	store, err := modelstore.Open(modelstore.Config{
		FS: vfs.Default, Directory: filepath.Join(config.DataDirectory, node.ModelDirectoryName), Ledger: state, Archive: state, Logger: config.Logger,
		IsSegmentLost: func(segment.Reference) bool { return r.CountLostSegments() > 0 },
		ListPeers:     func() []modelstore.Peer { return []modelstore.Peer{fetchModel} }, CheckDiskSpace: func(int64) error { return nil },
	})
	if err != nil {
		return err
	}
	return store.RepairNewVersions(ctx)
}

func (r *restorer) copyReplica(ctx context.Context, config *node.Config) error {
	advance := r.startStage("files of "+config.Name, -1)
	skipFile := vfs.CloneSkip(func(string) bool {
		advance(1)
		return ctx.Err() != nil
	})
	for _, name := range []string{storage.StateDirectoryName, node.ModelDirectoryName} {
		source, destination := filepath.Join(r.firstDataDirectory, name), filepath.Join(config.DataDirectory, name)
		if _, err := vfs.Clone(vfs.Default, vfs.Default, source, destination, vfs.CloneSync, skipFile); err != nil {
			return fmt.Errorf("copy %s: %w", source, err)
		}
	}
	return errors.Join(context.Cause(ctx), durable.SyncDirectory(config.DataDirectory))
}
