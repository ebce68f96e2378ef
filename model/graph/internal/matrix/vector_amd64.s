//go:build !purego

#include "textflag.h"

// AX is the index of a block's first value, and CX the count. No kernel fuses operations, so only dotBlocks differs from the Go loops.
#define REPEAT(label) \
	ADDQ $8, AX \
	CMPQ AX, CX \
	JLT  label

// func addScaledBlocks(target, values *float32, count int, factor float32)
TEXT ·addScaledBlocks(SB), NOSPLIT, $0-28
	MOVQ         target+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSS factor+24(FP), Y1
	XORQ         AX, AX

loop:
	VMULPS  (SI)(AX*4), Y1, Y0
	VADDPS  (DI)(AX*4), Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	REPEAT(loop)
	VZEROUPPER
	RET

// func dotBlocks(first, second *float32, count int) float32
TEXT ·dotBlocks(SB), NOSPLIT, $0-28
	MOVQ   first+0(FP), DI
	MOVQ   second+8(FP), SI
	MOVQ   count+16(FP), CX
	VXORPS Y1, Y1, Y1
	VXORPS Y2, Y2, Y2
	XORQ   AX, AX

loop:
	// The two sums alternate, which halves the latency of the additions.
	VMOVUPS (DI)(AX*4), Y0
	VMULPS  (SI)(AX*4), Y0, Y0
	VADDPS  Y1, Y0, Y0
	VMOVAPS Y2, Y1
	VMOVAPS Y0, Y2
	REPEAT(loop)

	VADDPS       Y1, Y2, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VHADDPS      X0, X0, X0
	VHADDPS      X0, X0, X0
	VZEROUPPER
	MOVSS        X0, ret+24(FP)
	RET

// func fillBlocks(target *float32, count int, value float32)
TEXT ·fillBlocks(SB), NOSPLIT, $0-20
	MOVQ         target+0(FP), DI
	MOVQ         count+8(FP), CX
	VBROADCASTSS value+16(FP), Y0
	XORQ         AX, AX

loop:
	VMOVUPS Y0, (DI)(AX*4)
	REPEAT(loop)
	VZEROUPPER
	RET

// func setAffineBlocks(target, values *float32, count int, shift, factor, offset float32)
TEXT ·setAffineBlocks(SB), NOSPLIT, $0-36
	MOVQ         target+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSS shift+24(FP), Y1
	VBROADCASTSS factor+28(FP), Y2
	VBROADCASTSS offset+32(FP), Y3
	XORQ         AX, AX

loop:
	VADDPS  (SI)(AX*4), Y1, Y0
	VMULPS  Y2, Y0, Y0
	VADDPS  Y3, Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	REPEAT(loop)
	VZEROUPPER
	RET

// func addProductBlocks(target, first, second *float32, count int)
TEXT ·addProductBlocks(SB), NOSPLIT, $0-32
	MOVQ target+0(FP), DI
	MOVQ first+8(FP), SI
	MOVQ second+16(FP), BX
	MOVQ count+24(FP), CX
	XORQ AX, AX

loop:
	VMOVUPS (SI)(AX*4), Y0
	VMULPS  (BX)(AX*4), Y0, Y0
	VADDPS  (DI)(AX*4), Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	REPEAT(loop)
	VZEROUPPER
	RET

// func rectifyBlocks(target, derivatives, values *float32, count int, slope float32)
TEXT ·rectifyBlocks(SB), NOSPLIT, $0-36
	MOVQ         target+0(FP), DI
	MOVQ         derivatives+8(FP), BX
	MOVQ         values+16(FP), SI
	MOVQ         count+24(FP), CX
	VBROADCASTSS slope+32(FP), Y2
	MOVL         $0x3f800000, AX    // The float32 1.
	VMOVD        AX, X3
	VBROADCASTSS X3, Y3
	VXORPS       Y4, Y4, Y4
	XORQ         AX, AX

loop:
	VMOVUPS   (SI)(AX*4), Y0
	VCMPPS    $1, Y0, Y4, Y1 // 0 is less than the value.
	VBLENDVPS Y1, Y3, Y2, Y1
	VMULPS    Y1, Y0, Y0
	VMOVUPS   Y0, (DI)(AX*4)
	VMOVUPS   Y1, (BX)(AX*4)
	REPEAT(loop)
	VZEROUPPER
	RET

// This loads 4 columns of row i and of row i + 4 into the halves of a register.
#define LOAD_HALVES(lowAddress, highAddress, half, whole) \
	VMOVUPS     lowAddress, half \
	VINSERTF128 $1, highAddress, whole, whole

#define STORE_COLUMN(selector, first, second) \
	VSHUFPS $selector, second, first, Y0 \
	VMOVUPS Y0, (DI) \
	ADDQ    DX, DI

// func transposeBlocks(target *float32, targetStride int, source *float32, sourceStride, count int)
TEXT ·transposeBlocks(SB), NOSPLIT, $0-40
	MOVQ target+0(FP), DI
	MOVQ targetStride+8(FP), DX
	MOVQ source+16(FP), SI
	MOVQ sourceStride+24(FP), AX
	MOVQ count+32(FP), CX
	SHLQ $2, DX
	SHLQ $2, AX
	LEAQ (AX)(AX*2), BX
	LEAQ (SI)(AX*4), R8

loop:
	LOAD_HALVES((SI), (R8), X0, Y0)
	LOAD_HALVES((SI)(AX*1), (R8)(AX*1), X1, Y1)
	LOAD_HALVES((SI)(AX*2), (R8)(AX*2), X2, Y2)
	LOAD_HALVES((SI)(BX*1), (R8)(BX*1), X3, Y3)
	VUNPCKLPS Y1, Y0, Y4
	VUNPCKHPS Y1, Y0, Y5
	VUNPCKLPS Y3, Y2, Y6
	VUNPCKHPS Y3, Y2, Y7
	STORE_COLUMN(0x44, Y4, Y6)
	STORE_COLUMN(0xee, Y4, Y6)
	STORE_COLUMN(0x44, Y5, Y7)
	STORE_COLUMN(0xee, Y5, Y7)
	ADDQ      $16, SI
	ADDQ      $16, R8
	SUBQ      $4, CX
	JNZ       loop
	VZEROUPPER
	RET
