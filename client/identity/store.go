package identity

import (
	"fmt"
	"maps"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NewSpendingStore returns the store of the identity or device file at path, which is the file PATH.spent.
func NewSpendingStore(path string, patient protocol.PatientID) client.SpendingStore {
	return client.NewSpendingStore(path, patient)
}

// identityStore keeps a patient's state in the identity file.
type identityStore struct {
	owner  *Identity
	client *client.Client
	// file is set by OpenPatient.
	file *File
}

func (s identityStore) bindIdentity(stored *Identity) error {
	if stored.PatientKey.PrivateKey == nil || stored.PatientKey.Seed() != s.owner.PatientKey.Seed() {
		return fmt.Errorf("%s no longer holds the patient's key", s.owner.path)
	}
	return stored.BindCluster(s.client.Cluster())
}

func (s identityStore) LoadState() (client.PatientState, error) {
	stored, err := Load(s.owner.path)
	if err != nil {
		return client.PatientState{}, err
	}
	err = s.bindIdentity(stored)
	return stored.getState(), err
}

func (s identityStore) UpdateState(lockTimeout time.Duration, update func(*client.PatientState)) error {
	if s.file != nil {
		s.file.mutex.Lock()
		defer s.file.mutex.Unlock()
		if !s.file.isUnlocked {
			if err := s.bindIdentity(s.owner); err != nil {
				return err
			}
			s.owner.updateState(update)
			return s.file.Save(s.owner)
		}
	}
	stored := new(Identity)
	return jsonfile.UpdateValueWithTimeout(lockTimeout, jsonfile.ResolvePath(s.owner.path), FormatVersion, stored, func() error {
		if err := s.bindIdentity(stored); err != nil {
			return err
		}
		stored.FormatVersion = FormatVersion
		stored.updateState(update)
		return nil
	}, 1)
}

// getState returns State with the StudyIDs, which the file has beside it.
func (i *Identity) getState() client.PatientState {
	state := i.State
	state.StudyIDs = make(map[string]uint32)
	maps.Copy(state.StudyIDs, i.StudyIDs)
	maps.Copy(state.StudyIDs, i.State.StudyIDs)
	return state
}

func (i *Identity) setState(state client.PatientState) {
	i.StudyIDs, state.StudyIDs = state.StudyIDs, nil
	i.State = state
}

func (i *Identity) updateState(update func(*client.PatientState)) {
	state := i.getState()
	update(&state)
	i.setState(state)
}
