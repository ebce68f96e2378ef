//go:build !purego

#include "textflag.h"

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
	EXPAND_SIXTEEN(0)
	EXPAND_SIXTEEN(1)
	EXPAND_SIXTEEN(2)
	EXPAND_SIXTEEN(3)
	EXPAND_SIXTEEN(4)
	EXPAND_SIXTEEN(5)
	EXPAND_SIXTEEN(6)
	EXPAND_SIXTEEN(7)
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
	EXPAND_THIRTY_TWO(0)
	EXPAND_THIRTY_TWO(1)
	EXPAND_THIRTY_TWO(2)
	EXPAND_THIRTY_TWO(3)
	EXPAND_THIRTY_TWO(4)
	EXPAND_THIRTY_TWO(5)
	EXPAND_THIRTY_TWO(6)
	EXPAND_THIRTY_TWO(7)
	ADDQ         $130, SI
	ADDQ         $512, DI
	SUBQ         $130, CX
	JNZ          loop
	VZEROUPPER
	RET
