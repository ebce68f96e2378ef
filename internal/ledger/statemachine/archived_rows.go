package statemachine

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// A stub is the row of an archived Publish record: stubMarker, which begins no Protobuf message,
// the leaf hash, the SHA-256 of the manifest, and the record without its manifest. That is
// all that ApplyEntry, the Merkle tree and the consent stream need, so they read no segment.
const (
	stubMarker             = 0
	stubManifestHashOffset = 1 + tlog.HashSize
	stubRecordOffset       = stubManifestHashOffset + sha256.Size
)

// recordRow is a serialized record or a stub.
type recordRow []byte

// encodeStub returns the record of a rollback unchanged, because it has no manifest.
func encodeStub(leaf []byte) (recordRow, error) {
	record, err := recordRow(leaf).parseRecord()
	if record.GetCommand().GetRollback() != nil {
		return leaf, err
	}
	publish := record.GetCommand().GetPublish()
	if err != nil || publish == nil || recordRow(leaf).isStub() {
		return nil, newMalformedRowError(recordTable)
	}
	leafHash, manifestHash := tlog.RecordHash(leaf), sha256.Sum256(publish.Manifest)
	publish.Manifest = nil
	return appendMessage(append(append([]byte{stubMarker}, leafHash[:]...), manifestHash[:]...), record), nil
}

func (r recordRow) isStub() bool { return len(r) > stubRecordOffset && r[0] == stubMarker }

func (r recordRow) getLeafHash() tlog.Hash {
	if r.isStub() {
		return tlog.Hash(r[1:])
	}
	return tlog.RecordHash(r)
}

// parseRecord omits the manifest of an archived record.
func (r recordRow) parseRecord() (*fedfencev1.Record, error) {
	if r.isStub() {
		r = r[stubRecordOffset:]
	}
	record := new(fedfencev1.Record)
	return record, parseMessage(recordTable, r, record)
}

// parseOriginal returns the record to compare with a command of the same identity. An archived
// record takes the manifest from that command, or gets an empty command if its own was another.
func (r recordRow) parseOriginal(repeated *fedfencev1.Command) (*fedfencev1.Record, error) {
	record, err := r.parseRecord()
	if err != nil || !r.isStub() {
		return record, err
	}
	if manifest := repeated.GetPublish().GetManifest(); sha256.Sum256(manifest) == [sha256.Size]byte(r[stubManifestHashOffset:]) {
		record.Command.GetPublish().Manifest = manifest
	} else {
		record.Command = new(fedfencev1.Command)
	}
	return record, nil
}

// readArchivedValue returns a *segment.MissingError if the block's segment has no intact local copy.
func readArchivedValue(reader pebble.Reader, segments *segment.Store, studyID, block uint32, entryKey uint64) ([]byte, error) {
	var reference segment.Reference
	err := readRequiredRow(reader, getSegmentKey(studyID, block), func(value []byte) (err error) {
		reference, err = parseReference(value)
		return err
	})
	if err != nil {
		return nil, err
	}
	return segments.ReadValue(reference, entryKey)
}

// readLeaf returns a copy of the whole serialized record of a row.
func (s *store) readLeaf(row recordRow) ([]byte, error) {
	if !row.isStub() {
		return bytes.Clone(row), nil
	}
	record, err := row.parseRecord()
	if err != nil {
		return nil, err
	}
	publish := record.Command.GetPublish()
	return readArchivedValue(s.db, s.segments, publish.GetStudyId(), uint32(publish.GetParentVersion()/auditindex.BlockSize)+1, record.Position)
}

// ReadArchivedTile implements auditindex.Reader.
func (s snapshot) ReadArchivedTile(studyID, block, chunk uint32) ([]byte, error) {
	if err := readRow(s, getSegmentKey(studyID, block), func([]byte) error { return nil }); errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	tile, err := readArchivedValue(s, s.segments, studyID, block, tileKeyBase+uint64(chunk))
	if errors.Is(err, segment.ErrNoEntry) {
		return nil, nil
	}
	return tile, err
}
