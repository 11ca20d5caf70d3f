#include "go_asm.h"
#include "textflag.h"

DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $8

// An odd factor for each word of a string.
DATA hashFactors<>+0(SB)/8, $0x9E3779B97F4A7C15
DATA hashFactors<>+8(SB)/8, $0xC2B2AE3D27D4EB4F
DATA hashFactors<>+16(SB)/8, $0x165667B19E3779F9
DATA hashFactors<>+24(SB)/8, $0x85EBCA77C2B2AE63
DATA hashFactors<>+32(SB)/8, $0x27D4EB2F165667C5
DATA hashFactors<>+40(SB)/8, $0xD6E8FEB86659FD93
DATA hashFactors<>+48(SB)/8, $0xBF58476D1CE4E5B9
DATA hashFactors<>+56(SB)/8, $0x94D049BB133111EB
GLOBL hashFactors<>(SB), RODATA|NOPTR, $64

// REDUCE folds the eight words of a vector into its lowest with OPERATION.
#define REDUCE(OPERATION, Z, Y, X) \
	VEXTRACTI64X4 $1, Z, Y7; \
	OPERATION     Y7, Y, Y; \
	VEXTRACTI128  $1, Y, X7; \
	OPERATION     X7, X, X; \
	VPSHUFD       $0x4E, X, X7; \
	OPERATION     X7, X, X

// func findVectorBounds(values []uint64) (base, limit uint64)
TEXT ·findVectorBounds(SB), NOSPLIT, $0-40
	MOVQ      values_base+0(FP), SI
	MOVQ      values_len+8(FP), CX
	VMOVDQU64 (SI), Z0
	VMOVDQA64 Z0, Z1

loop:
	VMOVDQU64 (SI), Z2
	VPMINUQ   Z2, Z0, Z0
	VPMAXUQ   Z2, Z1, Z1
	ADDQ      $64, SI
	SUBQ      $8, CX
	JG        loop
	REDUCE(VPMINUQ, Z0, Y0, X0)
	REDUCE(VPMAXUQ, Z1, Y1, X1)
	VMOVQ     X0, base+24(FP)
	VMOVQ     X1, limit+32(FP)
	VZEROUPPER
	RET

// func findVectorExceptions(dst *uint32, values []uint64, threshold uint64, firstIndex int) int
TEXT ·findVectorExceptions(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         values_base+8(FP), SI
	MOVQ         values_len+16(FP), CX
	VPBROADCASTQ threshold+32(FP), Z0
	MOVQ         firstIndex+40(FP), AX
	VPBROADCASTD AX, Y1
	VPMOVZXBD    laneIndexes<>(SB), Y2
	VPADDD       Y2, Y1, Y1
	MOVL         $8, AX
	VPBROADCASTD AX, Y2
	XORL         DX, DX

loop:
	VPCMPUQ     $2, (SI), Z0, K1 // threshold <= value
	VMOVDQA     Y1, Y3
	VPCOMPRESSD Y1, K1, Y3
	VMOVDQU     Y3, (DI)(DX*4)
	KMOVB       K1, AX
	POPCNTL     AX, AX
	ADDQ        AX, DX
	VPADDD      Y2, Y1, Y1
	ADDQ        $64, SI
	SUBQ        $8, CX
	JG          loop
	MOVQ        DX, ret+48(FP)
	VZEROUPPER
	RET

// SET_MASKS sets AX and each word of Z1 to the low width bits, and K1 to the low width bytes. BX is the width.
#define SET_MASKS \
	MOVQ         $-1, AX; \
	BZHIQ        BX, AX, AX; \
	VPBROADCASTQ AX, Z1; \
	KMOVQ        AX, K1

// func packGroups(dst *byte, values []uint64, base uint64, width uint, layout *groupLayout)
TEXT ·packGroups(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         values_base+8(FP), SI
	MOVQ         values_len+16(FP), CX
	VPBROADCASTQ base+32(FP), Z0
	MOVQ         width+40(FP), BX
	MOVQ         layout+48(FP), DX
	SET_MASKS
	CMPQ         BX, $8
	JB           narrow
	VMOVDQU64    groupLayout_shifts(DX), Z2
	VMOVDQU64    groupLayout_packIndexes(DX), Z3
	VMOVDQU64    (groupLayout_packIndexes+64)(DX), Z4
	KMOVQ        groupLayout_packMasks(DX), K2
	KMOVQ        (groupLayout_packMasks+8)(DX), K3

	// A byte has bits of at most two adjacent values.
wideLoop:
	VMOVDQU64 (SI), Z5
	VPSUBQ    Z0, Z5, Z5
	VPANDQ    Z1, Z5, Z5
	VPSLLVQ   Z2, Z5, Z5
	VPERMB.Z  Z5, Z3, K2, Z6
	VPERMB.Z  Z5, Z4, K3, Z7
	VPORQ     Z7, Z6, Z6
	VMOVDQU8  Z6, K1, (DI)
	ADDQ      BX, DI
	ADDQ      $64, SI
	SUBQ      $8, CX
	JG        wideLoop
	VZEROUPPER
	RET

narrow:
	MOVQ  $0x0101010101010101, DX
	IMULQ AX, DX

narrowLoop:
	VMOVDQU64 (SI), Z5
	VPSUBQ    Z0, Z5, Z5
	VPMOVQB   Z5, X5
	VMOVQ     X5, AX
	PEXTQ     DX, AX, AX
	VMOVQ     AX, X5
	VMOVDQU8  X5, K1, (DI)
	ADDQ      BX, DI
	ADDQ      $64, SI
	SUBQ      $8, CX
	JG        narrowLoop
	VZEROUPPER
	RET

// func unpackGroups(dst []uint64, packed *byte, base uint64, width uint, layout *groupLayout)
TEXT ·unpackGroups(SB), NOSPLIT, $0-56
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), CX
	MOVQ         packed+24(FP), SI
	VPBROADCASTQ base+32(FP), Z0
	MOVQ         width+40(FP), BX
	MOVQ         layout+48(FP), DX
	SET_MASKS
	VMOVDQU64    groupLayout_shifts(DX), Z2
	VMOVDQU64    groupLayout_unpackIndexes(DX), Z3

loop:
	VMOVDQU8.Z (SI), K1, Z5
	VPERMB     Z5, Z3, Z5
	VPSRLVQ    Z2, Z5, Z5
	VPANDQ     Z1, Z5, Z5
	VPADDQ     Z0, Z5, Z5
	VMOVDQU64  Z5, (DI)
	ADDQ       BX, SI
	ADDQ       $64, DI
	SUBQ       $8, CX
	JG         loop
	VZEROUPPER
	RET

#define TEXT_FIELD (stringEncoder_values+stringList_text)
#define SPANS_FIELD (stringEncoder_values+stringList_spans)

// func addVectorStrings(e *stringEncoder, values [][]byte) int
//
// New and repeated values alternate unpredictably, so each is stored, and kept only if it is new.
TEXT ·addVectorStrings(SB), NOSPLIT, $0-40
	MOVQ      e+0(FP), DI
	MOVQ      TEXT_FIELD(DI), R8
	MOVQ      (TEXT_FIELD+8)(DI), R9
	MOVQ      SPANS_FIELD(DI), R10
	MOVQ      (SPANS_FIELD+8)(DI), R11
	MOVQ      (stringEncoder_references+8)(DI), R12
	MOVQ      stringEncoder_references(DI), AX
	LEAQ      (AX)(R12*8), R12
	MOVQ      values_base+8(FP), SI
	VMOVDQU64 hashFactors<>(SB), Z2
	XORL      R13, R13 // The index in values.
	JMP       test

loop:
	MOVQ       (SI), AX
	MOVQ       8(SI), BX                      // The length.
	CMPQ       BX, $const_vectorBytes
	JA         done
	ADDQ       $24, SI
	MOVQ       $-1, CX
	BZHIQ      BX, CX, CX
	KMOVQ      CX, K1
	VMOVDQU8.Z (AX), K1, Z0
	VPSRLQ     $29, Z0, Z1
	VPXORQ     Z0, Z1, Z1
	VPMULLQ    Z2, Z1, Z1
	REDUCE(VPADDQ, Z1, Y1, X1)
	VMOVQ      X1, AX
	SHRQ       $(64-const_stringSlotBits), AX
	XORQ       BX, AX                         // The slot.
	MOVWLZX    stringEncoder_slots(DI)(AX*2), DX
	XORL       CX, CX
	CMPQ       DX, R11
	CMOVQCC    CX, DX
	TESTQ      BX, BX
	CMOVQEQ    CX, DX                         // The index of the candidate, or that of the empty value.
	MOVL       (R10)(DX*8), CX
	MOVL       4(R10)(DX*8), R15
	SUBQ       CX, R15
	VMOVDQU8.Z (R8)(CX*1), K1, Z3
	VPCMPB     $4, Z3, Z0, K2
	KMOVQ      K2, CX
	XORQ       BX, R15
	VMOVDQU64  Z0, (R8)(R9*1)
	ADDQ       R9, BX
	MOVL       R9, (R10)(R11*8)
	MOVL       BX, 4(R10)(R11*8)
	MOVQ       DX, R14
	CMPQ       DX, $1
	SBBQ       $-1, R14                       // The reference of a repeated or empty value.
	ORQ        CX, R15                        // Zero for such a value.
	MOVL       $const_referenceNew, R15
	CMOVQNE    R15, R14
	CMOVQNE    R11, DX
	CMOVQNE    BX, R9
	LEAQ       1(R11), BX
	CMOVQNE    BX, R11
	MOVQ       R14, (R12)(R13*8)
	MOVW       DX, stringEncoder_slots(DI)(AX*2)
	INCQ       R13

test:
	CMPQ R13, values_len+16(FP)
	JB   loop

done:
	MOVQ R9, (TEXT_FIELD+8)(DI)
	MOVQ R11, (SPANS_FIELD+8)(DI)
	ADDQ R13, (stringEncoder_references+8)(DI)
	MOVQ R13, ret+32(FP)
	VZEROUPPER
	RET

// func copyVectorStrings(dst, text *byte, values []span) (count, size int)
TEXT ·copyVectorStrings(SB), NOSPLIT, $0-56
	MOVQ dst+0(FP), DI
	MOVQ text+8(FP), R8
	MOVQ values_base+16(FP), SI
	MOVQ values_len+24(FP), R9
	MOVQ $-1, R10
	XORL DX, DX
	XORL R11, R11
	JMP  test

loop:
	MOVL       (SI)(DX*8), AX
	MOVL       4(SI)(DX*8), BX
	SUBQ       AX, BX
	CMPQ       BX, $const_vectorBytes
	JA         done
	BZHIQ      BX, R10, CX
	KMOVQ      CX, K1
	VMOVDQU8.Z (R8)(AX*1), K1, Z16
	VMOVDQU8   Z16, K1, (DI)(R11*1)
	ADDQ       BX, R11
	INCQ       DX

test:
	CMPQ DX, R9
	JB   loop

done:
	MOVQ DX, count+40(FP)
	MOVQ R11, size+48(FP)
	RET
