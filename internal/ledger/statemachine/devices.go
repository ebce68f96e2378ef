package statemachine

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const reasonDeviceRemoved = fedfencev1.RejectionReason_REJECTION_REASON_DEVICE_REMOVED

// patientDevice identifies a row of schema.DeviceRemovalTable.
type patientDevice struct{ patient, fingerprint protocol.ID }

func (r rules) checkDevicesNotRemoved(patient protocol.PatientID, deviceKeys ...protocol.PublicKey) *fedfencev1.Rejection {
	for _, key := range deviceKeys {
		if fingerprint := key.Fingerprint(); r.store.removedDevices[patientDevice{patient, fingerprint}] {
			return newRejection(reasonDeviceRemoved, "the patient has removed the device with key fingerprint %v: omit it, or give it a new key", fingerprint)
		}
	}
	return nil
}

// loadLinkedDevices returns the fingerprints of the devices that are linked in the key generation of c, with the changes of the current entry.
func (t *transaction) loadLinkedDevices(c *command) (map[protocol.ID]bool, error) {
	prefix := schema.GetDeviceLinkPrefix(c.patient, c.keyGeneration)
	if linked := t.linkedDevices[string(prefix)]; linked != nil {
		return linked, nil
	}
	devices, err := schema.ListDevices(t.store.db, prefix, protocol.MaxLinkedDeviceCount)
	linked := make(map[protocol.ID]bool)
	for _, device := range devices {
		linked[protocol.PublicKey(device.PublicKey).Fingerprint()] = true
	}
	if t.linkedDevices == nil {
		t.linkedDevices = make(map[string]map[protocol.ID]bool)
	}
	t.linkedDevices[string(prefix)] = linked
	return linked, err
}

func (t *transaction) checkLinkedDeviceCount(c *command) (*fedfencev1.Rejection, error) {
	linked, err := t.loadLinkedDevices(c)
	if err != nil || len(linked) < protocol.MaxLinkedDeviceCount || linked[c.deviceKey.Fingerprint()] {
		return nil, err
	}
	return newRejection(reasonAlreadyExists, "the patient has reached the limit of %d linked devices: remove one first", protocol.MaxLinkedDeviceCount), nil
}

// linkDevice keeps the position of the first link.
func (t *transaction) linkDevice(c *command) error {
	linked, err := t.loadLinkedDevices(c)
	if fingerprint := c.deviceKey.Fingerprint(); !linked[fingerprint] {
		linked[fingerprint] = true
		t.setMessage(schema.GetDeviceLinkPrefix(c.patient, c.keyGeneration).AddBytes(fingerprint[:]),
			&fedfencev1.AuditDevice{PublicKey: c.deviceKey, LinkPosition: t.Position, LinkTimeMs: t.TimeMs})
	}
	return err
}

// removeDevice adds one event to the patient's history for each mandate that it ends. It keeps the position of the first removal.
func (t *transaction) removeDevice(c *command, record *fedfencev1.Record) error {
	patient, fingerprint := t.store.patients.getPatient(c.patient), c.deviceKey.Fingerprint()
	if t.store.removedDevices[patientDevice{c.patient, fingerprint}] {
		return nil
	}
	linked, err := t.loadLinkedDevices(c)
	if err == nil {
		record.Ended, err = selectDeviceMandates(t.store.db.DB, t.accepted, slices.Collect(patient.iterateLinks()), c.deviceKey)
	}
	for _, ended := range record.Ended {
		t.removeMandate(ended.StudyId, ended.Index)
		event := schema.ConsentEvent{Study: ended.StudyId}
		patient.addEvent(t.Position, event, 0)
		t.setRow(schema.GetHistoryKey(c.patient, t.Position).AddUint32(ended.StudyId), event.AppendValue(t.buffer[:0]))
	}
	delete(linked, fingerprint)
	t.deleteRow(schema.GetDeviceLinkPrefix(c.patient, c.keyGeneration).AddBytes(fingerprint[:]))
	t.store.removedDevices[patientDevice{c.patient, fingerprint}] = true
	t.setMessage(schema.GetDeviceRemovalPrefix(c.patient).AddBytes(fingerprint[:]),
		&fedfencev1.AuditDevice{PublicKey: c.deviceKey, RemovalPosition: t.Position, RemovalTimeMs: t.TimeMs})
	return err
}

// selectDeviceMandates returns the active mandates of links that name deviceKey. The grant
// of an active mandate is never archived, so it is in reader or in uncommitted.
func selectDeviceMandates(
	reader pebble.Reader, uncommitted map[string]*fedfencev1.Record, links []studyLink, deviceKey protocol.PublicKey,
) (mandates []*fedfencev1.MandateRef, err error) {
	readGrant := func(position uint64) (*protocol.Grant, error) {
		for _, record := range uncommitted {
			if record.Position == position {
				return schema.ParseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
			}
		}
		_, grant, err := schema.ReadGrant(reader, position)
		return grant, err
	}
	for _, link := range links {
		if !link.isActive {
			continue
		}
		grant, err := readGrant(link.position)
		if err != nil {
			return nil, err
		}
		if grant.NamesDevice(deviceKey) {
			mandates = append(mandates, &fedfencev1.MandateRef{StudyId: link.study, Index: link.index})
		}
	}
	return mandates, nil
}

// findDeviceMandates is FindEndedMandates for a device removal. A failed read costs only the removal's priority.
func (l *Ledger) findDeviceMandates(c *command) []*fedfencev1.MandateRef {
	var links []studyLink
	r := l.lockRules()
	if r.checkCommand(c) == nil {
		links = slices.Collect(r.store.patients.getPatient(c.patient).iterateLinks())
	}
	r.store.tableMutex.RUnlock()
	mandates, _ := readStore(l, func(s *store) ([]*fedfencev1.MandateRef, error) {
		// The tables can be one entry ahead of the database, so a missing grant is no corruption.
		mandates, _ := selectDeviceMandates(s.db.DB, nil, links, c.deviceKey)
		return mandates, nil
	})
	return mandates
}

func (s *store) loadRemovedDevices() error {
	s.removedDevices = make(map[patientDevice]bool)
	return schema.ScanPrefix(s.db, schema.DeviceRemovalTable.NewKey(), func(k schema.Key, _ []byte) error {
		if len(k) != 1+schema.PatientIDSize+schema.FingerprintSize {
			return schema.NewMalformedRowError(schema.DeviceRemovalTable)
		}
		s.removedDevices[patientDevice{protocol.ID(k[1:]), protocol.ID(k[1+schema.PatientIDSize:])}] = true
		return nil
	})
}
