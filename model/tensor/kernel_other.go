//go:build !amd64 || purego

package tensor

func addScaled(sum []int64, payload []byte, weight int64) { addScaledPortable(sum, payload, weight) }

func sumSquares(payload []byte) uint64 { return sumSquaresPortable(payload) }

func expandBlocks(values, blocks []byte, factorBits int) {
	expandBlocksPortable(values, blocks, factorBits)
}

func addToTotals(totals []int32, payload []byte) { addToTotalsPortable(totals, payload) }

func addTotals(sum []int64, totals []int32) { addTotalsPortable(sum, totals) }

func addBlocksToTotals(totals []int32, blocks []byte) { addBlocksToTotalsPortable(totals, blocks) }

func sumBlockSquares(blocks []byte) uint64 { return sumBlockSquaresPortable(blocks) }
