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

// sha holds where the constants lie.
type sha struct{ rounds, start, padding, bigEndian operand.Mem }

func newSHA() sha {
	return sha{
		rounds:    roundConstants(),
		start:     wordTable("start", 0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19),
		padding:   wordTable("padding", 1<<31, 0, 0, 0, 0, 0, 0, 8*32),
		bigEndian: wordTable("bigEndian", 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f),
	}
}

// A stream is one hash under way.
type stream struct {
	chain
	// saved has the state from before a block, since two streams leave no registers for it.
	saved operand.Mem
	// at is where its next block lies.
	at reg.Register
	w  []reg.Register
}

func (h sha) begin(at reg.Register) *stream {
	return &stream{chain: loadChain(h.start), saved: build.AllocLocal(32), at: at}
}

// absorb compresses the block in each stream's w, which it overwrites. The streams take turns, so that the processor overlaps them.
func (h sha) absorb(streams ...*stream) {
	for _, s := range streams {
		build.VMOVDQU(s.a, s.saved)
		build.VMOVDQU(s.c, s.saved.Offset(16))
	}
	for i := range 16 {
		for _, s := range streams {
			w := s.w
			if i >= 4 {
				middle := build.XMM()
				build.SHA256MSG1(w[(i+1)%4], w[i%4])
				build.VPALIGNR(operand.U8(4), w[(i+2)%4], w[(i+3)%4], middle)
				build.VPADDD(middle, w[i%4], w[i%4])
				build.SHA256MSG2(w[(i+3)%4], w[i%4])
			}
			build.VPADDD(h.rounds.Offset(16*i), w[i%4], reg.X0)
			build.SHA256RNDS2(reg.X0, s.a, s.c)
			build.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
			build.SHA256RNDS2(reg.X0, s.c, s.a)
		}
	}
	for _, s := range streams {
		build.VPADDD(s.saved, s.a, s.a)
		build.VPADDD(s.saved.Offset(16), s.c, s.c)
	}
}

// blocks absorbs as many bytes of each stream as left says, which may be none.
func (h sha) blocks(label string, left reg.Register, streams ...*stream) {
	build.TESTQ(left, left)
	build.JZ(operand.LabelRef(label + "Done"))
	build.Label(label)
	for _, s := range streams {
		s.w = nil
		for i := range 4 {
			s.w = append(s.w, read(operand.Mem{Base: s.at, Disp: 16 * i}))
			build.VPSHUFB(h.bigEndian, s.w[i], s.w[i])
		}
		build.ADDQ(operand.U8(64), s.at)
	}
	h.absorb(streams...)
	build.SUBQ(operand.U8(64), left)
	build.JNZ(operand.LabelRef(label))
	build.Label(label + "Done")
}

// finish hashes the results again if the parameter twice says so, and stores them where the named parameters point.
func (h sha) finish(outs []string, streams ...*stream) {
	twice := build.Load(build.Param("twice"), build.GP8())
	build.TESTB(twice, twice)
	build.JZ(operand.LabelRef("done"))
	for _, s := range streams {
		s.w = s.words()
		again := loadChain(h.start)
		build.VMOVDQA(again.a, s.a)
		build.VMOVDQA(again.c, s.c)
		s.w = append(s.w, read(h.padding), read(h.padding.Offset(16)))
	}
	h.absorb(streams...)
	build.Label("done")
	for n, s := range streams {
		out := pointer(outs[n])
		for i, x := range s.words() {
			build.VPSHUFB(h.bigEndian, x, x)
			build.VMOVDQU(x, out.Offset(16*i))
		}
	}
	build.RET()
}

func wordTable(name string, words ...uint32) operand.Mem {
	table := build.GLOBL(name, attr.RODATA|attr.NOPTR)
	for i, word := range words {
		build.DATA(4*i, operand.U32(word))
	}
	return table
}

func slice(name string) (base, length reg.Register) {
	return build.Load(build.Param(name).Base(), build.GP64()), build.Load(build.Param(name).Len(), build.GP64())
}

// digest writes a whole hash for package hashes: of the blocks in body, then of those in tail.
func (h sha) digest() {
	build.TEXT("digest", attr.NOSPLIT, "func(out *byte, body, tail []byte, twice bool)")
	at, left := slice("body")
	s := h.begin(at)
	h.blocks("body", left, s)
	s.at, left = slice("tail")
	h.blocks("tail", left, s)
	h.finish([]string{"out"}, s)
}

// digestPair writes two at once, of padded messages. The longer runs alone until it has as much left as the other.
func (h sha) digestPair() {
	build.TEXT("digestPair", attr.NOSPLIT, "func(longOut, shortOut *byte, long, short []byte, twice bool)")
	longAt, alone := slice("long")
	shortAt, together := slice("short")
	build.SUBQ(together, alone)
	long, short := h.begin(longAt), h.begin(shortAt)
	h.blocks("alone", alone, long)
	h.blocks("together", together, long, short)
	h.finish([]string{"longOut", "shortOut"}, long, short)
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
