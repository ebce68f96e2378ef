package statemachine

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protowire"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// A stub is the row of an archived Publish record: stubMarker, which begins no Protobuf message,
// the leaf hash, the SHA-256 of the manifest, and the record without its manifest.
//
// A result row replaces a record that is in a recordSegment: resultMarker, the size and the bytes of
// its command's digest, and the record without its command. That is all that ApplyEntry needs to answer a repetition.
const (
	stubMarker             = 0
	stubManifestHashOffset = 1 + tlog.HashSize
	stubRecordOffset       = stubManifestHashOffset + sha256.Size

	resultMarker      = 1
	commandDigestSize = 16
)

// recordRow is a serialized record, a stub or a result row. Only isResult and parseOriginal accept a result row.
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
	if r.isResult() {
		return r.parseResult(repeated)
	}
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

func (r recordRow) isResult() bool { return len(r) > 0 && r[0] == resultMarker }

// computeCommandDigest hashes what isRepetition compares. The identity of a signed write is such a hash already.
func computeCommandDigest(command *fedfencev1.Command, manifestHash [sha256.Size]byte) []byte {
	compared := command.GetEnroll().GetPublicKey()
	if len(command.RequestId) > 0 {
		if command = removeAttemptFields(command); command.GetPublish() != nil {
			command.GetPublish().Manifest = manifestHash[:]
		}
		compared = appendMessage(nil, command)
	}
	if compared == nil {
		return nil
	}
	digest := sha256.Sum256(compared)
	return digest[:commandDigestSize]
}

func encodeResultRow(row recordRow) (recordRow, error) {
	record, err := row.parseRecord()
	if err != nil {
		return nil, err
	}
	manifestHash := sha256.Sum256(record.Command.GetPublish().GetManifest())
	if row.isStub() {
		manifestHash = [sha256.Size]byte(row[stubManifestHashOffset:])
	}
	result := protowire.AppendBytes([]byte{resultMarker}, computeCommandDigest(record.Command, manifestHash))
	record.Command = nil
	return appendMessage(result, record), nil
}

func (r recordRow) parseResult(repeated *fedfencev1.Command) (*fedfencev1.Record, error) {
	digest, size := protowire.ConsumeBytes(r[1:])
	if size < 0 {
		return nil, newMalformedRowError(recordTable)
	}
	record, err := r[1+size:].parseRecord()
	record.Command = repeated
	if !bytes.Equal(digest, computeCommandDigest(repeated, sha256.Sum256(repeated.GetPublish().GetManifest()))) {
		record.Command = new(fedfencev1.Command)
	}
	return record, err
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
	leaf, err := readEntry(s.db, s.segments, pageID{series{manifestSegment, publish.GetStudyId()}, getBlock(publish.GetParentVersion() + 1), record.Position})
	if leaf == nil && (err == nil || errors.Is(err, ErrNotFound)) {
		err = newRowError(segmentTable, "missing")
	}
	return leaf, err
}

// ReadArchivedTile implements auditindex.Reader.
func (s snapshot) ReadArchivedTile(studyID, block, chunk uint32) ([]byte, error) {
	tile, err := readEntry(s, s.segments, pageID{series{manifestSegment, studyID}, block, tileKeyBase + uint64(chunk)})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return tile, err
}
