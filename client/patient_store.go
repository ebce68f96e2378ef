package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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
	UpdateState(update func(*PatientState)) error
}

// PersistAt keeps the device's state beside path, instead of in Options.StateDirectory: the spent budget in
// PATH.spent, the schedule and TLS tickets in PATH.session, and a linked patient's mandates and pending
// revocations in PATH.mandates. Call it before any other method.
func (p *Patient) PersistAt(path string) {
	p.statePath, p.statePathErr = jsonfile.ResolvePath(path), nil
	if p.linked != nil {
		p.store = mandatesStore{p.statePath + ".mandates", fmt.Sprintf("%s/%s", p.client.cluster.ID, p.linked.pairing.FormatCode())}
	}
}

// PersistStateWith keeps the patient's mandates and pending writes in store, or only in memory if it is nil.
// Call it before any other method.
func (p *Patient) PersistStateWith(store PatientStore) { p.store = store }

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
	p.PersistAt(filepath.Join(directory, deviceKey.Fingerprint().String()))
	return nil
}

// isDurable reports whether the state may hold writes that an earlier process signed.
func (p *Patient) isDurable() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.store != nil || p.save != nil
}

// reloadStateLocked adopts the changes of other processes. After an error, the state in memory stands.
func (p *Patient) reloadStateLocked() error {
	if p.store == nil {
		return nil
	}
	stored, err := p.store.LoadState()
	if err != nil {
		return fmt.Errorf("load patient state: %w", err)
	}
	p.adoptStateLocked(stored)
	p.stopWatchersLocked()
	return nil
}

// adoptStateLocked keeps a state that could not be saved, and adds the stored pending writes to it.
func (p *Patient) adoptStateLocked(stored PatientState) {
	if !p.isUnsaved {
		p.state = stored
		return
	}
	for _, write := range stored.Unacknowledged {
		p.state.removeUnacknowledged(write)
	}
	p.state.Unacknowledged = slices.Concat(stored.Unacknowledged, p.state.Unacknowledged)
	for _, study := range stored.RevokingStudies {
		p.state.addRevokingStudy(study)
	}
}

// updateState applies update in memory even if it cannot be saved.
func (p *Patient) updateState(update func(*PatientState)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isApplied, err := false, p.statePathErr
	if p.store != nil {
		err = p.store.UpdateState(func(stored *PatientState) {
			p.adoptStateLocked(*stored)
			update(&p.state)
			*stored, isApplied = p.state.clone(), true
		})
		p.isUnsaved = err != nil
	}
	if !isApplied {
		update(&p.state)
	}
	p.stopWatchersLocked()
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
	if p.save != nil {
		err = p.save(p.state.clone())
	}
	if err != nil {
		return &storageError{err}
	}
	return nil
}

// storageError means that a change of the patient's state holds only in memory.
type storageError struct{ cause error }

func (e *storageError) Error() string { return "save patient state: " + e.cause.Error() }

func (e *storageError) Unwrap() error { return e.cause }

// watchState returns the current state, and a channel that the next change in this process closes.
func (p *Patient) watchState() (PatientState, <-chan struct{}, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	err := p.reloadStateLocked()
	return p.state.clone(), p.changed, err
}

type mandatesFile struct {
	FormatVersion int `json:"format_version"`
	// Patients has keys of the form CLUSTER_ID/PAIRING_CODE, because a restore or a new pairing ends all mandates.
	Patients map[string]PatientState `json:"patients,omitempty"`
}

// mandatesStore is the PatientStore of a linked device.
type mandatesStore struct{ path, key string }

func (s mandatesStore) LoadState() (PatientState, error) {
	var content mandatesFile
	if err := jsonfile.ReadValue(s.path, mandatesFormatVersion, &content); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return PatientState{}, err
	}
	return content.Patients[s.key], nil
}

func (s mandatesStore) UpdateState(update func(*PatientState)) error {
	content := mandatesFile{mandatesFormatVersion, map[string]PatientState{}}
	return jsonfile.UpdateValue(s.path, mandatesFormatVersion, &content, func() error {
		state := content.Patients[s.key]
		update(&state)
		content.Patients[s.key] = state
		return nil
	})
}
