// Package identity keeps a patient's keys and signed mandates in one file,
// readable only by its owner. The fedfence patient commands use these files.
//
// A file is never replaced by another identity. Updates are atomic and durable,
// and a lock on PATH.lock serializes the processes that make them. A revocation
// needs no lock: it is first stored in the directory PATH.revocations.
package identity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// FormatVersion is the version of the files that this package writes. Version 1, which it
// also reads, lacks the signed terms.
const FormatVersion = 2

const fileMode = 0o600

// Identity is the content of an identity file.
type Identity struct {
	FormatVersion int                `json:"format_version"`
	ClusterID     protocol.ClusterID `json:"cluster_id"`
	PatientID     protocol.PatientID `json:"patient_id"`
	// PatientKey signs consent, and DeviceKey signs updates.
	PatientKey Key `json:"patient_key"`
	DeviceKey  Key `json:"device_key"`
	// ReplacesKey is set if PatientKey is for a key rotation, not an enrollment.
	ReplacesKey bool `json:"replaces_key,omitempty"`
	// StudyIDs maps the names of granted studies to their IDs, so that a
	// revocation by name needs no lookup.
	StudyIDs map[string]uint32 `json:"study_ids,omitempty"`
	// State has KeyGeneration 0 until the ledger acknowledges PatientKey.
	State client.PatientState `json:"state"`

	// path is set by Load.
	path string
}

// Generate returns an identity with new keys that no ledger knows yet.
func Generate(cluster protocol.ClusterID, patient protocol.PatientID, algorithm protocol.Algorithm) (*Identity, error) {
	patientKey, patientErr := protocol.GenerateKey(algorithm)
	deviceKey, deviceErr := protocol.GenerateKey(algorithm)
	if err := errors.Join(patientErr, deviceErr); err != nil {
		return nil, err
	}
	return &Identity{FormatVersion: FormatVersion, ClusterID: cluster, PatientID: patient, PatientKey: Key{PrivateKey: patientKey}, DeviceKey: Key{PrivateKey: deviceKey}}, nil
}

// Recover returns an identity with the key of a recovery code that the ledger accepts, and a new Ed25519 device key.
func Recover(ctx context.Context, c *client.Client, code protocol.RecoveryCode) (*Identity, error) {
	patient, err := c.RecoverPatient(ctx, code)
	if err != nil {
		return nil, err
	}
	identity, err := Generate(c.Cluster().ID, code.Patient, protocol.Ed25519)
	if err != nil {
		return nil, err
	}
	identity.setState(patient.GetState())
	identity.PatientKey.PrivateKey = code.Key
	return identity, nil
}

// Load reads an identity file. To change the file, Lock it first.
func Load(path string) (*Identity, error) {
	identity := &Identity{path: path}
	err := jsonfile.ReadValue(path, FormatVersion, identity, 1)
	identity.FormatVersion = FormatVersion
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return nil, fmt.Errorf("read identity file: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("file is not an identity file of this release: %w", err)
	}
	if identity.PatientKey.PrivateKey == nil || identity.DeviceKey.PrivateKey == nil {
		return nil, fmt.Errorf("identity file %s lacks patient_key or device_key", path)
	}
	return identity, nil
}

// IsRegistered reports whether the ledger has acknowledged the patient key.
func (i *Identity) IsRegistered() bool { return i.State.KeyGeneration > 0 }

// BindCluster returns an error if the identity belongs to another cluster. An
// identity of a cluster that was restored as this one keeps its keys and its outbox, and after a complete restore its mandates.
func (i *Identity) BindCluster(cluster *protocol.Cluster) error {
	if slices.Contains(cluster.PreviousIDs, i.ClusterID) {
		i.updateState(func(state *client.PatientState) { state.FollowRestore(i.ClusterID, cluster) })
		i.ClusterID = cluster.ID
	}
	if i.ClusterID != cluster.ID {
		return fmt.Errorf("identity belongs to cluster %s, but the cluster file describes %s", i.ClusterID, cluster.ID)
	}
	return nil
}

// NewPatient returns the identity's patient. That of an identity from Load saves its state
// in the file, and its device's beside it. While the file is locked, use OpenPatient instead.
func (i *Identity) NewPatient(c *client.Client) (*client.Patient, error) {
	return i.restorePatient(c, nil)
}

func (i *Identity) restorePatient(c *client.Client, locked *File) (*client.Patient, error) {
	if err := i.BindCluster(c.Cluster()); err != nil {
		return nil, err
	}
	if !i.IsRegistered() {
		return nil, errors.New("the ledger has not acknowledged this identity's key: repeat the command that created the file")
	}
	patient, err := c.RestorePatient(i.PatientID, i.PatientKey, i.getState())
	if err == nil && i.path != "" {
		patient.PersistStateWith(identityStore{i, c, locked})
		patient.PersistAt(i.path)
	}
	return patient, err
}

// File is an identity file that no other process changes until Unlock.
type File struct {
	path   string
	unlock func()
	// mutex keeps Unlock from interrupting a patient's save.
	mutex      sync.Mutex
	isUnlocked bool
}

// Lock waits until it has locked the identity file at path, which need not exist.
func Lock(ctx context.Context, path string) (*File, error) {
	path = jsonfile.ResolvePath(path)
	unlock, err := jsonfile.LockPath(ctx, path)
	if err != nil {
		return nil, err
	}
	// They hold copies of the keys.
	jsonfile.RemoveTemporaryFiles(path)
	return &File{path: path, unlock: unlock}, nil
}

// Unlock releases the lock.
func (f *File) Unlock() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isUnlocked = true
	f.unlock()
}

// Save creates or updates the file. It refuses to replace anything except an
// earlier state of the same identity.
func (f *File) Save(identity *Identity) error {
	if _, err := os.Lstat(f.path); !errors.Is(err, fs.ErrNotExist) {
		existing, err := Load(f.path)
		if err != nil {
			return err
		}
		if existing.PatientKey.Seed() != identity.PatientKey.Seed() || existing.DeviceKey.Seed() != identity.DeviceKey.Seed() {
			return fmt.Errorf("%s holds the keys of another identity", f.path)
		}
	}
	content := *identity
	content.setState(identity.getState())
	return jsonfile.WriteValue(f.path, &content, fileMode)
}

// OpenPatient loads the file, and returns its identity and a patient that saves
// every change of its state. Until Unlock, other processes can revoke, but not grant.
func (f *File) OpenPatient(c *client.Client) (*Identity, *client.Patient, error) {
	identity, err := Load(f.path)
	if err != nil {
		return nil, nil, err
	}
	patient, err := identity.restorePatient(c, f)
	if err != nil {
		return nil, nil, err
	}
	return identity, patient, nil
}
