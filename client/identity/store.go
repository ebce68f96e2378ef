package identity

import (
	"fmt"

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
	owner   *Identity
	cluster *protocol.Cluster
}

func (s identityStore) bindIdentity(stored *Identity) error {
	if stored.PatientKey.PrivateKey == nil || stored.PatientKey.Seed() != s.owner.PatientKey.Seed() {
		return fmt.Errorf("%s no longer holds the patient's key", s.owner.path)
	}
	return stored.BindCluster(s.cluster)
}

func (s identityStore) LoadState() (client.PatientState, error) {
	stored, err := Load(s.owner.path)
	if err != nil {
		return client.PatientState{}, err
	}
	err = s.bindIdentity(stored)
	return stored.State, err
}

func (s identityStore) UpdateState(update func(*client.PatientState)) error {
	stored := new(Identity)
	return jsonfile.UpdateValue(jsonfile.ResolvePath(s.owner.path), FormatVersion, stored, func() error {
		if err := s.bindIdentity(stored); err != nil {
			return err
		}
		stored.FormatVersion = FormatVersion
		update(&stored.State)
		return nil
	}, 1)
}
