#include "textflag.h"

// MATCH sets result to the buckets that accept each of 32 bytes as byte number index of a prefix.
#define MATCH(index, result) \
	VMOVDQU        index(SI)(AX*1), Y1;   \
	VBROADCASTI128 (32*index)(DI), Y3;    \
	VBROADCASTI128 (32*index+16)(DI), Y4; \
	VPSRLW         $4, Y1, Y2;            \
	VPAND          Y0, Y1, Y1;            \
	VPAND          Y0, Y2, Y2;            \
	VPSHUFB        Y1, Y3, Y3;            \
	VPSHUFB        Y2, Y4, Y4;            \
	VPAND          Y3, Y4, result

// func findCandidateAVX2(f *prefilter, text []byte, offset int) int
TEXT ·findCandidateAVX2(SB), NOSPLIT, $0-48
	MOVQ         f+0(FP), DI
	MOVQ         text_base+8(FP), SI
	MOVQ         text_len+16(FP), BX
	MOVQ         offset+32(FP), AX
	MOVL         $15, CX
	VMOVD        CX, X0
	VPBROADCASTB X0, Y0
	VPXOR        Y7, Y7, Y7

	// R8 is the last offset from which 35 bytes lie in the pages of text.
	LEAQ -1(SI)(BX*1), R8
	ORQ  $4095, R8
	SUBQ SI, R8
	SUBQ $34, R8

loop:
	CMPQ AX, BX
	JGE  done
	CMPQ AX, R8
	JGT  done
	MATCH(0, Y5)
	MATCH(1, Y6)
	VPAND Y6, Y5, Y5
	MATCH(2, Y6)
	VPAND Y6, Y5, Y5
	MATCH(3, Y6)
	VPAND Y6, Y5, Y5

	// The increment turns the lowest clear bit into the lowest set bit.
	VPCMPEQB  Y7, Y5, Y5
	VPMOVMSKB Y5, CX
	ADDQ      $32, AX
	INCL      CX
	JZ        loop
	TZCNTL    CX, CX
	LEAQ      -32(AX)(CX*1), AX

done:
	CMPQ    AX, BX
	CMOVQGT BX, AX
	MOVQ    AX, ret+40(FP)
	VZEROUPPER
	RET

// OUTSIDE sets CX to the mask of the bytes in Y8, whose high nibbles have the bits in Y9, that are not in a set.
#define OUTSIDE(set) \
	VBROADCASTI128 (16*set)(DX), Y1; \
	VPSHUFB        Y8, Y1, Y1;       \
	VPAND          Y9, Y1, Y1;       \
	VPCMPEQB       Y7, Y1, Y1;       \
	VPMOVMSKB      Y1, CX

// func summarizeAVX2(f *prefilter, text []byte, summary *textSummary, table *[summarySetCount + 1][16]uint8) bool
TEXT ·summarizeAVX2(SB), NOSPLIT, $0-49
	MOVQ f+0(FP), DI
	MOVQ text_base+8(FP), SI
	MOVQ text_len+16(FP), BX
	MOVQ table+40(FP), DX
	XORL AX, AX
	XORL R9, R9
	XORL R10, R10
	XORL R11, R11
	XORL R12, R12
	XORL R13, R13
	TESTQ BX, BX
	JZ    store

	// The last iteration reads up to 34 bytes past the end of text.
	LEAQ 34(BX), CX
	CMPQ CX, text_cap+24(FP)
	JLE  start
	LEAQ -1(SI)(BX*1), CX
	ANDQ $4095, CX
	CMPQ CX, $(4095-34)
	JLE  start
	MOVB $0, ret+48(FP)
	RET

start:
	MOVL         $15, CX
	VMOVD        CX, X0
	VPBROADCASTB X0, Y0
	VPXOR        Y7, Y7, Y7

	// BX is the number of remaining bytes, and R8 their mask.
next:
	MOVL    $32, CX
	CMPQ    BX, CX
	CMOVQLT BX, CX
	MOVQ    $-1, R8
	SHLQ    CX, R8
	NOTL    R8
	MATCH(3, Y5)
	MATCH(2, Y6)
	VPAND   Y6, Y5, Y5
	MATCH(1, Y6)
	VPAND   Y6, Y5, Y5
	MATCH(0, Y6)
	VPAND   Y6, Y5, Y5

	// MATCH has left the high nibbles in Y2.
	VMOVDQU        (SI)(AX*1), Y8
	VBROADCASTI128 64(DX), Y9
	VPSHUFB        Y2, Y9, Y9
	VPCMPEQB       Y7, Y5, Y5
	VPMOVMSKB      Y5, CX
	NOTL           CX
	ANDL           R8, CX
	ORL            CX, R9
	OUTSIDE(0)
	NOTL           CX
	ANDL           R8, CX
	ORL            CX, R10
	OUTSIDE(1)
	NOTL           CX
	ANDL           R8, CX
	ORL            CX, R11
	OUTSIDE(2)
	ANDL           R8, CX
	ORL            CX, R12
	OUTSIDE(3)
	NOTL           CX
	ANDL           R8, CX
	POPCNTL        CX, CX
	ADDL           CX, R13
	ADDQ           $32, AX
	SUBQ           $32, BX
	JGT            next
	VZEROUPPER

store:
	MOVQ summary+32(FP), DI
	MOVL R9, 0(DI)
	MOVL R10, 4(DI)
	MOVL R11, 8(DI)
	MOVL R12, 12(DI)
	MOVL R13, 16(DI)
	MOVB $1, ret+48(FP)
	RET
