package schema

import (
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// VersionRow is a version without its manifest, which stays in the Publish record.
type VersionRow struct {
	*fedfencev1.Version
	// compensation is what the round's terms pay each contributor.
	Compensation uint64
}

func (v VersionRow) AppendValue(out []byte) []byte {
	return AppendMessage(binary.BigEndian.AppendUint64(out, v.Compensation), v.Version)
}

func (v *VersionRow) ParseValue(value []byte) error {
	if len(value) < 8 {
		return NewMalformedRowError(VersionTable)
	}
	v.Version, v.Compensation = new(fedfencev1.Version), binary.BigEndian.Uint64(value)
	return ParseMessage(VersionTable, value[8:], v.Version)
}

func ReadBlockVersion(reader pebble.Reader, studyID, block uint32, offset int) (row VersionRow, err error) {
	err = ReadRequiredRow(reader, GetVersionKey(studyID, uint64(block-1)*auditindex.BlockSize+uint64(offset)+1), row.ParseValue)
	return row, err
}

// ReadManifest is for versions that are not archived. It does not validate the bitmap again: ApplyEntry did, and Pebble verifies checksums.
func ReadManifest(reader pebble.Reader, pinnedPosition uint64) (*roaring.Bitmap, error) {
	record, err := ReadRecord(reader, pinnedPosition)
	if err != nil {
		return nil, err
	}
	manifest := roaring.New()
	if record.Command.GetRollback() != nil {
		return manifest, nil
	}
	if _, err := manifest.FromBuffer(record.Command.GetPublish().GetManifest()); err != nil {
		return nil, NewMalformedRowError(RecordTable)
	}
	return manifest, nil
}

func ParseRoundRow(k Key, value []byte) (*fedfencev1.Round, error) {
	round := new(fedfencev1.Round)
	return round, ParseMessage(Table(k[0]), value, round)
}
