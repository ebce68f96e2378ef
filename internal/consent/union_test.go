package consent

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
)

func TestUnionOfBitmapsEqualsRepeatedOr(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		maxIndex := []uint32{100, 65_536, 70_000, 500_000, math.MaxUint32}[random.IntN(5)]
		bitmaps, expected := make([]*roaring.Bitmap, random.IntN(8)), roaring.New()
		for i := range bitmaps {
			bitmaps[i] = roaring.New()
			for range []int{0, 10, 1500, 6000}[random.IntN(4)] {
				bitmaps[i].Add(random.Uint32N(maxIndex))
			}
			if start := uint64(random.Uint32N(maxIndex / 2)); random.IntN(4) == 0 {
				bitmaps[i].AddRange(start, start+4096)
			}
			expected.Or(bitmaps[i])
		}
		union := UniteBitmaps(bitmaps...)
		parsed, err := ParseBitmap(MarshalBitmap(union))
		require.NoError(t, err)
		require.True(t, expected.Equals(parsed), "maxIndex=%d", maxIndex)
		union.Flip(0, 1<<17)
		require.True(t, expected.Equals(roaring.FastOr(bitmaps...)), "the union shares a container with an argument")
	}
}

func TestOverlapsAreTheIndexesOfEarlierBitmaps(t *testing.T) {
	var overlaps [][]uint32
	for _, overlap := range FindOverlaps(roaring.BitmapOf(1, 63, 70_000), roaring.New(), roaring.BitmapOf(2, 63, 64), roaring.BitmapOf(1, 2, 3, 70_000)) {
		overlaps = append(overlaps, overlap.ToArray())
	}
	require.Equal(t, [][]uint32{{}, {}, {63}, {1, 2, 70_000}}, overlaps)
}
