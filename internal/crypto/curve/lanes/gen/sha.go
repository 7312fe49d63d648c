package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// roundConstants writes the first 32 bits after the point of the cube roots of the first 64 primes.
func roundConstants() operand.Mem {
	table := build.GLOBL("roundConstants", attr.RODATA|attr.NOPTR)
	for n, found := int64(2), 0; found < 64; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(n), 3*32), int64(0)
		for bit := int64(1) << 35; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(3), nil).Cmp(scaled) <= 0 {
				root |= bit
			}
		}
		build.DATA(4*found, operand.U32(root))
		found++
	}
	return table
}

// chain is SHA-256's state as the instructions want it: (f, e, b, a) and (h, g, d, c).
type chain struct{ a, c reg.Register }

func read(from operand.Mem) reg.Register {
	x := build.XMM()
	build.VMOVDQU(from, x)
	return x
}

func pointer(name string) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(name), build.GP64())}
}

func loadChain(state operand.Mem) chain {
	abcd, efgh, s := read(state), read(state.Offset(16)), chain{build.XMM(), build.XMM()}
	build.VSHUFPS(operand.U8(0x11), abcd, efgh, s.a)
	build.VSHUFPS(operand.U8(0xbb), abcd, efgh, s.c)
	return s
}

// words returns the state in its natural order.
func (s chain) words() []reg.Register {
	abcd, efgh := build.XMM(), build.XMM()
	build.VSHUFPS(operand.U8(0xbb), s.c, s.a, abcd)
	build.VSHUFPS(operand.U8(0x11), s.c, s.a, efgh)
	return []reg.Register{abcd, efgh}
}

// absorb compresses the block in w, which it overwrites.
func (s chain) absorb(table operand.Mem, w []reg.Register) {
	startA, startC := build.XMM(), build.XMM()
	build.VMOVDQA(s.a, startA)
	build.VMOVDQA(s.c, startC)
	for i := range 16 {
		if i >= 4 {
			middle := build.XMM()
			build.SHA256MSG1(w[(i+1)%4], w[i%4])
			build.VPALIGNR(operand.U8(4), w[(i+2)%4], w[(i+3)%4], middle)
			build.VPADDD(middle, w[i%4], w[i%4])
			build.SHA256MSG2(w[(i+3)%4], w[i%4])
		}
		build.VPADDD(table.Offset(16*i), w[i%4], reg.X0)
		build.SHA256RNDS2(reg.X0, s.a, s.c)
		build.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
		build.SHA256RNDS2(reg.X0, s.c, s.a)
	}
	build.VPADDD(startA, s.a, s.a)
	build.VPADDD(startC, s.c, s.c)
}

func wordTable(name string, words ...uint32) operand.Mem {
	table := build.GLOBL(name, attr.RODATA|attr.NOPTR)
	for i, word := range words {
		build.DATA(4*i, operand.U32(word))
	}
	return table
}

// digest writes a whole hash for package hashes: of the blocks in body, then of the one or two in tail.
// A second hash takes its input from the registers.
func digest() {
	table := roundConstants()
	start := wordTable("start", 0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19)
	padding := wordTable("padding", 1<<31, 0, 0, 0, 0, 0, 0, 8*32)
	bigEndian := wordTable("bigEndian", 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f)
	build.TEXT("digest", attr.NOSPLIT, "func(out *byte, body, tail []byte, twice bool)")
	s, swap := loadChain(start), read(bigEndian)
	at, left := build.Load(build.Param("body").Base(), build.GP64()), build.Load(build.Param("body").Len(), build.GP64())
	later := build.Load(build.Param("tail").Len(), build.GP64())
	build.TESTQ(left, left)
	build.JZ(operand.LabelRef("tail"))

	build.Label("block")
	var w []reg.Register
	for i := range 4 {
		w = append(w, read(operand.Mem{Base: at, Disp: 16 * i}))
		build.VPSHUFB(swap, w[i], w[i])
	}
	s.absorb(table, w)
	build.ADDQ(operand.U8(64), at)
	build.SUBQ(operand.U8(64), left)
	build.JNZ(operand.LabelRef("block"))

	build.Label("tail")
	build.Load(build.Param("tail").Base(), at)
	build.XCHGQ(left, later)
	build.TESTQ(left, left)
	build.JNZ(operand.LabelRef("block"))

	twice := build.Load(build.Param("twice"), build.GP8())
	build.TESTB(twice, twice)
	build.JZ(operand.LabelRef("done"))
	w = append(s.words(), read(padding), read(padding.Offset(16)))
	again := loadChain(start)
	again.absorb(table, w)
	build.VMOVDQA(again.a, s.a)
	build.VMOVDQA(again.c, s.c)

	build.Label("done")
	out := pointer("out")
	for i, x := range s.words() {
		build.VPSHUFB(swap, x, x)
		build.VMOVDQU(x, out.Offset(16*i))
	}
	build.RET()
}

// hasSHA writes the test for those instructions, which golang.org/x/sys/cpu lacks.
func hasSHA() {
	build.TEXT("hasSHA", attr.NOSPLIT, "func() bool")
	build.MOVL(operand.U32(7), reg.EAX)
	build.XORL(reg.ECX, reg.ECX)
	build.CPUID()
	build.BTL(operand.U8(29), reg.EBX)
	build.SETCS(reg.AL)
	build.Store(reg.AL, build.ReturnIndex(0))
	build.RET()
}
