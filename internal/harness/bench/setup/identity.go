package setup

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// DistantExpiryMs is 2100-01-01, the expiry of mandates that outlast the run.
const DistantExpiryMs = 4_102_444_800_000

// Identity is a simulated patient's ID and key.
type Identity struct {
	ID  protocol.PatientID
	Key *protocol.PrivateKey
}

const (
	patientDomain = "fedfence/bench-patient/1"
	deviceDomain  = "fedfence/bench-device/1"
)

func deriveSeed(run *config.Run, domain string, patient uint32) [32]byte {
	input := binary.BigEndian.AppendUint64([]byte(domain), uint64(run.Workload.Seed))
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(input, patient))
	// Clearing the top bit keeps a P-256 scalar below the group order.
	seed[0] &= 0x7f
	return seed
}

func deriveKey(run *config.Run, domain string, patient uint32) *protocol.PrivateKey {
	key, err := protocol.NewPrivateKey(run.KeyAlgorithm, deriveSeed(run, domain, patient))
	if err != nil {
		panic(err) // The algorithm is validated, and the seed is a valid scalar.
	}
	return key
}

// DerivePatientID returns the ID of the patient with the given index.
func DerivePatientID(run *config.Run, patient uint32) protocol.PatientID {
	seed := deriveSeed(run, patientDomain, patient)
	digest := sha256.Sum256(seed[:])
	return protocol.PatientID(digest[:len(protocol.PatientID{})])
}

// DeriveIdentity returns the identity of the patient with the given index.
func DeriveIdentity(run *config.Run, patient uint32) Identity {
	return Identity{DerivePatientID(run, patient), deriveKey(run, patientDomain, patient)}
}

// DeriveDeviceKey returns the key of that patient's linked device.
func DeriveDeviceKey(run *config.Run, patient uint32) *protocol.PrivateKey {
	if run.DevicesHoldPatientKeys {
		return deriveKey(run, patientDomain, patient)
	}
	return deriveKey(run, deviceDomain, patient)
}

// NewHeader returns the header of a new payload of the patient.
func (i Identity) NewHeader(cluster protocol.ClusterID) protocol.Header {
	return protocol.Header{Cluster: cluster, Nonce: protocol.NewID(), Patient: i.ID, KeyGeneration: 1}
}

// NewGrant returns a first grant that satisfies the study's terms and outlasts the run.
func (i Identity) NewGrant(cluster protocol.ClusterID, study Study, deviceKey protocol.PublicKey) *protocol.Grant {
	return &protocol.Grant{
		Header:     i.NewHeader(cluster),
		Study:      study.ID,
		TermsHash:  study.TermsHash,
		Scope:      GetScope(),
		ExpiryMs:   DistantExpiryMs,
		DeviceKeys: []protocol.PublicKey{deviceKey},
	}
}
