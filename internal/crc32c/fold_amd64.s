//go:build !purego

#include "textflag.h"

// FOLD multiplies an accumulator by x^2048 modulo the polynomial, and adds the next 64 bytes.
#define FOLD(offset, accumulator) \
	PREFETCHT0 (2048+offset)(SI); \
	VPCLMULQDQ $0x00, Z4, accumulator, Z5; \
	VPCLMULQDQ $0x11, Z4, accumulator, accumulator; \
	VPTERNLOGQ $0x96, offset(SI), Z5, accumulator

// func foldBlocks(data []byte, multipliers *[2]uint64) uint32
TEXT ·foldBlocks(SB), NOSPLIT, $256-36
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	MOVQ multipliers+24(FP), AX
	VBROADCASTI32X4 (AX), Z4

	// The initial value of the CRC inverts the first 32 bits.
	MOVL      $-1, AX
	VMOVD     AX, X0
	VPXORQ    (SI), Z0, Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3

fold:
	ADDQ $256, SI
	SUBQ $256, CX
	JZ   finish
	FOLD(0, Z0)
	FOLD(64, Z1)
	FOLD(128, Z2)
	FOLD(192, Z3)
	JMP  fold

finish:
	// The 256 bytes of the accumulators have the same CRC as data.
	VMOVDQU64 Z0, (SP)
	VMOVDQU64 Z1, 64(SP)
	VMOVDQU64 Z2, 128(SP)
	VMOVDQU64 Z3, 192(SP)
	VZEROUPPER
	XORL      AX, AX

reduce:
	CRC32Q (SP)(CX*8), AX
	INCQ   CX
	CMPQ   CX, $32
	JNE    reduce
	NOTL   AX
	MOVL   AX, ret+32(FP)
	RET
