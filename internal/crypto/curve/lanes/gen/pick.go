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
func among(choose func(mask, unset, set *value) *value, masks []*value, first int, candidate func(n int) *value) *value {
	if len(masks) == 0 {
		return candidate(first)
	}
	top := len(masks) - 1
	return choose(masks[top], among(choose, masks[:top], first, candidate), among(choose, masks[:top], first+1<<top, candidate))
}

// pickPoint reads a table in which each lane has its own multiples.
func pickPoint(table operand.Mem, d digit) point {
	coordinate := func(c int) element {
		return limbwise(func(i int) *value {
			return among(cpu.choose, d.bits, 0, func(n int) *value {
				return load(table.Offset(n*pointSize+c*elementSize+i*vectorSize), tight[i])
			})
		})
	}
	return point{y: d.signed(coordinate(1)), x: coordinate(0), z: coordinate(2)}
}

// pickBase reads a table that the lanes share, for two digits at once: each has one half of a lane. The table has a
// row for each 32 bits of x and of y, and a column for each multiple.
func pickBase(table operand.Mem, digits [2]digit) (x, y [2]element) {
	const indexBits, rowSize = baseWindow - 1, 4 << (baseWindow - 1)
	index := add(below(digits[0].index, indexBits), times(below(digits[1].index, indexBits), 1<<32))
	bits, lookup := cpu.lookupHalves(index)
	var masks []*value
	for n := bits; n < indexBits; n++ {
		masks = append(masks, cpu.halfMask(index, n))
	}
	row := func(r int) *value {
		return among(cpu.chooseHalves, masks, 0, func(n int) *value { return lookup(table.Offset(r*rowSize + 4*n<<bits)) })
	}
	coordinate := func(c int) [2]element {
		var words [2][4]*value
		for i := range 4 {
			low, high := row(8*c+2*i), row(8*c+2*i+1)
			words[0][i] = xor(below(low, 32), left(high, 32))
			words[1][i] = xor(above(low, 32), wrapping(opAnd, high, constant(math.MaxUint32<<32)))
		}
		return [2]element{fromWords(words[0]), fromWords(words[1])}
	}
	y = coordinate(1)
	for half, d := range digits {
		y[half] = d.signed(y[half])
	}
	return coordinate(0), y
}
