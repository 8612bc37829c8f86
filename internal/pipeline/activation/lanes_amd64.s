// The loops of lanes.go in AVX2, eight lanes at a time. AX is the channel, and R12 the place in the stream.

#include "go_asm.h"
#include "textflag.h"

#define CONSTANT(value, x, y) MOVL $value, R13; VMOVD R13, x; VPBROADCASTD x, y

// BEGIN takes the lanes from DI. It leaves 2*quarters as a float in Y15, all bits but the sign's in Y14, and the low 12 in Y13.
#define BEGIN \
	MOVQ lanes_firsts(DI), R8; MOVQ lanes_masks(DI), R9;     \
	MOVQ lanes_words(DI), R12; ADDQ lanes_at(DI), R12;       \
	CONSTANT(0x41000000, X15, Y15); CONSTANT(0x7fffffff, X14, Y14); CONSTANT(0xfff, X13, Y13)

// LOAD leaves the tables of eight channels in Y0, their lane in R11, and its states in Y1.
#define LOAD \
	VANDPS (BX)(AX*4), Y14, Y0; VMULPS Y15, Y0, Y0; VCVTTPS2DQ Y0, Y0; \
	VPAND (R9)(AX*4), Y0, Y0; VPADDD (R8)(AX*4), Y0, Y0;               \
	MOVQ AX, R11; ANDQ lanes_last(DI), R11; VMOVDQU lanes_states(DI)(R11*4), Y1

// GATHER leaves in Y2 the entries that Y0 names.
#define GATHER VPCMPEQD Y3, Y3, Y3; VPXOR Y2, Y2, Y2; VPGATHERDD Y3, (DX)(Y0*4), Y2

// SHUFFLE leaves in Y5 the row of the table at R10 that the mask in Y4 names, and in R13 how many lanes that has.
#define SHUFFLE VMOVMSKPS Y4, R13; VPMOVZXBD (R10)(R13*8), Y5; POPCNTL R13, R13

#define END SUBQ lanes_words(DI), R12; MOVQ R12, lanes_at(DI); VZEROUPPER; RET

TEXT ·putAVX2(SB), NOSPLIT, $0-40
	MOVQ l+0(FP), DI
	MOVQ bySymbol+8(FP), DX
	MOVQ symbols+16(FP), SI
	MOVQ dither+24(FP), BX
	MOVQ n+32(FP), AX
	LEAQ ·packings(SB), R10
	BEGIN
	CONSTANT(const_slots, X12, Y12)
	CONSTANT(0xffff, X11, Y11)

loop:
	SUBQ      $8, AX
	LOAD
	VPMOVZXBD (SI)(AX*1), Y2
	VPSLLD    $8, Y0, Y0
	VPOR      Y2, Y0, Y0
	GATHER
	VMOVMSKPS Y2, R13
	MOVQ      AX, CX
	SHRQ      $3, CX
	ADDQ      lanes_rare(DI), CX
	MOVB      R13, (CX)
	VPAND     Y13, Y2, Y6 // the frequencies
	VPSRLD    $12, Y2, Y2
	VPAND     Y13, Y2, Y2 // the first slots

	// Those that are too large give a word to the stream.
	VPSRLD       $(31-const_slotBits), Y1, Y4
	VPCMPGTD     Y4, Y6, Y4
	VPCMPEQD     Y3, Y3, Y3
	VPXOR        Y3, Y4, Y4
	SHUFFLE
	VPAND        Y11, Y1, Y7
	VPERMD       Y7, Y5, Y7
	VEXTRACTI128 $1, Y7, X8
	VPACKUSDW    X8, X7, X7
	VMOVDQU      X7, -16(R12)
	ADDQ         R13, R13
	SUBQ         R13, R12
	VPSRLD       $16, Y1, Y7
	VPBLENDVB    Y4, Y7, Y1, Y1

	// The quotient is under 2^20, so in floats it is off by one at most.
	VCVTDQ2PS  Y1, Y7
	VCVTDQ2PS  Y6, Y8
	VDIVPS     Y8, Y7, Y7
	VCVTTPS2DQ Y7, Y7
	VPMULLD    Y6, Y7, Y8
	VPSUBD     Y8, Y1, Y8
	VPSRAD     $31, Y8, Y9
	VPADDD     Y9, Y7, Y7
	VPCMPGTD   Y8, Y6, Y9
	VPXOR      Y3, Y9, Y9
	VPSUBD     Y9, Y7, Y7
	VPSUBD     Y6, Y12, Y6
	VPMULLD    Y6, Y7, Y7
	VPADDD     Y2, Y1, Y1
	VPADDD     Y7, Y1, Y1
	VMOVDQU    Y1, lanes_states(DI)(R11*4)
	TESTQ      AX, AX
	JNZ        loop
	END

TEXT ·takeAVX2(SB), NOSPLIT, $0-40
	MOVQ l+0(FP), DI
	MOVQ bySlot+8(FP), DX
	MOVQ symbols+16(FP), SI
	MOVQ dither+24(FP), BX
	MOVQ n+32(FP), CX
	LEAQ ·spreadings(SB), R10
	BEGIN
	CONSTANT((const_slots-1), X12, Y12)
	CONSTANT(const_leastState, X11, Y11)
	XORL AX, AX

loop:
	LOAD
	VPSLLD       $const_slotBits, Y0, Y0
	VPAND        Y12, Y1, Y2
	VPOR         Y2, Y0, Y0
	GATHER
	VPSRLD       $24, Y2, Y6
	VEXTRACTI128 $1, Y6, X7
	VPACKUSDW    X7, X6, X6
	VPACKUSWB    X6, X6, X6
	VMOVQ        X6, (SI)(AX*1)
	VPAND        Y13, Y2, Y6
	VPSRLD       $const_slotBits, Y1, Y1
	VPMULLD      Y6, Y1, Y1
	VPSRLD       $12, Y2, Y2
	VPAND        Y13, Y2, Y2
	VPADDD       Y2, Y1, Y1

	// Those that are too small take a word from the stream.
	VPCMPGTD  Y1, Y11, Y4
	SHUFFLE
	VPMOVZXWD (R12), Y6
	VPERMD    Y6, Y5, Y6
	LEAQ      (R12)(R13*2), R12
	VPSLLD    $16, Y1, Y7
	VPOR      Y6, Y7, Y7
	VPBLENDVB Y4, Y7, Y1, Y1
	VMOVDQU   Y1, lanes_states(DI)(R11*4)
	ADDQ      $8, AX
	CMPQ      AX, CX
	JB        loop
	END
