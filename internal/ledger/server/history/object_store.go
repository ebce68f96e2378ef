package history

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// archiveKeyActor is the same on all replicas, so that their proposals of one key have one identity.
const archiveKeyActor = "archive"

// rekeyingStore makes the key current before each encryption, because a revocation can fall into a long upload pass.
type rekeyingStore struct {
	objectstore.Store
	ensureKey func(context.Context) error
}

func (r rekeyingStore) WriteObject(ctx context.Context, hash [sha256.Size]byte, readContent func() ([]byte, error)) error {
	return r.Store.WriteObject(ctx, hash, func() ([]byte, error) {
		if err := r.ensureKey(ctx); err != nil {
			return nil, err
		}
		return readContent()
	})
}

// loadObjectStore returns nil if there is no file at settingsPath.
func (m *Maintainer) loadObjectStore(settingsPath string) (objectstore.Store, error) {
	objects, err := objectstore.LoadStore(settingsPath, m.cluster, m.ledger.ListArchiveKeys)
	if objects == nil {
		return nil, err
	}
	m.modelFetches = admission.NewKeyedLimit[pki.Role](limits.TransferLane.SlotCount / 2)
	return rekeyingStore{objects, m.ensureArchiveKey}, nil
}

// ReadModel is modelstore.Store.ReadModel. Reads that may wait for the object store leave half of their role's slots to the others.
func (m *Maintainer) ReadModel(ctx context.Context, studyID uint32, version uint64) (model, hash []byte, err error) {
	caller, _ := pki.GetCallerIdentity(ctx)
	if role := caller.Role; m.models.IsEvicted(studyID, version) {
		if !m.modelFetches.TryAcquire(role, 1) {
			return nil, nil, rpcerror.ErrBusy
		}
		defer m.modelFetches.Release(role, 1)
	}
	// A gateway stores no model, so it never learns of a repair.
	if protocol.IsGateway(m.name) || !m.models.IsLost(studyID, version) {
		return m.models.ReadModel(ctx, studyID, version)
	}
	ctx, cancel := context.WithTimeout(ctx, lostReadTimeout)
	defer cancel()
	if model, hash, err = m.models.ReadModel(ctx, studyID, version); err != nil {
		err = fmt.Errorf("study %d, version %d: %w", studyID, version, modelstore.ErrMissing)
	}
	return model, hash, err
}

func (m *Maintainer) uploadHistory(ctx context.Context) error {
	if !m.replica.IsServing() {
		return rpcerror.ErrRecovering
	}
	references := m.listSegments()
	if len(references) == 0 && len(m.ledger.ListStudies()) == 0 {
		return nil // A benchmark cluster's mark must be the first record.
	}
	err := m.ensureArchiveKey(ctx)
	if err == nil {
		if err = m.segments.UploadSegments(ctx, references, time.Now()); !protocol.IsGateway(m.name) {
			err = errors.Join(err, m.RunWithSegments(ctx, func() error { return m.models.UploadModels(ctx) }))
		}
	}
	err = errors.Join(err, m.segments.ScrubObjects(ctx, references, maintenanceInterval), m.models.ScrubObjects(ctx, maintenanceInterval))
	m.isObjectStoreFailing.Store(err != nil)
	return err
}

// ensureArchiveKey commits a key, unless there is one that no revoked node or auditor and no earlier cluster has seen.
// That fails until the cluster version allows it, so nothing is uploaded that a replica could not decrypt.
func (m *Maintainer) ensureArchiveKey(ctx context.Context) error {
	state := m.ledger.GetState()
	generation, revocationCount := node.FindRotation(state.NodeTrust, pki.RoleLedger).GetGeneration(), m.ledger.CountAuditorRevocations()
	if slices.ContainsFunc(state.ArchiveKeys, func(key *fedfencev1.ArchiveKey) bool {
		return bytes.Equal(key.GetClusterId(), m.cluster[:]) && key.GetSecretGeneration() == generation && key.GetAuditorRevocationCount() == revocationCount
	}) {
		return nil
	}
	key := &fedfencev1.ArchiveKey{Key: make([]byte, statemachine.ArchiveKeySize), ClusterId: m.cluster[:], SecretGeneration: generation, AuditorRevocationCount: revocationCount}
	rand.Read(key.Key)
	requestID := sha256.Sum256(fmt.Append(nil, m.cluster, "/", generation, "/", revocationCount))
	ctx, cancel := context.WithTimeout(ctx, limits.QuorumTimeout)
	defer cancel()
	results, err := m.config.ProposeCommands(ctx, &fedfencev1.Command{
		RequestId: requestID[:len(protocol.ID{})], Actor: archiveKeyActor, Kind: &fedfencev1.Command_AddArchiveKey{AddArchiveKey: key},
	})
	if err == nil {
		err = m.config.AwaitBarrier(ctx)
	}
	if err == nil && len(m.ledger.ListArchiveKeys()) == len(state.ArchiveKeys) {
		return fmt.Errorf("add an archive key: %s", results[0].GetRejection().GetMessage())
	}
	return err
}

func (m *Maintainer) getObjectStoreID() *string {
	if m.objects == nil {
		return new("")
	}
	return new(m.objects.GetID())
}

// relaysObjects reports whether a peer cannot read this replica's object store itself. It would take an evicted file for a lost one.
func (m *Maintainer) relaysObjects(peerStoreID *string) bool {
	return m.objects != nil && peerStoreID != nil && *peerStoreID != m.objects.GetID()
}
