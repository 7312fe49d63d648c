package main

import (
	"math"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// ifma has eight lanes, and instructions that add either half of a product of two limbs.
type ifma struct{}

var ifmaProcessor = processor{
	target: ifma{}, suffix: "IFMA", size: reg.S512, registers: 32, reach: 140, broadcasts: true,
	move: build.VMOVDQU64, and: build.VPANDQ, xor: build.VPXORQ,
}

var (
	opLogic    = &instruction{emit: build.VPTERNLOGQ, emitBroadcast: build.VPTERNLOGQ_BCST, latency: 2, overwrites: true}
	opSpread   = &instruction{emit: build.VPSRAQ, emitBroadcast: build.VPSRAQ_BCST, unit: shifter, latency: 2}
	opSpread32 = &instruction{emit: build.VPSRAD, unit: shifter, latency: 2}
	opPermute  = &instruction{emit: build.VPERMT2D, unit: shifter, latency: 5, overwrites: true}
	opTimes    = &instruction{emit: build.VPMULLQ, emitBroadcast: build.VPMULLQ_BCST, unit: multiplier, latency: 4, commutes: true}
	opMulLow   = &instruction{emit: build.VPMADD52LUQ, emitBroadcast: build.VPMADD52LUQ_BCST, unit: multiplier, latency: 4, overwrites: true, commutes: true}
	opMulHigh  = &instruction{emit: build.VPMADD52HUQ, emitBroadcast: build.VPMADD52HUQ_BCST, unit: multiplier, latency: 4, overwrites: true, commutes: true}
)

// unmasked drops a mask that the multiplier applies anyway.
func unmasked(a *value) *value {
	if a.op == opAnd && a.args[1] == constant(limbMask) {
		return a.args[0]
	}
	return a
}

func (ifma) addLimbProduct(w *wide, column int, a, b *value) {
	low, high := halves(a, b)
	accumulate := func(op *instruction, column int, largest uint64) {
		if total := w.column[column]; largest > 0 {
			w.column[column] = apply(op, sum(total.max, largest), total, unmasked(a), unmasked(b))
		}
	}
	accumulate(opMulLow, column, low)
	accumulate(opMulHigh, column+1, high)
}

func (t ifma) addWrapped(w *wide, column int, a *value, shift int) {
	t.addLimbProduct(w, column, a, constant(wrap256<<shift))
}

// Folding each column's excess by itself takes three more multiplications than carrying it would, but
// leaves no chain to wait for.
func (t ifma) fold(w *wide) {
	w.carry(8)
	t.addLimbProduct(w, 4, w.column[9], constant(wrap260))
	for i := 8; i >= 5; i-- {
		t.addLimbProduct(w, i-5, below(w.column[i], limbBits), constant(wrap260))
		t.addLimbProduct(w, i-4, above(w.column[i], limbBits), constant(wrap260))
	}
}

func (ifma) times(a *value, c uint64) *value { return apply(opTimes, math.MaxUint64, a, constant(c)) }

func (ifma) bitMask(a *value, n int) *value {
	return apply(opSpread, math.MaxUint64, left(a, 63-n)).with(63)
}

func (ifma) choose(mask, unset, set *value) *value {
	return apply(opLogic, max(unset.max, set.max), unset, mask, set).with(0xb8)
}

func (ifma) halfMask(a *value, n int) *value { return wrapping(opSpread32, left(a, 31-n)).with(31) }

func (t ifma) chooseHalves(mask, unset, set *value) *value { return t.choose(mask, unset, set) }

func (ifma) lookupHalves(index *value) (int, func(operand.Mem) *value) {
	return 5, func(entries operand.Mem) *value {
		return wrapping(opPermute, load(entries, math.MaxUint64), index, load(entries.Offset(vectorSize), math.MaxUint64))
	}
}
