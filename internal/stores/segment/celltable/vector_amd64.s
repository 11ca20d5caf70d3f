#include "go_asm.h"
#include "textflag.h"

// CHECKSUM adds the same word of four adjacent count blocks to their checksums.
#define CHECKSUM(OPERATION, OFFSET) \
	OPERATION (OFFSET)(SI), R8; \
	OPERATION (OFFSET+const_BlockBytes)(SI), R9; \
	OPERATION (OFFSET+2*const_BlockBytes)(SI), R10; \
	OPERATION (OFFSET+3*const_BlockBytes)(SI), R11

// SEED starts the checksum of the block at file offset DX, and advances DX.
#define SEED(REGISTER) \
	MOVL DX, REGISTER; \
	NOTL REGISTER; \
	ADDQ $const_BlockBytes, DX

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
	SUBQ $(4*const_BlockBytes), DI
	JLT  done
	SEED(R8)
	SEED(R9)
	SEED(R10)
	SEED(R11)
	MOVL $(const_PayloadBytes/8), CX

words:
	CHECKSUM(CRC32Q, 0)
	ADDQ $8, SI
	DECL CX
	JNZ  words
	CHECKSUM(CRC32L, 0)
	COMPARE(R8, 4)
	COMPARE(R9, 4+const_BlockBytes)
	COMPARE(R10, 4+2*const_BlockBytes)
	COMPARE(R11, 4+3*const_BlockBytes)
	ADDQ $(8+3*const_BlockBytes), SI
	ADDQ $(4*const_BlockBytes), AX
	JMP  blocks

done:
	MOVQ AX, sizeBytes+32(FP)
	RET
