//go:build !amd64 || purego

package matrix

func listKernels() []tileKernel { return []tileKernel{{}} }

const hasVectorKernels = false

// These are never called.
var (
	addScaledBlocks  func(target, values *float32, count int, factor float32)
	dotBlocks        func(first, second *float32, count int) float32
	fillBlocks       func(target *float32, count int, value float32)
	setAffineBlocks  func(target, values *float32, count int, shift, factor, offset float32)
	addProductBlocks func(target, first, second *float32, count int)
	rectifyBlocks    func(target, derivatives, values *float32, count int, slope float32)
	transposeBlocks  func(target *float32, targetStride int, source *float32, sourceStride, count int)
)
