package reader

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// cachedSummaryCount versions of a study hold a first audit page of a patient who contributes to one in eight.
const cachedSummaryCount = 8192

// maxCachedStudyCount keeps closed studies, at up to 3 MB each, from filling the memory.
const maxCachedStudyCount = 96

// versionCache holds a value for some versions of some studies. A published version
// never changes, so a value holds in every snapshot that has its version.
type versionCache[T any] struct {
	// slotsByStudy maps a study ID to a slice that is indexed by the version number modulo slotCount.
	slotsByStudy sync.Map
}

type cachedVersion[T any] struct {
	number uint64
	value  T
}

// getValue calls read unless the cache has the version. slotCount must be the same in every call.
func (c *versionCache[T]) getValue(studyID uint32, number, slotCount uint64, read func() (T, error)) (T, error) {
	slots, found := c.slotsByStudy.Load(studyID)
	if !found {
		c.evictStudies()
		slots, _ = c.slotsByStudy.LoadOrStore(studyID, make([]atomic.Pointer[cachedVersion[T]], slotCount))
	}
	slot := &slots.([]atomic.Pointer[cachedVersion[T]])[number%slotCount]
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

// evictStudies makes room for one study. A random choice spares every hit the bookkeeping of an LRU list.
func (c *versionCache[T]) evictStudies() {
	var studyIDs []any
	for studyID := range c.slotsByStudy.Range {
		studyIDs = append(studyIDs, studyID)
	}
	for _, index := range rand.Perm(len(studyIDs))[:max(0, len(studyIDs)+1-maxCachedStudyCount)] {
		c.slotsByStudy.Delete(studyIDs[index])
	}
}

// versionSummary is what an audit needs of a VersionRow.
type versionSummary struct {
	openPosition, pinnedPosition uint64
	publishTimeMs                int64
	compensation, charge         uint64
	queryKind                    string
}

func (s *Snapshot) getVersionSummary(studyID uint32, number uint64) (versionSummary, error) {
	return s.Caches.summaries.getValue(studyID, number, cachedSummaryCount, func() (versionSummary, error) {
		var row schema.VersionRow
		err := schema.ReadRequiredRow(s.Reader, schema.GetVersionKey(studyID, number), row.ParseValue)
		return versionSummary{
			row.GetOpenPosition(), row.GetPinnedPosition(), row.GetPublishTimeMs(), row.Compensation, row.GetCharge(), row.GetQueryKind(),
		}, err
	})
}

// getManifest returns a bitmap that must not be modified.
func (s *Snapshot) getManifest(studyID uint32, number, pinnedPosition uint64) (*roaring.Bitmap, error) {
	return s.Caches.manifests.getValue(studyID, number, auditindex.BlockSize, func() (*roaring.Bitmap, error) { return schema.ReadManifest(s.Reader, pinnedPosition) })
}
