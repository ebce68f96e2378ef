package reader

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// mandateOverheadBytes estimates the serialized integers of a mandate.
const mandateOverheadBytes = 32

// SendChanges passes to send the messages that bring a view at afterPosition to
// the ledger's position, and returns that position. Only the last message has
// a position. It sends a snapshot if afterPosition is 0, or if the records since are archived or
// cost more. A view that is ahead of the ledger keeps its position.
//
// The ledger holds no resource during a call to send, so a stalled receiver
// delays neither ApplyEntry, nor compaction, nor RestoreCheckpoint.
func (r *Reader) SendChanges(ctx context.Context, afterPosition uint64, send func(*fedfencev1.FollowResponse) error) (uint64, error) {
	stream := &changeStream{reader: r, send: send, message: new(fedfencev1.FollowResponse)}
	h, err := r.readHead()
	if err != nil {
		return 0, err
	}
	backlogCount := h.Position - min(afterPosition, h.Position)
	if afterPosition == 0 || afterPosition < h.ArchivedPosition || backlogCount >= r.Limits.MinSnapshotBacklog && backlogCount > r.countAllGrants() {
		if err := stream.addSnapshot(ctx, h); err != nil {
			return 0, err
		}
		afterPosition = h.Position
		if h, err = r.readHead(); err != nil {
			return 0, err
		}
	}
	if err := stream.addChanges(ctx, afterPosition, h); err != nil {
		return 0, err
	}
	position := max(afterPosition, h.Position)
	stream.message.Position = &position
	return position, stream.sendMessage()
}

func (r *Reader) countAllGrants() (totalCount uint64) {
	for _, count := range r.source.CountGrants() {
		totalCount += uint64(count)
	}
	return totalCount
}

// readHead returns a snapshot without rows.
func (r *Reader) readHead() (*Snapshot, error) {
	return readSnapshot(r, nil, func(s *Snapshot) (*Snapshot, error) {
		return &Snapshot{Summary: s.Summary, Position: s.Position, ArchivedPosition: s.ArchivedPosition}, nil
	})
}

// changeStream packs changes into messages of bounded size.
type changeStream struct {
	reader *Reader
	send   func(*fedfencev1.FollowResponse) error

	message   *fedfencev1.FollowResponse
	sizeBytes int
	// scopeIndexes maps a serialized scope to its index in message.
	scopeIndexes map[string]uint32
}

func (c *changeStream) isFull() bool { return c.sizeBytes >= c.reader.Limits.MessageBytes }

func (c *changeStream) sendIfFull(ctx context.Context) error {
	if err := ctx.Err(); err != nil || !c.isFull() {
		return err
	}
	return c.sendMessage()
}

func (c *changeStream) sendMessage() error {
	message := c.message
	c.message, c.sizeBytes, c.scopeIndexes = new(fedfencev1.FollowResponse), 0, nil
	if err := c.reader.source.SetFirstIndexes(message.Granted); err != nil {
		return err
	}
	return c.send(message)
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

func (c *changeStream) addMandate(row schema.MandateRow) error {
	scopeIndex, found := c.scopeIndexes[string(row.Scope)]
	if !found {
		scope := new(fedfencev1.Scope)
		if err := schema.ParseMessage(schema.MandateRowTable, row.Scope, scope); err != nil {
			return err
		}
		if c.scopeIndexes == nil {
			c.scopeIndexes = make(map[string]uint32)
		}
		scopeIndex = uint32(len(c.message.Scopes))
		c.scopeIndexes[string(row.Scope)] = scopeIndex
		c.message.Scopes = append(c.message.Scopes, scope)
		c.sizeBytes += len(row.Scope)
	}
	c.message.Granted = append(c.message.Granted, &fedfencev1.ViewMandate{
		StudyId: row.Study, Index: row.Index, GrantPosition: row.GrantPosition, ExpiryMs: row.ExpiryMs,
		ScopeIndex: scopeIndex, DeviceFingerprints: bytes.Clone(row.Fingerprints),
	})
	c.sizeBytes += mandateOverheadBytes + len(row.Fingerprints)
	return nil
}

// addSnapshot adds the studies and the active mandates of h. It reads a new
// snapshot for each message, and so omits mandates that end meanwhile. Adding the
// changes from h to a later head then makes the view exact.
func (c *changeStream) addSnapshot(ctx context.Context, h *Snapshot) error {
	c.message.SnapshotStart, c.message.GrantCounts = true, c.reader.source.CountGrants()
	if err := c.addStudies(ctx, h.ListStudiesChangedAfter(0)); err != nil {
		return err
	}
	for start := schema.MandateRowTable.NewKey(); start != nil; {
		err := c.sendIfFull(ctx)
		if err != nil {
			return err
		}
		if start, err = readSnapshot(c.reader, nil, func(s *Snapshot) (schema.Key, error) { return c.addMandateRows(s, start, h.Position) }); err != nil {
			return err
		}
	}
	return nil
}

// addMandateRows fills the message with mandates granted through position. It
// returns the key at which to continue, or nil after the last row.
func (c *changeStream) addMandateRows(s *Snapshot, start schema.Key, position uint64) (next schema.Key, err error) {
	err = schema.ScanRows(s, start, schema.MandateRowTable.NewKey().GetPrefixEnd(), func(k schema.Key, value []byte) error {
		if c.isFull() {
			next = bytes.Clone(k)
			return schema.ErrStopScan
		}
		row, err := schema.ParseMandateRow(k, value)
		if err != nil || row.GrantPosition > position {
			return err
		}
		return c.addMandate(row)
	})
	return next, err
}

// addChanges adds the effects of the records after position, through h.
func (c *changeStream) addChanges(ctx context.Context, position uint64, h *Snapshot) error {
	if err := c.addStudies(ctx, h.ListStudiesChangedAfter(position)); err != nil {
		return err
	}
	for position < h.Position {
		effects, err := readSnapshot(c.reader, nil, func(s *Snapshot) ([]recordEffect, error) {
			return s.listEffects(position, h.Position, c.reader.Limits)
		})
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
