package protocol

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

const (
	// WitnessReplicaCount replicas form a witness, and WitnessMajority of them confirm a checkpoint.
	WitnessReplicaCount = 3
	WitnessMajority     = WitnessReplicaCount/2 + 1
	// WitnessListDomain precedes the JSON of a WitnessList in the message that the witness's root key signs.
	WitnessListDomain = "fedfence/witness-replicas/1 "
)

// witnessNamePattern admits a URL without a scheme, which c2sp.org/tlog-cosignature recommends for a cosigner.
var witnessNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,99}$`)

// Witness identifies the organization that replays the ledger and cosigns its checkpoints.
type Witness struct {
	Name string `json:"name"`
	// RootKey is the offline key that signs each WitnessList.
	RootKey ed25519.PublicKey `json:"root_key"`
}

// ValidateFields returns an error that names a malformed field.
func (w *Witness) ValidateFields() error {
	if !witnessNamePattern.MatchString(w.Name) {
		return fmt.Errorf("witness name is %.120q, expected a match of %s", w.Name, witnessNamePattern)
	}
	if len(w.RootKey) != ed25519.PublicKeySize {
		return fmt.Errorf("witness root_key has %d bytes, expected %d", len(w.RootKey), ed25519.PublicKeySize)
	}
	return nil
}

// WitnessList names the replicas of a witness. Its signed form is the root key's signature, followed by its JSON.
type WitnessList struct {
	// Name is that of the Witness.
	Name string `json:"name"`
	// Sequence grows with each replacement of a replica's keys.
	Sequence uint64           `json:"sequence"`
	Replicas []WitnessReplica `json:"replicas"`
	// Signed is the signed form.
	Signed []byte `json:"-"`
}

// WitnessReplica is one process of a witness.
type WitnessReplica struct {
	Name string `json:"name"`
	// Address is the host:port at which it presents TLSKey.
	Address      string            `json:"address"`
	TLSKey       ed25519.PublicKey `json:"tls_key"`
	CosigningKey ed25519.PublicKey `json:"cosigning_key"`
}

// OpenList verifies and parses a signed WitnessList.
func (w *Witness) OpenList(signed []byte) (*WitnessList, error) {
	if err := w.ValidateFields(); err != nil {
		return nil, err
	}
	size := ed25519.SignatureSize
	if len(signed) < size || !ed25519.Verify(w.RootKey, append([]byte(WitnessListDomain), signed[size:]...), signed[:size]) {
		return nil, fmt.Errorf("replica list is not signed by the root key of the witness %s", w.Name)
	}
	list := &WitnessList{Signed: signed}
	if err := json.Unmarshal(signed[size:], list); err != nil {
		return nil, fmt.Errorf("parse replica list: %w", err)
	}
	if list.Name != w.Name || len(list.Replicas) != WitnessReplicaCount {
		return nil, fmt.Errorf("replica list has %d replicas of %q, expected %d of %q", len(list.Replicas), list.Name, WitnessReplicaCount, w.Name)
	}
	for i, replica := range list.Replicas {
		if len(replica.CosigningKey) != ed25519.PublicKeySize || slices.ContainsFunc(list.Replicas[:i], func(other WitnessReplica) bool {
			return other.Name == replica.Name || other.CosigningKey.Equal(replica.CosigningKey)
		}) {
			return nil, errors.New("replica list has a malformed cosigning_key, or repeats one or a name")
		}
	}
	return list, nil
}

// FindReplica returns false if the list has no replica of that name.
func (l *WitnessList) FindReplica(name string) (WitnessReplica, bool) {
	index := slices.IndexFunc(l.Replicas, func(replica WitnessReplica) bool { return replica.Name == name })
	if index < 0 {
		return WitnessReplica{}, false
	}
	return l.Replicas[index], true
}

// The states of a witness replica.
const (
	// WitnessStarting waits for its peers or for the records that they have.
	WitnessStarting  = "starting"
	WitnessCosigning = "cosigning"
	// WitnessDisconnected gets no checkpoint from the ledger.
	WitnessDisconnected = "disconnected"
	// WitnessUnpinned waits for its administrator to accept a restored cluster.
	WitnessUnpinned = "unpinned"
	// WitnessLost has a lost, damaged or rolled-back disk, and needs new keys.
	WitnessLost = "lost"
	// WitnessHalted has seen a fork or an invalid record.
	WitnessHalted = "halted"
	// WitnessSilent has not answered or reported recently.
	WitnessSilent = "silent"
)
