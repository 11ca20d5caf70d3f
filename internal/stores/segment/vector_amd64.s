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

// LOAD_STRING sets K1 to the low BX bytes, and Z0 to those of the string at AX.
#define LOAD_STRING \
	MOVQ       $-1, CX; \
	BZHIQ      BX, CX, CX; \
	KMOVQ      CX, K1; \
	VMOVDQU8.Z (AX), K1, Z0

// func addVectorStrings(e *stringEncoder, values [][]byte) int
//
// The first loop leaves the slot of each value in place of its reference. In one loop, each
// mispredicted comparison would wait for its hash.
TEXT ·addVectorStrings(SB), NOSPLIT, $0-40
	MOVQ      e+0(FP), DI
	MOVQ      (stringEncoder_references+8)(DI), R12
	MOVQ      stringEncoder_references(DI), AX
	LEAQ      (AX)(R12*8), R12
	MOVQ      values_base+8(FP), SI
	VMOVDQU64 hashFactors<>(SB), Z2
	XORL      R13, R13

hashLoop:
	MOVQ    (SI), AX
	MOVQ    8(SI), BX
	CMPQ    BX, $const_vectorBytes
	JA      hashed
	LOAD_STRING
	VPSRLQ  $29, Z0, Z1
	VPXORQ  Z0, Z1, Z1
	VPMULLQ Z2, Z1, Z1
	REDUCE(VPADDQ, Z1, Y1, X1)
	VMOVQ   X1, AX
	SHRQ    $(64-const_stringSlotBits), AX
	XORQ    BX, AX
	MOVQ    AX, (R12)(R13*8)
	ADDQ    $24, SI
	INCQ    R13
	CMPQ    R13, values_len+16(FP)
	JB      hashLoop

hashed:
	ADDQ R13, (stringEncoder_references+8)(DI)
	MOVQ R13, ret+32(FP)
	LEAQ (R12)(R13*8), R13
	MOVQ values_base+8(FP), SI
	MOVQ TEXT_FIELD(DI), R8
	MOVQ (TEXT_FIELD+8)(DI), R9
	MOVQ SPANS_FIELD(DI), R10
	MOVQ (SPANS_FIELD+8)(DI), R11
	JMP  test

lookupLoop:
	MOVQ    (SI), AX
	MOVQ    8(SI), BX
	MOVL    $const_referenceEmpty, DX
	TESTQ   BX, BX
	JZ      next
	LOAD_STRING
	MOVQ    (R12), AX
	MOVWLZX stringEncoder_slots(DI)(AX*2), DX
	CMPQ    DX, R11
	JAE     insert
	MOVL    (R10)(DX*8), CX
	LEAQ    (CX)(BX*1), R15
	CMPL    R15, 4(R10)(DX*8)
	JNE     insert
	VPCMPB  $4, (R8)(CX*1), Z0, K1, K2
	INCQ    DX
	KORTESTQ K2, K2
	JZ      next

insert:
	MOVW      R11, stringEncoder_slots(DI)(AX*2)
	VMOVDQU64 Z0, (R8)(R9*1)
	MOVL      R9, (R10)(R11*8)
	ADDQ      BX, R9
	MOVL      R9, 4(R10)(R11*8)
	INCQ      R11
	MOVL      $const_referenceNew, DX

next:
	MOVQ DX, (R12)
	ADDQ $8, R12
	ADDQ $24, SI

test:
	CMPQ R12, R13
	JB   lookupLoop
	MOVQ R9, (TEXT_FIELD+8)(DI)
	MOVQ R11, (SPANS_FIELD+8)(DI)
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

// CHECKSUM adds the same word of four adjacent count blocks to their checksums.
#define CHECKSUM(OPERATION, OFFSET) \
	OPERATION (OFFSET)(SI), R8; \
	OPERATION (OFFSET+const_countBlockBytes)(SI), R9; \
	OPERATION (OFFSET+2*const_countBlockBytes)(SI), R10; \
	OPERATION (OFFSET+3*const_countBlockBytes)(SI), R11

// SEED starts the checksum of the block at file offset DX, and advances DX.
#define SEED(REGISTER) \
	MOVL DX, REGISTER; \
	NOTL REGISTER; \
	ADDQ $const_countBlockBytes, DX

// COMPARE jumps to done unless REGISTER is the complement of the checksum at OFFSET.
#define COMPARE(REGISTER, OFFSET) \
	NOTL REGISTER; \
	CMPL REGISTER, (OFFSET)(SI); \
	JNE  done

// func measureSealedBlocks(data []byte, fileOffset int64) (sizeBytes int)
TEXT ·measureSealedBlocks(SB), NOSPLIT, $0-40
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), DI
	MOVQ fileOffset+24(FP), DX
	XORL AX, AX

blocks:
	SUBQ $(4*const_countBlockBytes), DI
	JLT  done
	SEED(R8)
	SEED(R9)
	SEED(R10)
	SEED(R11)
	MOVL $(const_countPayloadBytes/8), CX

words:
	CHECKSUM(CRC32Q, 0)
	ADDQ $8, SI
	DECL CX
	JNZ  words
	CHECKSUM(CRC32L, 0)
	COMPARE(R8, 4)
	COMPARE(R9, 4+const_countBlockBytes)
	COMPARE(R10, 4+2*const_countBlockBytes)
	COMPARE(R11, 4+3*const_countBlockBytes)
	ADDQ $(8+3*const_countBlockBytes), SI
	ADDQ $(4*const_countBlockBytes), AX
	JMP  blocks

done:
	MOVQ AX, sizeBytes+32(FP)
	RET

// MATCH sets MASK to the words of the vector at OFFSET whose service equals Z0.
#define MATCH(OFFSET, MASK) \
	VPSRLD   $const_cellServiceShift, (OFFSET)(SI), Z1; \
	VPCMPEQD Z0, Z1, MASK

// func findVectorServiceWords(block *[countBlockBytes]byte, service uint32) uint64
TEXT ·findVectorServiceWords(SB), NOSPLIT, $0-24
	MOVQ         block+0(FP), SI
	MOVL         service+8(FP), AX
	VPBROADCASTD AX, Z0
	MATCH(0, K1)
	MATCH(64, K2)
	MATCH(128, K3)
	MATCH(192, K4)
	KUNPCKWD     K1, K2, K1
	KUNPCKWD     K3, K4, K3
	KUNPCKDQ     K1, K3, K1
	KMOVQ        K1, AX
	MOVQ         AX, ret+16(FP)
	VZEROUPPER
	RET
