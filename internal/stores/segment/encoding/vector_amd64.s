#include "go_asm.h"
#include "textflag.h"

// The vectorBytes from offset vectorBytes-N on have N set bytes.
DATA byteMasks<>+0(SB)/8, $-1
DATA byteMasks<>+8(SB)/8, $-1
DATA byteMasks<>+16(SB)/8, $-1
DATA byteMasks<>+24(SB)/8, $-1
DATA byteMasks<>+32(SB)/8, $-1
DATA byteMasks<>+40(SB)/8, $-1
DATA byteMasks<>+48(SB)/8, $-1
DATA byteMasks<>+56(SB)/8, $-1
GLOBL byteMasks<>(SB), RODATA|NOPTR, $128

// REDUCE folds the four words of a vector into its lowest with OPERATION.
#define REDUCE(OPERATION, Y, X) \
	VEXTRACTI128 $1, Y, X7; \
	OPERATION    X7, X, X; \
	VPSHUFD      $0x4E, X, X7; \
	OPERATION    X7, X, X

// func findVectorBounds(values []uint64) (base, limit, union uint64)
TEXT ·findVectorBounds(SB), NOSPLIT, $0-48
	MOVQ    values_base+0(FP), SI
	MOVQ    values_len+8(FP), CX
	VMOVDQU (SI), Y0
	VMOVDQA Y0, Y1
	VMOVDQA Y0, Y2

loop:
	VMOVDQU (SI), Y3
	VMOVDQU 32(SI), Y4
	VMINPD  Y3, Y4, Y5
	VMINPD  Y5, Y0, Y0
	VMAXPD  Y3, Y4, Y5
	VMAXPD  Y5, Y1, Y1
	VPOR    Y3, Y4, Y5
	VPOR    Y5, Y2, Y2
	ADDQ    $64, SI
	SUBQ    $8, CX
	JG      loop
	REDUCE(VMINPD, Y0, X0)
	REDUCE(VMAXPD, Y1, X1)
	REDUCE(VPOR, Y2, X2)
	VMOVQ   X0, base+24(FP)
	VMOVQ   X1, limit+32(FP)
	VMOVQ   X2, union+40(FP)
	VZEROUPPER
	RET

// func findGroupExceptions(dst *uint32, values []uint64, threshold uint64, firstIndex int, lists *[256][8]uint8) int
TEXT ·findGroupExceptions(SB), NOSPLIT, $0-64
	MOVQ         dst+0(FP), DI
	MOVQ         values_base+8(FP), SI
	MOVQ         values_len+16(FP), CX
	MOVQ         lists+48(FP), R8
	VPCMPEQQ     Y6, Y6, Y6
	VPSLLQ       $63, Y6, Y6           // The comparison is signed.
	VPBROADCASTQ threshold+32(FP), Y0
	VPXOR        Y6, Y0, Y0
	MOVQ         firstIndex+40(FP), AX
	VMOVD        AX, X1
	VPBROADCASTD X1, Y1
	MOVL         $8, AX
	VMOVD        AX, X2
	VPBROADCASTD X2, Y2
	XORL         DX, DX

loop:
	VPXOR     (SI), Y6, Y3
	VPXOR     32(SI), Y6, Y4
	VPCMPGTQ  Y3, Y0, Y3
	VPCMPGTQ  Y4, Y0, Y4
	VMOVMSKPD Y3, AX
	VMOVMSKPD Y4, BX
	SHLL      $4, BX
	ORL       BX, AX
	XORL      $0xFF, AX
	VPMOVZXBD (R8)(AX*8), Y3
	VPADDD    Y1, Y3, Y3
	VMOVDQU   Y3, (DI)(DX*4)
	POPCNTL   AX, AX
	ADDQ      AX, DX
	VPADDD    Y2, Y1, Y1
	ADDQ      $64, SI
	SUBQ      $8, CX
	JG        loop
	MOVQ      DX, ret+56(FP)
	VZEROUPPER
	RET

// SET_MASK sets each word of Y1 to the low BX bits.
#define SET_MASK \
	MOVQ         $-1, AX; \
	BZHIQ        BX, AX, AX; \
	VMOVQ        AX, X1; \
	VPBROADCASTQ X1, Y1

// func packGroups(dst *byte, values []uint64, base uint64, width uint)
TEXT ·packGroups(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         values_base+8(FP), SI
	MOVQ         values_len+16(FP), CX
	VPBROADCASTQ base+32(FP), Y0
	MOVQ         width+40(FP), BX
	SET_MASK
	VMOVQ        BX, X8
	VPADDQ       X8, X8, X9
	VPADDQ       X9, X9, X10
	MOVL         $64, AX
	VMOVQ        AX, X11
	VPSUBQ       X10, X11, X11

loop:
	VMOVDQU      (SI), Y2
	VMOVDQU      32(SI), Y3
	VPSUBQ       Y0, Y2, Y2
	VPSUBQ       Y0, Y3, Y3
	VPAND        Y1, Y2, Y2
	VPAND        Y1, Y3, Y3
	VPUNPCKLQDQ  Y3, Y2, Y4
	VPUNPCKHQDQ  Y3, Y2, Y5
	VPSLLQ       X8, Y5, Y5
	VPOR         Y5, Y4, Y4  // The values 0 and 1, 4 and 5, 2 and 3, 6 and 7.
	VEXTRACTI128 $1, Y4, X5
	VPSLLQ       X9, X5, X5
	VPOR         X5, X4, X4  // The values 0 to 3, and 4 to 7.
	VPSRLDQ      $8, X4, X5
	VPSRLQ       X11, X5, X6
	VPSLLQ       X10, X5, X5
	VPOR         X5, X4, X4
	VPUNPCKLQDQ  X6, X4, X4
	VMOVDQU      X4, (DI)
	ADDQ         BX, DI
	ADDQ         $64, SI
	SUBQ         $8, CX
	JG           loop
	VZEROUPPER
	RET

// UNPACK_HALF stores at OFFSET the four values of the pairs at FIRST and SECOND.
#define UNPACK_HALF(FIRST, SECOND, INDEXES, SHIFTS, OFFSET) \
	VMOVDQU     (SI)(FIRST*1), X6; \
	VINSERTI128 $1, (SI)(SECOND*1), Y6, Y6; \
	VPSHUFB     INDEXES, Y6, Y6; \
	VPSRLVQ     SHIFTS, Y6, Y6; \
	VPAND       Y1, Y6, Y6; \
	VPADDQ      Y0, Y6, Y6; \
	VMOVDQU     Y6, OFFSET(DI)

// func unpackGroups(dst []uint64, packed *byte, base uint64, width uint, layout *groupLayout)
TEXT ·unpackGroups(SB), NOSPLIT, $0-56
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), CX
	MOVQ         packed+24(FP), SI
	VPBROADCASTQ base+32(FP), Y0
	MOVQ         width+40(FP), BX
	MOVQ         layout+48(FP), DX
	SET_MASK
	MOVQ         groupLayout_pairStarts(DX), R8
	MOVQ         (groupLayout_pairStarts+8)(DX), R9
	MOVQ         (groupLayout_pairStarts+16)(DX), R10
	MOVQ         (groupLayout_pairStarts+24)(DX), R11
	VMOVDQU      groupLayout_byteIndexes(DX), Y2
	VMOVDQU      (groupLayout_byteIndexes+32)(DX), Y3
	VMOVDQU      groupLayout_shifts(DX), Y4
	VMOVDQU      (groupLayout_shifts+32)(DX), Y5

loop:
	UNPACK_HALF(R8, R9, Y2, Y4, 0)
	UNPACK_HALF(R10, R11, Y3, Y5, 32)
	ADDQ BX, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JG   loop
	VZEROUPPER
	RET

#define TEXT_FIELD (StringEncoder_Values+StringList_Text)
#define SPANS_FIELD (StringEncoder_Values+StringList_Spans)

// LOAD_STRING sets Y0 and Y1 to the BX bytes at AX and arbitrary further ones. It reads no page of memory that lacks a
// byte of the string: near the end of one, it goes through COPY_STRING.
#define LOAD_STRING(COPY, COPIED) \
	MOVL    AX, CX; \
	ANDL    $4095, CX; \
	CMPL    CX, $(4096-const_VectorBytes); \
	JA      COPY; \
COPIED: \
	VMOVDQU (AX), Y0; \
	VMOVDQU 32(AX), Y1

#define COPY_STRING(COPY, NEXT_BYTE, COPIED) \
COPY: \
	MOVQ AX, R15; \
	MOVQ SP, AX; \
	MOVQ BX, CX; \
NEXT_BYTE: \
	MOVB -1(R15)(CX*1), DX; \
	MOVB DX, -1(AX)(CX*1); \
	DECQ CX; \
	JNZ  NEXT_BYTE; \
	JMP  COPIED

// func addVectorStrings(e *StringEncoder, values [][]byte) int
//
// The first loop leaves the slot of each value in place of its reference. In one loop, each
// mispredicted comparison would wait for its hash.
TEXT ·addVectorStrings(SB), NOSPLIT, $64-40
	MOVQ e+0(FP), DI
	MOVQ (StringEncoder_References+8)(DI), R12
	MOVQ StringEncoder_References(DI), AX
	LEAQ (AX)(R12*8), R12
	MOVQ values_base+8(FP), SI
	LEAQ byteMasks<>+const_VectorBytes(SB), R8
	XORL R13, R13

hashLoop:
	MOVQ         (SI), AX
	MOVQ         8(SI), BX
	CMPQ         BX, $const_VectorBytes
	JA           hashed
	TESTQ        BX, BX
	JZ           nextHash
	LOAD_STRING(hashCopy, hashCopied)
	MOVQ         R8, CX
	SUBQ         BX, CX
	VPAND        (CX), Y0, Y0
	VPAND        32(CX), Y1, Y1
	VEXTRACTI128 $1, Y0, X2
	VEXTRACTI128 $1, Y1, X3
	VAESENC      X2, X0, X0
	VAESENC      X1, X0, X0
	VAESENC      X3, X0, X0
	VAESENC      X0, X0, X0
	VAESENC      X0, X0, X0
	VMOVD        X0, AX
	SHRL         $(32-const_stringSlotBits), AX
	XORL         BX, AX
	MOVQ         AX, (R12)(R13*8)

nextHash:
	ADDQ $24, SI
	INCQ R13
	CMPQ R13, values_len+16(FP)
	JB   hashLoop

hashed:
	ADDQ R13, (StringEncoder_References+8)(DI)
	MOVQ R13, ret+32(FP)
	LEAQ (R12)(R13*8), R13
	MOVQ values_base+8(FP), SI
	MOVQ TEXT_FIELD(DI), R8
	MOVQ (TEXT_FIELD+8)(DI), R9
	MOVQ SPANS_FIELD(DI), R10
	MOVQ (SPANS_FIELD+8)(DI), R11
	JMP  test

lookupLoop:
	MOVQ      (SI), AX
	MOVQ      8(SI), BX
	MOVL      $const_ReferenceEmpty, DX
	TESTQ     BX, BX
	JZ        next
	LOAD_STRING(lookupCopy, lookupCopied)
	MOVQ      (R12), AX
	MOVWLZX   StringEncoder_slots(DI)(AX*2), DX
	CMPQ      DX, R11
	JAE       insert
	MOVL      (R10)(DX*8), CX
	LEAQ      (CX)(BX*1), R15
	CMPL      R15, 4(R10)(DX*8)
	JNE       insert
	VPCMPEQB  (R8)(CX*1), Y0, Y2
	VPCMPEQB  32(R8)(CX*1), Y1, Y3
	VPMOVMSKB Y2, CX
	VPMOVMSKB Y3, R15
	SHLQ      $32, R15
	ORQ       R15, CX
	NOTQ      CX
	INCQ      DX
	BZHIQ     BX, CX, CX
	JZ        next

insert:
	MOVW    R11, StringEncoder_slots(DI)(AX*2)
	VMOVDQU Y0, (R8)(R9*1)
	VMOVDQU Y1, 32(R8)(R9*1)
	MOVL    R9, (R10)(R11*8)
	ADDQ    BX, R9
	MOVL    R9, 4(R10)(R11*8)
	INCQ    R11
	MOVL    $const_ReferenceNew, DX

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

	COPY_STRING(hashCopy, hashNextByte, hashCopied)
	COPY_STRING(lookupCopy, lookupNextByte, lookupCopied)

// func copyVectorStrings(dst, text *byte, values []Span) (count, size int)
TEXT ·copyVectorStrings(SB), NOSPLIT, $0-56
	MOVQ dst+0(FP), DI
	MOVQ text+8(FP), R8
	MOVQ values_base+16(FP), SI
	MOVQ values_len+24(FP), R9
	XORL DX, DX
	XORL R11, R11
	JMP  test

loop:
	MOVL    (SI)(DX*8), AX
	MOVL    4(SI)(DX*8), BX
	SUBQ    AX, BX
	CMPQ    BX, $const_VectorBytes
	JA      done
	VMOVDQU (R8)(AX*1), Y0
	VMOVDQU 32(R8)(AX*1), Y1
	VMOVDQU Y0, (DI)(R11*1)
	VMOVDQU Y1, 32(DI)(R11*1)
	ADDQ    BX, R11
	INCQ    DX

test:
	CMPQ DX, R9
	JB   loop

done:
	MOVQ DX, count+40(FP)
	MOVQ R11, size+48(FP)
	VZEROUPPER
	RET

// func findVectorProbes(text []byte, middle, last int, probes uint32) int
TEXT ·findVectorProbes(SB), NOSPLIT, $0-56
	MOVQ         text_base+0(FP), SI
	MOVQ         text_len+8(FP), CX
	MOVQ         middle+24(FP), R8
	MOVQ         last+32(FP), R9
	MOVL         probes+40(FP), AX
	VMOVD        AX, X4
	VPBROADCASTB X4, Y0
	VPSRLD       $8, X4, X4
	VPBROADCASTB X4, Y1
	VPSRLD       $8, X4, X4
	VPBROADCASTB X4, Y2
	VPSRLD       $8, X4, X4
	VPBROADCASTB X4, Y3
	ADDQ         SI, R8
	ADDQ         SI, R9
	XORL         AX, AX

loop:
	VPOR      (SI)(AX*1), Y3, Y4
	VPOR      (R8)(AX*1), Y3, Y5
	VPOR      (R9)(AX*1), Y3, Y6
	VPCMPEQB  Y0, Y4, Y4
	VPCMPEQB  Y1, Y5, Y5
	VPCMPEQB  Y2, Y6, Y6
	VPAND     Y5, Y4, Y4
	VPAND     Y6, Y4, Y4
	VPMOVMSKB Y4, DX
	TESTL     DX, DX
	JNZ       found
	ADDQ      $32, AX
	CMPQ      AX, CX
	JB        loop
	JMP       done

found:
	BSFL DX, DX
	ADDQ DX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+48(FP)
	RET
