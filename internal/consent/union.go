package consent

import "github.com/RoaringBitmap/roaring/v2"

// UniteBitmaps returns the union of bitmaps, which it does not modify. Roaring merges sparse
// containers in pairs, which takes quadratic time for the interleaved shares of many aggregators.
func UniteBitmaps(bitmaps ...*roaring.Bitmap) *roaring.Bitmap {
	const wordsPerContainer = 1024
	var indexCount, wordCount uint64
	for _, bitmap := range bitmaps {
		if !bitmap.IsEmpty() {
			indexCount, wordCount = indexCount+bitmap.GetCardinality(), max(wordCount, (uint64(bitmap.Maximum())>>16+1)*wordsPerContainer)
		}
	}
	if len(bitmaps) <= 2 || wordCount > indexCount {
		return roaring.FastOr(bitmaps...)
	}
	words, indexes := make([]uint64, wordCount), make([]uint32, 1024)
	for _, bitmap := range bitmaps {
		iterator := bitmap.ManyIterator()
		for count := iterator.NextMany(indexes); count > 0; count = iterator.NextMany(indexes) {
			for _, index := range indexes[:count] {
				words[index/wordBits] |= getIndexBit(index)
			}
		}
	}
	return roaring.FromDense(words, true)
}

// FindOverlaps returns, for each of bitmaps, its intersection with the union of the earlier ones. It does not modify them.
func FindOverlaps(bitmaps ...*roaring.Bitmap) []*roaring.Bitmap {
	var wordCount int
	for _, bitmap := range bitmaps {
		if !bitmap.IsEmpty() {
			wordCount = max(wordCount, int(bitmap.Maximum()/wordBits)+1)
		}
	}
	overlaps, words, indexes := make([]*roaring.Bitmap, len(bitmaps)), make([]uint64, wordCount), make([]uint32, 1024)
	for i, bitmap := range bitmaps {
		overlaps[i] = roaring.New()
		iterator := bitmap.ManyIterator()
		for count := iterator.NextMany(indexes); count > 0; count = iterator.NextMany(indexes) {
			for _, index := range indexes[:count] {
				if words[index/wordBits]&getIndexBit(index) != 0 {
					overlaps[i].Add(index)
				}
				words[index/wordBits] |= getIndexBit(index)
			}
		}
	}
	return overlaps
}
