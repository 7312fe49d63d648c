package main

import (
	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These are from the specification of RIPEMD-160.
var (
	ripemdStart = [5]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0}
	// ripemdConstants has one for each round of the left line, and of the right.
	ripemdConstants = [2][5]uint32{{0, 0x5a827999, 0x6ed9eba1, 0x8f1bbcdc, 0xa953fd4e}, {0x50a28be6, 0x5c4dd124, 0x6d703ef3, 0x7a6d76e9, 0}}
	// ripemdRho takes a round's order of the message words to the next round's.
	ripemdRho = [16]int{7, 4, 13, 1, 10, 6, 15, 3, 12, 0, 9, 5, 2, 14, 11, 8}
	// ripemdShifts goes by round and message word.
	ripemdShifts = [5][16]uint8{
		{11, 14, 15, 12, 5, 8, 7, 9, 11, 13, 14, 15, 6, 7, 9, 8},
		{12, 13, 11, 15, 6, 9, 9, 7, 12, 15, 11, 13, 7, 8, 7, 7},
		{13, 15, 14, 11, 7, 7, 6, 8, 13, 14, 13, 12, 5, 5, 6, 9},
		{14, 11, 12, 14, 8, 6, 5, 5, 15, 12, 15, 14, 9, 9, 8, 6},
		{15, 12, 13, 13, 9, 5, 8, 6, 14, 11, 12, 11, 8, 6, 5, 5},
	}
	// ripemdPadding is the words that follow a message of 32 bytes.
	ripemdPadding = [16]uint32{8: 0x80, 14: 8 * 32}
)

// ripemd writes RIPEMD-160 for a message of 32 bytes. Its two lines take turns, so that the processor overlaps them.
func ripemd() {
	build.TEXT("ripemd", attr.NOSPLIT, "func(out, message *byte)")
	message := pointer("message")
	var lines [2][5]reg.Register
	for side := range lines {
		for i, word := range ripemdStart {
			lines[side][i] = build.GP32()
			build.MOVL(operand.U32(word), lines[side][i])
		}
	}
	for round := range 5 {
		for i := range 16 {
			for side, word := range [2]int{i, (9*i + 5) % 16} {
				for range round {
					word = ripemdRho[word]
				}
				a, b, c, d, e := lines[side][0], lines[side][1], lines[side][2], lines[side][3], lines[side][4]
				if word < 8 {
					build.ADDL(message.Offset(4*word), a)
				}
				if k := ripemdConstants[side][round] + ripemdPadding[word]; k != 0 {
					build.ADDL(operand.I32(int32(k)), a)
				}
				build.ADDL(ripemdMix([2]int{round, 4 - round}[side], b, c, d), a)
				build.ROLL(operand.U8(ripemdShifts[round][word]), a)
				build.ADDL(e, a)
				build.ROLL(operand.U8(10), c)
				lines[side] = [5]reg.Register{e, a, b, c, d}
			}
		}
	}
	out := pointer("out")
	for i := range 5 {
		sum := lines[0][(i+2)%5]
		build.ADDL(lines[1][(i+3)%5], sum)
		build.ADDL(operand.I32(int32(ripemdStart[(i+1)%5])), sum)
		build.MOVL(sum, out.Offset(4*i))
	}
	build.RET()
}

// ripemdMix computes one of the five Boolean functions.
func ripemdMix(function int, x, y, z reg.Register) reg.Register {
	t := build.GP32()
	choose := func(mask, set, unset reg.Register) {
		build.MOVL(set, t)
		build.XORL(unset, t)
		build.ANDL(mask, t)
		build.XORL(unset, t)
	}
	orNot := func(plain, negated, flip reg.Register) {
		build.MOVL(negated, t)
		build.NOTL(t)
		build.ORL(plain, t)
		build.XORL(flip, t)
	}
	switch function {
	case 0:
		build.MOVL(z, t)
		build.XORL(y, t)
		build.XORL(x, t)
	case 1:
		choose(x, y, z)
	case 2:
		orNot(x, y, z)
	case 3:
		choose(z, x, y)
	case 4:
		orNot(y, z, x)
	}
	return t
}
