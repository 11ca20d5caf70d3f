#include "textflag.h"

// STORE writes the masks in AX and DX, limited to the text by R8, to element set of the window.
#define STORE(set) \
	SHLQ $32, DX; \
	ORQ  DX, AX;  \
	ANDQ R8, AX;  \
	MOVQ AX, (8*set)(DI)

// CLASSIFY looks up the bytes in Y0 and Y1, whose high nibbles have the bits in Y2 and Y3.
#define CLASSIFY(set) \
	VBROADCASTI128 (16*set)(BX), Y4; \
	VPSHUFB        Y0, Y4, Y5;       \
	VPSHUFB        Y1, Y4, Y6;       \
	VPAND          Y2, Y5, Y5;       \
	VPAND          Y3, Y6, Y6;       \
	VPADDUSB       Y7, Y5, Y5;       \
	VPADDUSB       Y7, Y6, Y6;       \
	VPMOVMSKB      Y5, AX;           \
	VPMOVMSKB      Y6, DX;           \
	STORE(set)

// func classifyAVX2(w *window, text []byte, table *[setCount][16]uint8) bool
TEXT ·classifyAVX2(SB), NOSPLIT, $0-41
	MOVQ w+0(FP), DI
	MOVQ text_base+8(FP), SI
	MOVQ text_len+16(FP), CX
	MOVQ table+32(FP), BX
	MOVQ $-1, R8
	CMPQ CX, $64
	JGE  load
	SHLQ CX, R8
	NOTQ R8
	MOVQ SI, AX
	ANDQ $4095, AX
	CMPQ AX, $4032
	JLE  load
	MOVB $0, ret+40(FP)
	RET

load:
	VMOVDQU        (SI), Y0
	VMOVDQU        32(SI), Y1
	MOVL           $15, AX
	VMOVD          AX, X7
	VPBROADCASTB   X7, Y7
	VBROADCASTI128 96(BX), Y4
	VPSRLW         $4, Y0, Y2
	VPSRLW         $4, Y1, Y3
	VPAND          Y7, Y2, Y2
	VPAND          Y7, Y3, Y3
	VPSHUFB        Y2, Y4, Y2
	VPSHUFB        Y3, Y4, Y3

	// Adding 127 with saturation sets the highest bit of each byte that is not zero.
	MOVL         $127, AX
	VMOVD        AX, X7
	VPBROADCASTB X7, Y7
	CLASSIFY(0)
	CLASSIFY(1)
	CLASSIFY(2)
	CLASSIFY(3)
	CLASSIFY(4)
	CLASSIFY(5)
	VPMOVMSKB    Y0, AX
	VPMOVMSKB    Y1, DX
	STORE(6)
	MOVB         $1, ret+40(FP)
	VZEROUPPER
	RET
