#include "go_asm.h"
#include "textflag.h"

// SI and DI point into the input and the output, and R10 and R11 are their limits. BX is
// decoder.bits, and the low 6 bits of CX are bitCount. AX is an entry, and DX was BX before it.

#define LITERALS (codes_literals+table_entries)
#define DISTANCES (codes_distances+table_entries)

#define REFILL \
	SHLXQ CX, (SI), R13; \
	ORQ   R13, BX;       \
	MOVL  CX, R13;       \
	NOTL  R13;           \
	SHRL  $3, R13;       \
	ANDL  $7, R13;       \
	ADDQ  R13, SI;       \
	ORL   $56, CX

#define FIND_ENTRY(mask, entries) \
	MOVL BX, AX;   \
	ANDL mask, AX; \
	MOVL entries(R8)(AX*4), AX

// FIND_SUBENTRY follows the entry of a subtable, whose bits are taken.
#define FIND_SUBENTRY(entries) \
	RORXL $8, AX, R13;  \
	ANDL  $15, R13;     \
	BZHIL R13, BX, R13; \
	SHRL  $16, AX;      \
	ADDL  R13, AX;      \
	MOVL  entries(R8)(AX*4), AX

#define TAKE_BITS \
	MOVQ  BX, DX;     \
	SHRXQ AX, BX, BX; \
	SUBL  AX, CX

#define STORE_LITERAL \
	SHRL $16, AX;  \
	MOVB AX, (DI); \
	INCQ DI

// VALUE is the base of the entry plus its extra bits.
#define VALUE(result) \
	BZHIQ AX, DX, DX;      \
	RORXL $8, AX, result;  \
	SHRXQ result, DX, DX;  \
	SHRL  $16, AX;         \
	LEAL  (AX)(DX*1), result

// func decodeSymbolsBMI2(d *decoder, c *codes, inputLimit, outputLimit int) (result int)
TEXT ·decodeSymbolsBMI2(SB), NOSPLIT, $0-40
	MOVQ d+0(FP), AX
	MOVQ c+8(FP), R8
	MOVQ decoder_input(AX), SI
	MOVQ decoder_output(AX), R12
	MOVQ inputLimit+16(FP), R10
	MOVQ outputLimit+24(FP), R11
	ADDQ SI, R10
	ADDQ R12, R11
	ADDQ decoder_inputOffset(AX), SI
	MOVQ decoder_outputOffset(AX), DI
	ADDQ R12, DI
	MOVQ decoder_bits(AX), BX
	MOVQ decoder_bitCount(AX), CX
	MOVQ (codes_literals+table_mask)(R8), R9
	REFILL
	FIND_ENTRY(R9, LITERALS)
	JMP  symbol

literal:
	STORE_LITERAL
	FIND_ENTRY(R9, LITERALS)
	REFILL

next:
	CMPQ SI, R10
	JAE  atLimit
	CMPQ DI, R11
	JAE  atLimit

	// Two literals and a length take at most 42 bits, which leaves the index of any main table.
symbol:
	TAKE_BITS
	TESTL AX, AX
	JNS   length
	STORE_LITERAL
	FIND_ENTRY(R9, LITERALS)
	TAKE_BITS
	TESTL AX, AX
	JNS   length
	STORE_LITERAL
	FIND_ENTRY(R9, LITERALS)
	TAKE_BITS
	TESTL AX, AX
	JS    literal

length:
	TESTL $const_isSpecial, AX
	JNZ   specialLength

plainLength:
	VALUE(R14)
	FIND_ENTRY((codes_distances+table_mask)(R8), DISTANCES)
	REFILL
	TAKE_BITS
	TESTL $const_isSpecial, AX
	JNZ   specialDistance

	// R14 is the length and R15 the distance. The copy goes from DX to R14, and ends at DI.
plainDistance:
	VALUE(R15)
	FIND_ENTRY(R9, LITERALS)
	REFILL
	MOVQ DI, DX
	SUBQ R12, DX
	SUBQ R15, DX
	JB   corrupt
	ADDQ R12, DX
	ADDQ R14, DI
	LEAQ (DX)(R15*1), R14
	CMPL R15, $16
	JB   repeat

copy:
	MOVOU (DX), X0
	MOVOU X0, (R14)
	MOVOU 16(DX), X0
	MOVOU X0, 16(R14)
	MOVOU 32(DX), X0
	MOVOU X0, 32(R14)
	ADDQ  $48, DX
	ADDQ  $48, R14
	CMPQ  R14, DI
	JB    copy
	JMP   next

	// Each step doubles the period, until the two sides of a 16-byte move no longer overlap.
repeat:
	MOVOU (DX), X0
	MOVOU X0, (R14)
	ADDQ  R15, R14
	ADDL  R15, R15
	CMPQ  R14, DI
	JAE   next
	CMPL  R15, $16
	JB    repeat
	JMP   copy

specialDistance:
	TESTL $const_isSubtable, AX
	JZ    corrupt
	FIND_SUBENTRY(DISTANCES)
	TAKE_BITS
	TESTL $const_isSpecial, AX
	JZ    plainDistance
	JMP   corrupt

specialLength:
	TESTL $const_isSubtable, AX
	JZ    endOrInvalid
	FIND_SUBENTRY(LITERALS)
	TAKE_BITS
	TESTL AX, AX
	JS    literal
	TESTL $const_isSpecial, AX
	JZ    plainLength

endOrInvalid:
	TESTL $const_isEndOfBlock, AX
	JZ    corrupt
	MOVQ  $const_resultEndOfBlock, result+32(FP)
	JMP   store

corrupt:
	MOVQ $const_resultCorrupt, result+32(FP)
	JMP  store

atLimit:
	MOVQ $const_resultAtLimit, result+32(FP)

store:
	MOVQ d+0(FP), AX
	SUBQ decoder_input(AX), SI
	MOVQ SI, decoder_inputOffset(AX)
	SUBQ R12, DI
	MOVQ DI, decoder_outputOffset(AX)
	MOVQ BX, decoder_bits(AX)
	ANDL $63, CX
	MOVQ CX, decoder_bitCount(AX)
	RET
