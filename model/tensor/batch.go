package tensor

import "slices"

// MaxBatchLength is the number of updates that AddBatch adds in one pass over the sum. A window of each stays in the L2 cache.
const MaxBatchLength = 32

// WeightedUpdate holds the arguments of UpdateFormat.AddParts.
type WeightedUpdate struct {
	Parts         [][]byte
	ScaleExponent uint8
	Weight        int64
}

// AddBatch is AddParts for several updates.
func (f UpdateFormat) AddBatch(sum Sum, updates []WeightedUpdate) {
	for batch := range slices.Chunk(updates, MaxBatchLength) {
		f.addInOnePass(sum, batch)
	}
}

func (f UpdateFormat) addInOnePass(sum Sum, updates []WeightedUpdate) {
	buffer := windowBuffers.Get().(*windowBuffer)
	defer windowBuffers.Put(buffer)
	// Updates with the multiplier 1, as in every private round, are added in int32 first. Fewer than 4 do not repay the widening.
	readers, usesTotals := make([]payloadReader, 0, MaxBatchLength), len(updates) >= 4
	for _, update := range updates {
		readers = append(readers, f.newPayloadReader(update.Parts))
		usesTotals = usesTotals && update.Weight == 1 && update.ScaleExponent == f.MaxScaleExponent
	}
	for start := 0; start < f.countValues(); start += windowLength {
		window := sum[start:min(start+windowLength, f.countValues())]
		if usesTotals {
			clear(buffer.totals[:])
		}
		for i, update := range updates {
			for readers[i].index < start+len(window) {
				if usesTotals {
					readers[i].addNextValuesToTotals(buffer)
				} else {
					index, values := readers[i].readValues(buffer)
					f.addValues(sum, index, values, update.ScaleExponent, update.Weight)
				}
			}
		}
		if usesTotals {
			addTotals(window, buffer.totals[:len(window)])
		}
	}
}

func (r *payloadReader) addNextValuesToTotals(buffer *windowBuffer) {
	if index, blocks := r.readBlocks(); len(blocks) > 0 {
		addBlocksToTotals(buffer.totals[index%windowLength:], blocks)
	} else {
		_, values := r.readValues(buffer)
		addToTotals(buffer.totals[index%windowLength:][:len(values)/quantizedSize], values)
	}
}
