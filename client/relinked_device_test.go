package client_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func writeDeviceFile(path string, key *protocol.PrivateKey, pairing protocol.Pairing) error {
	return jsonfile.WriteValue(path, identity.Device{FormatVersion: 1, DeviceKey: identity.Key{PrivateKey: key}, Pairing: &pairing}, 0o600)
}

// openDeviceFile creates a device file whose patient has a mandate for mockStudy.
func (p *testPhone) openDeviceFile() (path string, linked *client.LinkedPatient, participant *client.Participant[string]) {
	path = filepath.Join(p.directory, "device.json")
	require.NoError(p.t, writeDeviceFile(path, p.deviceKey, p.pairing))
	p.joinStudy(mockStudy)
	linked = mustSucceed(mustSucceed(identity.LoadDevice(path)).NewLinkedPatient(p.mock.newClient(p.t, client.Options{})))
	mustSucceed(linked.SyncMandates(p.t.Context()))
	_, participant = p.startProcess(trainConstant)
	participant.Patient = linked.Patient
	return path, linked, participant
}

func TestTurnEndsWhenTheDeviceIsUnlinked(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"patient", "device key", "deletion", "patient key"} {
		p := newTestPhone(t)
		path, _, participant := p.openDeviceFile()
		participant.AllStudies, participant.Study = false, mockStudy
		participant.ReadField = func(string) (string, error) {
			key, pairing := p.deviceKey, p.pairing
			switch change {
			case "patient":
				pairing.Patient = protocol.NewID()
			case "device key":
				key = p.patientKey
			case "patient key":
				pairing.KeyFingerprint = key.PublicKey().Fingerprint()
			case "deletion":
				return "", os.RemoveAll(path)
			}
			return "", writeDeviceFile(path, key, pairing)
		}
		if outcome, err := participant.Participate(t.Context()); change == "patient key" {
			assert.NoError(t, err)
		} else {
			assert.ErrorIs(t, err, client.ErrDeviceUnlinked, change)
			assert.Nil(t, outcome.Upload, change)
		}
	}
}

func TestUnlinkedDeviceSendsItsPendingRevocationAndStops(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	path, linked, participant := p.openDeviceFile()
	require.NoError(t, writeDeviceFile(path, p.deviceKey, protocol.Pairing{Patient: protocol.NewID()}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := linked.RevokeMandates(ctx, protocol.AllStudies)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, client.CheckUnlinking(path, p.pairing.Patient), "pending revocation")

	ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorIs(t, participant.Run(ctx), client.ErrDeviceUnlinked)
	require.Empty(t, mustSucceed(p.listMandates(ctx, nil)).GetMandates())
	require.NoError(t, client.CheckUnlinking(path, p.pairing.Patient))
}

func TestKeyThatPrecedesThePairingDetectsAnotherPatient(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	path := filepath.Join(p.directory, "device.json")
	file := mustSucceed(identity.Lock(t.Context(), path))
	defer file.Unlock()
	devices := []*identity.Device{mustSucceed(file.CreateDevice(protocol.Ed25519)), mustSucceed(identity.LoadDevice(path))}
	requireSyncError := func(expected error) {
		for _, device := range devices {
			device.Pairing = &p.pairing
			_, err := mustSucceed(device.NewLinkedPatient(p.mock.newClient(t, client.Options{}))).SyncMandates(t.Context())
			require.ErrorIs(t, err, expected)
		}
	}
	requireSyncError(nil)
	require.NoError(t, file.LinkDevice(p.pairing))
	requireSyncError(nil)
	require.NoError(t, file.LinkDevice(protocol.Pairing{Patient: protocol.NewID()}))
	requireSyncError(client.ErrDeviceUnlinked)
}
