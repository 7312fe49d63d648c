// Command gen writes the assembly of package lanes. No kernel can branch on a secret or index by one:
// every address is a fixed offset from an argument, and the only branch counts squarings.
package main

import (
	"flag"
	"strings"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// kernel writes a function of pointers. Its output may be the same as an input of the same type.
func kernel(name, params string, body func(p []operand.Mem) []*value) {
	build.TEXT(name+cpu.suffix, 0, "func("+params+" *byte)")
	var pointers []operand.Mem
	for i, param := range strings.Split(params, ", ") {
		r := []reg.Register{reg.RAX, reg.RBX, reg.RCX, reg.RDX}[i]
		pointers = append(pointers, operand.Mem{Base: build.Load(build.Param(param), r)})
	}
	emit(schedule(body(pointers), cpu.reach), cpu.registers)
	build.VZEROUPPER()
	build.RET()
}

// squarings writes a loop. With registers to spare it keeps its vectors there, since a trip through
// memory would add a seventh to each squaring's latency.
func squarings(name string, vectors int) {
	build.TEXT(name+cpu.suffix, 0, "func(out, a *byte, times int)")
	out := operand.Mem{Base: build.Load(build.Param("out"), reg.RAX)}
	a := operand.Mem{Base: build.Load(build.Param("a"), reg.RBX)}
	count := build.Load(build.Param("times"), reg.RCX)
	spare := cpu.registers > 16
	held, free := func(limb int) operand.Op { return out.Offset(limb * vectorSize) }, cpu.registers
	if spare {
		held, free = func(limb int) operand.Op { return cpu.vector(cpu.registers - 1 - limb) }, free-5*vectors
	}
	for limb := range 5 * vectors {
		cpu.move(a.Offset(limb*vectorSize), cpu.vector(0))
		cpu.move(cpu.vector(0), held(limb))
	}
	var stores []*value
	for v := range vectors {
		before := limbwise(func(i int) *value { return load(held(5*v+i), tight[i]) })
		for i, limb := range square(before).tightened().checked() {
			stores = append(stores, store(held(5*v+i), limb))
		}
	}
	build.Label("again")
	emit(schedule(stores, cpu.reach), free)
	build.DECQ(count)
	build.JNZ(operand.LabelRef("again"))
	for limb := 0; spare && limb < 5*vectors; limb++ {
		cpu.move(held(limb), out.Offset(limb*vectorSize))
	}
	build.VZEROUPPER()
	build.RET()
}

func prefetch() {
	build.TEXT("prefetch", 0, "func(line *byte)")
	build.PREFETCHT0(operand.Mem{Base: build.Load(build.Param("line"), reg.RAX)})
	build.RET()
}

func main() {
	part := flag.String("part", "", "what to write: ifma, avx2, common or digest")
	flag.Parse()
	switch *part {
	case "common":
		prefetch()
	case "digest":
		h := newSHA()
		h.digest()
		h.digestPair()
		ripemd()
		hasSHA()
	default:
		cpu = map[string]processor{"ifma": ifmaProcessor, "avx2": avx2Processor}[*part]
		must(cpu.target != nil, "no such part")
		kernels()
	}
	build.Generate()
}

func kernels() {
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
	kernel("addEntry", "out, p, q", func(p []operand.Mem) []*value {
		q := loadPoint(p[2])
		return loadRunning(p[1]).plusAffine(q.x, q.y).store(p[0])
	})
	kernel("project", "out, p", func(p []operand.Mem) []*value {
		return loadRunning(p[1]).projective().store(p[0])
	})
	kernel("double", "out, p", func(p []operand.Mem) []*value {
		return loadPoint(p[1]).doubled().store(p[0])
	})
	kernel("pickPoint", "out, table, word, shift", func(p []operand.Mem) []*value {
		return pickPoint(p[1], loadDigit(p[2], p[3], pointWindow)).store(p[0])
	})
	kernel("pickBase", "out, table, word, shift", func(p []operand.Mem) []*value {
		const digitsSize = 3 * vectorSize
		x, y := pickBase(p[1], [2]digit{loadDigit(p[2], p[3], baseWindow), loadDigit(p[2].Offset(digitsSize), p[3], baseWindow)})
		return append(storeElements(p[0], x[0], y[0]), storeElements(p[0].Offset(pointSize), x[1], y[1])...)
	})
	kernel("unpack", "out, from, word, shift", func(p []operand.Mem) []*value {
		y := loadDigit(p[2], p[3], wideWindow).signed(loadNumber(p[1].Offset(4 * vectorSize)))
		return storeElements(p[0], loadNumber(p[1]), y)
	})
}
