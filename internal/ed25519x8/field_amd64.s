#include "textflag.h"

// Each register holds one limb of all eight lanes. Operands are in Z0-Z4 and Z5-Z9.

#define LOAD(pointer, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(pointer), r0;   \
	VMOVDQU64 64(pointer), r1;  \
	VMOVDQU64 128(pointer), r2; \
	VMOVDQU64 192(pointer), r3; \
	VMOVDQU64 256(pointer), r4

#define LOAD_OPERANDS \
	LOAD(SI, Z0, Z1, Z2, Z3, Z4); \
	LOAD(DX, Z5, Z6, Z7, Z8, Z9); \
	VPBROADCASTQ limbMask<>(SB), Z30; \
	VPBROADCASTQ nineteen<>(SB), Z31

// CARRY_AND_STORE moves the bits above 51 of Z10-Z14 to the next limb, all at
// once, and stores the result at DI. Limbs below 2^64 become limbs below 2^51 + 2^18.
#define CARRY_AND_STORE \
	VPSRLQ $51, Z10, Z0; VPANDQ Z30, Z10, Z10; \
	VPSRLQ $51, Z11, Z1; VPANDQ Z30, Z11, Z11; \
	VPSRLQ $51, Z12, Z2; VPANDQ Z30, Z12, Z12; \
	VPSRLQ $51, Z13, Z3; VPANDQ Z30, Z13, Z13; \
	VPSRLQ $51, Z14, Z4; VPANDQ Z30, Z14, Z14; \
	VPMADD52LUQ Z31, Z4, Z10; VMOVDQU64 Z10, 0(DI); \
	VPADDQ Z0, Z11, Z11; VMOVDQU64 Z11, 64(DI);  \
	VPADDQ Z1, Z12, Z12; VMOVDQU64 Z12, 128(DI); \
	VPADDQ Z2, Z13, Z13; VMOVDQU64 Z13, 192(DI); \
	VPADDQ Z3, Z14, Z14; VMOVDQU64 Z14, 256(DI); \
	VZEROUPPER

#define ZERO(r0, r1, r2, r3, r4) \
	VPXORQ r0, r0, r0; VPXORQ r1, r1, r1; VPXORQ r2, r2, r2; VPXORQ r3, r3, r3; VPXORQ r4, r4, r4

// ROW adds one half of the products of a limb with Z5-Z9 to five columns.
#define ROW(instruction, limb, c0, c1, c2, c3, c4) \
	instruction Z5, limb, c0; instruction Z6, limb, c1; instruction Z7, limb, c2; instruction Z8, limb, c3; instruction Z9, limb, c4

// FOLD adds 19 times column k+5 to column k, because 2^255 = 19. A high half
// begins at bit 52, so it counts twice in the next column of 51 bits.
#define FOLD(low, high, upperLow, upperHigh) \
	VPADDQ upperHigh, upperHigh, upperHigh; VPADDQ upperHigh, upperLow, upperLow; VPMULLQ Z31, upperLow, upperLow; \
	VPADDQ high, high, high; VPADDQ high, low, low; VPADDQ upperLow, low, low

// func multiplyElements(out, a, b *element)
// Column k has its low halves in Z(10+k) and its high halves in Z(20+k). It is
// below 15 * 2^52, and below 2^61 after the fold.
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	ZERO(Z10, Z11, Z12, Z13, Z14)
	ZERO(Z15, Z16, Z17, Z18, Z19)
	ZERO(Z20, Z21, Z22, Z23, Z24)
	ZERO(Z25, Z26, Z27, Z28, Z29)
	ROW(VPMADD52HUQ, Z4, Z25, Z26, Z27, Z28, Z29)
	ROW(VPMADD52LUQ, Z4, Z14, Z15, Z16, Z17, Z18)
	ROW(VPMADD52HUQ, Z3, Z24, Z25, Z26, Z27, Z28)
	ROW(VPMADD52LUQ, Z3, Z13, Z14, Z15, Z16, Z17)
	ROW(VPMADD52HUQ, Z2, Z23, Z24, Z25, Z26, Z27)
	ROW(VPMADD52LUQ, Z2, Z12, Z13, Z14, Z15, Z16)
	ROW(VPMADD52HUQ, Z1, Z22, Z23, Z24, Z25, Z26)
	ROW(VPMADD52LUQ, Z1, Z11, Z12, Z13, Z14, Z15)
	ROW(VPMADD52HUQ, Z0, Z21, Z22, Z23, Z24, Z25)
	ROW(VPMADD52LUQ, Z0, Z10, Z11, Z12, Z13, Z14)
	FOLD(Z14, Z24, Z19, Z29)
	FOLD(Z13, Z23, Z18, Z28)
	FOLD(Z12, Z22, Z17, Z27)
	FOLD(Z11, Z21, Z16, Z26)
	FOLD(Z10, Z20, Z15, Z25)
	CARRY_AND_STORE
	RET

// func addElements(out, a, b *element)
TEXT ·addElements(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	VPADDQ Z5, Z0, Z10
	VPADDQ Z6, Z1, Z11
	VPADDQ Z7, Z2, Z12
	VPADDQ Z8, Z3, Z13
	VPADDQ Z9, Z4, Z14
	CARRY_AND_STORE
	RET

// func subtractElements(out, a, b *element)
// Adding 4p keeps every limb positive.
TEXT ·subtractElements(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	VPBROADCASTQ fourPrimesLow<>(SB), Z15
	VPSLLQ $2, Z30, Z16
	VPADDQ Z15, Z0, Z0; VPSUBQ Z5, Z0, Z10
	VPADDQ Z16, Z1, Z1; VPSUBQ Z6, Z1, Z11
	VPADDQ Z16, Z2, Z2; VPSUBQ Z7, Z2, Z12
	VPADDQ Z16, Z3, Z3; VPSUBQ Z8, Z3, Z13
	VPADDQ Z16, Z4, Z4; VPSUBQ Z9, Z4, Z14
	CARRY_AND_STORE
	RET

// func selectLanes(out *addend, entries *[LaneCount]*addend)
// K1-K7 select lanes 1-7. An addend has 20 limbs of 64 bytes.
TEXT ·selectLanes(SB), NOSPLIT, $0-16
	MOVQ out+0(FP), DI
	MOVQ entries+8(FP), SI
	MOVQ 0(SI), AX; MOVQ 8(SI), BX; MOVQ 16(SI), DX; MOVQ 24(SI), R8
	MOVQ 32(SI), R9; MOVQ 40(SI), R10; MOVQ 48(SI), R11; MOVQ 56(SI), R12
	MOVL $2, CX; KMOVW CX, K1
	KSHIFTLW $1, K1, K2; KSHIFTLW $2, K1, K3; KSHIFTLW $3, K1, K4
	KSHIFTLW $4, K1, K5; KSHIFTLW $5, K1, K6; KSHIFTLW $6, K1, K7
	XORL CX, CX

nextLimb:
	VMOVDQU64 (AX)(CX*1), Z0
	VMOVDQU64 (BX)(CX*1), K1, Z0
	VMOVDQU64 (DX)(CX*1), K2, Z0
	VMOVDQU64 (R8)(CX*1), K3, Z0
	VMOVDQU64 (R9)(CX*1), K4, Z0
	VMOVDQU64 (R10)(CX*1), K5, Z0
	VMOVDQU64 (R11)(CX*1), K6, Z0
	VMOVDQU64 (R12)(CX*1), K7, Z0
	VMOVDQU64 Z0, (DI)(CX*1)
	ADDQ $64, CX
	CMPQ CX, $(20*64)
	JB   nextLimb
	VZEROUPPER
	RET

DATA limbMask<>(SB)/8, $0x7ffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8
DATA nineteen<>(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8
DATA fourPrimesLow<>(SB)/8, $0x1fffffffffffb4 // 4 * (2^51 - 19)
GLOBL fourPrimesLow<>(SB), RODATA|NOPTR, $8
