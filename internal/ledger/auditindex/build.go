package auditindex

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
)

// chunksPerBatch keeps a batch near 256 KiB, because Pebble makes a concurrent
// writer wait for the batches before its own.
const chunksPerBatch = 32

// Version is what the index needs to know about a published version.
type Version struct {
	Manifest *roaring.Bitmap
	// Compensation is what each contributor earned.
	Compensation uint64
}

// AddBlock indexes the block after the study's last complete one. It does not
// sync, and may be repeated after it was interrupted: a chunk's tile and
// summary change atomically, and the summary records the block.
func AddBlock(db *pebble.DB, study, block uint32, versions *[BlockSize]Version) error {
	masks := transposeManifests(versions)
	// Terms rarely change within a block, so this map almost always has one element.
	masksByCompensation := make(map[uint64]uint64)
	for bit, version := range versions {
		masksByCompensation[version.Compensation] |= 1 << bit
	}
	builder := blockBuilder{db: db, study: study, block: block}
	for compensation, mask := range masksByCompensation {
		builder.rates = append(builder.rates, rate{compensation, mask})
	}
	chunkCount := uint32(len(masks) / chunkSize)
	for first := uint32(0); first < chunkCount; first += chunksPerBatch {
		if err := builder.addChunks(masks, first, min(first+chunksPerBatch, chunkCount)); err != nil {
			return err
		}
	}
	return db.Set(newKey(progressTable, study), bigEndian.AppendUint32(nil, block), pebble.NoSync)
}

// transposeManifests returns, for each mandate of whole chunks, a bit per version that includes it.
func transposeManifests(versions *[BlockSize]Version) []uint64 {
	var chunkCount int
	for _, version := range versions {
		if !version.Manifest.IsEmpty() {
			chunkCount = max(chunkCount, int(version.Manifest.Maximum()/chunkSize)+1)
		}
	}
	masks := make([]uint64, chunkCount*chunkSize)
	mandates := make([]uint32, 1024)
	for bit, version := range versions {
		iterator := version.Manifest.ManyIterator()
		for count := iterator.NextMany(mandates); count > 0; count = iterator.NextMany(mandates) {
			for _, mandate := range mandates[:count] {
				masks[mandate] |= 1 << bit
			}
		}
	}
	return masks
}

// rate is a compensation with the mask of the versions that pay it.
type rate struct{ compensation, mask uint64 }

type blockBuilder struct {
	db           *pebble.DB
	study, block uint32
	rates        []rate
}

// addChunks commits the chunks from first up to, but excluding, end in one batch.
func (b *blockBuilder) addChunks(masks []uint64, first, end uint32) (err error) {
	batch := b.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	for chunk := first; chunk < end; chunk++ {
		if err := b.addChunk(batch, chunk, masks[int(chunk)*chunkSize:][:chunkSize]); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

func (b *blockBuilder) addChunk(batch *pebble.Batch, chunk uint32, masks []uint64) error {
	if slices.Max(masks) == 0 {
		return nil
	}
	var summaries summaryRow
	summaryKey := newKey(summaryTable, b.study, chunk)
	if err := readRow(b.db, summaryKey, summaries[:]); err != nil || summaries.getBlockCount() >= b.block {
		return err
	}
	var tile tileRow
	for i, mask := range masks {
		if mask == 0 {
			continue
		}
		slot := uint32(i)
		summary := summaries.getEntry(slot)
		tile.setEntry(slot, mask, summary.lastBlock)
		summary.lastBlock = b.block
		summary.ContributionCount += uint64(bits.OnesCount64(mask))
		for _, rate := range b.rates {
			summary.Earned += rate.compensation * uint64(bits.OnesCount64(mask&rate.mask))
		}
		summaries.setEntry(slot, summary)
	}
	summaries.setBlockCount(b.block)
	return errors.Join(batch.Set(newKey(tileTable, b.study, b.block, chunk), tile[:], nil), batch.Set(summaryKey, summaries[:], nil))
}
