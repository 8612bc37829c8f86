// The kernels of kernels.go in AVX2. A block is 512 bytes: sixteen rows of eight numbers, one row to a register.

#include "go_asm.h"
#include "textflag.h"

// NEXT steps AX through a block.
#define NEXT(step, loop) ADDQ $step, AX; CMPQ AX, $512; JB loop

// SUM64 leaves the sum of Y0's four int64s in AX.
#define SUM64 \
	VEXTRACTI128 $1, Y0, X1; VPADDQ X1, X0, X0; \
	VPSHUFD $0x4e, X0, X1; VPADDQ X1, X0, X0;   \
	VMOVQ X0, AX

// LOAD reads a row from DI and negates the numbers that the mask at SI marks. R8 points to the table of signs.
#define LOAD(row, y) \
	MOVBLZX row(SI), BX; SHLL $5, BX; \
	VMOVDQU (32*row)(DI), y; VPSIGND (R8)(BX*1), y, y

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

TEXT ·toFixedAVX2(SB), NOSPLIT, $0-20
	MOVQ         v+0(FP), DI
	MOVQ         values+8(FP), SI
	VBROADCASTSS factor+16(FP), Y1
	XORL         AX, AX

loop:
	VMULPS     (SI)(AX*1), Y1, Y0
	VCVTTPS2DQ Y0, Y0
	VMOVDQU    Y0, (DI)(AX*1)
	NEXT(32, loop)
	VZEROUPPER
	RET

TEXT ·sumSquaresAVX2(SB), NOSPLIT, $0-16
	MOVQ  v+0(FP), SI
	VPXOR Y0, Y0, Y0
	XORL  AX, AX

loop:
	VMOVDQU (SI)(AX*1), Y1
	VPSRLQ  $32, Y1, Y2
	VPMULDQ Y1, Y1, Y1
	VPMULDQ Y2, Y2, Y2
	VPADDQ  Y2, Y1, Y1
	VPADDQ  Y1, Y0, Y0
	NEXT(32, loop)
	SUM64
	MOVQ AX, ret+8(FP)
	VZEROUPPER
	RET

TEXT ·toFloatAVX2(SB), NOSPLIT, $0-32
	MOVQ         values+0(FP), DX
	MOVQ         v+8(FP), DI
	MOVQ         m+16(FP), SI
	VBROADCASTSS unit+24(FP), Y1
	VBROADCASTSS scale+28(FP), Y2
	LEAQ         ·signs(SB), R8
	XORL         AX, AX

loop:
	LOAD(0, Y0)
	VCVTDQ2PS Y0, Y0
	VMULPS    Y1, Y0, Y0
	VMULPS    Y2, Y0, Y0
	VMOVUPS   Y0, (DX)(AX*1)
	INCQ      SI
	ADDQ      $32, DI
	NEXT(32, loop)
	VZEROUPPER
	RET

// ROW loads a row and transforms it. Each line pairs numbers that are 1, 2 and 4 apart, as (a + b, a - b).
#define ROW(row, y) \
	LOAD(row, y);                                            \
	VPSHUFD $0xb1, y, Y8; VPSIGND Y13, y, y; VPADDD Y8, y, y; \
	VPSHUFD $0x4e, y, Y8; VPSIGND Y14, y, y; VPADDD Y8, y, y; \
	VPERM2I128 $1, y, y, Y8; VPSIGND Y15, y, y; VPADDD Y8, y, y

// PAIR replaces two rows by their sum and their difference.
#define PAIR(a, b) VPSUBD b, a, Y8; VPADDD b, a, a; VMOVDQA Y8, b

// HALF transforms eight rows into Y0 to Y7.
#define HALF \
	ROW(0, Y0); ROW(1, Y1); ROW(2, Y2); ROW(3, Y3); ROW(4, Y4); ROW(5, Y5); ROW(6, Y6); ROW(7, Y7); \
	PAIR(Y0, Y1); PAIR(Y2, Y3); PAIR(Y4, Y5); PAIR(Y6, Y7); \
	PAIR(Y0, Y2); PAIR(Y1, Y3); PAIR(Y4, Y6); PAIR(Y5, Y7); \
	PAIR(Y0, Y4); PAIR(Y1, Y5); PAIR(Y2, Y6); PAIR(Y3, Y7)

#define STORE(row, y) VMOVDQU y, (32*row)(DI)

// JOIN pairs a row of the second half, at DI, with the same row of the first, and stores both.
#define JOIN(row, y) VMOVDQU (32*row-256)(DI), Y9; PAIR(Y9, y); VMOVDQU Y9, (32*row-256)(DI); STORE(row, y)

TEXT ·transformAVX2(SB), NOSPLIT, $0-16
	MOVQ    v+0(FP), DI
	MOVQ    m+8(FP), SI
	LEAQ    ·signs(SB), R8
	VMOVDQU (32*0xaa)(R8), Y13
	VMOVDQU (32*0xcc)(R8), Y14
	VMOVDQU (32*0xf0)(R8), Y15
	HALF
	STORE(0, Y0); STORE(1, Y1); STORE(2, Y2); STORE(3, Y3); STORE(4, Y4); STORE(5, Y5); STORE(6, Y6); STORE(7, Y7)
	ADDQ $256, DI
	ADDQ $8, SI
	HALF
	JOIN(0, Y0); JOIN(1, Y1); JOIN(2, Y2); JOIN(3, Y3); JOIN(4, Y4); JOIN(5, Y5); JOIN(6, Y6); JOIN(7, Y7)
	VZEROUPPER
	RET

// TURN turns the even numbers of Y0 and Y1, by the cosines in Y2 and the sines in Y3, into the int64s of a and b.
#define TURN(a, b) \
	VPMULDQ Y0, Y2, a; VPMULDQ Y1, Y3, Y8; VPADDQ Y15, a, a; VPADDQ Y8, a, a; \
	VPMULDQ Y1, Y2, b; VPMULDQ Y0, Y3, Y8; VPADDQ Y15, b, b; VPSUBQ Y8, b, b

// MERGE stores a row whose even and odd numbers are int64s in two registers.
#define MERGE(row, even, odd) \
	VPSRLQ $const_angleBits, even, even; VPSLLQ $(32-const_angleBits), odd, odd; \
	VPBLENDD $0xaa, odd, even, even; STORE(row, even)

TEXT ·turnAVX2(SB), NOSPLIT, $0-24
	MOVQ         v+0(FP), DI
	MOVQ         m+8(FP), SI
	MOVQ         by+16(FP), DX
	LEAQ         ·signs(SB), R8
	MOVQ         $(1<<(const_angleBits-1)), AX
	VMOVQ        AX, X15
	VPBROADCASTQ X15, Y15
	XORL         AX, AX

loop:
	LOAD(0, Y0); LOAD(8, Y1)
	VMOVDQU angles_cos(DX), Y2
	VMOVDQU angles_sin(DX), Y3
	TURN(Y4, Y5)
	VPSRLQ  $32, Y0, Y0
	VPSRLQ  $32, Y1, Y1
	VPSRLQ  $32, Y2, Y2
	VPSRLQ  $32, Y3, Y3
	TURN(Y6, Y7)
	MERGE(0, Y4, Y6); MERGE(8, Y5, Y7)
	INCQ    SI
	ADDQ    $32, DI
	ADDQ    $32, DX
	NEXT(64, loop)
	VZEROUPPER
	RET

// CHOOSE writes a row's signs, adds its products with its levels to Y0, and leaves the levels' indexes in y.
#define CHOOSE(row, y) \
	VMOVDQU (32*row)(SI)(AX*1), Y1; VMOVMSKPS Y1, BX; MOVB BX, row(DI); VPABSD Y1, Y1; \
	VCVTDQ2PS Y1, Y2; VMULPS Y15, Y2, Y2; VCVTTPS2DQ Y2, Y2; VPMINUD Y14, Y2, Y2;      \
	VPCMPEQD Y3, Y3, Y3; VPXOR y, y, y; VPGATHERDD Y3, (R8)(Y2*4), y;                  \
	VPSRLD $8, y, Y2; VPAND Y13, y, y;                                                 \
	VPMULUDQ Y1, Y2, Y3; VPADDQ Y3, Y0, Y0;                                            \
	VPSRLQ $32, Y1, Y1; VPSRLQ $32, Y2, Y2; VPMULUDQ Y1, Y2, Y3; VPADDQ Y3, Y0, Y0

TEXT ·packAVX2(SB), NOSPLIT, $0-48
	MOVQ         planes+0(FP), DI
	MOVQ         bits+8(FP), R9
	MOVQ         v+16(FP), SI
	VBROADCASTSS toCell+24(FP), Y15
	MOVQ         nearest+32(FP), R8
	MOVL         $(const_cells-1), AX
	VMOVD        AX, X14
	VPBROADCASTD X14, Y14
	VPCMPEQD     Y13, Y13, Y13
	VPSRLD       $24, Y13, Y13
	MOVQ         $0x0703060205010400, AX // puts in order what two packings interleave
	VMOVQ        AX, X12
	VPMOVZXBD    X12, Y12
	MOVQ         $9, AX                  // the shift that brings an index's highest bit to the top of its byte
	SUBQ         R9, AX
	VMOVQ        AX, X11
	VPXOR        Y0, Y0, Y0
	XORL         AX, AX

rows:
	CHOOSE(0, Y4); CHOOSE(1, Y5); CHOOSE(2, Y6); CHOOSE(3, Y7)
	VPACKUSDW Y5, Y4, Y4
	VPACKUSDW Y7, Y6, Y6
	VPACKUSWB Y6, Y4, Y4
	VPERMD    Y4, Y12, Y4
	VPSLLW    X11, Y4, Y4
	MOVQ      DI, DX
	MOVQ      R9, CX

plane:
	DECQ      CX
	JZ        done
	ADDQ      $const_planeBytes, DX
	VPMOVMSKB Y4, BX
	MOVL      BX, (DX)
	VPADDB    Y4, Y4, Y4
	JMP       plane

done:
	ADDQ $4, DI
	NEXT(128, rows)
	SUM64
	MOVQ AX, ret+40(FP)
	VZEROUPPER
	RET

// Both of these look up the eight indexes in x's low bytes. Up to eight levels fit a register, which is quicker.
#define PERMUTE(row, x) VPMOVZXBD x, Y4; VPERMD Y13, Y4, Y5; VMOVDQU Y5, (32*row)(DI)(AX*1)
#define GATHER(row, x) \
	VPMOVZXBD x, Y4; VPCMPEQD Y6, Y6, Y6; VPXOR Y5, Y5, Y5; \
	VPGATHERDD Y6, (R8)(Y4*4), Y5; VMOVDQU Y5, (32*row)(DI)(AX*1)

// fourBytes copies each of four bytes eight times.
DATA fourBytes<>+0(SB)/8, $0x0000000000000000
DATA fourBytes<>+8(SB)/8, $0x0101010101010101
DATA fourBytes<>+16(SB)/8, $0x0202020202020202
DATA fourBytes<>+24(SB)/8, $0x0303030303030303
GLOBL fourBytes<>(SB), RODATA|NOPTR, $32

TEXT ·unpackAVX2(SB), NOSPLIT, $0-32
	MOVQ         v+0(FP), DI
	MOVQ         planes+8(FP), SI
	MOVQ         bits+16(FP), R9
	MOVQ         levels+24(FP), R8
	VMOVDQU      (R8), Y13
	VMOVDQU      fourBytes<>(SB), Y14
	MOVQ         $0x8040201008040201, AX
	VMOVQ        AX, X15
	VPBROADCASTQ X15, Y15
	XORL         AX, AX

rows:
	VPXOR Y0, Y0, Y0 // 32 indexes, a byte each
	MOVQ  SI, DX
	MOVQ  R9, CX

plane:
	DECQ         CX
	JZ           lookUp
	ADDQ         $const_planeBytes, DX
	VPBROADCASTD (DX), Y1
	VPSHUFB      Y14, Y1, Y1
	VPAND        Y15, Y1, Y1
	VPCMPEQB     Y15, Y1, Y1
	VPADDB       Y0, Y0, Y0
	VPSUBB       Y1, Y0, Y0
	JMP          plane

lookUp:
	VPSRLDQ      $8, X0, X1
	VEXTRACTI128 $1, Y0, X2
	VPSRLDQ      $8, X2, X3
	CMPQ         R9, $4
	JA           many
	PERMUTE(0, X0); PERMUTE(1, X1); PERMUTE(2, X2); PERMUTE(3, X3)
	JMP done

many:
	GATHER(0, X0); GATHER(1, X1); GATHER(2, X2); GATHER(3, X3)

done:
	ADDQ $4, SI
	NEXT(128, rows)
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
