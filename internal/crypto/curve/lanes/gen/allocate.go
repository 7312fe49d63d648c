package main

import (
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// soon is how near, in operations, a value's next use must be for loading it to be worth a register.
const soon = 40

// An allocator assigns registers and spills to the stack, which avo's does not do.
type allocator struct {
	holds []*value
	uses  map[*value][]int // the positions of those still to come
	slots []*value
	code  []func() // held back until the size of the frame is known
}

var spillBase = reg.R8

// pool holds the constants that the kernels read, and pooled is how many bytes of it they fill.
var (
	pool   operand.Mem
	pooled int
)

// address says where a value lies outside the registers. A constant joins the pool when first read.
func (v *value) address() operand.Op {
	if v.home == nil {
		v.home = pool.Offset(pooled)
		for end := pooled + cpu.bytes(); pooled < end; {
			build.DATA(pooled, operand.U64(v.max))
			pooled += 8
			if v.broadcast {
				break
			}
		}
	}
	return v.home
}

// emit writes the operations in the given order, in the first so many registers.
func emit(order []*value, registers int) {
	a := allocator{holds: make([]*value, registers), uses: map[*value][]int{}}
	for at, v := range order {
		for _, arg := range v.args {
			a.uses[arg] = append(a.uses[arg], at)
		}
	}
	for at, v := range order {
		a.place(at, v)
	}
	if len(a.slots) > 0 {
		frame := build.AllocLocal((len(a.slots) + 1) * cpu.bytes())
		build.LEAQ(frame.Offset(cpu.bytes()-1), spillBase)
		build.ANDQ(operand.I8(-cpu.bytes()), spillBase)
	}
	for _, write := range a.code {
		write()
	}
}

func (a *allocator) write(instruction func(...operand.Op), operands ...operand.Op) {
	a.code = append(a.code, func() { instruction(operands...) })
}

func (a *allocator) register(v *value) int { return slices.Index(a.holds, v) }

func (a *allocator) dead(v *value) bool { return len(a.uses[v]) == 0 }

// vacate returns a free register, if need be by evicting the value whose next use is furthest off.
func (a *allocator) vacate(keep []*value) int {
	best := -1
	for r, v := range a.holds {
		switch {
		case slices.Contains(keep, v):
		case v == nil || a.dead(v):
			return r
		case best < 0 || a.uses[v][0] > a.uses[a.holds[best]][0]:
			best = r
		}
	}
	if v := a.holds[best]; v.op != nil && v.home == nil {
		slot := slices.IndexFunc(a.slots, func(old *value) bool { return a.dead(old) && !slices.Contains(keep, old) })
		if slot < 0 {
			slot, a.slots = len(a.slots), append(a.slots, nil)
		}
		a.slots[slot], v.home = v, operand.Mem{Base: spillBase, Disp: slot * cpu.bytes()}
		a.write(cpu.move, cpu.vector(best), v.home)
	}
	return best
}

// fetch puts a copy of v in register r.
func (a *allocator) fetch(v *value, r int) {
	switch from := a.register(v); {
	case v.max == 0:
		a.write(cpu.xor, cpu.vector(r), cpu.vector(r), cpu.vector(r))
	case from >= 0:
		a.write(cpu.move, cpu.vector(from), cpu.vector(r))
	case v.broadcast:
		a.write(build.VPBROADCASTQ, v.address(), cpu.vector(r))
	default:
		a.write(cpu.move, v.address(), cpu.vector(r))
	}
}

func (a *allocator) inRegister(v *value, keep []*value) reg.Register {
	if a.register(v) < 0 {
		r := a.vacate(keep)
		a.fetch(v, r)
		a.holds[r] = v
	}
	return cpu.vector(a.register(v))
}

func (a *allocator) place(at int, v *value) {
	for _, arg := range v.args {
		a.uses[arg] = a.uses[arg][1:]
	}
	if v.op == opStore {
		a.write(cpu.move, a.inRegister(v.args[0], v.args), v.home)
		return
	}
	// Go's assembler lists the sources last to first, and only the last may be in memory.
	sources := slices.Clone(v.args)
	if v.op.overwrites {
		sources = sources[1:]
	}
	slices.Reverse(sources)
	leaveInMemory := func(s *value) bool { return a.register(s) < 0 && (a.dead(s) || a.uses[s][0] > at+soon) }
	if v.op.commutes && !leaveInMemory(sources[0]) {
		slices.Reverse(sources)
	}
	instruction := v.op.emit
	var operands []operand.Op
	if v.immediate != nil {
		operands = append(operands, v.immediate)
	}
	for i, s := range sources {
		if i > 0 || !leaveInMemory(s) {
			operands = append(operands, a.inRegister(s, v.args))
			continue
		}
		operands = append(operands, s.address())
		if s.broadcast {
			instruction = v.op.emitBroadcast
		}
	}
	reusable := v.args
	if v.op.overwrites {
		reusable = v.args[:1]
	}
	r := slices.IndexFunc(a.holds, func(old *value) bool { return slices.Contains(reusable, old) && a.dead(old) })
	if r < 0 {
		r = a.vacate(v.args)
		if v.op.overwrites {
			a.fetch(v.args[0], r)
		}
	}
	a.holds[r] = v
	a.write(instruction, append(operands, cpu.vector(r))...)
}
