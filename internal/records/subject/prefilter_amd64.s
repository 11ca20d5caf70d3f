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
