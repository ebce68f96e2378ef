// Package matrix has the float32 kernels of graphs. It uses gonum, and on amd64 its own AVX2 and AVX-512 code,
// because gonum has only SSE there. journal/decisions/model-graphs.md has the measurements.
package matrix

import (
	"gonum.org/v1/gonum/blas"
	"gonum.org/v1/gonum/blas/gonum"
)

const maxThinSize = 3

var portable gonum.Implementation

// Matrix is a view of values. One of its strides is 1.
type Matrix struct {
	values                  []float32
	rowCount, columnCount   int
	rowStride, columnStride int
}

// New returns the matrix whose consecutive rows are values.
func New(values []float32, columnCount int) Matrix {
	return Matrix{values, len(values) / columnCount, columnCount, columnCount, 1}
}

// Transpose returns a view of the same values.
func (m Matrix) Transpose() Matrix {
	return Matrix{m.values, m.columnCount, m.rowCount, m.columnStride, m.rowStride}
}

// sliceBlock returns a view of at most rowCount rows and columnCount columns.
func (m Matrix) sliceBlock(row, column, rowCount, columnCount int) Matrix {
	m.values = m.values[row*m.rowStride+column*m.columnStride:]
	m.rowCount, m.columnCount = min(rowCount, m.rowCount-row), min(columnCount, m.columnCount-column)
	return m
}

// AddMatrix adds the elements of source that are within the size of target.
func AddMatrix(target, source Matrix) {
	if target.columnStride != 1 {
		target, source = target.Transpose(), source.Transpose()
	}
	for row := range target.rowCount {
		values, added := target.values[row*target.rowStride:][:target.columnCount], source.values[row*source.rowStride:]
		if source.columnStride == 1 {
			AddScaled(values, 1, added)
			continue
		}
		for i := range values {
			values[i] += added[i*source.columnStride]
		}
	}
}

// Multiplier multiplies matrices on one goroutine at a time.
type Multiplier struct {
	// Buffer has BufferSize values of any content.
	Buffer []float32
}

// AddProduct adds the product of left and right to target. All three are results of New, and left and right may be transposed.
// If right is transposed, the rounding of a row of target depends neither on the other rows nor on their number.
func (m Multiplier) AddProduct(target, left, right Matrix) {
	switch {
	case right.hasConsecutiveRows() && right.columnCount >= maxTileWidth && min(left.rowCount, left.columnCount) <= maxThinSize:
		addThinProduct(target, left, right)
	case activeKernel.addTile != nil:
		m.addTiledProduct(&activeKernel, target, left, right)
	case right.hasConsecutiveRows():
		addPortableProduct(target, left, right)
	default:
		m.addPackedProduct(target, left, right)
	}
}

// addThinProduct reads memory in order, and packs nothing. A product with so few rows, or so few terms, is bound by memory.
func addThinProduct(target, left, right Matrix) {
	for row := range left.rowCount {
		for i := range left.columnCount {
			AddScaled(target.values[row*target.rowStride:][:target.columnCount], left.values[row*left.rowStride+i*left.columnStride], right.values[i*right.rowStride:])
		}
	}
}

// addPackedProduct avoids gonum's dot products, whose rounding on amd64 depends on the alignment of the operands in memory.
func (m Multiplier) addPackedProduct(target, left, right Matrix) {
	for start := 0; start < right.rowCount; start += maxDepth {
		for column := 0; column < right.columnCount; column += maxTileWidth {
			block := right.sliceBlock(start, column, maxDepth, maxTileWidth)
			packPanel(m.Buffer, block, block.columnCount)
			panel := New(m.Buffer[:block.rowCount*block.columnCount], block.columnCount)
			addPortableProduct(target.sliceBlock(0, column, target.rowCount, maxTileWidth), left.sliceBlock(0, start, left.rowCount, maxDepth), panel)
		}
	}
}

// hasConsecutiveRows reports whether the values of each row are consecutive.
func (m Matrix) hasConsecutiveRows() bool { return m.columnStride == 1 && m.rowStride >= m.columnCount }

// addPortableProduct requires that target and right have consecutive rows.
func addPortableProduct(target, left, right Matrix) {
	leftForm, leftStride := blas.NoTrans, left.rowStride
	if !left.hasConsecutiveRows() {
		leftForm, leftStride = blas.Trans, left.columnStride
	}
	portable.Sgemm(leftForm, blas.NoTrans, target.rowCount, target.columnCount, left.columnCount, 1,
		left.values, leftStride, right.values, right.rowStride, 1, target.values, target.rowStride)
}
