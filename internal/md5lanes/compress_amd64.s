//go:build !purego

#include "textflag.h"

// Z0 to Z3 hold the state, Z4 to Z7 its value before the block, and Z16 to Z31 the message words.

#define LOAD(lane, row) \
	MOVQ       (8*lane)(SI), AX; \
	PREFETCHT1 512(AX)(DX*1); \
	VMOVDQU32  (AX)(DX*1), row

#define INTERLEAVE(low, high, first, second) \
	low       second, first, Z8; \
	high      second, first, second; \
	VMOVDQA32 Z8, first

// TRANSPOSE_WORDS transposes each 128-bit quarter of four rows. It leaves words 0, 2, 1 and 3 in a, b, c and d.
#define TRANSPOSE_WORDS(a, b, c, d) \
	INTERLEAVE(VPUNPCKLDQ, VPUNPCKHDQ, a, b); \
	INTERLEAVE(VPUNPCKLDQ, VPUNPCKHDQ, c, d); \
	INTERLEAVE(VPUNPCKLQDQ, VPUNPCKHQDQ, a, c); \
	INTERLEAVE(VPUNPCKLQDQ, VPUNPCKHQDQ, b, d)

#define SHUFFLE(first, second) \
	VSHUFI32X4 $0x88, second, first, Z8; \
	VSHUFI32X4 $0xdd, second, first, second; \
	VMOVDQA32  Z8, first

#define TRANSPOSE_QUARTERS(a, b, c, d) \
	SHUFFLE(a, b); \
	SHUFFLE(c, d); \
	SHUFFLE(a, c); \
	SHUFFLE(b, d)

// STEP is step index of RFC 1321. function is the truth table of the round's function over (d, b, c).
#define STEP(function, index, shift, word, a, b, c, d) \
	VPADDD.BCST (4*index)(BX), word, Z9; \
	VPADDD      Z9, a, a; \
	VMOVDQA32   d, Z8; \
	VPTERNLOGD  $function, c, b, Z8; \
	VPADDD      Z8, a, a; \
	VPROLD      $shift, a, a; \
	VPADDD      b, a, a

#define STEPS(function, index, shift0, shift1, shift2, shift3, word0, word1, word2, word3) \
	STEP(function, (index+0), shift0, word0, Z0, Z1, Z2, Z3); \
	STEP(function, (index+1), shift1, word1, Z3, Z0, Z1, Z2); \
	STEP(function, (index+2), shift2, word2, Z2, Z3, Z0, Z1); \
	STEP(function, (index+3), shift3, word3, Z1, Z2, Z3, Z0)

// func compressLanes(state *laneState, sources *[laneCount]*byte, size int, constants *[64]uint32)
TEXT ·compressLanes(SB), NOSPLIT, $0-32
	MOVQ state+0(FP), DI
	MOVQ sources+8(FP), SI
	MOVQ size+16(FP), CX
	MOVQ constants+24(FP), BX
	XORL DX, DX
	VMOVDQU32 0(DI), Z0
	VMOVDQU32 64(DI), Z1
	VMOVDQU32 128(DI), Z2
	VMOVDQU32 192(DI), Z3

block:
	LOAD(0, Z16)
	LOAD(1, Z17)
	LOAD(2, Z18)
	LOAD(3, Z19)
	LOAD(4, Z20)
	LOAD(5, Z21)
	LOAD(6, Z22)
	LOAD(7, Z23)
	LOAD(8, Z24)
	LOAD(9, Z25)
	LOAD(10, Z26)
	LOAD(11, Z27)
	LOAD(12, Z28)
	LOAD(13, Z29)
	LOAD(14, Z30)
	LOAD(15, Z31)
	TRANSPOSE_WORDS(Z16, Z17, Z18, Z19)
	TRANSPOSE_WORDS(Z20, Z21, Z22, Z23)
	TRANSPOSE_WORDS(Z24, Z25, Z26, Z27)
	TRANSPOSE_WORDS(Z28, Z29, Z30, Z31)
	TRANSPOSE_QUARTERS(Z16, Z20, Z24, Z28)
	TRANSPOSE_QUARTERS(Z17, Z21, Z25, Z29)
	TRANSPOSE_QUARTERS(Z18, Z22, Z26, Z30)
	TRANSPOSE_QUARTERS(Z19, Z23, Z27, Z31)

	VMOVDQA32 Z0, Z4
	VMOVDQA32 Z1, Z5
	VMOVDQA32 Z2, Z6
	VMOVDQA32 Z3, Z7
	STEPS(0xb8, 0, 7, 12, 17, 22, Z16, Z18, Z17, Z19)
	STEPS(0xb8, 4, 7, 12, 17, 22, Z20, Z22, Z21, Z23)
	STEPS(0xb8, 8, 7, 12, 17, 22, Z24, Z26, Z25, Z27)
	STEPS(0xb8, 12, 7, 12, 17, 22, Z28, Z30, Z29, Z31)
	STEPS(0xca, 16, 5, 9, 14, 20, Z18, Z21, Z27, Z16)
	STEPS(0xca, 20, 5, 9, 14, 20, Z22, Z25, Z31, Z20)
	STEPS(0xca, 24, 5, 9, 14, 20, Z26, Z29, Z19, Z24)
	STEPS(0xca, 28, 5, 9, 14, 20, Z30, Z17, Z23, Z28)
	STEPS(0x96, 32, 4, 11, 16, 23, Z22, Z24, Z27, Z29)
	STEPS(0x96, 36, 4, 11, 16, 23, Z18, Z20, Z23, Z25)
	STEPS(0x96, 40, 4, 11, 16, 23, Z30, Z16, Z19, Z21)
	STEPS(0x96, 44, 4, 11, 16, 23, Z26, Z28, Z31, Z17)
	STEPS(0x65, 48, 6, 10, 15, 21, Z16, Z23, Z29, Z22)
	STEPS(0x65, 52, 6, 10, 15, 21, Z28, Z19, Z25, Z18)
	STEPS(0x65, 56, 6, 10, 15, 21, Z24, Z31, Z21, Z30)
	STEPS(0x65, 60, 6, 10, 15, 21, Z20, Z27, Z17, Z26)
	VPADDD Z4, Z0, Z0
	VPADDD Z5, Z1, Z1
	VPADDD Z6, Z2, Z2
	VPADDD Z7, Z3, Z3

	ADDQ $64, DX
	CMPQ DX, CX
	JB   block

	VMOVDQU32 Z0, 0(DI)
	VMOVDQU32 Z1, 64(DI)
	VMOVDQU32 Z2, 128(DI)
	VMOVDQU32 Z3, 192(DI)
	VZEROUPPER
	RET
