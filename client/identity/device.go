package identity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const deviceFormatVersion = 1

// Device is the content of a device file: the key of a device whose patient
// signs elsewhere, such as in the portal.
type Device struct {
	// FormatVersion has its own JSON key, which tells a device file from an identity file.
	FormatVersion int `json:"device_format_version"`
	DeviceKey     Key `json:"device_key"`
	// Pairing is nil until the device is linked.
	Pairing *protocol.Pairing `json:"pairing_code,omitempty"`

	path string
}

// LoadDevice reads a device file.
func LoadDevice(path string) (*Device, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read device file: %w", err)
	}
	device := &Device{path: path}
	if err := json.Unmarshal(data, device); err != nil {
		return nil, fmt.Errorf("%s is not a device file: %w", path, err)
	}
	if device.FormatVersion != deviceFormatVersion || device.DeviceKey.PrivateKey == nil {
		return nil, fmt.Errorf("%s is not a device file: expected device_format_version %d and a device_key", path, deviceFormatVersion)
	}
	if device.Pairing != nil {
		device.DeviceKey.pairedPatient = device.Pairing.Patient
	}
	if device.DeviceKey.devicePath, err = filepath.Abs(path); err != nil {
		return nil, fmt.Errorf("resolve device file path: %w", err)
	}
	return device, nil
}

// NewLinkedPatient returns the device's patient, whose state is kept beside the device file.
func (d *Device) NewLinkedPatient(c *client.Client) (*client.LinkedPatient, error) {
	if d.Pairing == nil {
		return nil, errors.New("device has no pairing code")
	}
	linked := c.NewLinkedPatient(*d.Pairing, d.DeviceKey)
	if d.path != "" {
		linked.Patient.PersistAt(d.path)
	}
	return linked, nil
}

// CreateDevice returns the file's device, which it first creates if the file does not exist.
func (f *File) CreateDevice(algorithm protocol.Algorithm) (*Device, error) {
	if existing, err := LoadDevice(f.path); !errors.Is(err, fs.ErrNotExist) {
		return existing, err
	}
	key, err := protocol.GenerateKey(algorithm)
	if err != nil {
		return nil, err
	}
	if err := f.writeDevice(&Device{FormatVersion: deviceFormatVersion, DeviceKey: Key{PrivateKey: key}}); err != nil {
		return nil, err
	}
	return LoadDevice(f.path)
}

// LinkDevice replaces the pairing of an existing device file.
func (f *File) LinkDevice(pairing protocol.Pairing) error {
	device, err := LoadDevice(f.path)
	if err != nil {
		return err
	}
	if previous := device.Pairing; previous != nil && previous.Patient != pairing.Patient {
		if err := client.CheckUnlinking(f.path, previous.Patient); err != nil {
			return err
		}
	}
	device.Pairing = &pairing
	return errors.Join(client.ResetSessionState(f.path), f.writeDevice(device))
}

func (f *File) writeDevice(device *Device) error {
	return jsonfile.WriteValue(f.path, device, fileMode)
}
