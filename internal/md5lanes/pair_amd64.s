//go:build !purego

#include "textflag.h"

// One stream leaves most integer units idle, so two take little longer. R8 to R11 hold the state of
// the first, and R12 to R15 that of the second. Each ADD_ macro adds a round's function of (b, c, d) to a.

#define ADD_F(a, b, c, d) MOVL c, AX; XORL d, AX; ANDL b, AX; XORL d, AX; ADDL AX, a
#define ADD_G(a, b, c, d) ANDNL c, d, AX; ADDL AX, a; MOVL d, AX; ANDL b, AX; ADDL AX, a
#define ADD_H(a, b, c, d) MOVL c, AX; XORL d, AX; XORL b, AX; ADDL AX, a
#define ADD_I(a, b, c, d) MOVL d, AX; NOTL AX; ORL b, AX; XORL c, AX; ADDL AX, a

#define STEP(function, index, shift, word, source, a, b, c, d) \
	ADDL (4*index)(BX), a; \
	ADDL (4*word)(source), a; \
	function(a, b, c, d); \
	ROLL $shift, a; \
	ADDL b, a

#define STEPS(function, index, shift0, shift1, shift2, shift3, word0, word1, word2, word3) \
	STEP(function, (index+0), shift0, word0, SI, R8, R9, R10, R11); \
	STEP(function, (index+0), shift0, word0, DI, R12, R13, R14, R15); \
	STEP(function, (index+1), shift1, word1, SI, R11, R8, R9, R10); \
	STEP(function, (index+1), shift1, word1, DI, R15, R12, R13, R14); \
	STEP(function, (index+2), shift2, word2, SI, R10, R11, R8, R9); \
	STEP(function, (index+2), shift2, word2, DI, R14, R15, R12, R13); \
	STEP(function, (index+3), shift3, word3, SI, R9, R10, R11, R8); \
	STEP(function, (index+3), shift3, word3, DI, R13, R14, R15, R12)

#define ADD_STATE(index, register) ADDL (4*index)(DX), register; MOVL register, (4*index)(DX)

// func compressPair(state *[2][4]uint32, first, second *byte, size int, constants *[64]uint32)
TEXT ·compressPair(SB), NOSPLIT, $0-40
	MOVQ state+0(FP), DX
	MOVQ first+8(FP), SI
	MOVQ second+16(FP), DI
	MOVQ size+24(FP), CX
	MOVQ constants+32(FP), BX
	MOVL 0(DX), R8
	MOVL 4(DX), R9
	MOVL 8(DX), R10
	MOVL 12(DX), R11
	MOVL 16(DX), R12
	MOVL 20(DX), R13
	MOVL 24(DX), R14
	MOVL 28(DX), R15

block:
	PREFETCHT0 512(SI)
	PREFETCHT0 512(DI)
	STEPS(ADD_F, 0, 7, 12, 17, 22, 0, 1, 2, 3)
	STEPS(ADD_F, 4, 7, 12, 17, 22, 4, 5, 6, 7)
	STEPS(ADD_F, 8, 7, 12, 17, 22, 8, 9, 10, 11)
	STEPS(ADD_F, 12, 7, 12, 17, 22, 12, 13, 14, 15)
	STEPS(ADD_G, 16, 5, 9, 14, 20, 1, 6, 11, 0)
	STEPS(ADD_G, 20, 5, 9, 14, 20, 5, 10, 15, 4)
	STEPS(ADD_G, 24, 5, 9, 14, 20, 9, 14, 3, 8)
	STEPS(ADD_G, 28, 5, 9, 14, 20, 13, 2, 7, 12)
	STEPS(ADD_H, 32, 4, 11, 16, 23, 5, 8, 11, 14)
	STEPS(ADD_H, 36, 4, 11, 16, 23, 1, 4, 7, 10)
	STEPS(ADD_H, 40, 4, 11, 16, 23, 13, 0, 3, 6)
	STEPS(ADD_H, 44, 4, 11, 16, 23, 9, 12, 15, 2)
	STEPS(ADD_I, 48, 6, 10, 15, 21, 0, 7, 14, 5)
	STEPS(ADD_I, 52, 6, 10, 15, 21, 12, 3, 10, 1)
	STEPS(ADD_I, 56, 6, 10, 15, 21, 8, 15, 6, 13)
	STEPS(ADD_I, 60, 6, 10, 15, 21, 4, 11, 2, 9)
	ADD_STATE(0, R8)
	ADD_STATE(1, R9)
	ADD_STATE(2, R10)
	ADD_STATE(3, R11)
	ADD_STATE(4, R12)
	ADD_STATE(5, R13)
	ADD_STATE(6, R14)
	ADD_STATE(7, R15)

	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JNZ  block
	RET
