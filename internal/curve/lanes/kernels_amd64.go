package lanes

import "golang.org/x/sys/cpu"

// Supported reports whether this processor can run the kernels.
func Supported() bool {
	return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA && hasSHA()
}

func hasSHA() bool

// The output of a kernel may be one of its inputs.

//go:noescape
func mul(out, a, b *elements)

// squareOne squares a one or more times, and squareTwo does so for two vectors.
//
//go:noescape
func squareOne(out, a *elements, times int)

//go:noescape
func squareTwo(out, a *pair, times int)

// ySquared computes x³ + 7.
//
//go:noescape
func ySquared(out, x *elements)

// add is right for all points, whether equal, opposite or at infinity.
//
//go:noescape
func add(out, p, q *points)

// addAffine is add for a q whose z is one. It does not read that z.
//
//go:noescape
func addAffine(out, p, q *points)

//go:noescape
func double(out, p *points)

// pickPoint gives each lane the multiple for the digit at a shift in its word, reading all the table.
//
//go:noescape
func pickPoint(out *points, table *oddMultiples, word *vector, shift *uint64)

// pickBase is pickPoint for a table that the lanes share. It does not write z.
//
//go:noescape
func pickBase(out *points, table *baseRow, word *vector, shift *uint64)

// compress runs SHA-256 on one block, given in two halves.
//
//go:noescape
func compress(out, state, first, second *words)
