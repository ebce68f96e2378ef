package statemachine

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// checkDeviceRevocation keeps a device from ending a later mandate, which may not name it.
func (r rules) checkDeviceRevocation(c *command) *fedfencev1.Rejection {
	patient := r.store.patients.getPatient(c.patient)
	if link := patient.getLink(c.consentStudy); !link.isActive && !r.precedesRestore(patient, link) || link.position != c.revokedGrantPosition {
		return newRejection(reasonNotFound, "the mandate that was granted at position %d has already ended", c.revokedGrantPosition)
	}
	return nil
}

// precedesRestore reports whether an incomplete restore is the patient's last event that affects the study of link.
// If the link's own event is a grant, a device may revoke that suspended mandate, so that it is not renewed.
func (r rules) precedesRestore(patient patientLinks, link studyLink) bool {
	return r.ClusterVersion >= ArchiveClusterVersion && link.position < r.store.restorePosition &&
		patient.getLink(protocol.AllStudies).position == r.store.restorePosition
}

// findGrantedDevice returns ErrNotFound unless revocation names a grant of its patient and study that names deviceKey.
func findGrantedDevice(reader pebble.Reader, revocation *protocol.Revocation, deviceKey protocol.PublicKey) error {
	return schema.ReadRow(reader, schema.GetHistoryKey(revocation.Patient, revocation.GrantPosition), func(value []byte) error {
		if event, err := schema.ParseConsentEvent(value); err != nil || !event.IsGrant || event.Study != revocation.Study {
			return cmp.Or(err, schema.ErrNotFound)
		}
		if _, grant, err := schema.ReadGrant(reader, revocation.GrantPosition); err != nil || !grant.NamesDevice(deviceKey) {
			return cmp.Or(err, schema.ErrNotFound)
		}
		return nil
	})
}
