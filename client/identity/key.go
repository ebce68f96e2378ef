package identity

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Key is a private key whose text form is the algorithm's name, a colon, and the seed in hexadecimal.
type Key struct {
	*protocol.PrivateKey
	// devicePath is set for the key of a device file, and pairedPatient if that file was linked when it was loaded.
	devicePath    string
	pairedPatient protocol.PatientID
}

// CheckPairing returns an error if the key belongs to a device file that is unreadable, has lost its pairing, or has another key or patient.
func (k Key) CheckPairing(patient protocol.PatientID) error {
	if k.devicePath == "" {
		return nil
	}
	stored, err := LoadDevice(k.devicePath)
	if err != nil {
		return err
	}
	isNeverLinked := stored.Pairing == nil && k.pairedPatient == protocol.PatientID{}
	if !isNeverLinked && stored.DeviceKey.pairedPatient != patient || stored.DeviceKey.Seed() != k.Seed() {
		return fmt.Errorf("%s has another pairing_code or device_key", k.devicePath)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) {
	if k.PrivateKey == nil {
		return nil, errors.New("private key is unset")
	}
	return fmt.Appendf(nil, "%s:%x", k.PublicKey().Algorithm(), k.Seed()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. Its errors never quote the text.
func (k *Key) UnmarshalText(text []byte) error {
	name, digits, _ := strings.Cut(string(text), ":")
	algorithm, algorithmErr := protocol.ParseAlgorithm(name)
	seed, seedErr := hex.DecodeString(digits)
	if algorithmErr != nil || seedErr != nil || len(seed) != 32 {
		return errors.New(`private key is not "ed25519:" or "p256:" followed by 64 hexadecimal digits`)
	}
	var err error
	k.PrivateKey, err = protocol.NewPrivateKey(algorithm, [32]byte(seed))
	return err
}
