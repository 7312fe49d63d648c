// Command gen writes the assembly of package lanes. Every kernel is straight-line code whose
// addresses are fixed offsets from its arguments, so none can branch on a secret or index by one.
package main

import (
	"math"
	"strings"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// reach is how far the scheduler looks ahead.
const reach = 140

// kernel writes a function of pointers. Its output may be the same as an input of the same type.
func kernel(name, params string, body func(p []operand.Mem) []*value) {
	build.TEXT(name, 0, "func("+params+" *byte)")
	var pointers []operand.Mem
	for i, param := range strings.Split(params, ", ") {
		r := []reg.Register{reg.RAX, reg.RBX, reg.RCX, reg.RDX}[i]
		pointers = append(pointers, operand.Mem{Base: build.Load(build.Param(param), r)})
	}
	emit(schedule(body(pointers), reach))
	build.VZEROUPPER()
	build.RET()
}

func loadShift(from operand.Mem) *value {
	shift := load(from, math.MaxUint64)
	shift.broadcast = true
	return shift
}

func main() {
	pool = build.GLOBL("constants", attr.RODATA|attr.NOPTR)
	kernel("mul", "out, a, b", func(p []operand.Mem) []*value {
		return storeElements(p[0], product(loadElement(p[1]), loadElement(p[2])).tightened())
	})
	kernel("square", "out, a", func(p []operand.Mem) []*value {
		return storeElements(p[0], square(loadElement(p[1])).tightened())
	})
	kernel("ySquared", "out, x", func(p []operand.Mem) []*value {
		x := loadElement(p[1])
		return storeElements(p[0], small(curveB).widened().plusProduct(square(x).tightened(), x).tightened())
	})
	kernel("add", "out, p, q", func(p []operand.Mem) []*value {
		return loadPoint(p[1]).plus(loadPoint(p[2])).store(p[0])
	})
	kernel("addAffine", "out, p, q", func(p []operand.Mem) []*value {
		q := loadPoint(p[2])
		return loadPoint(p[1]).plusAffine(q.x, q.y).store(p[0])
	})
	kernel("double", "out, p", func(p []operand.Mem) []*value {
		return loadPoint(p[1]).doubled().store(p[0])
	})
	kernel("pickPoint", "out, table, word, shift", func(p []operand.Mem) []*value {
		return pickPoint(p[1], loadDigit(p[2], loadShift(p[3]), pointWindow)).store(p[0])
	})
	kernel("pickBase", "out, table, word, shift", func(p []operand.Mem) []*value {
		x, y := pickBase(p[1], loadDigit(p[2], loadShift(p[3]), baseWindow))
		return storeElements(p[0], x, y)
	})
	compress()
	hasSHA()
	build.Generate()
}
