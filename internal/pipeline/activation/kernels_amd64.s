// The kernels of kernels.go in AVX2. AX counts the values up to CX, which is a multiple of eight.

#include "go_asm.h"
#include "textflag.h"

#define NEXT ADDQ $8, AX; CMPQ AX, CX; JB loop

// ADD adds the values in x to a spread. Y13 has ones, Y14 zeros, and Y15 all bits but the sign's.
#define ADD(x, squares, logs, nonzero) \
	VMULPS x, x, Y8; VADDPS Y8, squares, squares;            \
	VPAND Y15, x, Y8; VCVTDQ2PS Y8, Y8; VADDPS Y8, logs, logs; \
	VMINPS Y13, Y8, Y8; VADDPS Y8, nonzero, nonzero

// TOTAL leaves the sums of four registers in X8.
#define TOTAL(a, b, c, d) \
	VHADDPS b, a, Y8; VHADDPS d, c, Y9; VHADDPS Y9, Y8, Y8; \
	VEXTRACTF128 $1, Y8, X9; VADDPS X9, X8, X8

TEXT ·measureAVX2(SB), NOSPLIT, $0-40
	MOVQ      sums+0(FP), DI
	MOVQ      row+8(FP), SI
	MOVQ      mean+16(FP), DX
	MOVQ      other+24(FP), BX
	MOVQ      n+32(FP), CX
	VPXOR     Y10, Y10, Y10
	VPXOR     Y0, Y0, Y0
	VPXOR     Y1, Y1, Y1
	VPXOR     Y2, Y2, Y2
	VPXOR     Y3, Y3, Y3
	VPXOR     Y4, Y4, Y4
	VPXOR     Y5, Y5, Y5
	VPXOR     Y14, Y14, Y14
	VPCMPEQD  Y15, Y15, Y15
	VPSRLD    $31, Y15, Y13
	VCVTDQ2PS Y13, Y13
	VPSRLD    $1, Y15, Y15
	XORL      AX, AX

loop:
	VMOVUPS (SI)(AX*4), Y6
	VSUBPS  (DX)(AX*4), Y6, Y7
	ADD(Y6, Y0, Y1, Y2)
	ADD(Y7, Y3, Y4, Y5)
	VSUBPS  (BX)(AX*4), Y6, Y7
	VMULPS  Y7, Y7, Y7
	VADDPS  Y7, Y10, Y10
	NEXT
	TOTAL(Y0, Y1, Y2, Y14)
	VMOVUPS X8, (DI)
	TOTAL(Y3, Y4, Y5, Y10)
	VMOVUPS X8, 16(DI)
	VZEROUPPER
	RET

TEXT ·approachAVX2(SB), NOSPLIT, $0-28
	MOVQ         mean+0(FP), DI
	MOVQ         row+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSS share+24(FP), Y15
	XORL         AX, AX

loop:
	VMOVUPS (SI)(AX*4), Y0
	VSUBPS  (DI)(AX*4), Y0, Y0
	VMULPS  Y15, Y0, Y0
	VADDPS  (DI)(AX*4), Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	NEXT
	VZEROUPPER
	RET

TEXT ·quantizeAVX2(SB), NOSPLIT, $0-68
	MOVQ         counts+0(FP), DI
	MOVQ         symbols+8(FP), R8
	MOVQ         roots+16(FP), R9
	MOVQ         row+24(FP), SI
	MOVQ         base+32(FP), DX
	MOVQ         dither+40(FP), BX
	MOVQ         n+48(FP), CX
	VBROADCASTSS perStep+56(FP), Y15
	VPCMPEQD     Y13, Y13, Y13
	VPSRLD       $1, Y13, Y13
	MOVL         $const_mostCounted, AX
	VMOVD        AX, X12
	VPBROADCASTD X12, Y12
	VCVTDQ2PS    Y12, Y12
	VPXOR        Y14, Y14, Y14
	XORL         AX, AX

loop:
	VMOVUPS      (SI)(AX*4), Y0
	VSUBPS       (DX)(AX*4), Y0, Y0
	VMULPS       Y15, Y0, Y0
	VANDPS       Y13, Y0, Y1
	VMINPS       Y12, Y1, Y1
	VSQRTPS      Y1, Y1
	VADDPS       (R9)(AX*4), Y1, Y1
	VMOVUPS      Y1, (R9)(AX*4)
	VADDPS       (BX)(AX*4), Y0, Y2
	VCVTPS2DQ    Y2, Y0
	VCVTDQ2PS    Y0, Y3
	VSUBPS       Y3, Y2, Y2
	VMULPS       Y2, Y2, Y2
	VADDPS       Y2, Y14, Y14
	VMOVDQU      Y0, (DI)(AX*4)
	VPSIGND      (BX)(AX*4), Y0, Y0 // no dither is 0
	VPSRAD       $31, Y0, Y1
	VPADDD       Y0, Y0, Y0
	VPXOR        Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKSSDW    X1, X0, X0 // both packings saturate, which makes the escape
	VPACKUSWB    X0, X0, X0
	VMOVQ        X0, (R8)(AX*1)
	NEXT
	TOTAL(Y14, Y14, Y14, Y14)
	VMOVSS X8, missed+64(FP)
	VZEROUPPER
	RET

TEXT ·widenAVX2(SB), NOSPLIT, $0-32
	MOVQ counts+0(FP), DI
	MOVQ symbols+8(FP), SI
	MOVQ dither+16(FP), BX
	MOVQ n+24(FP), CX
	XORL AX, AX

loop:
	VPMOVZXBD (SI)(AX*1), Y0
	VPSLLD    $31, Y0, Y1
	VPSRAD    $31, Y1, Y1
	VPSRLD    $1, Y0, Y0
	VPXOR     Y1, Y0, Y0
	VPSIGND   (BX)(AX*4), Y0, Y0
	VMOVDQU   Y0, (DI)(AX*4)
	NEXT
	VZEROUPPER
	RET

TEXT ·dequantizeAVX2(SB), NOSPLIT, $0-56
	MOVQ         row+0(FP), DI
	MOVQ         mean+8(FP), R8
	MOVQ         counts+16(FP), SI
	MOVQ         base+24(FP), DX
	MOVQ         dither+32(FP), BX
	MOVQ         n+40(FP), CX
	VBROADCASTSS step+48(FP), Y15
	VBROADCASTSS share+52(FP), Y14
	XORL         AX, AX

loop:
	VCVTDQ2PS (SI)(AX*4), Y0
	VSUBPS    (BX)(AX*4), Y0, Y0
	VMULPS    Y15, Y0, Y0
	VADDPS    (DX)(AX*4), Y0, Y0
	VMOVUPS   Y0, (DI)(AX*4)
	VMOVUPS   (R8)(AX*4), Y1
	VSUBPS    Y1, Y0, Y0
	VMULPS    Y14, Y0, Y0
	VADDPS    Y1, Y0, Y0
	VMOVUPS   Y0, (R8)(AX*4)
	NEXT
	VZEROUPPER
	RET
