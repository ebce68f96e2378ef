package witness

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestReplicasWithDifferentBatchesCosignACommonRecentSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxBatchLength := rapid.Uint64Range(1, 5000).Draw(t, "maxBatchLength")
		minSize := rapid.Uint64Range(1, 30*maxBatchLength).Draw(t, "minSize")
		listSizes := func() (sizes []uint64) {
			for size := uint64(0); size < minSize; size = sizes[len(sizes)-1] {
				next := size + rapid.Uint64Range(1, maxBatchLength).Draw(t, "batchLength")
				sizes = append(sizes, listCosignedSizes(size, next)...)
				require.Equal(t, next, sizes[len(sizes)-1])
			}
			require.True(t, slices.IsSorted(sizes))
			return sizes
		}
		first, second, commonSize := listSizes(), listSizes(), uint64(0)
		for _, size := range first {
			if _, isCommon := slices.BinarySearch(second, size); isCommon {
				commonSize = size
			}
		}
		require.Greater(t, commonSize+2*maxBatchLength, minSize)
	})
}
