package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// table is the first byte of a key. Package auditindex owns the upper-case letters.
type table byte

// The comments give the rest of the key, and the value. Integers are big-endian.
const (
	authorizedKeyTable table = '5' // patient, key generation, position -> AuthorizedKey
	progressTable      table = 'a' // -> cluster version, applied index, term, position, time
	membershipTable    table = 'b' // -> Membership
	metadataTable      table = 'c' // -> Entry.Metadata
	benchmarkTable     table = 'd' // -> nothing, in a benchmark cluster
	roundEventTable    table = 'e' // position -> Round, as it opened or ended there
	spentTable         table = 'f' // study, chunk number -> varints of mandateTable.spent
	segmentTable       table = 'g' // segmentKind, study, number -> segment.Reference
	historyTable       table = 'h' // patient, position -> consentEvent
	exclusionTable     table = 'i' // study, first index -> Exclusion
	rejectedGrantTable table = 'j' // patient, write ID -> RejectionReason
	patientKeyTable    table = 'k' // patient, key generation -> position, public key
	rejectedCallTable  table = 'l' // hash of a study's command -> RejectionReason
	mandateRowTable    table = 'm' // study, index -> mandateRow, until the mandate ends or is retired
	roundTable         table = 'n' // study, number -> Round
	revokedHolderTable table = 'o' // holder -> number of revocations by name
	registrationTable  table = 'p' // serial number of a registered certificate -> Credential
	requestTable       table = 'q' // request ID, actor -> position
	recordTable        table = 'r' // position -> recordRow
	studyTable         table = 's' // study -> Study
	treeHashTable      table = 't' // tlog.StoredHashIndex -> hash
	termsTable         table = 'u' // study, version -> Terms, once in effect
	versionTable       table = 'v' // study, number -> compensation, Version without manifest
	writeTable         table = 'w' // write ID -> position
	restoreTable       table = 'x' // -> position of the last restore
	credentialTable    table = 'y' // serial number of a revoked certificate -> holder
	nodeTrustTable     table = 'z' // -> NodeTrust
	closureTable       table = '6' // patient -> time at which the account was closed
)

var bigEndian = binary.BigEndian

type key []byte

func (t table) newKey() key              { return append(make(key, 0, 40), byte(t)) }
func (k key) addUint32(value uint32) key { return bigEndian.AppendUint32(k, value) }
func (k key) addUint64(value uint64) key { return bigEndian.AppendUint64(k, value) }
func (k key) addBytes(value []byte) key  { return append(k, value...) }

// getPrefixEnd returns the lowest key above all that begin with k.
func (k key) getPrefixEnd() key {
	length := len(k)
	for k[length-1] == 0xff {
		length--
	}
	end := append(key(nil), k[:length]...)
	end[length-1]++
	return end
}

func getRecordKey(position uint64) key { return recordTable.newKey().addUint64(position) }

func getPatientKeyKey(patient protocol.PatientID, generation uint32) key {
	return patientKeyTable.newKey().addBytes(patient[:]).addUint32(generation)
}

func getMandateKey(study, index uint32) key {
	return mandateRowTable.newKey().addUint32(study).addUint32(index)
}

func getTermsKey(study, version uint32) key {
	return termsTable.newKey().addUint32(study).addUint32(version)
}

func getVersionKey(study uint32, number uint64) key {
	return versionTable.newKey().addUint32(study).addUint64(number)
}

// newRowError names only the table, because keys and values identify patients.
func newRowError(t table, problem string) error {
	return fmt.Errorf("%w: a row of table %q is %s", ErrCorrupt, byte(t), problem)
}

func newMalformedRowError(t table) error { return newRowError(t, "malformed") }

// readRow passes the row's value, which is valid only during the call, to parse.
// It returns ErrNotFound if there is no row.
func readRow(reader pebble.Reader, k key, parse func(value []byte) error) error {
	value, closer, err := reader.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return ErrNotFound
	}
	if err != nil {
		return err
	}
	return errors.Join(parse(value), closer.Close())
}

// readRequiredRow is readRow for a row whose absence is corruption.
func readRequiredRow(reader pebble.Reader, k key, parse func(value []byte) error) error {
	err := readRow(reader, k, parse)
	if errors.Is(err, ErrNotFound) {
		return newRowError(table(k[0]), "missing")
	}
	return err
}

// errStopScan ends a scan without an error.
var errStopScan = errors.New("stop scan")

// scanRows visits the rows from start up to, but excluding, end. The arguments
// of visit are valid only during the call.
func scanRows(reader pebble.Reader, start, end key, visit func(k key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}

func scanPrefix(reader pebble.Reader, prefix key, visit func(k key, value []byte) error) error {
	return scanRows(reader, prefix, prefix.getPrefixEnd(), visit)
}

// appendMessage serializes a message whose strings are known to be valid UTF-8.
func appendMessage(out []byte, message proto.Message) []byte {
	out, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(out, message)
	if err != nil {
		panic(fmt.Sprintf("serialize validated %T: %v", message, err))
	}
	return out
}

func parseMessage(t table, value []byte, message proto.Message) error {
	if proto.Unmarshal(value, message) != nil {
		return newMalformedRowError(t)
	}
	return nil
}

func readMessage(reader pebble.Reader, k key, message proto.Message) error {
	return readRequiredRow(reader, k, func(value []byte) error { return parseMessage(table(k[0]), value, message) })
}

const progressRowSize = 4 + 4*8

func appendProgress(out []byte, state State) []byte {
	out = bigEndian.AppendUint32(out, state.ClusterVersion)
	for _, value := range []uint64{state.AppliedIndex, state.AppliedTerm, state.Position, uint64(state.TimeMs)} {
		out = bigEndian.AppendUint64(out, value)
	}
	return out
}

func parseProgress(value []byte, state *State) error {
	if len(value) >= 4 && bigEndian.Uint32(value) > MaxClusterVersion {
		return fmt.Errorf("%w: ledger state has format version %d, expected at most %d", ErrUnsupported, bigEndian.Uint32(value), MaxClusterVersion)
	}
	if len(value) != progressRowSize || bigEndian.Uint32(value) < initialClusterVersion {
		return newMalformedRowError(progressTable)
	}
	state.ClusterVersion = bigEndian.Uint32(value)
	state.AppliedIndex, state.AppliedTerm = bigEndian.Uint64(value[4:]), bigEndian.Uint64(value[12:])
	state.Position, state.TimeMs = bigEndian.Uint64(value[20:]), int64(bigEndian.Uint64(value[28:]))
	return nil
}

const fingerprintSize = len(protocol.ID{})

// mandateRow is an active mandate without its patient.
type mandateRow struct {
	study, index  uint32
	grantPosition uint64
	expiryMs      int64
	fingerprints  []byte
	// scope is a serialized Scope.
	scope []byte
}

func newMandateRow(grant *protocol.Grant, index uint32, position uint64) mandateRow {
	row := mandateRow{study: grant.Study, index: index, grantPosition: position, expiryMs: grant.ExpiryMs}
	row.scope = appendMessage(nil, consent.ConvertScopeToProto(grant.Scope))
	for _, deviceKey := range grant.DeviceKeys {
		fingerprint := deviceKey.Fingerprint()
		row.fingerprints = append(row.fingerprints, fingerprint[:]...)
	}
	return row
}

func (m mandateRow) appendValue(out []byte) []byte {
	out = bigEndian.AppendUint64(bigEndian.AppendUint64(out, m.grantPosition), uint64(m.expiryMs))
	out = append(out, byte(len(m.fingerprints)/fingerprintSize))
	return append(append(out, m.fingerprints...), m.scope...)
}

// parseMandateRow returns a row that aliases value.
func parseMandateRow(k key, value []byte) (mandateRow, error) {
	const headerSize = 8 + 8 + 1
	if len(k) != 1+4+4 || len(value) < headerSize {
		return mandateRow{}, newMalformedRowError(mandateRowTable)
	}
	scopeOffset := headerSize + int(value[headerSize-1])*fingerprintSize
	if scopeOffset > len(value) {
		return mandateRow{}, newMalformedRowError(mandateRowTable)
	}
	return mandateRow{
		study: bigEndian.Uint32(k[1:]), index: bigEndian.Uint32(k[5:]),
		grantPosition: bigEndian.Uint64(value), expiryMs: int64(bigEndian.Uint64(value[8:])),
		fingerprints: value[headerSize:scopeOffset], scope: value[scopeOffset:],
	}, nil
}

// scanMandates visits the active mandates whose keys begin with prefix.
func scanMandates(reader pebble.Reader, prefix key, visit func(study, index uint32, mandate consent.Mandate) error) error {
	scopes := make(map[string]protocol.Scope)
	return scanPrefix(reader, prefix, func(k key, value []byte) error {
		row, err := parseMandateRow(k, value)
		if err != nil {
			return err
		}
		scope, found := scopes[string(row.scope)]
		if !found {
			message := new(fedfencev1.Scope)
			if err := parseMessage(mandateRowTable, row.scope, message); err != nil {
				return err
			}
			scope = consent.ConvertScopeFromProto(message)
			scopes[string(row.scope)] = scope
		}
		return visit(row.study, row.index, consent.Mandate{Scope: scope, GrantPosition: row.grantPosition, ExpiryMs: row.expiryMs})
	})
}

// versionRow is a version without its manifest, which stays in the Publish record.
type versionRow struct {
	*fedfencev1.Version
	// compensation is what the round's terms pay each contributor.
	compensation uint64
}

func (v versionRow) appendValue(out []byte) []byte {
	return appendMessage(bigEndian.AppendUint64(out, v.compensation), v.Version)
}

func (v *versionRow) parseValue(value []byte) error {
	if len(value) < 8 {
		return newMalformedRowError(versionTable)
	}
	v.Version, v.compensation = new(fedfencev1.Version), bigEndian.Uint64(value)
	return parseMessage(versionTable, value[8:], v.Version)
}
