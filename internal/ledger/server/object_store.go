package server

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
func (s *server) loadObjectStore(settingsPath string) (objectstore.Store, error) {
	objects, err := objectstore.LoadStore(settingsPath, s.cluster, s.ledger.ListArchiveKeys)
	if objects == nil {
		return nil, err
	}
	s.modelFetches = admission.NewKeyedLimit[pki.Role](transferLane.slotCount / 2)
	return rekeyingStore{objects, s.ensureArchiveKey}, nil
}

// fetchModel is modelstore.Store.ReadModel. Reads that may wait for the object store leave half of their role's slots to the others.
func (s *server) fetchModel(ctx context.Context, studyID uint32, version uint64) (model, hash []byte, err error) {
	if role := getCaller(ctx).Role; s.models.IsEvicted(studyID, version) {
		if !s.modelFetches.TryAcquire(role, 1) {
			return nil, nil, errBusy
		}
		defer s.modelFetches.Release(role, 1)
	}
	// A gateway stores no model, so it never learns of a repair.
	if protocol.IsGateway(s.name) || !s.models.IsLost(studyID, version) {
		return s.models.ReadModel(ctx, studyID, version)
	}
	ctx, cancel := context.WithTimeout(ctx, lostReadTimeout)
	defer cancel()
	if model, hash, err = s.models.ReadModel(ctx, studyID, version); err != nil {
		err = fmt.Errorf("study %d, version %d: %w", studyID, version, modelstore.ErrMissing)
	}
	return model, hash, err
}

func (s *server) uploadHistory(ctx context.Context) error {
	if !s.replica.IsServing() {
		return errRecovering
	}
	references := s.listSegments()
	if len(references) == 0 && len(s.ledger.ListStudies()) == 0 {
		return nil // A benchmark cluster's mark must be the first record.
	}
	err := s.ensureArchiveKey(ctx)
	if err == nil {
		if err = s.segments.UploadSegments(ctx, references, time.Now()); !protocol.IsGateway(s.name) {
			err = errors.Join(err, s.runWithSegments(ctx, func() error { return s.models.UploadModels(ctx) }))
		}
	}
	err = errors.Join(err, s.segments.ScrubObjects(ctx, references, maintenanceInterval), s.models.ScrubObjects(ctx, maintenanceInterval))
	s.isObjectStoreFailing.Store(err != nil)
	return err
}

// ensureArchiveKey commits a key, unless there is one that no revoked node or auditor and no earlier cluster has seen.
// That fails until the cluster version allows it, so nothing is uploaded that a replica could not decrypt.
func (s *server) ensureArchiveKey(ctx context.Context) error {
	state := s.ledger.GetState()
	generation, revocationCount := node.FindRotation(state.NodeTrust, pki.RoleLedger).GetGeneration(), s.ledger.CountAuditorRevocations()
	if slices.ContainsFunc(state.ArchiveKeys, func(key *fedfencev1.ArchiveKey) bool {
		return bytes.Equal(key.GetClusterId(), s.cluster[:]) && key.GetSecretGeneration() == generation && key.GetAuditorRevocationCount() == revocationCount
	}) {
		return nil
	}
	key := &fedfencev1.ArchiveKey{Key: make([]byte, statemachine.ArchiveKeySize), ClusterId: s.cluster[:], SecretGeneration: generation, AuditorRevocationCount: revocationCount}
	rand.Read(key.Key)
	requestID := sha256.Sum256(fmt.Append(nil, s.cluster, "/", generation, "/", revocationCount))
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	results, err := s.proposeCommands(ctx, &fedfencev1.Command{
		RequestId: requestID[:len(protocol.ID{})], Actor: archiveKeyActor, Kind: &fedfencev1.Command_AddArchiveKey{AddArchiveKey: key},
	})
	if err == nil {
		err = s.awaitBarrier(ctx)
	}
	if err == nil && len(s.ledger.ListArchiveKeys()) == len(state.ArchiveKeys) {
		return fmt.Errorf("add an archive key: %s", results[0].GetRejection().GetMessage())
	}
	return err
}

func (s *server) getObjectStoreID() *string {
	if s.objects == nil {
		return new("")
	}
	return new(s.objects.GetID())
}

// relaysObjects reports whether a peer cannot read this replica's object store itself. It would take an evicted file for a lost one.
func (s *server) relaysObjects(peerStoreID *string) bool {
	return s.objects != nil && peerStoreID != nil && *peerStoreID != s.objects.GetID()
}
