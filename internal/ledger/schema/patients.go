package schema

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ConsentEvent is a grant or a revocation in a patient's history.
type ConsentEvent struct {
	// study is protocol.AllStudies for a revocation of all mandates.
	Study   uint32
	IsGrant bool
	// index is that of the granted mandate.
	Index uint32
}

func (e ConsentEvent) AppendValue(out []byte) []byte {
	out = binary.BigEndian.AppendUint32(out, e.Study)
	if e.IsGrant {
		out = binary.BigEndian.AppendUint32(out, e.Index)
	}
	return out
}

func ParseConsentEvent(value []byte) (ConsentEvent, error) {
	switch len(value) {
	case 4:
		return ConsentEvent{Study: binary.BigEndian.Uint32(value)}, nil
	case 8:
		return ConsentEvent{Study: binary.BigEndian.Uint32(value), IsGrant: true, Index: binary.BigEndian.Uint32(value[4:])}, nil
	}
	return ConsentEvent{}, NewMalformedRowError(HistoryTable)
}

// ScanHistory visits the consent events whose keys begin with prefix.
func ScanHistory(reader pebble.Reader, prefix Key, visit func(patient protocol.PatientID, position uint64, event ConsentEvent) error) error {
	return ScanPrefix(reader, prefix, func(k Key, value []byte) error {
		event, err := ParseConsentEvent(value)
		if err != nil || len(k) != 1+PatientIDSize+8 && len(k) != 1+PatientIDSize+8+4 {
			return NewMalformedRowError(HistoryTable)
		}
		return visit(protocol.PatientID(k[1:]), binary.BigEndian.Uint64(k[1+PatientIDSize:]), event)
	})
}

func ReadPatientKey(reader pebble.Reader, patient protocol.PatientID, generation uint32) (publicKey protocol.PublicKey, err error) {
	err = ReadRow(reader, GetPatientKeyKey(patient, generation), func(value []byte) error {
		if len(value) < 8 {
			return NewMalformedRowError(PatientKeyTable)
		}
		publicKey = bytes.Clone(value[8:])
		return nil
	})
	return publicKey, err
}

// ListAuthorizedKeys returns the rows of authorizedKeyTable that begin with a prefix of one patient, oldest first.
func ListAuthorizedKeys(reader pebble.Reader, prefix Key) (keys []*fedfencev1.AuthorizedKey, err error) {
	err = ScanPrefix(reader, prefix, func(_ Key, value []byte) error {
		keys = append(keys, new(fedfencev1.AuthorizedKey))
		return ParseMessage(authorizedKeyTable, value, keys[len(keys)-1])
	})
	return keys, err
}

// ReadKeyPosition returns the position of the enrollment or rotation that began a key generation.
func ReadKeyPosition(reader pebble.Reader, patient protocol.PatientID, generation uint32) (position uint64, err error) {
	err = ReadRow(reader, GetPatientKeyKey(patient, generation), func(value []byte) error {
		if len(value) < 8 {
			return NewMalformedRowError(PatientKeyTable)
		}
		position = binary.BigEndian.Uint64(value)
		return nil
	})
	return position, err
}

// ListDevices returns up to maxCount rows of DeviceLinkTable or DeviceRemovalTable that begin with prefix.
func ListDevices(reader pebble.Reader, prefix Key, maxCount int) (devices []*fedfencev1.AuditDevice, err error) {
	err = ScanPrefix(reader, prefix, func(k Key, value []byte) error {
		if len(devices) == maxCount {
			return ErrStopScan
		}
		devices = append(devices, new(fedfencev1.AuditDevice))
		return ParseMessage(Table(k[0]), value, devices[len(devices)-1])
	})
	return devices, err
}
