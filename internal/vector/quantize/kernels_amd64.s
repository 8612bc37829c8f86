// The kernels of kernels.go in AVX2. A block is 512 bytes: sixteen rows of eight numbers, one row to a register.

#include "go_asm.h"
#include "textflag.h"

// NEXT steps AX through a block.
#define NEXT(step, loop) ADDQ $step, AX; CMPQ AX, $512; JB loop

TEXT ·largestBitsAVX2(SB), NOSPLIT, $0-12
	MOVQ     values+0(FP), SI
	VPXOR    Y0, Y0, Y0
	VPCMPEQD Y2, Y2, Y2
	VPSRLD   $1, Y2, Y2
	XORL     AX, AX

loop:
	VPAND   (SI)(AX*1), Y2, Y1
	VPMAXUD Y1, Y0, Y0
	NEXT(32, loop)
	VEXTRACTI128 $1, Y0, X1
	VPMAXUD X1, X0, X0
	VPSHUFD $0x4e, X0, X1
	VPMAXUD X1, X0, X0
	VPSHUFD $0xb1, X0, X1
	VPMAXUD X1, X0, X0
	VMOVD   X0, AX
	MOVL    AX, ret+8(FP)
	VZEROUPPER
	RET

#define ADD4(at) \
	VCVTPS2PD (4*at)(SI), Y0; VMULPD Y1, Y0, Y0; \
	VADDPD (8*at)(DI), Y0, Y0; VMOVUPD Y0, (8*at)(DI)

TEXT ·addWeightedAVX2(SB), NOSPLIT, $0-32
	MOVQ         sums+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSD weight+24(FP), Y1

loop:
	ADD4(0); ADD4(4)
	ADDQ $32, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JNZ  loop
	VZEROUPPER
	RET

// func divideAVX2(values *float32, sums *float64, count int, total float64)
TEXT ·divideAVX2(SB), NOSPLIT, $0-32
	MOVQ         values+0(FP), DI
	MOVQ         sums+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSD total+24(FP), Y1

loop:
	VMOVUPD    (SI), Y0
	VDIVPD     Y1, Y0, Y0
	VCVTPD2PSY Y0, X0
	VMOVUPS    X0, (DI)
	ADDQ       $32, SI
	ADDQ       $16, DI
	SUBQ       $4, CX
	JNZ        loop
	VZEROUPPER
	RET

// func carriesAVX2(sums *float64, count int) int
TEXT ·carriesAVX2(SB), NOSPLIT, $0-24
	MOVQ     sums+0(FP), SI
	MOVQ     count+8(FP), CX
	VPCMPEQQ Y1, Y1, Y1
	VPSRLQ   $63, Y1, Y2
	VPSLLQ   $52, Y2, Y2 // the exponent's lowest bit
	VPSRLQ   $53, Y1, Y1
	VPSLLQ   $52, Y1, Y1 // all its bits
	VPXOR    Y3, Y3, Y3

loop:
	VPAND     (SI), Y1, Y0
	VPADDQ    Y2, Y0, Y0
	VPOR      Y0, Y3, Y3
	ADDQ      $32, SI
	SUBQ      $4, CX
	JNZ       loop
	VMOVMSKPD Y3, AX
	MOVQ      AX, ret+16(FP)
	VZEROUPPER
	RET
