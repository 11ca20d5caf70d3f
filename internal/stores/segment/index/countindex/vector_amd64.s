#include "go_asm.h"
#include "textflag.h"

// func findVectorServiceWords(block *[timeBlockBytes]byte, service uint32) uint64
TEXT ·findVectorServiceWords(SB), NOSPLIT, $0-24
	MOVQ         block+0(FP), SI
	MOVL         service+8(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0
	MOVL         $(const_timeBlockBytes-32), CX

loop:
	VMOVDQU   (SI)(CX*1), Y1
	VPSRLD    $const_cellServiceShift, Y1, Y1
	VPCMPEQD  Y0, Y1, Y1
	VMOVMSKPS Y1, BX
	SHLQ      $8, AX
	ORQ       BX, AX
	SUBQ      $32, CX
	JGE       loop
	MOVQ      AX, ret+16(FP)
	VZEROUPPER
	RET
