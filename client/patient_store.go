package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// InMemory is the Options.StateDirectory of simulated devices, whose state ends with their process.
const InMemory = ":memory:"

const mandatesFormatVersion = 1

// PatientStore keeps a PatientState that several processes may share.
type PatientStore interface {
	LoadState() (PatientState, error)
	// UpdateState calls update on the stored state, and durably stores the result. Calls must not interleave.
	// It fails if another process keeps the state locked for lockTimeout.
	UpdateState(lockTimeout time.Duration, update func(*PatientState)) error
}

// PersistAt keeps the device's state beside path, instead of in Options.StateDirectory: the spent budget in
// PATH.spent, the schedule and TLS tickets in PATH.session, the server list in PATH.servers,
// and a linked patient's mandates in PATH.mandates. A patient
// who is linked, or already has a PatientStore, keeps the outbox in PATH.revocations. Call it before any other method.
func (p *Patient) PersistAt(path string) {
	p.statePath, p.statePathErr = jsonfile.ResolvePath(path), nil
	if l := p.linked; l != nil {
		p.store = mandatesStore{p.statePath + ".mandates", l}
	}
	if p.store != nil {
		p.revocations = &revocationDirectory{p.statePath + revocationsSuffix, p.id, p.client}
	}
	p.restoreServers()
}

// PersistStateWith keeps the patient's mandates and pending writes in store, or only in memory if it is nil.
// Call it before any other method.
func (p *Patient) PersistStateWith(store PatientStore) { p.store, p.revocations = store, nil }

// setDefaultStatePath does nothing after PersistAt.
func (p *Patient) setDefaultStatePath(deviceKey protocol.PublicKey) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	directory := p.client.options.StateDirectory
	if p.statePath != "" || directory == InMemory {
		return nil
	}
	if directory == "" {
		parent, err := os.UserConfigDir()
		if err != nil {
			p.statePathErr = fmt.Errorf("the device has no directory for its state, so set Options.StateDirectory: %w", err)
			return p.statePathErr
		}
		directory = filepath.Join(parent, "fedfence", "devices")
	}
	if p.statePath = filepath.Join(directory, deviceKey.Fingerprint().String()); p.linked != nil {
		p.PersistAt(p.statePath)
	}
	return nil
}

// isDurable reports whether the state may hold writes that an earlier process signed.
func (p *Patient) isDurable() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.store != nil || p.save != nil
}

type mandatesFile struct {
	FormatVersion int `json:"format_version"`
	// Patients has keys of the form CLUSTER_ID/PAIRING_CODE/DEVICE_KEY_FINGERPRINT, because a change of any can end all mandates.
	Patients map[string]PatientState `json:"patients,omitempty"`
}

// mandatesStore is the PatientStore of a linked device. The ledger has its content, so a damaged file is discarded.
type mandatesStore struct {
	path  string
	owner *LinkedPatient
}

func (s mandatesStore) formatKey() string {
	return fmt.Sprintf("%s/%s/%s", s.owner.Patient.client.Cluster().ID, s.owner.pairing.FormatCode(), s.owner.deviceKey.PublicKey().Fingerprint())
}

func (s mandatesStore) readPatients() (patients map[string]PatientState, isDamaged bool, err error) {
	var content mandatesFile
	if err = jsonfile.ReadValue(s.path, mandatesFormatVersion, &content); err == nil || errors.Is(err, fs.ErrNotExist) {
		return content.Patients, false, nil
	} else if errors.As(err, new(*fs.PathError)) {
		return nil, false, err
	}
	return nil, true, nil
}

func (s mandatesStore) hasState() bool {
	patients, _, _ := s.readPatients()
	_, isFound := patients[s.formatKey()]
	return isFound
}

func (s mandatesStore) LoadState() (PatientState, error) {
	patients, _, err := s.readPatients()
	return patients[s.formatKey()], err
}

func (s mandatesStore) UpdateState(lockTimeout time.Duration, update func(*PatientState)) error {
	if _, isDamaged, _ := s.readPatients(); isDamaged {
		_ = os.Remove(s.path) // If the file remains, the update fails.
	}
	content := mandatesFile{mandatesFormatVersion, map[string]PatientState{}}
	return jsonfile.UpdateValueWithTimeout(lockTimeout, s.path, mandatesFormatVersion, &content, func() error {
		state := content.Patients[s.formatKey()]
		update(&state)
		content.Patients[s.formatKey()] = state
		return nil
	})
}
