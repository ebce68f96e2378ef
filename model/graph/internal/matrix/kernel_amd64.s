//go:build !purego

#include "textflag.h"

// SI and R8 point to rows 0 and 3 of left, and R9 to row 6. All strides become bytes.
#define CONVERT_STRIDES \
	SHLQ $2, DX \
	SHLQ $2, AX \
	SHLQ $2, R10 \
	LEAQ (AX)(AX*2), R9 \
	LEAQ (SI)(R9*1), R8 \
	ADDQ R8, R9

#define ADVANCE_DEPTH(panelBytes) \
	ADDQ $panelBytes, BX \
	ADDQ R10, SI \
	ADDQ R10, R8 \
	ADDQ R10, R9 \
	DECQ CX

#define MULTIPLY_ROW(address, value, low, high, lowSum, highSum) \
	VBROADCASTSS address, value \
	VFMADD231PS  low, value, lowSum \
	VFMADD231PS  high, value, highSum

#define STORE_ROW(vectorBytes, lowSum, highSum) \
	VADDPS  (DI), lowSum, lowSum \
	VADDPS  vectorBytes(DI), highSum, highSum \
	VMOVUPS lowSum, (DI) \
	VMOVUPS highSum, vectorBytes(DI) \
	ADDQ    DX, DI

// This also clears the upper parts of both registers.
#define CLEAR_ROW(lowSum, highSum) \
	VXORPS lowSum, lowSum, lowSum \
	VXORPS highSum, highSum, highSum

#define CLEAR_SIX_ROWS \
	CLEAR_ROW(X0, X1) \
	CLEAR_ROW(X2, X3) \
	CLEAR_ROW(X4, X5) \
	CLEAR_ROW(X6, X7) \
	CLEAR_ROW(X8, X9) \
	CLEAR_ROW(X10, X11)

// func addTileAVX512(target *float32, targetStride int, left *float32, rowStride, columnStride int, panel *float32, depth int)
TEXT ·addTileAVX512(SB), NOSPLIT, $0-56
	MOVQ target+0(FP), DI
	MOVQ targetStride+8(FP), DX
	MOVQ left+16(FP), SI
	MOVQ rowStride+24(FP), AX
	MOVQ columnStride+32(FP), R10
	MOVQ panel+40(FP), BX
	MOVQ depth+48(FP), CX
	CONVERT_STRIDES
	CLEAR_SIX_ROWS
	CLEAR_ROW(X12, X13)
	CLEAR_ROW(X14, X15)

loop:
	VMOVUPS (BX), Z16
	VMOVUPS 64(BX), Z17
	MULTIPLY_ROW((SI), Z18, Z16, Z17, Z0, Z1)
	MULTIPLY_ROW((SI)(AX*1), Z19, Z16, Z17, Z2, Z3)
	MULTIPLY_ROW((SI)(AX*2), Z18, Z16, Z17, Z4, Z5)
	MULTIPLY_ROW((R8), Z19, Z16, Z17, Z6, Z7)
	MULTIPLY_ROW((R8)(AX*1), Z18, Z16, Z17, Z8, Z9)
	MULTIPLY_ROW((R8)(AX*2), Z19, Z16, Z17, Z10, Z11)
	MULTIPLY_ROW((R9), Z18, Z16, Z17, Z12, Z13)
	MULTIPLY_ROW((R9)(AX*1), Z19, Z16, Z17, Z14, Z15)
	ADVANCE_DEPTH(128)
	JNZ     loop

	STORE_ROW(64, Z0, Z1)
	STORE_ROW(64, Z2, Z3)
	STORE_ROW(64, Z4, Z5)
	STORE_ROW(64, Z6, Z7)
	STORE_ROW(64, Z8, Z9)
	STORE_ROW(64, Z10, Z11)
	STORE_ROW(64, Z12, Z13)
	STORE_ROW(64, Z14, Z15)
	VZEROUPPER
	RET

// func addTileAVX2(target *float32, targetStride int, left *float32, rowStride, columnStride int, panel *float32, depth int)
TEXT ·addTileAVX2(SB), NOSPLIT, $0-56
	MOVQ target+0(FP), DI
	MOVQ targetStride+8(FP), DX
	MOVQ left+16(FP), SI
	MOVQ rowStride+24(FP), AX
	MOVQ columnStride+32(FP), R10
	MOVQ panel+40(FP), BX
	MOVQ depth+48(FP), CX
	CONVERT_STRIDES
	CLEAR_SIX_ROWS

loop:
	VMOVUPS (BX), Y12
	VMOVUPS 32(BX), Y13
	MULTIPLY_ROW((SI), Y14, Y12, Y13, Y0, Y1)
	MULTIPLY_ROW((SI)(AX*1), Y15, Y12, Y13, Y2, Y3)
	MULTIPLY_ROW((SI)(AX*2), Y14, Y12, Y13, Y4, Y5)
	MULTIPLY_ROW((R8), Y15, Y12, Y13, Y6, Y7)
	MULTIPLY_ROW((R8)(AX*1), Y14, Y12, Y13, Y8, Y9)
	MULTIPLY_ROW((R8)(AX*2), Y15, Y12, Y13, Y10, Y11)
	ADVANCE_DEPTH(64)
	JNZ     loop

	STORE_ROW(32, Y0, Y1)
	STORE_ROW(32, Y2, Y3)
	STORE_ROW(32, Y4, Y5)
	STORE_ROW(32, Y6, Y7)
	STORE_ROW(32, Y8, Y9)
	STORE_ROW(32, Y10, Y11)
	VZEROUPPER
	RET
