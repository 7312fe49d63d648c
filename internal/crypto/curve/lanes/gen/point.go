package main

import "github.com/mmcloughlin/avo/operand"

// A point is (x/z, y/z), or infinity when z is zero. The formulas are the complete ones of Renes,
// Costello and Batina: on a curve of prime order they hold for every pair of points.
type point struct{ x, y, z element }

const (
	pointSize = 3 * elementSize
	curveB    = 7
)

func loadPoint(from operand.Mem) point {
	return point{loadElement(from), loadElement(from.Offset(elementSize)), loadElement(from.Offset(2 * elementSize))}
}

func (p point) store(to operand.Mem) []*value { return storeElements(to, p.x, p.y, p.z) }

// cross returns a1·b2 + a2·b1 with one multiplication, given aa = a1·a2 and bb = b1·b2.
func cross(a1, b1, a2, b2, aa, bb element) element {
	first, second := a1.plus(b1).carried(), a2.plus(b2).carried()
	return aa.plus(bb).negated().widened().plusProduct(first, second).reduced()
}

func (p point) plus(q point) point {
	xx, yy, zz := product(p.x, q.x).reduced(), product(p.y, q.y).reduced(), product(p.z, q.z).reduced()
	xy := cross(p.x, p.y, q.x, q.y, xx, yy).tightened()
	xz := cross(p.x, p.z, q.x, q.z, xx, zz).tightened()
	yz := cross(p.y, p.z, q.y, q.z, yy, zz).tightened()
	return finishSum(xx, yy, zz, xy, xz, yz)
}

// plusAffine adds (x, y), which cannot be infinity.
func (p point) plusAffine(x, y element) point {
	xx, yy := product(p.x, x).reduced(), product(p.y, y).reduced()
	xz := p.x.widened().plusProduct(p.z, x).tightened()
	xy := cross(p.x, p.y, x, y, xx, yy).tightened()
	yz := p.y.widened().plusProduct(p.z, y).tightened()
	return finishSum(xx, yy, p.z, xy, xz, yz)
}

// finishSum takes the products of like coordinates and, tight, the cross sums of unlike ones.
func finishSum(xx, yy, zz, xy, xz, yz element) point {
	bzz := zz.times(3 * curveB)
	more, less := yy.plus(bzz).tightened(), yy.minus(bzz).tightened()
	xx3 := xx.times(3).tightened()
	bxz := xz.times(3 * curveB)
	plusBxz, minusBxz := bxz.tightened(), bxz.negated().tightened()
	return point{
		y: product(more, less).plusProduct(xx3, plusBxz).tightened(),
		x: product(xy, less).plusProduct(yz, minusBxz).tightened(),
		z: product(xy, xx3).plusProduct(yz, more).tightened(),
	}
}

func (p point) doubled() point {
	bzz := square(p.z).reduced().times(3 * curveB).tightened()
	loose := square(p.y).reduced()
	yy := loose.tightened()
	yz8 := product(p.y, p.z).reduced().times(8).tightened()
	bzz3 := bzz.times(3)
	more, less := loose.plus(bzz3).tightened(), loose.minus(bzz3).tightened()
	xy2 := product(p.x, p.y).reduced().times(2).tightened()
	return point{
		z: product(yy, yz8).tightened(),
		y: square(more).reduced().minus(square(bzz).reduced().times(12)).tightened(),
		x: product(xy2, less).tightened(),
	}
}
