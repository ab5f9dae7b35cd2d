#include "textflag.h"

// func prefetchRange(address unsafe.Pointer, size uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        line
	RET

// func prefetchRanges(first *addressRange, count int)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), SI
	MOVQ count+8(FP), DI
	SHLQ $4, DI
	ADDQ SI, DI
	MOVQ SI, CX

firstLine:
	MOVQ       (CX), AX
	PREFETCHT0 (AX)
	ADDQ       $16, CX
	CMPQ       CX, DI
	JCS        firstLine

nextRange:
	MOVQ (SI), AX
	ANDQ $-64, AX
	JMP  nextLine

otherLine:
	PREFETCHT0 (AX)

nextLine:
	ADDQ $64, AX
	CMPQ AX, 8(SI)
	JCS  otherLine
	ADDQ $16, SI
	CMPQ SI, DI
	JCS  nextRange
	RET
