package reader

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const maxListedRemovalCount = 1000

// listStoredDevices returns the devices that are linked in the key generation, oldest first, and then the removed ones.
func listStoredDevices(reader *Snapshot, patient protocol.PatientID) ([]*fedfencev1.AuditDevice, error) {
	linked, linkErr := schema.ListDevices(reader, schema.GetDeviceLinkPrefix(patient, reader.Patient.KeyGeneration), protocol.MaxLinkedDeviceCount)
	removed, removalErr := schema.ListDevices(reader, schema.GetDeviceRemovalPrefix(patient), maxListedRemovalCount)
	devices := slices.Concat(linked, removed)
	slices.SortFunc(devices, func(x, y *fedfencev1.AuditDevice) int {
		return cmp.Or(cmp.Compare(x.RemovalPosition, y.RemovalPosition), cmp.Compare(x.LinkPosition, y.LinkPosition))
	})
	return devices, errors.Join(linkErr, removalErr)
}

// addDevices completes the first page of an audit, after its mandates. A grant
// needs no link, and those of earlier releases have none, so mandates add their devices.
func (a *audit) addDevices() (err error) {
	if a.response.Devices, err = listStoredDevices(a.reader, a.patient); err != nil {
		return err
	}
	addDevice := func(key []byte) {
		if !slices.ContainsFunc(a.response.Devices, func(listed *fedfencev1.AuditDevice) bool { return bytes.Equal(listed.PublicKey, key) }) {
			a.response.Devices = append(a.response.Devices, &fedfencev1.AuditDevice{PublicKey: key})
		}
	}
	for _, p := range a.reader.Patient.Participations {
		index := slices.IndexFunc(a.response.Mandates, func(m *fedfencev1.AuditMandate) bool {
			return m.Mandate.StudyId == p.Study.Id && m.Mandate.Index == p.Index
		})
		switch {
		case index >= 0 && (p.IsActive || a.isRenewable(a.response.Mandates[index])):
			for _, key := range a.response.Mandates[index].DeviceKeys {
				addDevice(key)
			}
		case p.IsActive: // A later window lists the mandate.
			_, grant, err := schema.ReadGrant(a.reader, p.Position)
			if err != nil {
				return err
			}
			for _, key := range grant.DeviceKeys {
				addDevice(key)
			}
		}
	}
	return nil
}

// isRenewable reports whether a restore suspended mandate in the current key generation.
func (a *audit) isRenewable(mandate *fedfencev1.AuditMandate) bool {
	return mandate.State == fedfencev1.MandateState_MANDATE_STATE_SUSPENDED && mandate.GrantPosition > a.response.KeyPosition
}

// findDeviceWrite returns ErrNotFound unless the record at position is a link or removal that the patient's audit lists.
func findDeviceWrite(reader *Snapshot, patient protocol.PatientID, position uint64) error {
	devices, err := listStoredDevices(reader, patient)
	if !slices.ContainsFunc(devices, func(d *fedfencev1.AuditDevice) bool { return max(d.LinkPosition, d.RemovalPosition) == position }) {
		return cmp.Or(err, schema.ErrNotFound)
	}
	return err
}
