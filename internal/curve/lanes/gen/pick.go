package main

import (
	"math"

	"github.com/mmcloughlin/avo/operand"
)

// These match the constants of the same names in package lanes.
const (
	pointWindow = 5
	baseWindow  = 7
	wideWindow  = 11
)

// A digit is w bits b that stand for the odd number 2b + 1 - 2^w.
type digit struct {
	positive *value   // a mask
	index    *value   // which of 1, 3, 5, ... its magnitude is, under other bits
	bits     []*value // the index as masks, lowest first
}

func loadDigit(word, shift operand.Mem, width int) digit {
	b := wrapping(opRightBy, load(word, math.MaxUint64), load(shift, math.MaxUint64))
	// A negative digit counts down, so its bits are flipped.
	d := digit{positive: cpu.bitMask(b, width-1)}
	d.index = cpu.choose(d.positive, xor(b, constant(math.MaxUint64)), b)
	for n := range width - 1 {
		d.bits = append(d.bits, cpu.bitMask(d.index, n))
	}
	return d
}

func (d digit) signed(y element) element {
	negated := y.negated()
	return limbwise(func(i int) *value { return cpu.choose(d.positive, negated[i], y[i]) }).tightened()
}

// among reads every candidate from first on, and keeps the one that the masks spell.
func among(masks []*value, first int, candidate func(n int) *value) *value {
	if len(masks) == 0 {
		return candidate(first)
	}
	top := len(masks) - 1
	return cpu.choose(masks[top], among(masks[:top], first, candidate), among(masks[:top], first+1<<top, candidate))
}

// pickPoint reads a table in which each lane has its own multiples.
func pickPoint(table operand.Mem, d digit) point {
	coordinate := func(c int) element {
		return limbwise(func(i int) *value {
			return among(d.bits, 0, func(n int) *value {
				return load(table.Offset(n*pointSize+c*elementSize+i*vectorSize), tight[i])
			})
		})
	}
	return point{y: d.signed(coordinate(1)), x: coordinate(0), z: coordinate(2)}
}

// pickBase reads a table that the lanes share, with a row for each limb and a column for each multiple.
func pickBase(table operand.Mem, d digit) (x, y element) {
	const rowSize = 8 << (baseWindow - 1)
	bits, lookup := cpu.lookup(d.index)
	coordinate := func(c int) element {
		return limbwise(func(i int) *value {
			return among(d.bits[bits:], 0, func(n int) *value {
				return lookup(table.Offset((5*c+i)*rowSize+8*n<<bits), tight[i])
			})
		})
	}
	y = d.signed(coordinate(1))
	return coordinate(0), y
}
