package main

import "github.com/mmcloughlin/avo/operand"

// An element is a number modulo p in five limbs of weight 2^52, each of any size that fits a lane.
// In memory it is tight: four limbs of 52 bits and one of 49. Factors need limbs of at most 52 bits.
type element [5]*value

// A wide is a sum of products that has not been reduced.
type wide [10]*value

const (
	vectorSize  = 64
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
	for i := range 4 {
		a[i+1] = add(a[i+1], above(a[i], limbBits))
		a[i] = below(a[i], limbBits)
	}
	return a
}

func (a element) tightened() element {
	excess := above(a[4], topBits)
	a[4] = below(a[4], topBits)
	a[0] = mulLow(a[0], excess, constant(wrap256))
	a[1] = mulHigh(a[1], excess, constant(wrap256))
	return a.carried()
}

func (a element) widened() (w wide) {
	for i := range w {
		w[i] = constant(0)
	}
	copy(w[:], a[:])
	return w
}

func small(c uint64) element {
	zero := constant(0)
	return element{constant(c), zero, zero, zero, zero}
}

func (w *wide) addLimbProduct(column int, a, b *value) {
	w[column] = mulLow(w[column], a, b)
	w[column+1] = mulHigh(w[column+1], a, b)
}

// plusProduct starts with the high columns, which the reduction needs first.
func (w wide) plusProduct(a, b element) wide {
	for j := 4; j >= 0; j-- {
		for i := 4; i >= 0; i-- {
			w.addLimbProduct(i+j, a[i], b[j])
		}
	}
	return w
}

func product(a, b element) wide { return small(0).widened().plusProduct(a, b) }

func square(a element) wide {
	w := small(0).widened()
	for j := 4; j >= 0; j-- {
		for i := j - 1; i >= 0; i-- {
			w.addLimbProduct(i+j, a[i], a[j])
		}
	}
	for i := range w {
		w[i] = times(w[i], 2)
	}
	for i := 4; i >= 0; i-- {
		w.addLimbProduct(2*i, a[i], a[i])
	}
	return w
}

// reduced folds the high columns onto the low ones. Folding each column's excess by itself takes
// three more multiplications than carrying it would, but leaves no chain to wait for.
func (w wide) reduced() element {
	wrap := constant(wrap260)
	w[9] = add(w[9], above(w[8], limbBits))
	w[8] = below(w[8], limbBits)
	w.addLimbProduct(4, w[9], wrap)
	for i := 8; i >= 5; i-- {
		w.addLimbProduct(i-5, below(w[i], limbBits), wrap)
		w.addLimbProduct(i-4, above(w[i], limbBits), wrap)
	}
	return element(w[:5])
}

func (w wide) tightened() element { return w.reduced().tightened() }
