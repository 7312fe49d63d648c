#include "textflag.h"

// Z0 to Z15 are ChaCha20's sixteen words, with one block in each lane. See keystream for the lanes.

DATA sigma<>+0(SB)/8, $"expand 3"
DATA sigma<>+8(SB)/8, $"2-byte k"
GLOBL sigma<>(SB), RODATA|NOPTR, $16

// The lanes' block counters, a byte each, and then what each adds to the nonce.
DATA lanes<>+0(SB)/8, $0x0504030201000100
DATA lanes<>+8(SB)/8, $0x0d0c0b0a09080706
DATA lanes<>+16(SB)/8, $0x0101010101010000
DATA lanes<>+24(SB)/8, $0x0101010101010101
GLOBL lanes<>(SB), RODATA|NOPTR, $32

#define MIX(a, b, d, bits) \
	VPADDD b, a, a; \
	VPXORD a, d, d; \
	VPROLD $bits, d, d

#define QUARTER(a, b, c, d) \
	MIX(a, b, d, 16); \
	MIX(c, d, b, 12); \
	MIX(a, b, d, 8);  \
	MIX(c, d, b, 7)

// WORDS transposes four registers within each 128 bits, which then hold four words of one block.
#define WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z16;   \
	VPUNPCKHDQ  b, a, Z17;   \
	VPUNPCKLDQ  d, c, Z18;   \
	VPUNPCKHDQ  d, c, Z19;   \
	VPUNPCKLQDQ Z18, Z16, a; \
	VPUNPCKHQDQ Z18, Z16, b; \
	VPUNPCKLQDQ Z19, Z17, c; \
	VPUNPCKHQDQ Z19, Z17, d

// BLOCKS joins those quarters, and stores block n and every fourth after it.
#define BLOCKS(a, b, c, d, n) \
	VSHUFI32X4 $0x44, b, a, Z16;     \
	VSHUFI32X4 $0xee, b, a, Z17;     \
	VSHUFI32X4 $0x44, d, c, Z18;     \
	VSHUFI32X4 $0xee, d, c, Z19;     \
	VSHUFI32X4 $0x88, Z18, Z16, a;   \
	VSHUFI32X4 $0xdd, Z18, Z16, b;   \
	VSHUFI32X4 $0x88, Z19, Z17, c;   \
	VSHUFI32X4 $0xdd, Z19, Z17, d;   \
	VMOVDQU32  a, (64*n)(AX);        \
	VMOVDQU32  b, (64*n+256)(AX);    \
	VMOVDQU32  c, (64*n+512)(AX);    \
	VMOVDQU32  d, (64*n+768)(AX)

// func chacha(out *keystream, key *[32]byte, nonce uint32)
TEXT ·chacha(SB), NOSPLIT, $0-20
	MOVQ out+0(FP), AX
	MOVQ key+8(FP), BX
	MOVL nonce+16(FP), CX
	VPBROADCASTD sigma<>+0(SB), Z0
	VPBROADCASTD sigma<>+4(SB), Z1
	VPBROADCASTD sigma<>+8(SB), Z2
	VPBROADCASTD sigma<>+12(SB), Z3
	VPBROADCASTD 0(BX), Z4
	VPBROADCASTD 4(BX), Z5
	VPBROADCASTD 8(BX), Z6
	VPBROADCASTD 12(BX), Z7
	VPBROADCASTD 16(BX), Z8
	VPBROADCASTD 20(BX), Z9
	VPBROADCASTD 24(BX), Z10
	VPBROADCASTD 28(BX), Z11
	VPMOVZXBD    lanes<>+0(SB), Z20
	VPMOVZXBD    lanes<>+16(SB), Z21
	VPBROADCASTD CX, Z14
	VPADDD       Z14, Z21, Z21
	VMOVDQA32    Z20, Z12
	VPXORD       Z13, Z13, Z13
	VMOVDQA32    Z21, Z14
	VPXORD       Z15, Z15, Z15
	MOVL         $10, CX

rounds:
	QUARTER(Z0, Z4, Z8, Z12)
	QUARTER(Z1, Z5, Z9, Z13)
	QUARTER(Z2, Z6, Z10, Z14)
	QUARTER(Z3, Z7, Z11, Z15)
	QUARTER(Z0, Z5, Z10, Z15)
	QUARTER(Z1, Z6, Z11, Z12)
	QUARTER(Z2, Z7, Z8, Z13)
	QUARTER(Z3, Z4, Z9, Z14)
	DECL CX
	JNZ  rounds

	VPADDD.BCST sigma<>+0(SB), Z0, Z0
	VPADDD.BCST sigma<>+4(SB), Z1, Z1
	VPADDD.BCST sigma<>+8(SB), Z2, Z2
	VPADDD.BCST sigma<>+12(SB), Z3, Z3
	VPADDD.BCST 0(BX), Z4, Z4
	VPADDD.BCST 4(BX), Z5, Z5
	VPADDD.BCST 8(BX), Z6, Z6
	VPADDD.BCST 12(BX), Z7, Z7
	VPADDD.BCST 16(BX), Z8, Z8
	VPADDD.BCST 20(BX), Z9, Z9
	VPADDD.BCST 24(BX), Z10, Z10
	VPADDD.BCST 28(BX), Z11, Z11
	VPADDD      Z20, Z12, Z12
	VPADDD      Z21, Z14, Z14
	WORDS(Z0, Z1, Z2, Z3)
	WORDS(Z4, Z5, Z6, Z7)
	WORDS(Z8, Z9, Z10, Z11)
	WORDS(Z12, Z13, Z14, Z15)
	BLOCKS(Z0, Z4, Z8, Z12, 0)
	BLOCKS(Z1, Z5, Z9, Z13, 1)
	BLOCKS(Z2, Z6, Z10, Z14, 2)
	BLOCKS(Z3, Z7, Z11, Z15, 3)
	VZEROUPPER
	RET
