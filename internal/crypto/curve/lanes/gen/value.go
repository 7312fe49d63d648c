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
	opAnd     = &instruction{emit: func(o ...operand.Op) { cpu.and(o...) }, emitBroadcast: build.VPANDQ_BCST, latency: 2, commutes: true}
	opXor     = &instruction{emit: func(o ...operand.Op) { cpu.xor(o...) }, emitBroadcast: build.VPXORQ_BCST, latency: 2, commutes: true}
	opLeft    = &instruction{emit: build.VPSLLQ, emitBroadcast: build.VPSLLQ_BCST, unit: shifter, latency: 2}
	opRight   = &instruction{emit: build.VPSRLQ, emitBroadcast: build.VPSRLQ_BCST, unit: shifter, latency: 2}
	opRightBy = &instruction{emit: build.VPSRLVQ, emitBroadcast: build.VPSRLVQ_BCST, unit: shifter, latency: 2}
	opStore   = &instruction{}
)

// A value is a vector of 64-bit lanes. It carries bounds that hold for every input, and an operation that
// could overflow stops the generator: that is the proof that no kernel loses a carry.
type value struct {
	op        *instruction // nil for a constant or an input
	args      []*value
	immediate operand.Op
	min, max  uint64
	serial    int        // order of creation
	home      operand.Op // where it lies outside the allocator's registers, or where a store goes
	broadcast bool       // home holds one lane for all
	parts     *biased    // if it is one
}

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
)

var (
	serials   int
	constants = map[uint64]*value{}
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

// wrapping applies an operation whose result has no bounds.
func wrapping(op *instruction, args ...*value) *value { return apply(op, math.MaxUint64, args...) }

func (v *value) with(immediate int) *value {
	v.immediate = operand.U8(immediate)
	return v
}

func constant(c uint64) *value {
	if constants[c] == nil {
		constants[c] = &value{min: c, max: c, broadcast: cpu.broadcasts}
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
	case a.parts != nil || b.parts != nil:
		return a.asBiased().plus(b.asBiased()).within(a.min+b.min, sum(a.max, b.max))
	}
	v := apply(opAdd, sum(a.max, b.max), a, b)
	v.min = a.min + b.min
	return v
}

func sub(a, b *value) *value {
	must(a.min >= b.max, "a difference can be negative")
	if b.parts != nil {
		return a.asBiased().plus(b.parts.negated()).within(a.min-b.max, a.max-b.min)
	}
	return apply(opSub, a.max-b.min, a, b)
}

func times(a *value, c uint64) *value {
	over, largest := bits.Mul64(a.max, c)
	must(over == 0, "a multiple can overflow")
	switch {
	case c == 1:
		return a
	case c == 2 || largest == 0:
		return add(a, a)
	case bits.OnesCount64(c) == 1:
		return apply(opLeft, largest, a).with(bits.TrailingZeros64(c))
	case c == 3:
		return add(add(a, a), a)
	}
	v := cpu.times(a, c)
	v.max = largest
	return v
}

// left shifts bits out at the top.
func left(a *value, n int) *value { return wrapping(opLeft, a).with(n) }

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

// halves bounds the lowest 52 bits of a·b, and the rest.
func halves(a, b *value) (low, high uint64) {
	must(a.max <= limbMask && b.max <= limbMask, "a factor can exceed 52 bits")
	hi, lo := bits.Mul64(a.max, b.max)
	high = hi<<(64-limbBits) | lo>>limbBits
	if high > 0 {
		return limbMask, high
	}
	return lo, 0
}

func xor(a, b *value) *value { return wrapping(opXor, a, b) }
