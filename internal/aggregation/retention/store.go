// Package retention keeps the accepted updates of open rounds, so that any of
// them can be subtracted from its sum. Updates stay in memory up to a budget.
// Beyond it they go to unlinked files, encrypted under keys that exist only in
// memory: an update is readable by no one once its round or the process ends.
package retention

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/hugepage"
	"github.com/vuong-health-commons/fedfence/internal/base/watchdog"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// BlockSize is the unit of allocation, encryption and disk I/O. A payload can be summed in parts of this size.
const BlockSize = 256 * tensor.CompactBlockSize

// extensionSize is a multiple of BlockSize and of a page of 4 KiB.
const extensionSize = 8 * BlockSize

// Store owns the memory budget that all rounds share. It is safe for concurrent use. The zero Store has no budget.
type Store struct {
	// Watchdog, which may be nil, tracks each disk operation. It must be set before the first Log is used.
	Watchdog *watchdog.Watchdog

	spillDirectory string
	// region is mapped outside the Go heap. On the heap it would raise the
	// garbage collector's target, and the process would use twice the budget.
	region []byte

	mu sync.Mutex
	// free is a stack of blocks from the first touchedSize bytes of region, so that a process touches only as many pages as its peak needs.
	free        [][]byte
	touchedSize int
}

// NewStore returns a store that holds budgetBytes in memory, plus at most two
// blocks per Log, and the rest in spillDirectory.
func NewStore(budgetBytes int64, spillDirectory string) (*Store, error) {
	store := &Store{spillDirectory: spillDirectory}
	blockCount := int(budgetBytes / BlockSize)
	if blockCount <= 0 {
		return store, nil
	}
	var err error
	store.region, err = unix.Mmap(-1, 0, blockCount*BlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for retained updates: %w", blockCount*BlockSize, err)
	}
	hugepage.AdviseRegion(store.region)
	return store, nil
}

// allocateBlock returns an empty block, or nil if the budget is used up.
func (s *Store) allocateBlock() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.free) == 0 && !s.extendFreeBlocksLocked() {
		return nil
	}
	block := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return block[:0]
}

// extendFreeBlocksLocked reports false if all of the region is in use.
func (s *Store) extendFreeBlocksLocked() bool {
	untouched := s.region[s.touchedSize:]
	if untouched = untouched[:min(len(untouched), extensionSize)]; len(untouched) == 0 {
		return false
	}
	populatePages(untouched)
	s.touchedSize += len(untouched)
	s.pushBlocksLocked(slices.Collect(slices.Chunk(untouched, BlockSize)))
	return true
}

func (s *Store) releaseBlocks(blocks [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pushBlocksLocked(blocks)
}

// pushBlocksLocked makes allocateBlock return blocks in their order, so that a payload is mostly contiguous and can be prefetched.
func (s *Store) pushBlocksLocked(blocks [][]byte) {
	for _, block := range slices.Backward(blocks) {
		s.free = append(s.free, block)
	}
}

// GetUsedBytes returns the part of the memory budget that is in use.
func (s *Store) GetUsedBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(s.touchedSize - len(s.free)*BlockSize)
}

// Close unmaps the memory. Every Log must have been released.
func (s *Store) Close() error {
	if s.region == nil {
		return nil
	}
	return unix.Munmap(s.region)
}
