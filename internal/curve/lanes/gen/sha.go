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

// compress writes SHA-256's compression function, on words in the processor's byte order.
func compress() {
	table := roundConstants()
	build.TEXT("compress", attr.NOSPLIT, "func(out, state, first, second *byte)")
	pointer := func(name string) operand.Mem { return operand.Mem{Base: build.Load(build.Param(name), build.GP64())} }
	read := func(from operand.Mem) reg.Register {
		x := build.XMM()
		build.VMOVDQU(from, x)
		return x
	}
	// The instructions want the state as (f, e, b, a) and (h, g, d, c).
	state := pointer("state")
	abcd, efgh := read(state), read(state.Offset(16))
	startA, startC, a, c := build.XMM(), build.XMM(), build.XMM(), build.XMM()
	build.VSHUFPS(operand.U8(0x11), abcd, efgh, startA)
	build.VSHUFPS(operand.U8(0xbb), abcd, efgh, startC)
	build.VMOVDQA(startA, a)
	build.VMOVDQA(startC, c)

	first, second := pointer("first"), pointer("second")
	w := []reg.Register{read(first), read(first.Offset(16)), read(second), read(second.Offset(16))}
	for i := range 16 {
		if i >= 4 {
			middle := build.XMM()
			build.SHA256MSG1(w[(i+1)%4], w[i%4])
			build.VPALIGNR(operand.U8(4), w[(i+2)%4], w[(i+3)%4], middle)
			build.VPADDD(middle, w[i%4], w[i%4])
			build.SHA256MSG2(w[(i+3)%4], w[i%4])
		}
		build.VPADDD(table.Offset(16*i), w[i%4], reg.X0)
		build.SHA256RNDS2(reg.X0, a, c)
		build.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
		build.SHA256RNDS2(reg.X0, c, a)
	}
	build.VPADDD(startA, a, a)
	build.VPADDD(startC, c, c)
	out := pointer("out")
	for i, order := range []operand.U8{0xbb, 0x11} {
		build.VSHUFPS(order, c, a, reg.X0)
		build.VMOVDQU(reg.X0, out.Offset(16*i))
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
