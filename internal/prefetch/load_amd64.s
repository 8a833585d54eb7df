//go:build !purego

#include "textflag.h"

// LOAD_LINES prefetches each cache line from AX up to BX. A prefetch of an invalid address does not fault.
#define LOAD_LINES \
	ANDQ       $-64, AX; \
next: \
	PREFETCHT0 (AX); \
	ADDQ       $64, AX; \
	CMPQ       AX, BX; \
	JCS        next

// func loadRange(start unsafe.Pointer, size uintptr)
TEXT ·loadRange(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	TESTQ AX, AX
	JEQ  done
	ADDQ AX, BX
	LOAD_LINES

done:
	RET

// func loadStack(calleeSize, callerSize uintptr)
TEXT ·loadStack(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ SP, AX
	MOVQ SP, BX
	SUBQ calleeSize+0(FP), AX
	ADDQ callerSize+8(FP), BX
	LOAD_LINES
	RET
