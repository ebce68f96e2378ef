package reader

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// addTurnUpdates adds the study's updates after afterPosition. They include any beyond
// the stream's position, because each of those has replaced one that the receiver may lack.
func (c *changeStream) addTurnUpdates(ctx context.Context, study *fedfencev1.Study, afterPosition uint64) error {
	round := study.GetLastRound()
	if round == nil || study.State == fedfencev1.StudyState_STUDY_STATE_CLOSED && round.EndPosition > 0 {
		return nil
	}
	updates, err := readSnapshot(c.reader, nil, func(s *Snapshot) ([]*fedfencev1.TurnUpdate, error) { return s.listTurnUpdates(study.Id, afterPosition) })
	for _, update := range updates {
		if err := c.sendIfFull(ctx); err != nil {
			return err
		}
		c.message.TurnUpdates = append(c.message.TurnUpdates, update)
		c.sizeBytes += proto.Size(update)
	}
	return err
}

func (s *Snapshot) listTurnUpdates(studyID uint32, afterPosition uint64) (updates []*fedfencev1.TurnUpdate, err error) {
	const positionSize = 8
	prefix := schema.TurnTable.NewKey().AddUint32(studyID)
	iterator, err := s.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.GetPrefixEnd()})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.Last(); isValid; isValid = iterator.Prev() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		if len(value) < positionSize {
			return nil, schema.NewMalformedRowError(schema.TurnTable)
		}
		if binary.BigEndian.Uint64(value) <= afterPosition {
			break
		}
		update := new(fedfencev1.TurnUpdate)
		if err := schema.ParseMessage(schema.TurnTable, value[positionSize:], update); err != nil {
			return nil, err
		}
		update.StudyId, updates = studyID, append(updates, update)
	}
	slices.Reverse(updates)
	return updates, nil
}
