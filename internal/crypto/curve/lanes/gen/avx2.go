package main

import (
	"math"
	"math/bits"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// avx2 has four lanes. Its integer multiplier takes only 32 bits, so it multiplies limbs as doubles.
// Each double is a whole number, so none is subnormal, which is the only case that takes longer.
type avx2 struct{ doubles map[*value]*value }

var avx2Processor = processor{
	target: avx2{map[*value]*value{}}, suffix: "AVX2", size: reg.S256, registers: 16, reach: 6,
	move: func(o ...operand.Op) { build.VMOVDQU(o[0], o[1]) }, and: ofThree(build.VPAND), xor: ofThree(build.VPXOR),
}

var (
	opOr        = &instruction{emit: ofThree(build.VPOR), latency: 2, commutes: true}
	opTimes32   = &instruction{emit: build.VPMULUDQ, unit: multiplier, latency: 3, commutes: true}
	opPermute32 = &instruction{emit: build.VPERMD, unit: shifter, latency: 5}
	opBlend     = &instruction{emit: func(o ...operand.Op) { build.VBLENDVPD(o[1], o[0], o[2], o[3]) }, latency: 2}
	opBlend32   = &instruction{emit: func(o ...operand.Op) { build.VBLENDVPS(o[1], o[0], o[2], o[3]) }, latency: 2}
	opSubDouble = &instruction{emit: build.VSUBPD, latency: 2}
	opFusedAdd  = &instruction{emit: build.VFMADD231PD, unit: multiplier, latency: 4, overwrites: true, commutes: true}
	opFusedSub  = &instruction{emit: build.VFNMADD231PD, unit: multiplier, latency: 4, overwrites: true, commutes: true}
)

func ofThree(emit func(a, b, c operand.Op)) func(...operand.Op) {
	return func(o ...operand.Op) { emit(o[0], o[1], o[2]) }
}

func double(f float64) *value { return constant(math.Float64bits(f)) }

// asDouble converts a limb. From 2^52 to 2^53, a double's lowest bits count in ones.
func (t avx2) asDouble(a *value) *value {
	if a.min == a.max {
		return double(float64(a.max))
	}
	if t.doubles[a] == nil {
		t.doubles[a] = wrapping(opSubDouble, wrapping(opOr, a, double(0x1p52)), double(0x1p52))
	}
	return t.doubles[a]
}

// Added to 2^104, a product is rounded to the nearest multiple of 2^52, which is its high half. A fused
// subtraction then gives the rest exactly. That lies within 2^51 of zero, so it is taken from 1.5·2^52,
// where the bits count in ones, and the column gets 2^51 too much.
func (t avx2) addLimbProduct(w *wide, column int, a, b *value) {
	_, most := halves(a, b)
	x, y := t.asDouble(a), t.asDouble(b)
	high := wrapping(opFusedAdd, double(0x1p104), x, y)
	low := wrapping(opFusedSub, wrapping(opSubDouble, high, double(0x1p104-0x1.8p52)), x, y)
	w.add(column+1, biased{bare: high, bias: -math.Float64bits(0x1p104)}.within(0, most+1))
	w.add(column, biased{bare: low, negative: true, bias: math.Float64bits(0x1p53)}.within(0, 1<<limbBits))
	w.overstate(column, 1<<(limbBits-1))
}

func (avx2) addWrapped(w *wide, column int, a *value, shift int) {
	must(a.max < 1<<16, "a factor can exceed 16 bits")
	rest := uint64(wrap256-1<<32) << shift
	w.add(column, add(apply(opTimes32, a.max*rest, a, constant(rest)), times(a, 1<<(32+shift))))
}

// A product costs five operations and a carry three, so here the high columns are carried first.
func (t avx2) fold(w *wide) {
	t.addLimbProduct(w, 4, w.column[9], constant(wrap260))
	w.column[9] = constant(0)
	for i := 5; i <= 8; i++ {
		w.carry(i)
		t.addLimbProduct(w, i-5, w.column[i], constant(wrap260))
	}
	t.addWrapped(w, 4, w.column[9], 4)
}

func (avx2) times(a *value, c uint64) *value {
	lowest := uint64(1) << bits.TrailingZeros64(c)
	return add(times(a, lowest), times(a, c-lowest))
}

// Only a mask's highest bit counts.
func (avx2) bitMask(a *value, n int) *value { return left(a, 63-n) }

func (avx2) choose(mask, unset, set *value) *value {
	return apply(opBlend, max(unset.max, set.max), unset, mask, set)
}

func (avx2) halfMask(a *value, n int) *value { return left(a, 31-n) }

func (avx2) chooseHalves(mask, unset, set *value) *value {
	return wrapping(opBlend32, unset, mask, set)
}

func (avx2) lookupHalves(index *value) (int, func(operand.Mem) *value) {
	return 3, func(entries operand.Mem) *value { return wrapping(opPermute32, index, load(entries, math.MaxUint64)) }
}
