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
	updateItem := func(item HistoryItem) {
		if loss.Repaired {
			deleteHistoryItem(items, item)
		} else {
			items[item] = true
		}
	}
	for _, hash := range loss.SegmentHashes {
		var item HistoryItem
		copy(item.Hash[:], hash)
		updateItem(item)
	}
	for index, model := range slices.Concat(loss.Models, loss.ModelBlocks) {
		updateItem(HistoryItem{StudyID: model.GetStudyId(), Version: model.GetVersion(), IsBlock: index >= len(loss.Models)})
	}
	return items
}

// ListModels returns one item for each model that i names by its version.
func (i HistoryItem) ListModels() (models []HistoryItem) {
	if i.IsBlock {
		for offset := range uint64(auditindex.BlockSize) {
			models = append(models, HistoryItem{StudyID: i.StudyID, Version: i.Version + offset})
		}
	} else if i.StudyID != 0 {
		models = append(models, i)
	}
	return models
}

// getBlockItem requires a version above 0.
func getBlockItem(studyID uint32, version uint64) HistoryItem {
	return HistoryItem{StudyID: studyID, Version: version - (version-1)%auditindex.BlockSize, IsBlock: true}
}

// deleteHistoryItem keeps the other models of a block that has the model of item.
func deleteHistoryItem(items map[HistoryItem]bool, item HistoryItem) {
	if block := getBlockItem(item.StudyID, item.Version); item.Version > 0 && items[block] {
		delete(items, block)
		for _, model := range block.ListModels() {
			items[model] = true
		}
	}
	for _, deleted := range append(item.ListModels(), item) {
		delete(items, deleted)
	}
}

// IsModelLossAccepted reports whether a HistoryLoss names the model or its block. Version 0 is in no block.
func (s State) IsModelLossAccepted(studyID uint32, version uint64) bool {
	return s.AcceptedLosses[HistoryItem{StudyID: studyID, Version: version}] || version > 0 && s.AcceptedLosses[getBlockItem(studyID, version)]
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
