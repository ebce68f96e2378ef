package statemachine

import (
	"encoding/binary"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// storeTurnUpdate keeps a study's latest consent.TurnUpdateCount updates. Only aggregators compute the
// turn counts from them, so apply does no work for each selected patient, and no rule depends on them.
func (t *transaction) storeTurnUpdate(studyID uint32, update *fedfencev1.TurnUpdate) {
	if update == nil {
		return
	}
	t.buffer = schema.AppendMessage(binary.BigEndian.AppendUint64(t.buffer[:0], t.Position), update)
	t.setRow(schema.TurnTable.NewKey().AddUint32(studyID).AddUint64(update.SequenceNumber), t.buffer)
	if update.SequenceNumber > consent.TurnUpdateCount {
		t.deleteRow(schema.TurnTable.NewKey().AddUint32(studyID).AddUint64(update.SequenceNumber - consent.TurnUpdateCount))
	}
}
