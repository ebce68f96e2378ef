package mobile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// AllStudies is the study ID with which RevokeMandates ends every mandate.
const AllStudies = int64(protocol.AllStudies)

const (
	pairingFormatVersion = 1
	maxDurationMs        = math.MaxInt32
)

var errNotLinked = errors.New("the device is not linked to a patient: call LinkPatient first")

// pairingFile is the content of device.json. The library's other files begin with that name.
type pairingFile struct {
	FormatVersion int              `json:"format_version"`
	Pairing       protocol.Pairing `json:"pairing_code"`
	// DeviceKey is the text of the key that was linked.
	DeviceKey string `json:"device_key"`
}

// pairedKey lets a client.LinkedPatient detect that another Device has rewritten the pairingFile at path.
type pairedKey struct {
	*keystoreKey
	path string
}

func (k pairedKey) CheckPairing(patient protocol.PatientID) error {
	var stored pairingFile
	err := jsonfile.ReadValue(k.path, pairingFormatVersion, &stored)
	if err == nil && (stored.Pairing.Patient != patient || stored.DeviceKey != protocol.FormatDeviceKey(k.publicKey)) {
		return fmt.Errorf("%s has another pairing_code or device_key: call OpenDevice again", k.path)
	}
	return err
}

type linkedPatient struct {
	*client.LinkedPatient
	id      protocol.PatientID
	samples atomic.Pointer[samples.Store]
}

// Device is a patient's phone. It is safe for use from several threads.
type Device struct {
	exchange *client.Client
	key      *keystoreKey
	source   RecordSource
	path     string
	patient  atomic.Pointer[linkedPatient]
	// sampleConfig is nil before OpenSamples.
	sampleConfig atomic.Pointer[samples.Config]
	// sessionMutex is held by a running Session and by LinkPatient.
	sessionMutex sync.Mutex
}

// OpenDevice loads or creates the state in stateDirectory, which must be private to the app.
// clusterJSON is the text of the exchange's cluster.json. source may be nil in an app that only adds samples. It opens no connection.
func OpenDevice(clusterJSON, stateDirectory string, signer Signer, source RecordSource) (*Device, error) {
	if stateDirectory == "" || signer == nil {
		return nil, errors.New("a device needs stateDirectory and signer")
	}
	cluster, err := protocol.ParseCluster([]byte(clusterJSON), "clusterJSON")
	if err != nil {
		return nil, err
	}
	d := &Device{source: source, path: filepath.Join(stateDirectory, "device.json")}
	if d.key, err = newKeystoreKey(signer); err != nil {
		return nil, err
	}
	if d.exchange, err = client.New(cluster, client.Options{StateDirectory: stateDirectory, ServerListPath: d.path + ".servers"}); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(stateDirectory, 0o700); err != nil {
		return nil, err
	}
	var stored pairingFile
	if err := jsonfile.ReadValue(d.path, pairingFormatVersion, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// A backup restores the files on another phone, but not the keystore.
	if stored.DeviceKey == d.GetDeviceKey() {
		d.adoptPairing(stored.Pairing)
	}
	return d, nil
}

func (d *Device) adoptPairing(pairing protocol.Pairing) {
	patient := d.exchange.NewLinkedPatient(pairing, pairedKey{d.key, d.path})
	patient.Patient.PersistAt(d.path)
	d.patient.Store(&linkedPatient{LinkedPatient: patient, id: pairing.Patient})
}

// GetDeviceKey returns the text that the patient enters in the portal.
func (d *Device) GetDeviceKey() string { return protocol.FormatDeviceKey(d.key.publicKey) }

// IsLinked reports whether LinkPatient has succeeded with this key and state directory.
func (d *Device) IsLinked() bool { return d.patient.Load() != nil }

// LinkPatient stores the pairing code that the portal shows. For 15 minutes from the next session, sessions read the mandates every 30 s.
// If an earlier device key left a pending revocation, it links the patient, and then fails once with a message for them.
func (d *Device) LinkPatient(pairingCode string) error {
	stored := pairingFile{FormatVersion: pairingFormatVersion, DeviceKey: d.GetDeviceKey()}
	if err := stored.Pairing.UnmarshalText([]byte(pairingCode)); err != nil {
		return err
	}
	if !d.sessionMutex.TryLock() {
		return errSessionRunning
	}
	defer d.sessionMutex.Unlock()
	if d.HasPendingRevocation() && d.patient.Load().id != stored.Pairing.Patient {
		return errors.New("the previous patient has a pending revocation: run a session first")
	}
	// Another Device may have linked a patient since this one read the file.
	var previous pairingFile
	var revocationErr error
	if jsonfile.ReadValue(d.path, pairingFormatVersion, &previous) == nil && previous.DeviceKey == stored.DeviceKey {
		if id := previous.Pairing.Patient; id != stored.Pairing.Patient && (!d.IsLinked() || id != d.patient.Load().id) {
			if err := client.CheckUnlinking(d.path, id); err != nil {
				return err
			}
		}
	} else if previous.DeviceKey != "" && client.CheckUnlinking(d.path, previous.Pairing.Patient) != nil {
		// Sessions run in the background, so their error would not reach the patient.
		revocationErr = fmt.Errorf("the device is linked, but %w", client.ErrDeviceKeyReplaced)
	}
	if err := errors.Join(client.ResetSessionState(d.path), jsonfile.WriteValue(d.path, stored, 0o600)); err != nil {
		return err
	}
	d.adoptPairing(stored.Pairing)
	return errors.Join(revocationErr, d.openSampleStore())
}

// SyncMandates reads the mandates from the ledger. Call it when the patient opens the app, never on a timer.
func (d *Device) SyncMandates(timeoutMs int64) error {
	return d.callLedger(timeoutMs, func(ctx context.Context, patient *linkedPatient) error {
		_, err := patient.SyncMandates(ctx)
		return err
	})
}

// RevokeMandates ends the mandate for one study, or for AllStudies, on all of its devices. Training stops at once.
// If the ledger has not acknowledged it within timeoutMs, it fails, and later sessions send the revocation.
func (d *Device) RevokeMandates(studyID, timeoutMs int64) error {
	if studyID < 0 || studyID > math.MaxUint32 {
		return fmt.Errorf("studyID is %d, expected a study's ID or AllStudies", studyID)
	}
	return d.callLedger(timeoutMs, func(ctx context.Context, patient *linkedPatient) error {
		_, err := patient.RevokeMandates(ctx, uint32(studyID))
		return err
	})
}

// HasPendingRevocation reports whether the ledger has yet to acknowledge a revocation.
func (d *Device) HasPendingRevocation() bool {
	patient := d.patient.Load()
	return patient != nil && patient.Patient.GetState().IsRevocationPending(protocol.AllStudies)
}

func (d *Device) callLedger(timeoutMs int64, call func(context.Context, *linkedPatient) error) error {
	patient := d.patient.Load()
	if patient == nil {
		return errNotLinked
	}
	ctx, cancel := newTimeoutContext(timeoutMs)
	defer cancel()
	return call(ctx, patient)
}

func newTimeoutContext(timeoutMs int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), time.Duration(max(0, min(timeoutMs, maxDurationMs)))*time.Millisecond)
}
