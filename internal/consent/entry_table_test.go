package consent

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntryTableMatchesMapAndFreesDeletedEntries(t *testing.T) {
	const indexCount = 2 * blockLength
	random := rand.New(rand.NewPCG(1, 2))
	var table entryTable
	expected := make(map[uint32]entry)
	for _, index := range random.Perm(indexCount) {
		expected[uint32(index)] = entry{grantPosition: uint64(1 + index)}
		table.insertEntry(uint32(index), expected[uint32(index)])
		require.True(t, maps.Equal(expected, maps.Collect(table.iterateEntries())), "index=%d", index)
	}
	for _, index := range random.Perm(indexCount) {
		delete(expected, uint32(index))
		table.deleteEntry(uint32(index))
		require.True(t, maps.Equal(expected, maps.Collect(table.iterateEntries())), "index=%d", index)
		require.LessOrEqual(t, 3*sumCapacity(table), 4*len(expected))
	}
}

func TestSparseEntriesLoadWithoutSpareCapacity(t *testing.T) {
	const entryCount = 1000
	var table entryTable
	for i := range uint32(entryCount) {
		table.insertEntry(50*i, entry{grantPosition: 1})
	}
	// The allocator rounds a size up by at most an eighth.
	require.LessOrEqual(t, sumCapacity(table), entryCount+entryCount/8+blockLength)
}

func sumCapacity(table entryTable) (capacity int) {
	for _, block := range table.blocks {
		capacity += cap(block.entries)
	}
	return capacity
}
