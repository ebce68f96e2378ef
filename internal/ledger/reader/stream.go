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
		if afterPosition, err = stream.sendSnapshot(ctx, h); err != nil {
			return 0, err
		}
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
		return &Snapshot{Summary: s.Summary, Position: s.Position, ArchivedPosition: s.ArchivedPosition, Caches: s.Caches}, nil
	})
}

// scopeTable numbers the scopes of one message. The zero value is empty.
type scopeTable struct {
	values []*fedfencev1.Scope
	// indexes is keyed by the serialized scope.
	indexes map[string]uint32
}

func (t *scopeTable) findOrAddScope(data []byte) (index uint32, err error) {
	index, found := t.indexes[string(data)]
	if !found {
		if t.indexes == nil {
			t.indexes = make(map[string]uint32)
		}
		index, t.values = uint32(len(t.values)), append(t.values, new(fedfencev1.Scope))
		t.indexes[string(data)], err = index, schema.ParseMessage(schema.MandateRowTable, data, t.values[index])
	}
	return index, err
}

// changeStream packs changes into messages of bounded size.
type changeStream struct {
	reader *Reader
	send   func(*fedfencev1.FollowResponse) error

	message   *fedfencev1.FollowResponse
	sizeBytes int
	scopes    scopeTable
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
	c.message, c.sizeBytes, c.scopes = new(fedfencev1.FollowResponse), 0, scopeTable{}
	for _, mandate := range message.Granted {
		offsets := []uint32{mandate.Index}
		if err := c.reader.source.ConvertToFirstIndexOffsets(mandate.StudyId, offsets); err != nil {
			return err
		}
		mandate.FirstIndexOffset = offsets[0]
	}
	return c.send(message)
}

func (c *changeStream) addStudies(ctx context.Context, afterPosition uint64, h *Snapshot) error {
	for _, study := range h.ListStudiesChangedAfter(afterPosition) {
		if err := c.sendIfFull(ctx); err != nil {
			return err
		}
		c.message.Studies = append(c.message.Studies, study)
		c.sizeBytes += proto.Size(study)
		if err := c.addTurnUpdates(ctx, study, afterPosition); err != nil {
			return err
		}
	}
	return nil
}

func (c *changeStream) addMandate(row schema.MandateRow) error {
	scopeIndex, err := c.scopes.findOrAddScope(row.Scope)
	if err != nil {
		return err
	}
	if len(c.scopes.values) > len(c.message.Scopes) {
		c.message.Scopes, c.sizeBytes = c.scopes.values, c.sizeBytes+len(row.Scope)
	}
	c.message.Granted = append(c.message.Granted, &fedfencev1.ViewMandate{
		StudyId: row.Study, Index: row.Index, GrantPosition: row.GrantPosition, ExpiryMs: row.ExpiryMs,
		ScopeIndex: scopeIndex, DeviceFingerprints: bytes.Clone(row.Fingerprints),
	})
	c.sizeBytes += mandateOverheadBytes + len(row.Fingerprints)
	return nil
}

// addChanges adds the effects of the records after position, through h.
func (c *changeStream) addChanges(ctx context.Context, position uint64, h *Snapshot) error {
	if err := c.addStudies(ctx, position, h); err != nil {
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
