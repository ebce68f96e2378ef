package tensor

import "iter"

// windowLength values of a Sum stay in the L2 cache.
const windowLength = 1 << 14

// WeightedUpdate holds the arguments of UpdateFormat.AddParts.
type WeightedUpdate struct {
	Parts         [][]byte
	ScaleExponent uint8
	Weight        int64
}

// AddBatch is AddParts for several updates. It reads and writes the memory of sum only once.
func (f UpdateFormat) AddBatch(sum Sum, updates []WeightedUpdate) {
	if len(updates) == 1 {
		f.AddParts(sum, updates[0].Parts, updates[0].ScaleExponent, updates[0].Weight)
		return
	}
	addWindows := make([]func() (int, bool), len(updates))
	for i, update := range updates {
		// The loop below runs each iterator to its end, which releases it.
		addWindows[i], _ = iter.Pull(func(yield func(int) bool) {
			window := 0
			for index, values := range f.iterateValues(update.Parts) {
				for ; window < index/windowLength; window++ {
					yield(window)
				}
				f.addValues(sum, index, values, update.ScaleExponent, update.Weight)
			}
		})
	}
	for range len(sum)/windowLength + 1 {
		for _, addWindow := range addWindows {
			addWindow()
		}
	}
}
