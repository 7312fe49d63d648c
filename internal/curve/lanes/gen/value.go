package main

import (
	"math"
	"math/bits"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// A unit is a kind of execution pipe.
type unit int

const (
	anyUnit unit = iota
	multiplier
	shifter
)

// An instruction says how to emit an operation and what it costs on Zen 5.
type instruction struct {
	emit, emitBroadcast func(...operand.Op) // the second takes a constant as its last argument
	unit                unit
	latency             int
	overwrites          bool // the result replaces the first argument
	commutes            bool // the last two arguments may change places
}

var (
	opAdd     = &instruction{emit: build.VPADDQ, emitBroadcast: build.VPADDQ_BCST, latency: 2, commutes: true}
	opSub     = &instruction{emit: build.VPSUBQ, emitBroadcast: build.VPSUBQ_BCST, latency: 2}
	opAnd     = &instruction{emit: build.VPANDQ, emitBroadcast: build.VPANDQ_BCST, latency: 2, commutes: true}
	opXor     = &instruction{emit: build.VPXORQ, emitBroadcast: build.VPXORQ_BCST, latency: 2, commutes: true}
	opLogic   = &instruction{emit: build.VPTERNLOGQ, emitBroadcast: build.VPTERNLOGQ_BCST, latency: 2, overwrites: true}
	opLeft    = &instruction{emit: build.VPSLLQ, emitBroadcast: build.VPSLLQ_BCST, unit: shifter, latency: 2}
	opRight   = &instruction{emit: build.VPSRLQ, emitBroadcast: build.VPSRLQ_BCST, unit: shifter, latency: 2}
	opSpread  = &instruction{emit: build.VPSRAQ, emitBroadcast: build.VPSRAQ_BCST, unit: shifter, latency: 2}
	opRightBy = &instruction{emit: build.VPSRLVQ, emitBroadcast: build.VPSRLVQ_BCST, unit: shifter, latency: 2}
	opPermute = &instruction{emit: build.VPERMT2Q, emitBroadcast: build.VPERMT2Q_BCST, unit: shifter, latency: 5, overwrites: true}
	opTimes   = &instruction{emit: build.VPMULLQ, emitBroadcast: build.VPMULLQ_BCST, unit: multiplier, latency: 4, commutes: true}
	opMulLow  = &instruction{emit: build.VPMADD52LUQ, emitBroadcast: build.VPMADD52LUQ_BCST, unit: multiplier, latency: 4, overwrites: true, commutes: true}
	opMulHigh = &instruction{emit: build.VPMADD52HUQ, emitBroadcast: build.VPMADD52HUQ_BCST, unit: multiplier, latency: 4, overwrites: true, commutes: true}
	opStore   = &instruction{}
)

// A value is eight 64-bit lanes. It carries bounds that hold for every input, and an operation that
// could overflow stops the generator: that is the proof that no kernel loses a carry.
type value struct {
	op        *instruction // nil for a constant or an input
	args      []*value
	immediate operand.Op
	min, max  uint64
	serial    int        // order of creation
	home      operand.Op // where it lies outside the allocator's registers, or where a store goes
	broadcast bool       // home holds one lane for all
}

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
)

var (
	serials   int
	constants = map[uint64]*value{}
	pool      operand.Mem
)

func must(ok bool, why string) {
	if !ok {
		panic(why)
	}
}

func apply(op *instruction, largest uint64, args ...*value) *value {
	serials++
	return &value{op: op, args: args, max: largest, serial: serials}
}

func (v *value) with(immediate int) *value {
	v.immediate = operand.U8(immediate)
	return v
}

func constant(c uint64) *value {
	if constants[c] == nil {
		home := pool.Offset(8 * len(constants))
		build.DATA(home.Disp, operand.U64(c))
		constants[c] = &value{min: c, max: c, home: home, broadcast: true}
	}
	return constants[c]
}

func load(from operand.Op, largest uint64) *value { return &value{max: largest, home: from} }

func store(to operand.Op, v *value) *value {
	s := apply(opStore, 0, v)
	s.home, s.serial = to, v.serial // as soon as it is ready, to free its register
	return s
}

func sum(a, b uint64) uint64 {
	s, carry := bits.Add64(a, b, 0)
	must(carry == 0, "a sum can overflow")
	return s
}

func add(a, b *value) *value {
	switch {
	case a.max == 0:
		return b
	case b.max == 0:
		return a
	}
	v := apply(opAdd, sum(a.max, b.max), a, b)
	v.min = a.min + b.min
	return v
}

func sub(a, b *value) *value {
	must(a.min >= b.max, "a difference can be negative")
	return apply(opSub, a.max-b.min, a, b)
}

func times(a *value, c uint64) *value {
	over, largest := bits.Mul64(a.max, c)
	must(over == 0, "a multiple can overflow")
	switch {
	case c == 2 || largest == 0:
		return add(a, a)
	case bits.OnesCount64(c) == 1:
		return apply(opLeft, largest, a).with(bits.TrailingZeros64(c))
	case c == 3:
		return add(add(a, a), a)
	}
	return apply(opTimes, largest, a, constant(c))
}

// above returns a without its lowest n bits, and below returns those bits.
func above(a *value, n int) *value {
	if a.max>>n == 0 {
		return constant(0)
	}
	return apply(opRight, a.max>>n, a).with(n)
}

func below(a *value, n int) *value {
	if a.max>>n == 0 {
		return a
	}
	return apply(opAnd, 1<<n-1, a, constant(1<<n-1))
}

// factor drops a mask that the multiplier applies anyway.
func factor(a *value) *value {
	must(a.max <= limbMask, "a factor can exceed 52 bits")
	if a.op == opAnd && a.args[1] == constant(limbMask) {
		return a.args[0]
	}
	return a
}

// highHalf bounds the bits of a·b above the lowest 52.
func highHalf(a, b *value) uint64 {
	hi, lo := bits.Mul64(a.max, b.max)
	return hi<<(64-limbBits) | lo>>limbBits
}

// mulLow adds the lowest 52 bits of a·b to total, and mulHigh adds the rest.
func mulLow(total, a, b *value) *value {
	largest := uint64(limbMask)
	if highHalf(a, b) == 0 {
		largest = a.max * b.max
	}
	if largest == 0 {
		return total
	}
	return apply(opMulLow, sum(total.max, largest), total, factor(a), factor(b))
}

func mulHigh(total, a, b *value) *value {
	if highHalf(a, b) == 0 {
		return total
	}
	return apply(opMulHigh, sum(total.max, highHalf(a, b)), total, factor(a), factor(b))
}

func xor(a, b *value) *value { return apply(opXor, math.MaxUint64, a, b) }

// bitMask is all ones in the lanes where bit n of a is set.
func bitMask(a *value, n int) *value {
	return apply(opSpread, math.MaxUint64, apply(opLeft, math.MaxUint64, a).with(63-n)).with(63)
}

// choose gives set where mask is all ones. Unlike a masked load, it always reads both.
func choose(mask, unset, set *value) *value {
	return apply(opLogic, max(unset.max, set.max), unset, mask, set).with(0xb8)
}

// permute gives each lane the one of the 16 lanes in a and b that its index's lowest 4 bits name.
func permute(index, a, b *value) *value { return apply(opPermute, max(a.max, b.max), a, index, b) }
