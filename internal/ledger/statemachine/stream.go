package statemachine

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type streamLimits struct {
	// messageBytes is the estimated size at which a message is sent.
	messageBytes int
	// minSnapshotBacklog is the number of records below which no snapshot replaces them.
	minSnapshotBacklog uint64
	// cachedEffectCount is the number of records that stay decoded besides those of the last read.
	cachedEffectCount uint64
}

var defaultStreamLimits = streamLimits{messageBytes: 256 << 10, minSnapshotBacklog: 10_000, cachedEffectCount: 16_384}

// mandateOverheadBytes estimates the serialized integers of a mandate.
const mandateOverheadBytes = 32

// SendChanges passes to send the messages that bring a view at afterPosition to
// the ledger's position, and returns that position. Only the last message has
// a position. It sends a snapshot if afterPosition is 0, or if the records since are archived or
// cost more. A view that is ahead of the ledger keeps its position.
//
// The ledger holds no resource during a call to send, so a stalled receiver
// delays neither ApplyEntry, nor compaction, nor RestoreCheckpoint.
func (l *Ledger) SendChanges(ctx context.Context, afterPosition uint64, send func(*fedfencev1.FollowResponse) error) (uint64, error) {
	if err := l.current.Load().getFailure(); err != nil && !errors.Is(err, errReplaced) {
		return 0, err
	}
	stream := &changeStream{ledger: l, send: send, message: new(fedfencev1.FollowResponse)}
	h := l.getHead()
	isArchived := afterPosition < l.current.Load().catalog.getArchivedPosition()
	if afterPosition == 0 || isArchived || l.isSnapshotCheaper(h.Position-min(afterPosition, h.Position)) {
		if err := stream.addSnapshot(ctx, h); err != nil {
			return 0, err
		}
		afterPosition, h = h.Position, l.getHead()
	}
	if err := stream.addChanges(ctx, afterPosition, h); err != nil {
		return 0, err
	}
	position := max(afterPosition, h.Position)
	stream.message.Position = &position
	return position, stream.sendMessage()
}

func (l *Ledger) isSnapshotCheaper(backlogCount uint64) bool {
	if backlogCount < l.limits.minSnapshotBacklog {
		return false
	}
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	var grantCount uint64
	for i := range r.store.mandates {
		grantCount += uint64(len(r.store.mandates[i].firstIndexes))
	}
	return backlogCount > grantCount
}

// changeStream packs changes into messages of bounded size.
type changeStream struct {
	ledger *Ledger
	send   func(*fedfencev1.FollowResponse) error

	message   *fedfencev1.FollowResponse
	sizeBytes int
	// scopeIndexes maps a serialized scope to its index in message.
	scopeIndexes map[string]uint32
}

func (c *changeStream) isFull() bool { return c.sizeBytes >= c.ledger.limits.messageBytes }

func (c *changeStream) sendIfFull(ctx context.Context) error {
	if err := ctx.Err(); err != nil || !c.isFull() {
		return err
	}
	return c.sendMessage()
}

func (c *changeStream) sendMessage() error {
	message := c.message
	c.message, c.sizeBytes, c.scopeIndexes = new(fedfencev1.FollowResponse), 0, nil
	if err := c.setFirstIndexes(message.Granted); err != nil {
		return err
	}
	return c.send(message)
}

// setFirstIndexes sets the field that only the in-memory tables have.
func (c *changeStream) setFirstIndexes(granted []*fedfencev1.ViewMandate) error {
	if len(granted) == 0 {
		return nil
	}
	r := c.ledger.lockRules()
	defer r.store.tableMutex.RUnlock()
	for _, mandate := range granted {
		if r.getStudy(mandate.StudyId) == nil || int(mandate.Index) >= len(r.getMandates(mandate.StudyId).firstIndexes) {
			return errReplaced // RestoreCheckpoint moved the ledger to an earlier position.
		}
		mandate.FirstIndexOffset = mandate.Index - r.getMandates(mandate.StudyId).firstIndexes[mandate.Index]
	}
	return nil
}

func (c *changeStream) addStudies(ctx context.Context, studies []*fedfencev1.Study) error {
	for _, study := range studies {
		if err := c.sendIfFull(ctx); err != nil {
			return err
		}
		c.message.Studies = append(c.message.Studies, study)
		c.sizeBytes += proto.Size(study)
	}
	return nil
}

func (c *changeStream) addMandate(row mandateRow) error {
	scopeIndex, found := c.scopeIndexes[string(row.scope)]
	if !found {
		scope := new(fedfencev1.Scope)
		if err := parseMessage(mandateRowTable, row.scope, scope); err != nil {
			return err
		}
		if c.scopeIndexes == nil {
			c.scopeIndexes = make(map[string]uint32)
		}
		scopeIndex = uint32(len(c.message.Scopes))
		c.scopeIndexes[string(row.scope)] = scopeIndex
		c.message.Scopes = append(c.message.Scopes, scope)
		c.sizeBytes += len(row.scope)
	}
	c.message.Granted = append(c.message.Granted, &fedfencev1.ViewMandate{
		StudyId: row.study, Index: row.index, GrantPosition: row.grantPosition, ExpiryMs: row.expiryMs,
		ScopeIndex: scopeIndex, DeviceFingerprints: bytes.Clone(row.fingerprints),
	})
	c.sizeBytes += mandateOverheadBytes + len(row.fingerprints)
	return nil
}

// addSnapshot adds the studies and the active mandates of h. It reads the live
// database once per message, and so omits mandates that end meanwhile. It returns
// once the records that ended them are in the ledger's head: adding the changes
// from h to that head then makes the view exact.
func (c *changeStream) addSnapshot(ctx context.Context, h *head) error {
	c.message.SnapshotStart = true
	if err := c.addStudies(ctx, h.listStudiesChangedAfter(0)); err != nil {
		return err
	}
	for start := mandateRowTable.newKey(); start != nil; {
		err := c.sendIfFull(ctx)
		if err != nil {
			return err
		}
		if start, err = readStore(c.ledger, func(s *store) (key, error) { return c.addMandateRows(s, start, h.Position) }); err != nil {
			return err
		}
	}
	state, err := readStore(c.ledger, func(s *store) (State, error) { return readState(s.db) })
	if err != nil {
		return err
	}
	return c.ledger.WaitForPosition(ctx, state.Position)
}

// addMandateRows fills the message with mandates granted through position. It
// returns the key at which to continue, or nil after the last row.
func (c *changeStream) addMandateRows(s *store, start key, position uint64) (next key, err error) {
	err = scanRows(s.db, start, mandateRowTable.newKey().getPrefixEnd(), func(k key, value []byte) error {
		if c.isFull() {
			next = bytes.Clone(k)
			return errStopScan
		}
		row, err := parseMandateRow(k, value)
		if err != nil || row.grantPosition > position {
			return err
		}
		return c.addMandate(row)
	})
	return next, err
}

// addChanges adds the effects of the records after position, through h.
func (c *changeStream) addChanges(ctx context.Context, position uint64, h *head) error {
	if err := c.addStudies(ctx, h.listStudiesChangedAfter(position)); err != nil {
		return err
	}
	for position < h.Position {
		effects, err := c.ledger.listEffects(position, h.Position)
		if err != nil {
			return err
		}
		for _, effect := range effects {
			if err := c.sendIfFull(ctx); err != nil {
				return err
			}
			if err := c.addEffect(ctx, effect); err != nil {
				return err
			}
		}
		position += uint64(len(effects))
	}
	return nil
}

func (c *changeStream) addEffect(ctx context.Context, effect recordEffect) error {
	c.addEnded(effect.ended...)
	if effect.granted != nil {
		if err := c.addMandate(*effect.granted); err != nil {
			return err
		}
	}
	for _, index := range effect.retired {
		if err := c.sendIfFull(ctx); err != nil {
			return err
		}
		c.addEnded(&fedfencev1.MandateRef{StudyId: effect.study, Index: index})
	}
	return nil
}

func (c *changeStream) addEnded(mandates ...*fedfencev1.MandateRef) {
	c.message.Ended = append(c.message.Ended, mandates...)
	c.sizeBytes += len(mandates) * mandateOverheadBytes
}

// parseRecordedPayload parses a payload that ApplyEntry accepted.
func parseRecordedPayload[T protocol.Payload](signed *fedfencev1.SignedPayload) (T, error) {
	payload, err := protocol.ParsePayload(signed.GetPayload())
	typed, ok := payload.(T)
	if err != nil || !ok {
		return typed, newMalformedRowError(recordTable)
	}
	return typed, nil
}
