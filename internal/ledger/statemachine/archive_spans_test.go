package statemachine

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// spanSegmentCount is that of newSpannedLedger: 17 blocks of manifests, 2 spans of records, and one each of versions and rounds.
const spanSegmentCount = 21

// newSpannedLedger returns a ledger at cluster version 1 with old records of every kind. Patient 0 keeps the first grant.
func newSpannedLedger(t *testing.T) *machine {
	m := newMachine(t)
	t.Cleanup(func() { require.NoError(t, m.ledger.Close()) })
	m.applyOperations(t, true, m.newWrite(t, 0, 1, &scopes[0], 1<<40), m.newWrite(t, 1, 2, &scopes[0], 1<<40))
	m.publishVersion(t, 2)
	for step := range 60 {
		m.applyOperations(t, true, m.newWrite(t, 1+step%3, 1, &scopes[0], 1<<40))
		m.publishVersion(t, 1)
		m.applyOperations(t, true, []operation{m.newWrite(t, 1, protocol.AllStudies, nil, 0), m.newRotation(2)}[min(step%3, 1)])
	}
	// The naive model is too slow for the remaining versions.
	if m.log.getOpenPosition(1) == 0 {
		m.applyOperations(t, true, m.newRoundStep(1))
	}
	template := m.newRoundStep(1).command
	entry := Entry{Index: uint64(len(m.entries) + 1), TimeMs: m.timeMs, ClockConfirmed: true}
	for parent := template.GetPublish().ParentVersion; parent < 19*auditindex.BlockSize; parent++ {
		publish := m.newRequest(1, proto.CloneOf(template)).command
		publish.GetPublish().ParentVersion, publish.GetPublish().Round = parent, parent+1
		open := &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Epoch: 1, Round: parent + 2}}}
		entry.Commands = append(entry.Commands, publish, m.newRequest(1, open).command)
	}
	m.entries = append(m.entries, entry)
	applyEntries(t, m.ledger, m.entries)
	m.entries = append(m.entries, Entry{Index: entry.Index + 1, TimeMs: 2 * time.Hour.Milliseconds(), ClockConfirmed: true, ClusterVersion: 2})
	return m
}

func applyEntries(t *testing.T, l *Ledger, entries []Entry) {
	for _, entry := range entries[l.GetState().AppliedIndex:] {
		_, err := l.ApplyEntry(entry)
		require.NoError(t, err)
	}
}

func (m *machine) migrateSpans(t *testing.T) {
	applyEntries(t, m.ledger, m.entries)
	require.Eventually(t, func() bool { return len(m.ledger.ListSegments()) == spanSegmentCount }, time.Minute, time.Millisecond)
}

// hashReads hashes the result of every kind of read of the first size records.
func hashReads(t *testing.T, l *Ledger, size uint64) []byte {
	digest := sha256.New()
	addValue := func(value any, err error) {
		require.NoError(t, errors.Join(err, json.NewEncoder(digest).Encode(value)))
	}
	addValue(l.ListLeaves(0, size, math.MaxInt))
	addValue(l.ListVersions(1, 0, math.MaxInt))
	addValue(l.ListRounds(1, 0, math.MaxInt))
	addValue(l.GetVersion(2, 1))
	for position := uint64(1); position <= size; position += 93 {
		addValue(l.ProveInclusion(position, size))
		addValue(l.ProveConsistency(position, size))
		addValue(l.GetVersion(1, position/3))
		rounds, throughPosition, err := l.ListRoundEvents(position-1, 10_000)
		addValue([]any{rounds, min(throughPosition, size)}, err)
	}
	for patient := range byte(testPatientCount) {
		page, err := l.GetAudit(t.Context(), protocol.PatientID{patient}, 0, math.MaxUint32, nil)
		addValue([]any{page.GetMandates(), page.GetRevocations(), page.GetContributions()}, err)
	}
	return digest.Sum(nil)
}

func TestSpanMigrationChangesNoReadAfterACrashAtAnySegment(t *testing.T) {
	m := newSpannedLedger(t)
	size := m.ledger.GetState().Position
	expected := hashReads(t, m.ledger, size)
	require.NoError(t, m.ledger.Close())

	var survivors []*vfs.MemFS
	options := m.ledger.options
	// Before each segment: a crash that loses the previous one's batch, and one that keeps it.
	options.CheckDiskSpace = func(uint64) error {
		survivors = append(survivors, m.fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		_, err := m.ledger.FlushEntries(t.Context())
		survivors = append(survivors, m.fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		return err
	}
	var err error
	m.ledger, err = Open(options)
	require.NoError(t, err)
	m.migrateSpans(t)
	expectedSegments := m.ledger.ListSegments()
	require.Equal(t, expected, hashReads(t, m.ledger, size))
	for _, m.fileSystem = range survivors[2*(spanSegmentCount-5):] {
		require.NoError(t, m.ledger.Close())
		m.openLedger(t)
		m.migrateSpans(t)
		require.ElementsMatch(t, expectedSegments, m.ledger.ListSegments())
		require.Equal(t, expected, hashReads(t, m.ledger, size))
	}
}

func listLiveRows(t *testing.T, l *Ledger, prefix schema.Table) (rows []string) {
	require.NoError(t, schema.ScanPrefix(l.current.Load().db, prefix.NewKey(), func(_ schema.Key, value []byte) error {
		rows = append(rows, string(value))
		return nil
	}))
	return rows
}

func TestSegmentsDoNotDependOnTheOrderOfArchiving(t *testing.T) {
	m := newSpannedLedger(t)
	other, err := Open(Options{FS: vfs.NewMem(), Directory: "other"})
	require.NoError(t, err)
	defer func() { require.NoError(t, other.Close()) }()
	applyEntries(t, other, m.entries[:len(m.entries)-1])
	// At cluster version 1 the ledger's own archiver is idle.
	for range 2 {
		require.NoError(t, archive.NewArchiver(other.current.Load().db).WriteSegment(archive.RecordSeries))
	}
	m.migrateSpans(t)
	(&machine{ledger: other, entries: m.entries}).migrateSpans(t)
	require.ElementsMatch(t, m.ledger.ListSegments(), other.ListSegments())
	require.Equal(t, listLiveRows(t, m.ledger, schema.RecordTable), listLiveRows(t, other, schema.RecordTable))
}

func TestLiveStateAnswersEveryRepetitionWithoutSegments(t *testing.T) {
	m := newSpannedLedger(t)
	records, err := m.ledger.ListRecords(0, 2*archive.SpanLength, math.MaxInt)
	require.NoError(t, err)
	m.migrateSpans(t)
	require.NoError(t, m.ledger.Close())
	require.NoError(t, m.fileSystem.RemoveAll("state/segments"))
	m.openLedger(t)

	wholeRows := slices.DeleteFunc(listLiveRows(t, m.ledger, schema.RecordTable)[:len(records)], func(row string) bool { return schema.RecordRow(row).IsResult() })
	require.Len(t, wholeRows, 3, "the active grants of patients 0 and 3, and the head version of study 2")
	require.Len(t, listLiveRows(t, m.ledger, schema.VersionTable), 19*auditindex.BlockSize-archive.SpanLength+3)
	require.Less(t, len(listLiveRows(t, m.ledger, schema.TreeHashTable)), archive.SpanLength/8)

	for _, original := range records {
		altered := proto.CloneOf(original.Command)
		if publish := altered.GetPublish(); publish != nil {
			publish.Manifest = consent.MarshalBitmap(roaring.BitmapOf(7))
			publish.TotalWeight = 1
		} else if len(altered.RequestId) > 0 {
			altered.Kind = &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: 1, CurrentEpoch: 1}}
		} else if enroll := altered.GetEnroll(); enroll != nil {
			key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{1})
			require.NoError(t, err)
			enroll.PublicKey = key.PublicKey()
		}
		results, err := m.ledger.ApplyEntry(Entry{Index: m.ledger.GetState().AppliedIndex + 1, Commands: []*fedfencev1.Command{original.Command, altered}})
		require.NoError(t, err)
		require.True(t, proto.Equal(original, results[0].GetRecord()), "position %d", original.Position)
		if !proto.Equal(altered, original.Command) {
			require.Equal(t, reasonAlreadyExists, results[1].GetRejection().GetReason(), results[1])
		}
	}
	mandates, err := m.ledger.ListDeviceMandates(protocol.PatientID{}, m.key, 0)
	require.NoError(t, err)
	require.Len(t, mandates.GetMandates(), 1)
	_, err = m.ledger.SendChanges(t.Context(), 1, func(*fedfencev1.FollowResponse) error { return nil })
	require.NoError(t, err)

	_, auditErr := m.ledger.GetAudit(t.Context(), protocol.PatientID{1}, 0, 0, nil)
	_, proofErr := m.ledger.ProveInclusion(1, archive.SpanLength)
	_, versionsErr := m.ledger.ListVersions(1, 0, 2)
	_, roundsErr := m.ledger.ListRounds(1, 0, 1)
	_, _, eventsErr := m.ledger.ListRoundEvents(0, 1)
	for _, err := range []error{auditErr, proofErr, versionsErr, roundsErr, eventsErr} {
		require.ErrorAs(t, err, new(*segment.MissingError))
	}
}

func TestSnapshotKeepsTheModelSegmentsThatOnlyItsRecipientHas(t *testing.T) {
	m := newAgedMachine(t)
	m.upgradeLedger(t)
	state, err := m.ledger.CreateCheckpoint(t.Context(), "checkpoint")
	require.NoError(t, err)
	require.NoError(t, m.ledger.ArchiveModels(1, 1, &[auditindex.BlockSize][]byte{6: []byte("seventh")}, 0))
	require.NoError(t, m.ledger.RestoreCheckpoint("checkpoint", state.AppliedIndex))
	survivor := m.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, m.ledger.Close())
	m.fileSystem = survivor
	m.openLedger(t)
	model, err := m.ledger.ReadArchivedModel(1, 7)
	require.NoError(t, err)
	require.Equal(t, "seventh", string(model))
}

// commitLaterKinds commits the kinds of records that cluster version 1 lacks.
func (s script) commitLaterKinds(mandate uint32) {
	grant := s.requireAccepted(s.newWrite(s.t, 2, privateStudy, &scopes[0], 1<<40))
	excluded := s.requireAccepted(s.newWrite(s.t, 3, privateStudy, &scopes[0], 1<<40))
	queryPosition := s.commitOperation(s.newQueryRequest()).Position
	answer := s.openVersion(mandate)
	answer.command.GetPublish().QueryPosition = queryPosition
	signPayload := func(payload protocol.Payload) *fedfencev1.SignedPayload {
		data, err := payload.Marshal()
		require.NoError(s.t, err)
		return &fedfencev1.SignedPayload{Payload: data, Signature: make([]byte, protocol.SignatureSize), SignerKey: s.key}
	}
	otherKey, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{1})
	require.NoError(s.t, err)
	header := protocol.Header{Patient: protocol.PatientID{2}, KeyGeneration: 1}
	revocation := signPayload(&protocol.Revocation{Header: header, Study: privateStudy, GrantPosition: grant.Position})
	authorization := signPayload(&protocol.KeyAuthorization{Header: header, Key: otherKey.PublicKey()})
	closure := &fedfencev1.RegistrarRevoke{PatientId: new(protocol.PatientID{3})[:], ClosesAccount: true}
	for _, o := range []operation{
		answer, s.newRollback(0), s.newExclusion(excluded.Granted.Index), s.newRequest(0, newRotation(1, "other", "stolen")),
		{command: &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: revocation}}},
		{command: &fedfencev1.Command{Kind: &fedfencev1.Command_KeyAuthorization{KeyAuthorization: authorization}}},
		s.newRequest(0, &fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{RegistrarRevoke: closure}}),
	} {
		s.commitOperation(o)
	}
}

func TestRecordsOfLaterKindsAreArchivedBeforeTheirBlock(t *testing.T) {
	s := newScript(t)
	s.approveAmendment(newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, ""), false)
	mandate := s.grantMandate()
	s.commitLaterKinds(mandate)
	for range archive.SpanLength {
		s.commitOperation(s.newWrite(t, 1, 1, nil, 0))
	}
	expected, err := s.ledger.ListLeaves(0, archive.SpanLength, math.MaxInt)
	require.NoError(t, err)
	require.NoError(t, archive.NewArchiver(s.ledger.current.Load().db).WriteSegment(archive.RecordSeries))
	for range (1 + archive.RetainedBlockCount) * auditindex.BlockSize {
		s.commitOperation(s.openVersion(mandate))
	}
	require.Eventually(t, func() bool { return len(s.ledger.ListSegments()) == 2 }, time.Minute, time.Millisecond)

	actual, err := s.ledger.ListLeaves(0, archive.SpanLength, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, leaf := range expected[:50] {
		original, err := schema.RecordRow(leaf).ParseRecord()
		require.NoError(t, err)
		require.True(t, proto.Equal(original, s.commitOperation(operation{command: original.Command})), "position %d", original.Position)
	}
	wholeRows := slices.DeleteFunc(listLiveRows(t, s.ledger, schema.RecordTable)[:archive.SpanLength], func(row string) bool { return schema.RecordRow(row).IsResult() })
	require.Len(t, wholeRows, 3, "the active grant, the rollback and the key authorization")
}

// logChannel receives each log record, unless it is full.
type logChannel chan string

func (c logChannel) Write(record []byte) (int, error) {
	select {
	case c <- string(record):
	default:
	}
	return len(record), nil
}

func TestRowThatCannotBeArchivedStopsNoRevocation(t *testing.T) {
	m := newSpannedLedger(t)
	require.NoError(t, m.ledger.current.Load().db.Set(schema.GetRecordKey(1), []byte{schema.ResultMarker}, pebble.NoSync))
	require.NoError(t, m.ledger.Close())
	options, records := m.ledger.options, make(logChannel, 1)
	options.Logger = slog.New(slog.NewTextHandler(records, nil))
	var err error
	m.ledger, err = Open(options)
	require.NoError(t, err)
	applyEntries(t, m.ledger, m.entries)
	require.Contains(t, <-records, "archive history")
	require.Len(t, m.applyCommand(t, m.newWrite(t, 0, 1, nil, 0).command, true).GetRecord().GetEnded(), 1)
}
