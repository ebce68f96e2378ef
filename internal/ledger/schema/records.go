package schema

import (
	"bytes"
	"crypto/sha256"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A stub is the row of an archived Publish record: stubMarker, which begins no Protobuf message,
// the leaf hash, the SHA-256 of the manifest, and the record without its manifest.
//
// A result row replaces a record that is in a recordSegment: ResultMarker, the size and the bytes of
// its command's digest, and the record without its command. That is all that ApplyEntry needs to answer a repetition.
const (
	stubMarker             = 0
	stubManifestHashOffset = 1 + tlog.HashSize
	stubRecordOffset       = stubManifestHashOffset + sha256.Size

	ResultMarker      = 1
	commandDigestSize = 16
)

// RecordRow is a serialized record, a stub or a result row. Only IsResult and ParseOriginal accept a result row.
type RecordRow []byte

// EncodeStub returns the record of a rollback unchanged, because it has no manifest.
func EncodeStub(leaf []byte) (RecordRow, error) {
	record, err := RecordRow(leaf).ParseRecord()
	if record.GetCommand().GetRollback() != nil {
		return leaf, err
	}
	publish := record.GetCommand().GetPublish()
	if err != nil || publish == nil || RecordRow(leaf).IsStub() {
		return nil, NewMalformedRowError(RecordTable)
	}
	leafHash, manifestHash := tlog.RecordHash(leaf), sha256.Sum256(publish.Manifest)
	publish.Manifest = nil
	return AppendMessage(append(append([]byte{stubMarker}, leafHash[:]...), manifestHash[:]...), record), nil
}

func (r RecordRow) IsStub() bool { return len(r) > stubRecordOffset && r[0] == stubMarker }

func (r RecordRow) getLeafHash() tlog.Hash {
	if r.IsStub() {
		return tlog.Hash(r[1:])
	}
	return tlog.RecordHash(r)
}

// ParseRecord omits the manifest of an archived record.
func (r RecordRow) ParseRecord() (*fedfencev1.Record, error) {
	if r.IsStub() {
		r = r[stubRecordOffset:]
	}
	record := new(fedfencev1.Record)
	return record, ParseMessage(RecordTable, r, record)
}

// ParseOriginal returns the record to compare with a command of the same identity. An archived
// record takes the manifest from that command, or gets an empty command if its own was another.
func (r RecordRow) ParseOriginal(repeated *fedfencev1.Command) (*fedfencev1.Record, error) {
	if r.IsResult() {
		return r.parseResult(repeated)
	}
	record, err := r.ParseRecord()
	if err != nil || !r.IsStub() {
		return record, err
	}
	if manifest := repeated.GetPublish().GetManifest(); sha256.Sum256(manifest) == [sha256.Size]byte(r[stubManifestHashOffset:]) {
		record.Command.GetPublish().Manifest = manifest
	} else {
		record.Command = new(fedfencev1.Command)
	}
	return record, nil
}

func (r RecordRow) IsResult() bool { return len(r) > 0 && r[0] == ResultMarker }

// computeCommandDigest hashes what isRepetition compares. The identity of a signed write is such a hash already.
func computeCommandDigest(command *fedfencev1.Command, manifestHash [sha256.Size]byte) []byte {
	compared := command.GetEnroll().GetPublicKey()
	if len(command.RequestId) > 0 {
		if command = RemoveAttemptFields(command); command.GetPublish() != nil {
			command.GetPublish().Manifest = manifestHash[:]
		}
		compared = AppendMessage(nil, command)
	}
	if compared == nil {
		return nil
	}
	digest := sha256.Sum256(compared)
	return digest[:commandDigestSize]
}

func EncodeResultRow(row RecordRow) (RecordRow, error) {
	record, err := row.ParseRecord()
	if err != nil {
		return nil, err
	}
	manifestHash := sha256.Sum256(record.Command.GetPublish().GetManifest())
	if row.IsStub() {
		manifestHash = [sha256.Size]byte(row[stubManifestHashOffset:])
	}
	result := protowire.AppendBytes([]byte{ResultMarker}, computeCommandDigest(record.Command, manifestHash))
	record.Command = nil
	return AppendMessage(result, record), nil
}

func (r RecordRow) parseResult(repeated *fedfencev1.Command) (*fedfencev1.Record, error) {
	digest, size := protowire.ConsumeBytes(r[1:])
	if size < 0 {
		return nil, NewMalformedRowError(RecordTable)
	}
	record, err := r[1+size:].ParseRecord()
	record.Command = repeated
	if !bytes.Equal(digest, computeCommandDigest(repeated, sha256.Sum256(repeated.GetPublish().GetManifest()))) {
		record.Command = new(fedfencev1.Command)
	}
	return record, err
}

func RemoveAttemptFields(message *fedfencev1.Command) *fedfencev1.Command {
	message = proto.CloneOf(message)
	message.Credential, message.RegistrarRevocationCount, message.CodeConditions, message.Validity = nil, nil, nil, nil
	if create := message.GetCreateStudy(); create != nil {
		create.ModelHolders = nil
	}
	if publish := message.GetPublish(); publish != nil {
		publish.ModelHolders = nil
	}
	if request := message.GetRequestQuery(); request != nil {
		request.Refusal = ""
	}
	return message
}

// ReadRecord omits the manifest of an archived record.
func ReadRecord(reader pebble.Reader, position uint64) (record *fedfencev1.Record, err error) {
	err = ReadRequiredRow(reader, GetRecordKey(position), func(value []byte) (err error) {
		record, err = RecordRow(value).ParseRecord()
		return err
	})
	return record, err
}

func ReadGrant(reader pebble.Reader, position uint64) (*fedfencev1.Record, *protocol.Grant, error) {
	record, err := ReadRecord(reader, position)
	if err != nil {
		return nil, nil, err
	}
	grant, err := ParseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
	return record, grant, err
}

// ParseRecordedPayload parses a payload that ApplyEntry accepted.
func ParseRecordedPayload[T protocol.Payload](signed *fedfencev1.SignedPayload) (T, error) {
	payload, err := protocol.ParsePayload(signed.GetPayload())
	typed, ok := payload.(T)
	if err != nil || !ok {
		return typed, NewMalformedRowError(RecordTable)
	}
	return typed, nil
}
