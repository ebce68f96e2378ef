package consent

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
)

// The ledger's property test compares the coverage rule with a naive one.

func TestBitmapAboveTheLimitIsRefused(t *testing.T) {
	bitmap := roaring.New()
	bitmap.AddRange(0, MaxBitmapCardinality+1)
	_, err := ParseBitmap(MarshalBitmap(bitmap))
	require.ErrorContains(t, err, "above the limit")
}

func FuzzParseBitmap(f *testing.F) {
	runs := roaring.New()
	runs.AddRange(5, 70_000)
	f.Add(MarshalBitmap(runs))
	f.Add(MarshalBitmap(roaring.BitmapOf(1, 9, 1<<20)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if bitmap, err := ParseBitmap(data); err == nil {
			// A stated cardinality above the real one would pass the minimum contributor count.
			require.Equal(t, bitmap.GetCardinality(), roaring.BitmapOf(bitmap.ToArray()...).GetCardinality())
		}
	})
}
