package matrix

const (
	// maxDepth keeps a packed panel in the L1 cache.
	maxDepth                    = 256
	maxTileHeight, maxTileWidth = 8, 32

	// BufferSize is the length of Multiplier.Buffer: a panel of each operand, and a tile.
	BufferSize = maxDepth*(maxTileWidth+maxTileHeight) + maxTileHeight*maxTileWidth
)

// tileKernel adds the product of height rows of left and a packed panel of depth rows to a tile of height rows and width columns.
// Strides are in values. Each element is one chain of fused multiply-adds from 0, so all kernels give the same bits.
type tileKernel struct {
	height, width int
	addTile       func(target *float32, targetStride int, left *float32, rowStride, columnStride int, panel *float32, depth int)
}

var activeKernel = listKernels()[len(listKernels())-1]

func (m Multiplier) addTiledProduct(k *tileKernel, target, left, right Matrix) {
	if k.estimateCost(target.Transpose(), right.Transpose(), left.Transpose()) < k.estimateCost(target, left, right) {
		target, left, right = target.Transpose(), right.Transpose(), left.Transpose()
	}
	panel, edge, tile := m.Buffer[:maxDepth*maxTileWidth], m.Buffer[maxDepth*maxTileWidth:], m.Buffer[maxDepth*(maxTileWidth+maxTileHeight):]
	for start := 0; start < left.columnCount; start += maxDepth {
		depth, fullRowCount := min(maxDepth, left.columnCount-start), target.rowCount/k.height*k.height
		if fullRowCount < target.rowCount {
			packPanel(edge, left.sliceBlock(fullRowCount, start, k.height, depth).Transpose(), k.height)
		}
		for column := 0; column < target.columnCount; column += k.width {
			packPanel(panel, right.sliceBlock(start, column, depth, k.width), k.width)
			isDirect := target.columnStride == 1 && column+k.width <= target.columnCount
			for row := 0; row < target.rowCount; row += k.height {
				first, rowStride, columnStride := &left.values[row*left.rowStride+start*left.columnStride], left.rowStride, left.columnStride
				if row == fullRowCount {
					first, rowStride, columnStride = &edge[0], 1, k.height
				} else if isDirect {
					k.addTile(&target.values[row*target.rowStride+column], target.rowStride, first, rowStride, columnStride, &panel[0], depth)
					continue
				}
				clear(tile)
				k.addTile(&tile[0], k.width, first, rowStride, columnStride, &panel[0], depth)
				AddMatrix(target.sliceBlock(row, column, k.height, k.width), New(tile, k.width))
			}
		}
	}
}

// estimateCost returns the approximate cycles of a product: those of whole tiles, and of the elements that are moved one by one.
func (k *tileKernel) estimateCost(target, left, right Matrix) float64 {
	rowCount, columnCount, depth := float64(target.rowCount), float64(target.columnCount), float64(left.columnCount)
	cost := float64((target.rowCount+k.height-1)/k.height*k.height) * float64((target.columnCount+k.width-1)/k.width) * depth
	if right.columnStride != 1 {
		cost += depth * columnCount / 2
	}
	if target.columnStride != 1 {
		cost += 2 * rowCount * columnCount * (1 + depth/maxDepth)
	}
	return cost
}

// packPanel copies block to consecutive rows of width values, padded with zeros.
func packPanel(panel []float32, block Matrix, width int) {
	if panel = panel[:block.rowCount*width]; block.columnCount < width {
		clear(panel)
	}
	if block.columnStride == 1 {
		for row := range block.rowCount {
			copy(panel[row*width:], block.values[row*block.rowStride:][:block.columnCount])
		}
		return
	}
	for column := 0; column < block.columnCount; {
		firstRow, columnCount := 0, 1
		if count := countVectorValues(block.rowCount); count > 0 && column+blockSize <= block.columnCount {
			transposeBlocks(&panel[column], width, &block.values[column*block.columnStride], block.columnStride, count)
			firstRow, columnCount = count, blockSize
		}
		for end := column + columnCount; column < end; column++ {
			for row := firstRow; row < block.rowCount; row++ {
				panel[row*width+column] = block.values[column*block.columnStride+row]
			}
		}
	}
}
