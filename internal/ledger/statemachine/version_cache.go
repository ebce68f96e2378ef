package statemachine

import (
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// cachedSummaryCount versions of a study hold a first audit page of a patient who contributes to one in eight.
const cachedSummaryCount = 8192

// versionCache holds a value for some versions of each study. A published version
// never changes, so a value holds in every snapshot that has its version.
type versionCache[T any] struct {
	slotCount uint64
	// slotsByStudy maps a study ID to a slice that is indexed by the version number modulo slotCount.
	slotsByStudy sync.Map
}

type cachedVersion[T any] struct {
	number uint64
	value  T
}

// getValue calls read unless the cache has the version.
func (c *versionCache[T]) getValue(studyID uint32, number uint64, read func() (T, error)) (T, error) {
	slots, found := c.slotsByStudy.Load(studyID)
	if !found {
		slots, _ = c.slotsByStudy.LoadOrStore(studyID, make([]atomic.Pointer[cachedVersion[T]], c.slotCount))
	}
	slot := &slots.([]atomic.Pointer[cachedVersion[T]])[number%c.slotCount]
	previous := slot.Load()
	if previous != nil && previous.number == number {
		return previous.value, nil
	}
	value, err := read()
	// Nearly all audits read the newest versions, so an older one does not replace them.
	if err == nil && (previous == nil || previous.number < number) {
		slot.CompareAndSwap(previous, &cachedVersion[T]{number, value})
	}
	return value, err
}

// versionSummary is what an audit needs of a versionRow.
type versionSummary struct {
	openPosition, pinnedPosition uint64
	publishTimeMs                int64
	compensation, charge         uint64
	queryKind                    string
}

// snapshot reads one state of a store. Without the store's caches, an audit would
// decode up to 63 manifests per study, at a cost that grows with the study's size.
type snapshot struct {
	pebble.Reader
	segments  *segment.Store
	summaries *versionCache[versionSummary]
	manifests *versionCache[*roaring.Bitmap]
}

func (s snapshot) getVersionSummary(studyID uint32, number uint64) (versionSummary, error) {
	return s.summaries.getValue(studyID, number, func() (versionSummary, error) {
		var row versionRow
		err := readRequiredRow(s, getVersionKey(studyID, number), row.parseValue)
		return versionSummary{
			row.GetOpenPosition(), row.GetPinnedPosition(), row.GetPublishTimeMs(), row.compensation, row.GetCharge(), row.GetQueryKind(),
		}, err
	})
}

// getManifest returns a bitmap that must not be modified.
func (s snapshot) getManifest(studyID uint32, number, pinnedPosition uint64) (*roaring.Bitmap, error) {
	return s.manifests.getValue(studyID, number, func() (*roaring.Bitmap, error) { return readManifest(s, pinnedPosition) })
}
