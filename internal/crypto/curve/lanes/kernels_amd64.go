package lanes

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// A Target is the kernels for one instruction set. The output of a kernel may be one of its inputs.
type Target struct {
	Name      string
	Supported bool // by this processor
	width     int  // how many of a vector's lanes it uses

	mul func(out, a, b *elements)
	// squareOne squares a one or more times, and squareTwo does so for two vectors.
	squareOne func(out, a *elements, times int)
	squareTwo func(out, a *pair, times int)
	// ySquared computes x³ + 7.
	ySquared func(out, x *elements)
	// add is right for all points, whether equal, opposite or at infinity.
	add func(out, p, q *points)
	// addAffine is add for a q whose z is one. It does not read that z.
	addAffine func(out, p, q *points)
	double    func(out, p *points)
	// addEntry is a faster addAffine, for points that are finite and neither equal nor opposite.
	addEntry func(out, p *running, q *points)
	project  func(out *points, p *running)
	// pickPoint gives each lane the multiple for the digit at a shift in its word, reading all the table.
	pickPoint func(out *points, table *oddMultiples, word, shift *vector)
	// pickBase is pickPoint for a table that the lanes share, and for both halves of each scalar. word is in the first
	// of two digits that lie side by side. It does not write z.
	pickBase func(out *[2]points, table *baseRow, word, shift *vector)
	// unpack is the end of pickBase, for multiples that the caller has fetched from the wide table.
	unpack func(out *points, from *packed, word, shift *vector)

	built sync.Once
	base  *baseTable
	// widest is the table of G for public scalars.
	widest atomic.Pointer[publicTable]
	hints  *hints
	combs  *combCache
}

// Targets lists the fastest first.
var Targets = []*Target{
	{
		Name: "avx512-ifma", Supported: cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA, width: 8,
		mul: mulIFMA, squareOne: squareOneIFMA, squareTwo: squareTwoIFMA, ySquared: ySquaredIFMA,
		add: addIFMA, addAffine: addAffineIFMA, double: doubleIFMA, pickPoint: pickPointIFMA, pickBase: pickBaseIFMA, unpack: unpackIFMA,
		addEntry: addEntryIFMA, project: projectIFMA,
	},
	{
		Name: "avx2", Supported: cpu.X86.HasAVX2 && cpu.X86.HasFMA, width: 4,
		mul: mulAVX2, squareOne: squareOneAVX2, squareTwo: squareTwoAVX2, ySquared: ySquaredAVX2,
		add: addAVX2, addAffine: addAffineAVX2, double: doubleAVX2, pickPoint: pickPointAVX2, pickBase: pickBaseAVX2, unpack: unpackAVX2,
		addEntry: addEntryAVX2, project: projectAVX2,
	},
}

// half is the distance between the two lanes that take the halves of one scalar.
func (t *Target) half() int { return t.width / 2 }

func mulIFMA(out, a, b *elements)
func squareOneIFMA(out, a *elements, times int)
func squareTwoIFMA(out, a *pair, times int)
func ySquaredIFMA(out, x *elements)
func addIFMA(out, p, q *points)
func addAffineIFMA(out, p, q *points)
func doubleIFMA(out, p *points)
func addEntryIFMA(out, p *running, q *points)
func projectIFMA(out *points, p *running)
func pickPointIFMA(out *points, table *oddMultiples, word, shift *vector)
func pickBaseIFMA(out *[2]points, table *baseRow, word, shift *vector)
func unpackIFMA(out *points, from *packed, word, shift *vector)

func mulAVX2(out, a, b *elements)
func squareOneAVX2(out, a *elements, times int)
func squareTwoAVX2(out, a *pair, times int)
func ySquaredAVX2(out, x *elements)
func addAVX2(out, p, q *points)
func addAffineAVX2(out, p, q *points)
func doubleAVX2(out, p *points)
func addEntryAVX2(out, p *running, q *points)
func projectAVX2(out *points, p *running)
func pickPointAVX2(out *points, table *oddMultiples, word, shift *vector)
func pickBaseAVX2(out *[2]points, table *baseRow, word, shift *vector)
func unpackAVX2(out *points, from *packed, word, shift *vector)
