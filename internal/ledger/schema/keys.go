// Package schema defines the keys and rows of the ledger's database, which packages statemachine, reader and archive share.
package schema

import (
	"encoding/binary"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Table is the first byte of a key. Package auditindex owns the upper-case letters.
type Table byte

// The comments give the rest of the key, and the value. Integers are big-endian.
const (
	authorizedKeyTable     Table = '5' // patient, key generation, position -> AuthorizedKey
	ProgressTable          Table = 'a' // -> cluster version, applied index, term, position, time
	MembershipTable        Table = 'b' // -> Membership
	MetadataTable          Table = 'c' // -> Entry.Metadata
	BenchmarkTable         Table = 'd' // -> nothing, in a benchmark cluster
	RoundEventTable        Table = 'e' // position -> Round, as it opened or ended there
	SpentTable             Table = 'f' // study, chunk number -> varints of mandateTable.spent
	SegmentTable           Table = 'g' // segmentKind, study, number -> segment.Reference
	HistoryTable           Table = 'h' // patient, position, and for a device removal the study -> ConsentEvent
	ExclusionTable         Table = 'i' // study, first index -> Exclusion
	RejectedGrantTable     Table = 'j' // patient, write ID -> RejectionReason
	PatientKeyTable        Table = 'k' // patient, key generation -> position, public key
	RejectedCallTable      Table = 'l' // hash of a command -> RejectionReason
	MandateRowTable        Table = 'm' // study, index -> MandateRow, until the mandate ends or is retired
	RoundTable             Table = 'n' // study, number -> Round
	RevokedHolderTable     Table = 'o' // holder -> number of revocations by name
	RegistrationTable      Table = 'p' // serial number of a registered certificate -> Credential
	RequestTable           Table = 'q' // request ID, actor -> position
	RecordTable            Table = 'r' // position -> RecordRow
	StudyTable             Table = 's' // study -> Study
	TreeHashTable          Table = 't' // tlog.StoredHashIndex -> hash
	TermsTable             Table = 'u' // study, version -> Terms, once in effect
	VersionTable           Table = 'v' // study, number -> compensation, Version without manifest
	WriteTable             Table = 'w' // write ID -> position
	RestoreTable           Table = 'x' // -> position of the last restore
	CredentialTable        Table = 'y' // serial number of a revoked certificate -> holder
	NodeTrustTable         Table = 'z' // -> NodeTrust
	GrantCountTable        Table = '1' // patient -> number of its rows in RejectedGrantTable
	RejectionCountTable    Table = '2' // serial number of a certificate -> number of its rows in RejectedCallTable
	StudyPartTable         Table = '3' // study, part number -> Terms or Query that the study's row omits
	ClosureTable           Table = '6' // patient -> time at which the account was closed, and the number of closures if above 1
	CancellationTable      Table = '%' // patient -> number of cancellations of its invitation, position of the latest
	RetirementTable        Table = '7' // study, index -> position of the approval that deferred the mandate's retirement
	HistoryLossTable       Table = '8' // position -> HistoryLoss
	DeviceLinkTable        Table = '+' // patient, key generation, device fingerprint -> AuditDevice
	DeviceRemovalTable     Table = '-' // patient, device fingerprint -> AuditDevice
	ExpiringRejectionTable Table = '!' // expiry, sender, hash of a write or command -> RejectionReason
	ArchiveKeyTable        Table = '9' // position -> ArchiveKey
	TurnTable              Table = '#' // study, sequence number -> position, TurnUpdate
	DeviceReportTable      Table = '?' // study, patient, grant position, index of the device in the grant -> DeviceReport
	LogArchiveTable        Table = '@' // -> LogArchiveState
)

type Key []byte

func (t Table) NewKey() Key              { return append(make(Key, 0, 40), byte(t)) }
func (k Key) AddUint32(value uint32) Key { return binary.BigEndian.AppendUint32(k, value) }
func (k Key) AddUint64(value uint64) Key { return binary.BigEndian.AppendUint64(k, value) }
func (k Key) AddBytes(value []byte) Key  { return append(k, value...) }

// GetPrefixEnd returns the lowest key above all that begin with k.
func (k Key) GetPrefixEnd() Key {
	length := len(k)
	for k[length-1] == 0xff {
		length--
	}
	end := append(Key(nil), k[:length]...)
	end[length-1]++
	return end
}

func GetRecordKey(position uint64) Key { return RecordTable.NewKey().AddUint64(position) }

func GetPatientKeyKey(patient protocol.PatientID, generation uint32) Key {
	return PatientKeyTable.NewKey().AddBytes(patient[:]).AddUint32(generation)
}

func GetMandateKey(study, index uint32) Key {
	return MandateRowTable.NewKey().AddUint32(study).AddUint32(index)
}

func GetTermsKey(study, version uint32) Key {
	return TermsTable.NewKey().AddUint32(study).AddUint32(version)
}

func GetVersionKey(study uint32, number uint64) Key {
	return VersionTable.NewKey().AddUint32(study).AddUint64(number)
}

const PatientIDSize = len(protocol.PatientID{})

func GetHistoryKey(patient protocol.PatientID, position uint64) Key {
	return HistoryTable.NewKey().AddBytes(patient[:]).AddUint64(position)
}

func GetAuthorizedKeyPrefix(patient protocol.PatientID) Key {
	return authorizedKeyTable.NewKey().AddBytes(patient[:])
}

func GetDeviceLinkPrefix(patient protocol.PatientID, generation uint32) Key {
	return DeviceLinkTable.NewKey().AddBytes(patient[:]).AddUint32(generation)
}

func GetDeviceRemovalPrefix(patient protocol.PatientID) Key {
	return DeviceRemovalTable.NewKey().AddBytes(patient[:])
}
