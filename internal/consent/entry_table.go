package consent

import (
	"iter"
	"math/bits"
	"slices"
)

// entry has no pointers for the garbage collector to scan.
// The zero entry is a mandate that has ended or does not exist.
type entry struct {
	grantPosition uint64
	expiryMs      int64
	scopeID       uint32
}

const (
	blockLength = 512
	wordBits    = 64
)

// entryTable maps mandate indexes to entries. An index is never reused, so the
// table stores only the active ones: an ended mandate keeps less than 2 bits.
type entryTable struct{ blocks []entryBlock }

// entryBlock covers blockLength consecutive indexes.
type entryBlock struct {
	// presentBits has a bit for each index, and entries has an element for each set bit, in order.
	presentBits [blockLength / wordBits]uint64
	entries     []entry
	// wordOffsets counts the set bits before each word of presentBits.
	wordOffsets [blockLength / wordBits]int16
	// Each field of every entry lies between that of lowest and that of highest. A deletion does not narrow them.
	lowest, highest entry
}

func (b *entryBlock) containsIndex(index uint32) bool {
	return b.presentBits[getIndexWord(index)]&getIndexBit(index) != 0
}

func (b *entryBlock) widenBounds(e entry) {
	if len(b.entries) == 0 {
		b.lowest, b.highest = e, e
	}
	b.lowest = entry{min(b.lowest.grantPosition, e.grantPosition), min(b.lowest.expiryMs, e.expiryMs), min(b.lowest.scopeID, e.scopeID)}
	b.highest = entry{max(b.highest.grantPosition, e.grantPosition), max(b.highest.expiryMs, e.expiryMs), max(b.highest.scopeID, e.scopeID)}
}

func getIndexWord(index uint32) uint32 { return index % blockLength / wordBits }

func getIndexBit(index uint32) uint64 { return 1 << (index % wordBits) }

// getOffset returns the number of the block's entries below index.
func (b *entryBlock) getOffset(index uint32) int {
	word := getIndexWord(index)
	return int(b.wordOffsets[word]) + bits.OnesCount64(b.presentBits[word]&(getIndexBit(index)-1))
}

func (b *entryBlock) toggleBit(index uint32) {
	b.presentBits[getIndexWord(index)] ^= getIndexBit(index)
	for word := range len(b.wordOffsets) - 1 {
		b.wordOffsets[word+1] = b.wordOffsets[word] + int16(bits.OnesCount64(b.presentBits[word]))
	}
}

// trimCapacity reallocates the entries once a quarter of their capacity is unused.
func (b *entryBlock) trimCapacity() {
	if 4*len(b.entries) <= 3*cap(b.entries) {
		b.entries = slices.Clone(b.entries)
	}
}

func (t *entryTable) getEntry(index uint32) entry {
	if number := int(index / blockLength); number < len(t.blocks) && t.blocks[number].containsIndex(index) {
		return t.blocks[number].entries[t.blocks[number].getOffset(index)]
	}
	return entry{}
}

// insertEntry requires that index is absent.
func (t *entryTable) insertEntry(index uint32, e entry) {
	number := int(index / blockLength)
	if blockCount := len(t.blocks); number >= blockCount {
		// Grants arrive in index order, so only the last block needs spare capacity.
		if blockCount > 0 {
			t.blocks[blockCount-1].trimCapacity()
		}
		t.blocks = append(t.blocks, make([]entryBlock, number+1-blockCount)...)
	}
	block := &t.blocks[number]
	if block.entries == nil {
		// A snapshot also fills blocks out of order.
		t.blocks[max(number-1, 0)].trimCapacity()
		block.entries = make([]entry, 0, blockLength)
	}
	block.widenBounds(e)
	block.entries = slices.Insert(block.entries, block.getOffset(index), e)
	block.toggleBit(index)
}

// deleteEntry requires that index is present.
func (t *entryTable) deleteEntry(index uint32) {
	block := &t.blocks[index/blockLength]
	offset := block.getOffset(index)
	block.entries = slices.Delete(block.entries, offset, offset+1)
	block.toggleBit(index)
	block.trimCapacity()
}

// iterateEntries iterates in index order. The caller may delete entries meanwhile.
func (t *entryTable) iterateEntries() iter.Seq2[uint32, entry] {
	return func(yield func(uint32, entry) bool) {
		for index := range len(t.blocks) * blockLength {
			if e := t.getEntry(uint32(index)); e.grantPosition != 0 && !yield(uint32(index), e) {
				return
			}
		}
	}
}
