package main

// A biased is bias + bare, or bias - bare, modulo 2^64. A double read as an integer is one, with its
// exponent for a bias. Sums of them keep the form, so that a column pays once for all its exponents.
type biased struct {
	bare     *value // nil for a constant
	negative bool
	bias     uint64
}

func (v *value) asBiased() biased {
	switch {
	case v.parts != nil:
		return *v.parts
	case v.min == v.max:
		return biased{bias: v.max}
	}
	return biased{bare: v}
}

func (a biased) negated() biased { return biased{a.bare, !a.negative, -a.bias} }

func (a biased) plus(b biased) biased {
	if a.bare == nil || b.bare != nil && a.negative {
		a, b = b, a
	}
	a.bias += b.bias
	switch {
	case b.bare == nil:
	case a.negative == b.negative:
		a.bare = wrapping(opAdd, a.bare, b.bare)
	default:
		a.bare = wrapping(opSub, a.bare, b.bare)
	}
	return a
}

// within gives the value, which has these bounds. Its instruction is written only if more than sums use it.
func (a biased) within(least, most uint64) *value {
	v := apply(opAdd, most, a.bare, constant(a.bias))
	if a.negative {
		v = apply(opSub, most, constant(a.bias), a.bare)
	}
	v.min, v.parts = least, &a
	return v
}
