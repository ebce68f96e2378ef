//go:build !purego

#include "textflag.h"

// FOR_EACH_OF_EIGHT applies step to the indexes 0 to 7.
#define FOR_EACH_OF_EIGHT(step) step(0); step(1); step(2); step(3); step(4); step(5); step(6); step(7)

// ADD_FOUR adds Y0 times the four int16 values of group index to four int64 values.
#define ADD_FOUR(index, register) \
	VPMOVSXWQ (index*8)(SI), register;           \
	VPMULDQ   Y0, register, register;            \
	VPADDQ    (index*32)(DI), register, register; \
	VMOVDQU   register, (index*32)(DI)

// func addScaledAVX2(sum []int64, payload []byte, weight int32)
TEXT ·addScaledAVX2(SB), NOSPLIT, $0-52
	MOVQ         sum_base+0(FP), DI
	MOVQ         sum_len+8(FP), CX
	MOVQ         payload_base+24(FP), SI
	MOVL         weight+48(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0

loop:
	ADD_FOUR(0, Y1)
	ADD_FOUR(1, Y2)
	ADD_FOUR(2, Y3)
	ADD_FOUR(3, Y4)
	ADDQ $32, SI
	ADDQ $128, DI
	SUBQ $16, CX
	JNZ  loop
	VZEROUPPER
	RET

// func addToTotalsAVX2(totals []int32, payload []byte)
TEXT ·addToTotalsAVX2(SB), NOSPLIT, $0-48
	MOVQ totals_base+0(FP), DI
	MOVQ totals_len+8(FP), CX
	MOVQ payload_base+24(FP), SI

loop:
	VPMOVSXWD (SI), Y0
	VPMOVSXWD 16(SI), Y1
	VPADDD    (DI), Y0, Y0
	VPADDD    32(DI), Y1, Y1
	VMOVDQU   Y0, (DI)
	VMOVDQU   Y1, 32(DI)
	ADDQ      $32, SI
	ADDQ      $64, DI
	SUBQ      $16, CX
	JNZ       loop
	VZEROUPPER
	RET

// func sumSquaresAVX2(payload []byte) uint64
//
// VPMADDWD yields a*a + b*b in 32 bits. For a = b = -32768 that is 2^31, which
// is negative as an int32 and exact as a uint32, so the lanes are zero-extended.
TEXT ·sumSquaresAVX2(SB), NOSPLIT, $0-32
	MOVQ  payload_base+0(FP), SI
	MOVQ  payload_len+8(FP), CX
	VPXOR Y0, Y0, Y0 // zero
	VPXOR Y1, Y1, Y1 // totals of the even lanes
	VPXOR Y2, Y2, Y2 // totals of the odd lanes

loop:
	VMOVDQU  (SI), Y3
	VPMADDWD Y3, Y3, Y3
	VPBLENDD $0xaa, Y0, Y3, Y4
	VPSRLQ   $32, Y3, Y3
	VPADDQ   Y4, Y1, Y1
	VPADDQ   Y3, Y2, Y2
	ADDQ     $32, SI
	SUBQ     $32, CX
	JNZ      loop

	VPADDQ       Y2, Y1, Y1
	VEXTRACTI128 $1, Y1, X2
	VPADDQ       X2, X1, X1
	VPSRLDQ      $8, X1, X2
	VPADDQ       X2, X1, X1
	VMOVQ        X1, ret+24(FP)
	VZEROUPPER
	RET

// EXPAND_SIXTEEN stores Y0 times the sixteen int8 factors of group index as int16 values.
#define EXPAND_SIXTEEN(index) \
	VPMOVSXBW (2+index*16)(SI), Y1; \
	VPMULLW   Y0, Y1, Y1;           \
	VMOVDQU   Y1, (index*32)(DI)

// func expandBlocksAVX2(values, blocks []byte)
TEXT ·expandBlocksAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), DI
	MOVQ blocks_base+24(FP), SI
	MOVQ blocks_len+32(FP), CX

loop:
	// A retained payload is not in the cache, and the hardware does not prefetch across pages.
	PREFETCHT0   4096(SI)
	PREFETCHT0   4160(SI)
	VPBROADCASTW (SI), Y0
	FOR_EACH_OF_EIGHT(EXPAND_SIXTEEN)
	ADDQ         $130, SI
	ADDQ         $256, DI
	SUBQ         $130, CX
	JNZ          loop
	VZEROUPPER
	RET

// EXPAND_THIRTY_TWO stores Y0 times the low halves of the bytes of group index, and 128 values later their high halves.
#define EXPAND_THIRTY_TWO(index) \
	VPMOVSXBW (2+index*16)(SI), Y1; \
	VPSLLW    $12, Y1, Y2;          \
	VPSRAW    $12, Y2, Y2;          \
	VPSRAW    $4, Y1, Y1;           \
	VPMULLW   Y0, Y2, Y2;           \
	VPMULLW   Y0, Y1, Y1;           \
	VMOVDQU   Y2, (index*32)(DI);   \
	VMOVDQU   Y1, (256+index*32)(DI)

// func expandNibbleBlocksAVX2(values, blocks []byte)
TEXT ·expandNibbleBlocksAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), DI
	MOVQ blocks_base+24(FP), SI
	MOVQ blocks_len+32(FP), CX

loop:
	VPBROADCASTW (SI), Y0
	FOR_EACH_OF_EIGHT(EXPAND_THIRTY_TWO)
	ADDQ         $130, SI
	ADDQ         $512, DI
	SUBQ         $130, CX
	JNZ          loop
	VZEROUPPER
	RET

// ADD_FOUR_TOTALS adds the four int32 values of group index to four int64 values.
#define ADD_FOUR_TOTALS(index) \
	VPMOVSXDQ (index*16)(SI), Y0;     \
	VPADDQ    (index*32)(DI), Y0, Y0; \
	VMOVDQU   Y0, (index*32)(DI)

// func addTotalsAVX2(sum []int64, totals []int32)
TEXT ·addTotalsAVX2(SB), NOSPLIT, $0-48
	MOVQ sum_base+0(FP), DI
	MOVQ totals_base+24(FP), SI
	MOVQ totals_len+32(FP), CX

loop:
	PREFETCHT1 4096(DI)
	PREFETCHT1 4160(DI)
	ADD_FOUR_TOTALS(0)
	ADD_FOUR_TOTALS(1)
	ADD_FOUR_TOTALS(2)
	ADD_FOUR_TOTALS(3)
	ADDQ       $64, SI
	ADDQ       $128, DI
	SUBQ       $16, CX
	JNZ        loop
	VZEROUPPER
	RET

// ADD_EIGHT_FACTORS multiplies eight factors with Y0 in 16 bits. Y1 has 1 in each int32, so VPMADDWD extends the sign.
#define ADD_EIGHT_FACTORS(index) \
	VPMOVSXBD (2+(index)*8)(SI), Y2;    \
	VPMULLW   Y0, Y2, Y2;               \
	VPMADDWD  Y1, Y2, Y2;               \
	VPADDD    ((index)*32)(DI), Y2, Y2; \
	VMOVDQU   Y2, ((index)*32)(DI)

#define ADD_SIXTEEN_FACTORS(index) ADD_EIGHT_FACTORS(2*index); ADD_EIGHT_FACTORS(2*index+1)

// func addBlocksToTotalsAVX2(totals []int32, blocks []byte)
TEXT ·addBlocksToTotalsAVX2(SB), NOSPLIT, $0-48
	MOVQ     totals_base+0(FP), DI
	MOVQ     blocks_base+24(FP), SI
	MOVQ     blocks_len+32(FP), CX
	VPCMPEQD Y1, Y1, Y1
	VPSRLD   $31, Y1, Y1

loop:
	// This is the next window, which is added after that of every other update.
	PREFETCHT1   4160(SI)
	PREFETCHT1   4224(SI)
	VPBROADCASTW (SI), Y0
	FOR_EACH_OF_EIGHT(ADD_SIXTEEN_FACTORS)
	ADDQ         $130, SI
	ADDQ         $512, DI
	SUBQ         $130, CX
	JNZ          loop
	VZEROUPPER
	RET

// SQUARE_SIXTEEN adds pairs of uint32 to Y1 as one uint64 each, and their high halves to Y2.
#define SQUARE_SIXTEEN(index) \
	VPMOVSXBW (2+index*16)(SI), Y3; \
	VPMULLW   Y0, Y3, Y3;           \
	VPMADDWD  Y3, Y3, Y3;           \
	VPADDQ    Y3, Y1, Y1;           \
	VPSRLQ    $32, Y3, Y3;          \
	VPADDQ    Y3, Y2, Y2

// func sumBlockSquaresAVX2(blocks []byte) uint64
TEXT ·sumBlockSquaresAVX2(SB), NOSPLIT, $0-32
	MOVQ  blocks_base+0(FP), SI
	MOVQ  blocks_len+8(FP), CX
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2

loop:
	PREFETCHT0   2048(SI)
	PREFETCHT0   2112(SI)
	VPBROADCASTW (SI), Y0
	FOR_EACH_OF_EIGHT(SQUARE_SIXTEEN)
	ADDQ         $130, SI
	SUBQ         $130, CX
	JNZ          loop

	// Y1 has the high halves 2^32 times, modulo 2^64, and needs them once.
	VPSLLQ       $32, Y2, Y3
	VPSUBQ       Y3, Y1, Y1
	VPADDQ       Y2, Y1, Y1
	VEXTRACTI128 $1, Y1, X2
	VPADDQ       X2, X1, X1
	VPSRLDQ      $8, X1, X2
	VPADDQ       X2, X1, X1
	VMOVQ        X1, ret+24(FP)
	VZEROUPPER
	RET
