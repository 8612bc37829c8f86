// The kernels of kernels.go in AVX2. AX counts the values up to CX, which is a multiple of eight.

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

TEXT ·quantizeAVX2(SB), NOSPLIT, $0-60
	MOVQ         counts+0(FP), DI
	MOVQ         symbols+8(FP), R8
	MOVQ         row+16(FP), SI
	MOVQ         base+24(FP), DX
	MOVQ         dither+32(FP), BX
	MOVQ         n+40(FP), CX
	VBROADCASTSS perStep+48(FP), Y15
	VPXOR        Y14, Y14, Y14
	XORL         AX, AX

loop:
	VMOVUPS      (SI)(AX*4), Y0
	VSUBPS       (DX)(AX*4), Y0, Y0
	VMULPS       Y15, Y0, Y0
	VADDPS       (BX)(AX*4), Y0, Y2
	VCVTPS2DQ    Y2, Y0
	VCVTDQ2PS    Y0, Y3
	VSUBPS       Y3, Y2, Y2
	VMULPS       Y2, Y2, Y2
	VADDPS       Y2, Y14, Y14
	VMOVDQU      Y0, (DI)(AX*4)
	VPSRAD       $31, Y0, Y1
	VPADDD       Y0, Y0, Y0
	VPXOR        Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKSSDW    X1, X0, X0 // both packings saturate, which makes the escape
	VPACKUSWB    X0, X0, X0
	VMOVQ        X0, (R8)(AX*1)
	NEXT
	TOTAL(Y14, Y14, Y14, Y14)
	VMOVSS X8, missed+56(FP)
	VZEROUPPER
	RET

TEXT ·widenAVX2(SB), NOSPLIT, $0-24
	MOVQ counts+0(FP), DI
	MOVQ symbols+8(FP), SI
	MOVQ n+16(FP), CX
	XORL AX, AX

loop:
	VPMOVZXBD (SI)(AX*1), Y0
	VPSLLD    $31, Y0, Y1
	VPSRAD    $31, Y1, Y1
	VPSRLD    $1, Y0, Y0
	VPXOR     Y1, Y0, Y0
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

// TWO interleaves the bytes of two lines, and PUT stores the two lines that a register has.
#define TWO(line, x) \
	MOVQ (8*line)(BX)(AX*8), R8; MOVQ (8*line+8)(BX)(AX*8), R9; \
	VMOVQ (SI)(R8*1), x; VMOVQ (SI)(R9*1), X8; VPUNPCKLBW X8, x, x
#define PUT(line, x) \
	MOVQ (8*line)(DX)(AX*8), R8; MOVQ (8*line+8)(DX)(AX*8), R9; \
	VMOVQ x, (DI)(R8*1); VMOVHPS x, (DI)(R9*1)

TEXT ·transposeAVX2(SB), NOSPLIT, $0-40
	MOVQ dst+0(FP), DI
	MOVQ to+8(FP), DX
	MOVQ src+16(FP), SI
	MOVQ from+24(FP), BX
	MOVQ n+32(FP), CX
	XORL AX, AX

loop:
	TWO(0, X0); TWO(2, X1); TWO(4, X2); TWO(6, X3)
	VPUNPCKLWD X1, X0, X4
	VPUNPCKHWD X1, X0, X5
	VPUNPCKLWD X3, X2, X6
	VPUNPCKHWD X3, X2, X7
	VPUNPCKLDQ X6, X4, X0
	VPUNPCKHDQ X6, X4, X1
	VPUNPCKLDQ X7, X5, X2
	VPUNPCKHDQ X7, X5, X3
	PUT(0, X0); PUT(2, X1); PUT(4, X2); PUT(6, X3)
	NEXT
	RET
