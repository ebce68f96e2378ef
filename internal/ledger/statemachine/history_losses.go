package statemachine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// MaxHistoryLossCount items fit in one command.
const MaxHistoryLossCount = 300

// HistoryItem identifies a segment by its hash, or a model by its version.
type HistoryItem struct {
	Hash    segment.Hash
	StudyID uint32
	Version uint64
	// IsBlock extends the item to the auditindex.BlockSize models from Version.
	IsBlock bool
}

func validateHistoryLoss(loss *fedfencev1.HistoryLoss) error {
	if count := len(loss.GetSegmentHashes()) + len(loss.GetModels()) + len(loss.GetModelBlocks()); count == 0 || count > MaxHistoryLossCount {
		return fmt.Errorf("loss has %d segments and models, expected 1 to %d", count, MaxHistoryLossCount)
	}
	for _, hash := range loss.SegmentHashes {
		if len(hash) != len(segment.Hash{}) {
			return fmt.Errorf("segment hash has %d bytes, expected %d", len(hash), len(segment.Hash{}))
		}
	}
	return nil
}

func addHistoryItems(items map[HistoryItem]bool, loss *fedfencev1.HistoryLoss) map[HistoryItem]bool {
	if items == nil {
		items = make(map[HistoryItem]bool)
	}
	for _, hash := range loss.SegmentHashes {
		var item HistoryItem
		copy(item.Hash[:], hash)
		items[item] = true
	}
	for index, model := range slices.Concat(loss.Models, loss.ModelBlocks) {
		items[HistoryItem{StudyID: model.GetStudyId(), Version: model.GetVersion(), IsBlock: index >= len(loss.Models)}] = true
	}
	return items
}

// IsModelLossAccepted reports whether a HistoryLoss names the model or its block. Version 0 is in no block.
func (s State) IsModelLossAccepted(studyID uint32, version uint64) bool {
	return s.AcceptedLosses[HistoryItem{StudyID: studyID, Version: version}] ||
		version > 0 && s.AcceptedLosses[HistoryItem{StudyID: studyID, Version: version - (version-1)%auditindex.BlockSize, IsBlock: true}]
}

func (t *transaction) acceptHistoryLoss(loss *fedfencev1.HistoryLoss) {
	t.AcceptedLosses = addHistoryItems(maps.Clone(t.AcceptedLosses), loss)
	t.setMessage(schema.HistoryLossTable.NewKey().AddUint64(t.Position), loss)
}

func loadAcceptedLosses(reader pebble.Reader) (items map[HistoryItem]bool, err error) {
	err = schema.ScanPrefix(reader, schema.HistoryLossTable.NewKey(), func(_ schema.Key, value []byte) error {
		loss := new(fedfencev1.HistoryLoss)
		err := schema.ParseMessage(schema.HistoryLossTable, value, loss)
		items = addHistoryItems(items, loss)
		return err
	})
	return items, err
}
