package main

import (
	"math"
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

// An element is a number modulo p in five limbs of weight 2^52, each of any size that fits a lane.
// In memory it is tight: four limbs of 52 bits and one of 49. Factors need limbs of at most 52 bits.
type element [5]*value

// A wide is a sum of products that has not been reduced.
type wide struct {
	column  [10]*value
	surplus *big.Int // by how much the columns overstate it
}

const (
	vectorSize  = 64 // in memory, where a target of four lanes uses the first half
	elementSize = 5 * vectorSize
	topBits     = 256 - 4*limbBits
	wrap256     = 0x1000003d1 // 2^256 modulo p
	wrap260     = wrap256 << 4
)

var (
	prime = [5]uint64{1<<limbBits - wrap256, limbMask, limbMask, limbMask, 1<<topBits - 1}
	tight = [5]uint64{limbMask, limbMask, limbMask, limbMask, 1<<(topBits+1) - 1}
)

func limbwise(limb func(i int) *value) (e element) {
	for i := range e {
		e[i] = limb(i)
	}
	return e
}

func loadElement(from operand.Mem) element {
	return limbwise(func(i int) *value { return load(from.Offset(i*vectorSize), tight[i]) })
}

// loadNumber reads four whole words, lowest first.
func loadNumber(from operand.Mem) element {
	var words [4]*value
	for i := range words {
		words[i] = load(from.Offset(i*vectorSize), math.MaxUint64)
	}
	return fromWords(words)
}

func fromWords(words [4]*value) element {
	rest := constant(0)
	return limbwise(func(i int) *value {
		if i == 4 {
			return rest
		}
		word, have := words[i], i*(64-limbBits)
		limb := add(rest, times(below(word, limbBits-have), 1<<have))
		rest = above(word, limbBits-have)
		return limb
	})
}

// checked returns an element that is about to be stored.
func (a element) checked() element {
	for i, limb := range a {
		must(limb.max <= tight[i], "a stored element is not tight")
	}
	return a
}

// storeElements writes elements one after another.
func storeElements(to operand.Mem, elements ...element) (stores []*value) {
	for _, e := range elements {
		for _, limb := range e.checked() {
			stores = append(stores, store(to.Offset(len(stores)*vectorSize), limb))
		}
	}
	return stores
}

func (a element) plus(b element) element {
	return limbwise(func(i int) *value { return add(a[i], b[i]) })
}

func (a element) times(c uint64) element {
	return limbwise(func(i int) *value { return times(a[i], c) })
}

// negated subtracts a from a multiple of p that is large enough in every limb.
func (a element) negated() element {
	var multiple uint64
	for i, limb := range a {
		multiple = max(multiple, limb.max/prime[i]+1)
	}
	must(multiple < 1<<(64-limbBits), "no multiple of p is large enough")
	return limbwise(func(i int) *value { return sub(constant(multiple*prime[i]), a[i]) })
}

func (a element) minus(b element) element { return a.plus(b.negated()) }

// carried moves each limb's excess to the next. The last limb keeps its own.
func (a element) carried() element {
	w := a.widened()
	for i := range 4 {
		w.carry(i)
	}
	return w.low()
}

func (a element) tightened() element {
	excess := above(a[4], topBits)
	a[4] = below(a[4], topBits)
	w := a.widened()
	cpu.addWrapped(&w, 0, excess, 0)
	return w.low().carried()
}

func (a element) widened() wide {
	w := wide{surplus: new(big.Int)}
	for i := range w.column {
		w.column[i] = constant(0)
	}
	copy(w.column[:], a[:])
	return w
}

func small(c uint64) element {
	zero := constant(0)
	return element{constant(c), zero, zero, zero, zero}
}

func (w *wide) add(column int, v *value) { w.column[column] = add(w.column[column], v) }

func (w *wide) carry(column int) {
	w.add(column+1, above(w.column[column], limbBits))
	w.column[column] = below(w.column[column], limbBits)
}

// overstate records that a column was given so much more than it should have been.
func (w *wide) overstate(column int, by int64) {
	extra := new(big.Int).Lsh(big.NewInt(by), uint(column*limbBits))
	w.surplus = extra.Add(extra, w.surplus)
}

// low returns the low five columns, with the surplus taken off modulo p.
func (w wide) low() element {
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(wrap256))
	correction := new(big.Int).Mod(new(big.Int).Neg(w.surplus), p)
	return limbwise(func(i int) *value {
		limb := new(big.Int).Rsh(correction, uint(i*limbBits))
		return add(w.column[i], constant(limb.And(limb, big.NewInt(limbMask)).Uint64()))
	})
}

// plusProduct starts with the high columns, which the reduction needs first.
func (w wide) plusProduct(a, b element) wide {
	for j := 4; j >= 0; j-- {
		for i := 4; i >= 0; i-- {
			cpu.addLimbProduct(&w, i+j, a[i], b[j])
		}
	}
	return w
}

func product(a, b element) wide { return small(0).widened().plusProduct(a, b) }

func square(a element) wide {
	w := small(0).widened()
	for j := 4; j >= 0; j-- {
		for i := j - 1; i >= 0; i-- {
			cpu.addLimbProduct(&w, i+j, a[i], a[j])
		}
	}
	for i, column := range w.column {
		w.add(i, column)
	}
	w.surplus = new(big.Int).Lsh(w.surplus, 1)
	for i := 4; i >= 0; i-- {
		cpu.addLimbProduct(&w, 2*i, a[i], a[i])
	}
	return w
}

func (w wide) reduced() element {
	cpu.fold(&w)
	return w.low()
}

func (w wide) tightened() element { return w.reduced().tightened() }
