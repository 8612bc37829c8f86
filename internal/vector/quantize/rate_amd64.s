#include "textflag.h"

// The twins of rate_kernels.go.

DATA eight<>+0(SB)/8, $0x0706050403020100
GLOBL eight<>(SB), RODATA|NOPTR, $8

#define SPLAT(value, x, y) MOVL value, AX; VMOVD AX, x; VPBROADCASTD x, y

// SEEDS leaves eight values' seeds in Y15, and constants in Y12 to Y14.
#define SEEDS(seed) \
	SPLAT($0x9e3779b9, X14, Y14); \
	VPMOVZXBD eight<>(SB), Y15; \
	VPMULLD Y14, Y15, Y15; \
	SPLAT(seed, X0, Y0); \
	VPADDD Y0, Y15, Y15; \
	VPSLLD $3, Y14, Y14; \
	SPLAT($0x85ebca6b, X13, Y13); \
	SPLAT($0x33800000, X12, Y12)

// DITHER leaves the next eight dithers in Y1, and masks of their signs in Y2.
#define DITHER \
	VPSRLD $16, Y15, Y1; \
	VPXOR Y15, Y1, Y1; \
	VPMULLD Y13, Y1, Y1; \
	VPSRAD $31, Y1, Y2; \
	VPSRAD $8, Y1, Y1; \
	VCVTDQ2PS Y1, Y1; \
	VMULPS Y12, Y1, Y1; \
	VPADDD Y14, Y15, Y15

// func sumGroupsAVX2(sums, values *float32, groups int)
TEXT ·sumGroupsAVX2(SB), NOSPLIT, $0-24
	MOVQ sums+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ groups+16(FP), CX
	SPLAT($0x7fffffff, X15, Y15)

loop:
	VANDPS       (SI), Y15, Y0
	VANDPS       32(SI), Y15, Y1
	VADDPS       Y1, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VMOVHLPS     X0, X0, X1
	VADDPS       X1, X0, X0
	VMOVSHDUP    X0, X1
	VADDSS       X1, X0, X0
	VMOVSS       X0, (DI)
	ADDQ         $64, SI
	ADDQ         $4, DI
	DECQ         CX
	JNZ          loop
	VZEROUPPER
	RET

// func roundSmallAVX2(tokens *byte, values *float32, count int, inverse float32, seed uint32, large byte)
TEXT ·roundSmallAVX2(SB), NOSPLIT, $0-33
	MOVQ         tokens+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSS inverse+24(FP), Y11
	MOVL         seed+28(FP), BX
	SEEDS(BX)
	MOVBLZX      large+32(FP), BX
	SPLAT(BX, X10, Y10)

loop:
	DITHER
	VMULPS       (SI), Y11, Y0
	VADDPS       Y1, Y0, Y0
	VCVTPS2DQ    Y0, Y0
	VPXOR        Y2, Y0, Y0
	VPSUBD       Y2, Y0, Y0
	VPSRAD       $31, Y0, Y1
	VPADDD       Y0, Y0, Y0
	VPXOR        Y1, Y0, Y0
	VPMINUD      Y10, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VPACKUSWB    X0, X0, X0
	VMOVQ        X0, (DI)
	ADDQ         $32, SI
	ADDQ         $8, DI
	SUBQ         $8, CX
	JNZ          loop
	VZEROUPPER
	RET

// func restoreSmallAVX2(tokens *byte, values *float32, count int, step float32, seed uint32)
TEXT ·restoreSmallAVX2(SB), NOSPLIT, $0-32
	MOVQ         tokens+0(FP), SI
	MOVQ         values+8(FP), DI
	MOVQ         count+16(FP), CX
	VBROADCASTSS step+24(FP), Y11
	MOVL         seed+28(FP), BX
	SEEDS(BX)

loop:
	DITHER
	VPMOVZXBD (SI), Y0
	VPSLLD    $31, Y0, Y3
	VPSRAD    $31, Y3, Y3
	VPSRLD    $1, Y0, Y0
	VPXOR     Y3, Y0, Y0
	VPXOR     Y2, Y0, Y0
	VPSUBD    Y2, Y0, Y0
	VCVTDQ2PS Y0, Y0
	VSUBPS    Y1, Y0, Y0
	VMULPS    Y11, Y0, Y0
	VMOVUPS   Y0, (DI)
	ADDQ      $8, SI
	ADDQ      $32, DI
	SUBQ      $8, CX
	JNZ       loop
	VZEROUPPER
	RET

#define SQUARES(at, sums) VCVTPS2PD at(SI), Y4; VMULPD Y4, Y4, Y4; VADDPD Y4, sums, sums

// func addSquaresAVX2(sums *[16]float64, values *float32, count int)
TEXT ·addSquaresAVX2(SB), NOSPLIT, $0-24
	MOVQ    sums+0(FP), DI
	MOVQ    values+8(FP), SI
	MOVQ    count+16(FP), CX
	VMOVUPD (DI), Y0
	VMOVUPD 32(DI), Y1
	VMOVUPD 64(DI), Y2
	VMOVUPD 96(DI), Y3

loop:
	SQUARES(0, Y0)
	SQUARES(16, Y1)
	SQUARES(32, Y2)
	SQUARES(48, Y3)
	ADDQ    $64, SI
	SUBQ    $16, CX
	JNZ     loop
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, 32(DI)
	VMOVUPD Y2, 64(DI)
	VMOVUPD Y3, 96(DI)
	VZEROUPPER
	RET

// The states are in R8 to R11. No branch depends on them, as a processor would guess it wrongly for every word.
#define LOAD_STATES MOVQ (AX), R8; MOVQ 8(AX), R9; MOVQ 16(AX), R10; MOVQ 24(AX), R11

#define PUSH(entry, state) \
	MOVQ  state, DX; \
	MULXQ (BX)(entry*1), AX, DX; \
	MOVQ  8(BX)(entry*1), AX; \
	SHRXQ AX, DX, DX; \
	IMULQ 16(BX)(entry*1), DX; \
	ADDQ  24(BX)(entry*1), state; \
	ADDQ  DX, state

#define PUSH_PAIR(at, state) \
	MOVBLZX (at-8)(SI)(CX*1), R12; \
	MOVBLZX (at-7)(SI)(CX*1), R13; \
	SHLL    $6, R12; \
	SHLL    $6, R13; \
	MOVQ    32(BX)(R12*1), R14; \
	IMULQ   32(BX)(R13*1), R14; \
	SHLQ    $41, R14; \
	MOVL    state, (DI); \
	LEAQ    4(DI), DX; \
	MOVQ    state, AX; \
	SHRQ    $32, AX; \
	CMPQ    state, R14; \
	CMOVQCC AX, state; \
	CMOVQCC DX, DI; \
	PUSH(R13, state); \
	PUSH(R12, state)

// func encodeTokensBMI2(states *[lanes]uint64, words *[mostWords]uint32, tokens *byte, count int, table *[tokenKinds]encoding) int
TEXT ·encodeTokensBMI2(SB), NOSPLIT, $0-48
	MOVQ states+0(FP), AX
	MOVQ words+8(FP), DI
	MOVQ tokens+16(FP), SI
	MOVQ count+24(FP), CX
	MOVQ table+32(FP), BX
	LOAD_STATES

loop:
	PUSH_PAIR(6, R11)
	PUSH_PAIR(4, R10)
	PUSH_PAIR(2, R9)
	PUSH_PAIR(0, R8)
	SUBQ $8, CX
	JNZ  loop
	MOVQ states+0(FP), AX
	MOVQ R8, (AX)
	MOVQ R9, 8(AX)
	MOVQ R10, 16(AX)
	MOVQ R11, 24(AX)
	SUBQ words+8(FP), DI
	SHRQ $2, DI
	MOVQ DI, ret+40(FP)
	RET

#define POP(at, state) \
	ANDNL  state, R12, AX; \
	MOVL   (BX)(AX*4), AX; \
	SHRQ   $11, state; \
	MOVB   AX, (at)(DI); \
	BEXTRL R13, AX, DX; \
	SHRL   $20, AX; \
	IMULQ  AX, state; \
	ADDQ   DX, state

#define POP_PAIR(at, state) \
	POP(at, state); \
	POP(at+1, state); \
	MOVL    (SI), AX; \
	RORXQ   $32, state, DX; \
	ORQ     DX, AX; \
	LEAQ    4(SI), DX; \
	CMPQ    state, $0x7fffffff; \
	CMOVQLS AX, state; \
	CMOVQLS DX, SI

// func decodeTokensBMI2(states *[lanes]uint64, words *[mostWords]uint32, tokens *byte, count int, table *[slots]decoding)
TEXT ·decodeTokensBMI2(SB), NOSPLIT, $0-40
	MOVQ states+0(FP), AX
	MOVQ words+8(FP), SI
	MOVQ tokens+16(FP), DI
	MOVQ count+24(FP), CX
	MOVQ table+32(FP), BX
	MOVL $-2048, R12       // the bits that are not a slot's
	MOVL $0x0b08, R13      // a rank is 11 bits from bit 8
	LOAD_STATES

loop:
	POP_PAIR(0, R8)
	POP_PAIR(2, R9)
	POP_PAIR(4, R10)
	POP_PAIR(6, R11)
	ADDQ $8, DI
	SUBQ $8, CX
	JNZ  loop
	RET

// func countUpAVX2(table *decoding, count int, first decoding)
TEXT ·countUpAVX2(SB), NOSPLIT, $0-20
	MOVQ      table+0(FP), DI
	MOVQ      count+8(FP), CX
	MOVL      first+16(FP), BX
	SPLAT(BX, X0, Y0)
	SPLAT($(8<<8), X1, Y1)
	VPMOVZXBD eight<>(SB), Y2
	VPSLLD    $8, Y2, Y2
	VPADDD    Y2, Y0, Y0

loop:
	VMOVDQU Y0, (DI)
	VPADDD  Y1, Y0, Y0
	ADDQ    $32, DI
	SUBQ    $8, CX
	JG      loop
	VZEROUPPER
	RET

// func sumBitsAVX2(values *float32, count int) uint64
TEXT ·sumBitsAVX2(SB), NOSPLIT, $0-24
	MOVQ  values+0(FP), SI
	MOVQ  count+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y3, Y3, Y3

loop:
	VMOVDQU      (SI), Y1
	VPSRLQ       $32, Y1, Y2
	VPBLENDD     $0xaa, Y3, Y1, Y1
	VPADDQ       Y2, Y1, Y1
	VPADDQ       Y1, Y0, Y0
	ADDQ         $32, SI
	SUBQ         $8, CX
	JNZ          loop
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, ret+16(FP)
	VZEROUPPER
	RET
