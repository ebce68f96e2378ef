package schema

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const FingerprintSize = len(protocol.ID{})

// MandateRow is an active mandate without its patient.
type MandateRow struct {
	Study, Index  uint32
	GrantPosition uint64
	ExpiryMs      int64
	Fingerprints  []byte
	// scope is a serialized Scope.
	Scope []byte
}

func NewMandateRow(grant *protocol.Grant, index uint32, position uint64) MandateRow {
	row := MandateRow{Study: grant.Study, Index: index, GrantPosition: position, ExpiryMs: grant.ExpiryMs}
	row.Scope = AppendMessage(nil, consent.ConvertScopeToProto(grant.Scope))
	for _, deviceKey := range grant.DeviceKeys {
		fingerprint := deviceKey.Fingerprint()
		row.Fingerprints = append(row.Fingerprints, fingerprint[:]...)
	}
	return row
}

func (m MandateRow) AppendValue(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, m.GrantPosition), uint64(m.ExpiryMs))
	out = append(out, byte(len(m.Fingerprints)/FingerprintSize))
	return append(append(out, m.Fingerprints...), m.Scope...)
}

// ParseMandateRow returns a row that aliases value.
func ParseMandateRow(k Key, value []byte) (MandateRow, error) {
	const headerSize = 8 + 8 + 1
	if len(k) != 1+4+4 || len(value) < headerSize {
		return MandateRow{}, NewMalformedRowError(MandateRowTable)
	}
	scopeOffset := headerSize + int(value[headerSize-1])*FingerprintSize
	if scopeOffset > len(value) {
		return MandateRow{}, NewMalformedRowError(MandateRowTable)
	}
	return MandateRow{
		Study: binary.BigEndian.Uint32(k[1:]), Index: binary.BigEndian.Uint32(k[5:]),
		GrantPosition: binary.BigEndian.Uint64(value), ExpiryMs: int64(binary.BigEndian.Uint64(value[8:])),
		Fingerprints: value[headerSize:scopeOffset], Scope: value[scopeOffset:],
	}, nil
}

// ScanMandates visits the active mandates whose keys begin with prefix.
func ScanMandates(reader pebble.Reader, prefix Key, visit func(study, index uint32, mandate consent.Mandate) error) error {
	scopes := make(map[string]protocol.Scope)
	return ScanPrefix(reader, prefix, func(k Key, value []byte) error {
		row, err := ParseMandateRow(k, value)
		if err != nil {
			return err
		}
		scope, found := scopes[string(row.Scope)]
		if !found {
			message := new(fedfencev1.Scope)
			if err := ParseMessage(MandateRowTable, row.Scope, message); err != nil {
				return err
			}
			scope = consent.ConvertScopeFromProto(message)
			scopes[string(row.Scope)] = scope
		}
		return visit(row.Study, row.Index, consent.Mandate{Scope: scope, GrantPosition: row.GrantPosition, ExpiryMs: row.ExpiryMs})
	})
}
