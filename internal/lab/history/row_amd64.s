#include "textflag.h"

// Each goes through its rows eight values at a time.

// SUM adds up the lanes of Y0, into X0.
#define SUM \
	VEXTRACTF128 $1, Y0, X1 \
	VADDPS       X1, X0, X0 \
	VHADDPS      X0, X0, X0 \
	VHADDPS      X0, X0, X0

// func shapeAVX2(r, normals, means, scales *row, size float32, bytes int)
TEXT ·shapeAVX2(SB), NOSPLIT, $0-48
	MOVQ         r+0(FP), DI
	MOVQ         normals+8(FP), SI
	MOVQ         means+16(FP), AX
	MOVQ         scales+24(FP), BX
	VBROADCASTSS size+32(FP), Y1
	MOVQ         bytes+40(FP), DX
	XORQ         CX, CX

next:
	VMOVUPS (SI)(CX*1), Y0
	VMULPS  (BX)(CX*1), Y0, Y0
	VADDPS  (AX)(CX*1), Y0, Y0
	VMULPS  Y1, Y0, Y0
	VMOVUPS Y0, (DI)(CX*1)
	ADDQ    $32, CX
	CMPQ    CX, DX
	JLT     next
	VZEROUPPER
	RET

// func squaredDistanceAVX2(r, other *row, bytes int) float32
TEXT ·squaredDistanceAVX2(SB), NOSPLIT, $0-28
	MOVQ   r+0(FP), SI
	MOVQ   other+8(FP), DI
	MOVQ   bytes+16(FP), DX
	XORQ   CX, CX
	VXORPS Y0, Y0, Y0

next:
	VMOVUPS (SI)(CX*1), Y1
	VSUBPS  (DI)(CX*1), Y1, Y1
	VMULPS  Y1, Y1, Y1
	VADDPS  Y1, Y0, Y0
	ADDQ    $32, CX
	CMPQ    CX, DX
	JLT     next
	SUM
	VZEROUPPER
	MOVSS   X0, ret+24(FP)
	RET

// func magnitudesAVX2(r *row, bytes int) float32
TEXT ·magnitudesAVX2(SB), NOSPLIT, $0-20
	MOVQ     r+0(FP), SI
	MOVQ     bytes+8(FP), DX
	XORQ     CX, CX
	VXORPS   Y0, Y0, Y0
	VPCMPEQD Y2, Y2, Y2
	VPSRLD   $1, Y2, Y2 // all but the sign

next:
	VANDPS (SI)(CX*1), Y2, Y1
	VADDPS Y1, Y0, Y0
	ADDQ   $32, CX
	CMPQ   CX, DX
	JLT    next
	SUM
	VZEROUPPER
	MOVSS  X0, ret+16(FP)
	RET
