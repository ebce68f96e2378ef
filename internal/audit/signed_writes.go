package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// listClusters returns the exchange ID, and then the ID of each successor through the current cluster.
func (s *state) listClusters() []protocol.ClusterID {
	return append(slices.Clip(s.PreviousClusters), s.Cluster)
}

func (s *state) checkNamedCluster(entry Entry) error {
	expected := s.Cluster
	if protocol.NamesExchange(entry.Payload) {
		expected = s.listClusters()[0]
	}
	if (entry.Payload != nil || entry.Record.GetCommand().GetRestore() != nil) && entry.cluster != expected {
		return fmt.Errorf("record names cluster %v, expected %v", entry.cluster, expected)
	}
	return nil
}

// checkValidity returns an error if a write or command applied after its expiry, or before its cluster version.
func (s *state) checkValidity(entry Entry) error {
	validity := protocol.GetValidity(entry.Payload)
	if named := entry.Record.GetCommand().GetValidity(); named != nil {
		validity = protocol.Validity{ClusterVersion: named.GetClusterVersion(), ExpiryMs: named.GetExpiryMs()}
	}
	if required := max(validity.ClusterVersion, protocol.GetRequiredClusterVersion(entry.getSignedPayload().GetPayload())); required >= archiveFormatVersion && required > s.FormatVersion {
		return fmt.Errorf("format_version is %d, but the command needs cluster version %d", s.FormatVersion, required)
	}
	if validity.ClusterVersion >= archiveFormatVersion && s.TimeMs >= validity.ExpiryMs {
		return fmt.Errorf("time_ms is %d, but the command expired at %d", s.TimeMs, validity.ExpiryMs)
	}
	return nil
}

var errRepeatedWrite = errors.New("signed write repeats an earlier record")

func (s *state) recordWriteID(entry Entry) error {
	writeID := protocol.ComputeWriteID(entry.getSignedPayload().GetPayload())
	if _, isRecorded := s.Revocations[writeID]; isRecorded {
		return errRepeatedWrite
	}
	s.Revocations[writeID] = struct{}{}
	return nil
}

// checkRevocation returns an error if a revocation ended another study than it names, or repeats another encoding of itself.
func (s *state) checkRevocation(entry Entry) error {
	if revocation, ok := entry.Payload.(*protocol.Revocation); s.FormatVersion < archiveFormatVersion || ok && revocation.IsByDevice() {
		return nil
	}
	var studyName string
	if entry.StudyID != protocol.AllStudies {
		studyName = s.Studies[entry.StudyID-1].Name
	}
	if named, ok := entry.Payload.(*protocol.NamedRevocation); ok && named.StudyName != studyName {
		return fmt.Errorf("revocation names study %q, but revoked_study_id is %d", named.StudyName, entry.StudyID)
	}
	for _, writeID := range protocol.ListRevocationWriteIDs(entry.Payload.GetHeader(), s.listClusters(), entry.StudyID, studyName) {
		if _, isRecorded := s.Revocations[writeID]; isRecorded {
			return errRepeatedWrite
		}
	}
	return nil
}

func (s *state) removeDevice(patient *patientState, fingerprint protocol.ID, position uint64) (ended []mandateKey) {
	if patient.RemovedDevices == nil {
		patient.RemovedDevices = make(map[protocol.ID]bool)
	}
	patient.RemovedDevices[fingerprint] = true
	for _, last := range patient.Studies {
		if last.IsActive && slices.Contains(last.DeviceFingerprints, fingerprint) {
			ended = append(ended, s.endMandates(patient, last.Study, position)...)
		}
	}
	return ended
}

func (p *patientState) checkDevicesNotRemoved(deviceKeys ...protocol.PublicKey) error {
	if len(p.RemovedDevices) > 0 && slices.ContainsFunc(deviceKeys, func(key protocol.PublicKey) bool { return p.RemovedDevices[key.Fingerprint()] }) {
		return errors.New("write names a device that the patient has removed")
	}
	return nil
}
