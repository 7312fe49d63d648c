// Command gen writes the assembly of package lanes. No kernel can branch on a secret or index by one:
// every address is a fixed offset from an argument, and the only branch counts squarings.
package main

import (
	"math"
	"strings"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	reach     = 140 // how far the scheduler looks ahead
	registers = 32
)

// kernel writes a function of pointers. Its output may be the same as an input of the same type.
func kernel(name, params string, body func(p []operand.Mem) []*value) {
	build.TEXT(name, 0, "func("+params+" *byte)")
	var pointers []operand.Mem
	for i, param := range strings.Split(params, ", ") {
		r := []reg.Register{reg.RAX, reg.RBX, reg.RCX, reg.RDX}[i]
		pointers = append(pointers, operand.Mem{Base: build.Load(build.Param(param), r)})
	}
	emit(schedule(body(pointers), reach), registers)
	build.VZEROUPPER()
	build.RET()
}

// squarings writes a loop that keeps its vectors in registers, since a trip through memory would add
// a seventh to each squaring's latency.
func squarings(name string, vectors int) {
	build.TEXT(name, 0, "func(out, a *byte, times int)")
	out := operand.Mem{Base: build.Load(build.Param("out"), reg.RAX)}
	a := operand.Mem{Base: build.Load(build.Param("a"), reg.RBX)}
	count := build.Load(build.Param("times"), reg.RCX)
	held := func(limb int) reg.Register { return zmm(registers - 1 - limb) }
	for limb := range 5 * vectors {
		build.VMOVDQU64(a.Offset(limb*vectorSize), held(limb))
	}
	var stores []*value
	for v := range vectors {
		before := limbwise(func(i int) *value { return load(held(5*v+i), tight[i]) })
		for i, limb := range square(before).tightened().checked() {
			stores = append(stores, store(held(5*v+i), limb))
		}
	}
	build.Label("again")
	emit(schedule(stores, reach), registers-5*vectors)
	build.DECQ(count)
	build.JNZ(operand.LabelRef("again"))
	for limb := range 5 * vectors {
		build.VMOVDQU64(held(limb), out.Offset(limb*vectorSize))
	}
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
	squarings("squareOne", 1)
	squarings("squareTwo", 2)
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
