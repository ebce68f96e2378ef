//go:build !purego

package matrix

import "golang.org/x/sys/cpu"

//go:noescape
func addTileAVX512(target *float32, targetStride int, left *float32, rowStride, columnStride int, panel *float32, depth int)

//go:noescape
func addTileAVX2(target *float32, targetStride int, left *float32, rowStride, columnStride int, panel *float32, depth int)

// listKernels returns those that the processor supports, with the fastest last. The zero value selects gonum.
func listKernels() []tileKernel {
	kernels := []tileKernel{{}}
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		kernels = append(kernels, tileKernel{6, 16, addTileAVX2})
	}
	if cpu.X86.HasAVX512F {
		kernels = append(kernels, tileKernel{8, 32, addTileAVX512})
	}
	return kernels
}

var hasVectorKernels = cpu.X86.HasAVX2

// The kernels below require a count that is a positive multiple of blockSize.

//go:noescape
func addScaledBlocks(target, values *float32, count int, factor float32)

//go:noescape
func dotBlocks(first, second *float32, count int) float32

//go:noescape
func fillBlocks(target *float32, count int, value float32)

//go:noescape
func setAffineBlocks(target, values *float32, count int, shift, factor, offset float32)

//go:noescape
func addProductBlocks(target, first, second *float32, count int)

//go:noescape
func rectifyBlocks(target, derivatives, values *float32, count int, slope float32)

// transposeBlocks writes count values of each of blockSize rows of source as columns of target. Strides are in values.
//
//go:noescape
func transposeBlocks(target *float32, targetStride int, source *float32, sourceStride, count int)
