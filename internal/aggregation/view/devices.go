package view

import (
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const fingerprintSize = len(protocol.ID{})

// deviceIndex maps a mandate index to the fingerprints of its device keys, and to its Patient.Index.
// Most mandates name one device, which is stored without pointers.
type deviceIndex struct {
	first    []protocol.ID
	patients []uint32
	others   map[uint32][]protocol.ID
}

// reserveMandates leaves less spare capacity than append, which would cost 5 bytes per mandate.
func (x *deviceIndex) reserveMandates(count int) {
	if count > cap(x.first) {
		capacity := count + count/32 + 16
		x.first, x.patients = append(make([]protocol.ID, 0, capacity), x.first...), append(make([]uint32, 0, capacity), x.patients...)
	}
}

func (x *deviceIndex) setDevices(mandate, patient uint32, fingerprints []byte) error {
	if len(fingerprints) == 0 || len(fingerprints)%fingerprintSize != 0 {
		return fmt.Errorf("device_fingerprints has %d bytes, expected a positive multiple of %d", len(fingerprints), fingerprintSize)
	}
	if length := int(mandate) + 1; length > len(x.first) {
		x.reserveMandates(length)
		x.first, x.patients = x.first[:length], x.patients[:length]
	}
	x.first[mandate], x.patients[mandate] = protocol.ID(fingerprints), patient
	delete(x.others, mandate)
	for fingerprint := range slices.Chunk(fingerprints[fingerprintSize:], fingerprintSize) {
		if x.others == nil {
			x.others = make(map[uint32][]protocol.ID)
		}
		x.others[mandate] = append(x.others[mandate], protocol.ID(fingerprint))
	}
	return nil
}

func (x *deviceIndex) removeMandate(mandate uint32) { delete(x.others, mandate) }

// containsMandate is false for a mandate that ended before the view's snapshot.
func (x *deviceIndex) containsMandate(mandate uint32) bool {
	return int(mandate) < len(x.first) && x.first[mandate] != protocol.ID{}
}

func (x *deviceIndex) containsDevice(mandate uint32, device protocol.ID) bool {
	return int(mandate) < len(x.first) && (x.first[mandate] == device || slices.Contains(x.others[mandate], device))
}
