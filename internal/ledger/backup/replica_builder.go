package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// replicaBuilder writes the data directories of a restored cluster.
type replicaBuilder struct {
	*Manifest
	sources    *Sources
	restore    *fedfencev1.Restore
	directory  string
	startStage StartStage
	// firstDataDirectory is that of the replica that was rebuilt. The others are copies of it.
	firstDataDirectory string
	registrars         []string
	appliedIndex       uint64
}

func (r *replicaBuilder) restoreReplica(ctx context.Context, config *node.Config) (err error) {
	if r.firstDataDirectory == "" {
		r.firstDataDirectory, err = config.DataDirectory, r.rebuildReplica(ctx, config)
	} else {
		err = r.copyReplica(ctx, config)
	}
	if err != nil {
		return err
	}
	return replica.BootstrapFromState(durablevfs.GetSystemFS(config.DataDirectory), config.DataDirectory, config.Name, config.Cluster.ID, config.ListLedgerMembers(), r.appliedIndex)
}

func (r *replicaBuilder) rebuildReplica(ctx context.Context, config *node.Config) (err error) {
	state, err := openState(filepath.Join(config.DataDirectory, storage.StateDirectoryName), r.getInitialCluster())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	models, err := r.rebuildState(ctx, r.directory, config.DataDirectory, state, r.startStage)
	if err == nil {
		err = cmp.Or(r.checkArchivedRoots(state), state.DeleteModelReferences())
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(r.addIssuedRegistrars(state), state.AppendRestore(config.Cluster.ID, r.restore)); err != nil {
		return err
	}
	r.registrars = state.GetState().UnreconciledRegistrars
	if r.appliedIndex, err = state.FlushEntries(ctx); err != nil {
		return err
	}
	return errors.Join(r.restoreModels(ctx, config, state, models), r.sources.copyAccessLogs(ctx, config))
}

// checkArchivedRoots keeps the mandates only if the merged records are those that the ledger authenticated, whichever source supplied them.
func (r *replicaBuilder) checkArchivedRoots(state *statemachine.Ledger) error {
	for _, log := range r.sources.listArchives() {
		heartbeat := log.end.Heartbeat
		if !r.restore.GetLogComplete() || heartbeat.Position == 0 {
			continue
		}
		if hash, err := state.GetTreeHash(heartbeat.Position); err != nil {
			return err
		} else if hash != heartbeat.TreeHash {
			return fmt.Errorf("the merged records through position %d differ from those that the ledger wrote to %s: omit the source that was altered", heartbeat.Position, log.location)
		}
	}
	return nil
}

// addIssuedRegistrars makes grants also wait for the registrars who got their first credential after the end of an incomplete log.
func (r *replicaBuilder) addIssuedRegistrars(state *statemachine.Ledger) error {
	if r.restore.GetLogComplete() || r.sources.ClusterDirectory == "" {
		return nil
	}
	certificates, err := provision.ListCertificates(r.sources.ClusterDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, certificate := range certificates {
		if certificate.Role == pki.RoleRegistrar && state.CountRevocations(pki.Identity{Role: certificate.Role, Name: certificate.Name}.String()) == 0 {
			r.restore.Registrars = append(r.restore.Registrars, certificate.Name)
		}
	}
	return err
}

// restoreModels has a model store repair itself, with the backup as its only peer.
func (r *replicaBuilder) restoreModels(ctx context.Context, config *node.Config, state *statemachine.Ledger, models []modelReference) error {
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
		FS: durablevfs.GetSystemFS(config.DataDirectory), Directory: filepath.Join(config.DataDirectory, node.ModelDirectoryName), Ledger: state, Archive: state, Logger: config.Logger,
		IsSegmentLost: func(segment.Reference) bool { return r.CountLostSegments() > 0 },
		ListPeers:     func() []modelstore.Peer { return []modelstore.Peer{fetchModel} }, CheckDiskSpace: func(int64) error { return nil },
	})
	if err != nil {
		return err
	}
	return store.RepairNewVersions(ctx)
}

func (r *replicaBuilder) copyReplica(ctx context.Context, config *node.Config) error {
	advance := r.startStage("files of "+config.Name, -1)
	skipFile := vfs.CloneSkip(func(string) bool {
		advance(1)
		return ctx.Err() != nil
	})
	for _, name := range []string{storage.StateDirectoryName, node.ModelDirectoryName} {
		source, destination := filepath.Join(r.firstDataDirectory, name), filepath.Join(config.DataDirectory, name)
		if _, err := vfs.Clone(vfs.Default, durablevfs.GetSystemFS(destination), source, destination, vfs.CloneSync, skipFile); err != nil {
			return fmt.Errorf("copy %s: %w", source, err)
		}
	}
	return errors.Join(context.Cause(ctx), durable.SyncDirectory(config.DataDirectory))
}
