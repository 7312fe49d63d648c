package main

import "github.com/mmcloughlin/avo/operand"

// A running point is (x/zz, y/zzz), where zz³ = zzz². This "XYZZ" addition takes a seventh less work than the complete
// one, but fails on equal or opposite points.
type running struct{ x, y, zz, zzz element }

func loadRunning(from operand.Mem) running {
	at := func(i int) element { return loadElement(from.Offset(i * elementSize)) }
	return running{at(0), at(1), at(2), at(3)}
}

func (p running) store(to operand.Mem) []*value { return storeElements(to, p.x, p.y, p.zz, p.zzz) }

func (p running) plusAffine(x, y element) running {
	run := p.x.negated().widened().plusProduct(x, p.zz).tightened()
	rise := p.y.negated().widened().plusProduct(y, p.zzz).tightened()
	run2 := square(run).tightened()
	rise2 := square(rise).reduced()
	run3 := product(run, run2).tightened()
	v := product(p.x, run2).reduced()
	zz := product(p.zz, run2).tightened()
	x3 := rise2.minus(run3.plus(v.times(2))).tightened()
	zzz := product(p.zzz, run3).tightened()
	y3 := product(p.y.negated().carried(), run3).plusProduct(rise, v.minus(x3).tightened()).tightened()
	return running{x3, y3, zz, zzz}
}

func (p running) projective() point {
	return point{product(p.x, p.zzz).tightened(), product(p.y, p.zz).tightened(), product(p.zz, p.zzz).tightened()}
}
