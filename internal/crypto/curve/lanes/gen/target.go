package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// A target is an instruction set. The formulas, the reductions' bounds and the layout in memory are the
// same for all, and a target supplies the few steps that differ.
type target interface {
	// addLimbProduct adds a·b to a column and the next.
	addLimbProduct(w *wide, column int, a, b *value)
	// addWrapped adds a·wrap256·2^shift to a column and the next, for an a of at most 16 bits.
	addWrapped(w *wide, column int, a *value, shift int)
	// fold moves the high five columns onto the low five.
	fold(w *wide)
	// times multiplies by a small constant. The caller bounds the result.
	times(a *value, c uint64) *value
	// bitMask is a mask, for choose, of the lanes where bit n of a is set.
	bitMask(a *value, n int) *value
	// choose gives set in the lanes of the mask. Unlike a masked load, it always reads both.
	choose(mask, unset, set *value) *value
	// halfMask and chooseHalves are the same for each 32-bit half of a lane.
	halfMask(a *value, n int) *value
	chooseHalves(mask, unset, set *value) *value
	// lookupHalves returns a function that gives each half of a lane the one of 2^bits entries that its index's lowest bits name.
	lookupHalves(index *value) (bits int, among func(entries operand.Mem) *value)
}

// A processor is a target, and what the scheduler and the allocator need to know of it.
type processor struct {
	target
	suffix     string // of its kernels' names
	size       reg.Spec
	registers  int
	reach      int  // how far the scheduler looks ahead
	broadcasts bool // an operand in memory can be one lane for all
	// These differ only in name.
	move, and, xor func(...operand.Op)
}

// cpu is the one being generated for.
var cpu processor

func (p processor) vector(r int) reg.Register { return reg.Vector.Lookup(reg.Index(r), p.size) }

func (p processor) bytes() int { return int(p.size.Size()) }
