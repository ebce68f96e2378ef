package setup

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// DistantExpiryMs is 2100-01-01, the expiry of mandates that outlast the run.
const DistantExpiryMs = 4_102_444_800_000

// Identity is a simulated patient's ID and key. The patient's device has the same key.
type Identity struct {
	ID  protocol.PatientID
	Key *protocol.PrivateKey
}

// DeriveIdentity returns the identity of the patient with the given index.
func DeriveIdentity(run *config.Run, patient uint32) (Identity, error) {
	input := binary.BigEndian.AppendUint64([]byte("fedfence/bench-patient/1"), uint64(run.Workload.Seed))
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(input, patient))
	// Clearing the top bit keeps a P-256 scalar below the group order.
	seed[0] &= 0x7f
	digest := sha256.Sum256(seed[:])
	key, err := protocol.NewPrivateKey(run.KeyAlgorithm, seed)
	return Identity{ID: protocol.PatientID(digest[:len(protocol.PatientID{})]), Key: key}, err
}

// NewHeader returns the header of a new payload of the patient.
func (i Identity) NewHeader(cluster protocol.ClusterID) protocol.Header {
	return protocol.Header{Cluster: cluster, Nonce: protocol.NewID(), Patient: i.ID, KeyGeneration: 1}
}

// NewGrant returns a first grant that satisfies the study's terms and outlasts the run.
func (i Identity) NewGrant(cluster protocol.ClusterID, study Study) *protocol.Grant {
	return &protocol.Grant{
		Header:     i.NewHeader(cluster),
		Study:      study.ID,
		TermsHash:  study.TermsHash,
		Scope:      GetScope(),
		ExpiryMs:   DistantExpiryMs,
		DeviceKeys: []protocol.PublicKey{i.Key.PublicKey()},
	}
}
