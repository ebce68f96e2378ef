package statemachine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Entry is a committed Raft entry. The ledger retains what it refers to.
type Entry struct {
	// Index must exceed State.AppliedIndex.
	Index uint64
	Term  uint64
	// TimeMs advances ledger time if ClockConfirmed is set, and is ignored otherwise.
	TimeMs         int64
	ClockConfirmed bool
	// Commands have had their signatures verified.
	Commands []*fedfencev1.Command
	// Membership, unless nil, replaces the membership before Commands are applied.
	Membership *fedfencev1.Membership
	// Metadata, unless nil, replaces State.Metadata. The ledger does not interpret it.
	Metadata []byte
	// ClusterVersion, if it exceeds State.ClusterVersion, replaces it before Commands are applied.
	ClusterVersion uint32
}

// transaction applies one entry. Its head is private until the commit.
type transaction struct {
	rules
	batch *pebble.Batch
	// batchErr is the first storage error of an accepted command.
	batchErr error
	// accepted holds this entry's records, which the database does not have yet, by identity key.
	accepted map[string]*fedfencev1.Record
	// rejections likewise holds this entry's rows of final rejections.
	rejections map[string][]byte
	// authorizationCounts counts this entry's rows of authorizedKeyTable, by patient and key generation.
	authorizationCounts map[string]int
	// linkedDevices caches the results of loadLinkedDevices.
	linkedDevices map[string]map[protocol.ID]bool
	// ownsStudies is set once head.studies is no longer shared with the previous head.
	ownsStudies bool
	// completedBlock is set if a version completed a block of the audit index.
	completedBlock bool
	// buffer is scratch space for values.
	buffer []byte
}

// ApplyEntry applies an entry and returns one result per command. It does not sync:
// see FlushEntries. After a storage error, every later call fails until RestoreCheckpoint.
// ErrUnsupported changes nothing.
func (l *Ledger) ApplyEntry(entry Entry) ([]*fedfencev1.Result, error) {
	commands, results, err := l.parseEntry(entry)
	if err != nil {
		return nil, fmt.Errorf("apply entry %d: %w: %w", entry.Index, ErrUnsupported, err)
	}

	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	s := l.current.Load()
	if err := s.getFailure(); err != nil {
		return nil, err
	}
	previous := s.head.Load()
	if entry.Index <= previous.AppliedIndex {
		return nil, fmt.Errorf("apply entry: index %d does not exceed applied_index %d", entry.Index, previous.AppliedIndex)
	}
	s.compactions.recordCommands(len(commands))
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	t := beginTransaction(s, previous, entry)
	if err := t.finishBatch(t.applyCommands(entry.ClusterVersion, commands, results)); err != nil {
		// The in-memory tables may be ahead of the database.
		err = s.reportError(fmt.Errorf("apply entry %d: %w", entry.Index, err))
		s.stop(err)
		return nil, err
	}
	s.head.Store(t.head)
	close(previous.superseded)
	if t.ownsStudies || t.NodeTrust != previous.NodeTrust {
		l.announceStudyChange()
	}
	if t.completedBlock || t.Position/archive.SpanLength != previous.Position/archive.SpanLength || t.ClusterVersion != previous.ClusterVersion {
		s.wakeAuditIndexer()
	}
	return results, nil
}

// parseChunkSize commands are parsed on one goroutine. Parsing is the only part of a large entry that need not be serial.
const parseChunkSize = 256

// parseEntry returns a nil command, and its rejection, for each one that is invalid in every state.
func (l *Ledger) parseEntry(entry Entry) ([]*command, []*fedfencev1.Result, error) {
	if entry.ClusterVersion > MaxClusterVersion {
		return nil, nil, fmt.Errorf("cluster version is %d, expected at most %d", entry.ClusterVersion, MaxClusterVersion)
	}
	commands := make([]*command, len(entry.Commands))
	results := make([]*fedfencev1.Result, len(entry.Commands))
	isInitialVersion := max(entry.ClusterVersion, l.getHead().ClusterVersion) == initialClusterVersion
	parseChunk := func(firstIndex int) (err error) {
		for i := firstIndex; i < min(firstIndex+parseChunkSize, len(commands)) && err == nil; i++ {
			results[i] = new(fedfencev1.Result)
			commands[i], results[i].Rejection, err = l.parseLoggedCommand(entry.Commands[i], isInitialVersion)
		}
		return err
	}
	var otherChunks errgroup.Group
	for firstIndex := parseChunkSize; firstIndex < len(commands); firstIndex += parseChunkSize {
		otherChunks.Go(func() error { return parseChunk(firstIndex) })
	}
	return commands, results, cmp.Or(parseChunk(0), otherChunks.Wait())
}

func (l *Ledger) parseLoggedCommand(message *fedfencev1.Command, isInitialVersion bool) (*command, *fedfencev1.Rejection, error) {
	effective := message
	if version, err := findFieldVersion(message); isInitialVersion && (err != nil || version > initialClusterVersion) {
		effective = proto.CloneOf(message)
		clearLaterFields(effective.ProtoReflect())
	} else if err != nil {
		return nil, nil, err
	}
	parsed, rejection := (&command{Command: effective, recorded: message}).parseMessage(l.options.listClusters())
	return parsed, rejection, nil
}

func beginTransaction(s *store, previous *head, entry Entry) *transaction {
	next := &head{State: previous.State, studies: previous.studies, credentials: previous.credentials, superseded: make(chan struct{})}
	t := &transaction{
		rules:    rules{head: next, store: s, clockConfirmed: entry.ClockConfirmed},
		batch:    s.db.NewBatch(),
		accepted: make(map[string]*fedfencev1.Record, len(entry.Commands)),
	}
	t.AppliedIndex, t.AppliedTerm = entry.Index, entry.Term
	if entry.ClockConfirmed {
		t.TimeMs = max(t.TimeMs, entry.TimeMs)
	}
	if entry.Membership != nil {
		t.Membership = proto.CloneOf(entry.Membership)
		t.setMessage(schema.MembershipTable.NewKey(), t.Membership)
	}
	if entry.Metadata != nil {
		t.Metadata = bytes.Clone(entry.Metadata)
		t.setRow(schema.MetadataTable.NewKey(), t.Metadata)
	}
	return t
}

// finishBatch queues the batch, or releases it if err is set.
func (t *transaction) finishBatch(err error) error {
	t.setRow(schema.ProgressTable.NewKey(), appendProgress(t.buffer[:0], t.State))
	if err = errors.Join(err, t.batchErr); err != nil {
		return errors.Join(err, t.batch.Close())
	}
	s := t.store
	number, err := s.db.QueueBatch(t.batch)
	s.queuedRecords = slices.DeleteFunc(s.queuedRecords, func(earlier queuedRecords) bool { return s.db.IsCommitted(earlier.batchNumber) })
	if len(t.accepted) > 0 {
		s.queuedRecords = append(s.queuedRecords, queuedRecords{number, t.accepted})
	}
	return err
}

// queuedRecords are the transaction.accepted of a batch that may still be in the database's queue.
type queuedRecords struct {
	batchNumber uint64
	accepted    map[string]*fedfencev1.Record
}

// applyCommands completes the result of each command that is not nil.
func (t *transaction) applyCommands(clusterVersion uint32, commands []*command, results []*fedfencev1.Result) error {
	t.store.tableMutex.Lock()
	defer t.store.tableMutex.Unlock()
	t.store.tableHead = t.head
	if err := errors.Join(t.raiseClusterVersion(clusterVersion), t.deleteExpiredRejections()); err != nil {
		return err
	}
	for i, c := range commands {
		if c == nil {
			continue
		}
		var err error
		if results[i].Record, results[i].Rejection, err = t.applyCommand(c); err != nil {
			return err
		}
		if t.LogArchive.GetAttached() {
			results[i].ArchivePosition = cmp.Or(results[i].Record.GetPosition(), t.Position)
		}
	}
	return nil
}

func (t *transaction) applyCommand(c *command) (*fedfencev1.Record, *fedfencev1.Rejection, error) {
	if hash := c.GetRejectGrant(); hash != nil {
		rejection, err := t.storeUnauthenticatedGrant(hash)
		return nil, rejection, err
	}
	if c.GetStoreDeviceReports() != nil {
		return nil, t.storeDeviceReports(c), nil
	}
	rejection := t.checkCommand(c)
	if rejection != nil || t.canBeRepetition(c) {
		original, err := t.findOriginalRecord(c)
		switch {
		case err != nil:
			return nil, nil, err
		case original != nil && isRepetition(c.recorded, original.Command):
			return original, nil, nil
		case original != nil && c.GetEnroll() == nil:
			rejection = newRejection(reasonAlreadyExists, "request_id %x was used for a different command", c.RequestId)
		}
	}
	isUnauthenticated, err := t.hasFailedAuthentication(GetSignedWrite(c.Command))
	switch {
	case err != nil, rejection != nil:
	case c.authorizedKey != nil:
		rejection, err = t.checkAuthorizedKeyCount(c)
	case c.GetDeviceLink() != nil:
		rejection, err = t.checkLinkedDeviceCount(c)
	}
	switch {
	case err != nil, protocol.NamesExchange(c.payload): // A late copy of such a revocation may apply, which fails safe.
	case c.hasExpiry():
		rejection, err = t.keepRejectedUntilExpiry(c, rejection)
	case isUnauthenticated:
		rejection = newRejection(reasonBadSignature, "this write was rejected before its key was enrolled or authorized, which is final: sign one with a new nonce")
	case c.grant != nil, c.GetRevocation() != nil && c.revokedGrantPosition == 0 && t.ClusterVersion >= QuotaClusterVersion:
		rejection, err = t.keepGrantRejected(c, rejection)
	case IsStudyCall(c.Command):
		rejection, err = t.keepCallRejected(c, rejection)
	case c.GetRegistrarRevoke() != nil, c.GetRotateKey() != nil && c.GetRotateKey().KeyGeneration == 0:
		rejection, err = t.keepRegistrarCallRejected(c, rejection)
	}
	if rejection != nil || err != nil {
		return nil, rejection, err
	}
	t.Position++
	record := &fedfencev1.Record{FormatVersion: t.ClusterVersion, Position: t.Position, TimeMs: t.TimeMs, Command: c.recorded}
	t.executeCommand(c, record)
	if c.GetEnroll() == nil { // The row of the patient's first key identifies an enrollment.
		t.setRow(c.identityKey, binary.BigEndian.AppendUint64(t.buffer[:0], record.Position))
	}
	t.accepted[string(c.identityKey)] = record
	t.setMessage(schema.GetRecordKey(record.Position), record)
	t.appendLeaf(t.buffer)
	return record, nil, nil
}

// canBeRepetition reports whether a command that passed its check may have been
// accepted before. It reads only memory.
func (t *transaction) canBeRepetition(c *command) bool {
	if c.GetRevocation() != nil {
		return t.store.patients.getPatient(c.patient).getLink(c.consentStudy).revocations.mayContain(c.getIdentityFilter())
	}
	// An accepted enrollment or grant falsifies its own precondition forever.
	return c.grant == nil && c.GetEnroll() == nil
}

// findOriginalRecord returns the record that has the command's identity, or nil.
func (t *transaction) findOriginalRecord(c *command) (*fedfencev1.Record, error) {
	for _, k := range t.listIdentityKeys(c) {
		if record, err := t.findRecordByIdentity(c, k); record != nil || err != nil {
			return record, err
		}
	}
	return nil, nil
}

func (t *transaction) findRecordByIdentity(c *command, identityKey schema.Key) (*fedfencev1.Record, error) {
	if record := t.accepted[string(identityKey)]; record != nil {
		return record, nil
	}
	if slices.ContainsFunc(t.store.queuedRecords, func(earlier queuedRecords) bool { return earlier.accepted[string(identityKey)] != nil }) {
		return readRecordByIdentity(t.store.db.DB, identityKey, c.recorded)
	}
	// Most lookups find nothing, and must not wait for the queue.
	return readRecordByIdentity(t.store.db.DB.DB, identityKey, c.recorded)
}

// readRecordByIdentity returns nil if no record has identityKey, which is that of repeated.
func readRecordByIdentity(liveRows pebble.Reader, identityKey schema.Key, repeated *fedfencev1.Command) (*fedfencev1.Record, error) {
	var position uint64
	err := schema.ReadRow(liveRows, identityKey, func(value []byte) error {
		if len(value) < 8 {
			return schema.NewMalformedRowError(schema.Table(identityKey[0]))
		}
		position = binary.BigEndian.Uint64(value)
		return nil
	})
	if errors.Is(err, schema.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var record *fedfencev1.Record
	err = schema.ReadRequiredRow(liveRows, schema.GetRecordKey(position), func(value []byte) (err error) {
		record, err = schema.RecordRow(value).ParseOriginal(repeated)
		return err
	})
	return record, err
}

// isRepetition reports whether two commands of one identity ask for the same
// change. A retry may have another signature, credential, or model holders.
func isRepetition(message, original *fedfencev1.Command) bool {
	switch {
	case GetSignedWrite(message) != nil:
		return true
	case message.GetEnroll() != nil:
		return bytes.Equal(message.GetEnroll().PublicKey, original.GetEnroll().GetPublicKey())
	}
	return proto.Equal(schema.RemoveAttemptFields(message), schema.RemoveAttemptFields(original))
}

func (t *transaction) recordError(err error) { t.batchErr = cmp.Or(t.batchErr, err) }

func (t *transaction) setRow(k schema.Key, value []byte) {
	t.recordError(t.batch.Set(k, value, nil))
}

// setMessage leaves the serialized message in t.buffer.
func (t *transaction) setMessage(k schema.Key, message proto.Message) {
	t.buffer = schema.AppendMessage(t.buffer[:0], message)
	t.setRow(k, t.buffer)
}

func (t *transaction) deleteRow(k schema.Key) {
	t.recordError(t.batch.Delete(k, nil))
}
