package curve

import (
	"sync"
	"sync/atomic"

	"harborlane.example/spliced/internal/crypto/curve/lanes"
	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// vector turns every job into a sum of multiples of points, so that jobs of all kinds share lanes.
type vector struct {
	target *lanes.Target
	passes *sync.Pool
	// checks counts the signatures that the process has checked.
	checks *atomic.Int64
}

// busyChecks is when a process earns a wider table of G. Making that costs what the table saves on about as many checks again.
const busyChecks = 1 << 16

// vectorBackends lists the fastest first.
func vectorBackends() (all []candidate) {
	for _, t := range lanes.Targets {
		passes := &sync.Pool{New: func() any { return &pass{machine: t.NewMachine()} }}
		all = append(all, candidate{vector{t, passes, new(atomic.Int64)}, t.Supported})
	}
	return all
}

// CacheBytes returns the memory that holds precomputed multiples of the keys in use. It has a fixed limit.
func CacheBytes() int64 { return lanes.CacheBytes() }

func (v vector) name() string { return v.target.Name }

func (v vector) run(jobs []job) {
	p := v.passes.Get().(*pass)
	checked := int64(p.run(jobs))
	v.passes.Put(p)
	if v.checks.Load() < busyChecks {
		if total := v.checks.Add(checked); total >= busyChecks && total-checked < busyChecks {
			go v.target.Widen()
		}
	}
}

// A pass is the working memory for some jobs.
type pass struct {
	machine *lanes.Machine
	jobs    []*job      // those whose scalars are in range
	sums    []lanes.Sum // one for each of those
	// Signatures to make and to check, as indexes of those. Each needs one inverse, of its nonce or
	// of its s; the nonces' come first.
	signs, checks     []int
	inverses, scratch []modular.Int
}

func (p *pass) run(jobs []job) (checks int) {
	for i := range jobs {
		jobs[i].ok = false
		p.admit(&jobs[i])
	}
	p.invert()
	p.machine.Run(p.sums)
	p.finish()
	checks = len(p.checks)
	p.jobs, p.sums, p.signs, p.checks = wiped(p.jobs), wiped(p.sums), p.signs[:0], p.checks[:0]
	p.inverses, p.scratch = wiped(p.inverses), wiped(p.scratch)
	return checks
}

// invert completes the sums of the signatures.
func (p *pass) invert() {
	for _, i := range p.signs {
		// A nonce out of range becomes zero, whose multiple fails. It must not spoil the other inverses.
		k := p.jobs[i].nonce.number()
		inverse := k
		if !usable(k) {
			k, inverse = modular.Int{}, modular.Small(1)
		}
		p.sums[i].Base, p.inverses = k, append(p.inverses, inverse)
	}
	for _, i := range p.checks {
		p.inverses = append(p.inverses, p.jobs[i].sig.s().number())
	}
	p.scratch = append(p.scratch, p.inverses...)
	modular.N.InvertAll(p.inverses, p.scratch)
	for n, i := range p.checks {
		s, inverse := &p.sums[i], p.inverses[len(p.signs)+n]
		s.Base, s.Terms[0].Factor = modular.N.Mul(s.Base, inverse), modular.N.Mul(s.Terms[0].Factor, inverse)
	}
}

func (p *pass) finish() {
	for n, i := range p.signs {
		p.jobs[i].finishSignature(&p.sums[i], p.inverses[n])
	}
	for i, j := range p.jobs {
		switch s := &p.sums[i]; j.kind {
		case kindSign:
		case kindVerify:
			j.ok = s.OK && (s.Compare || xModN(s) == j.sig.r().number())
		default:
			j.ok, j.p = s.OK, s.Result
		}
	}
}

// admit states a job as a sum, unless one of its scalars makes it fail.
func (p *pass) admit(j *job) {
	var s lanes.Sum
	term := func(point Point, factor modular.Int, scaled bool) {
		t := &s.Terms[s.Count]
		t.Point, t.Factor, t.Scaled, t.Recurs = point, factor, scaled, j.recurs && (j.kind == kindVerify || j.kind == kindMulAdd)
		s.Count++
	}
	base := func(factor modular.Int) { s.Base, s.HasBase = factor, true }
	x, y := j.x.number(), j.y.number()
	r, sigS := j.sig.r().number(), j.sig.s().number()
	switch {
	case j.kind == kindValid:
		term(j.p, x, false)
	case j.kind == kindPublic && usable(x):
		base(x)
	case j.kind == kindTweakAdd && modular.N.Holds(x):
		term(j.p, x, false)
		base(x)
		s.PublicBase = true
	case j.kind == kindCombine && usable(x) && usable(y):
		term(j.p, x, true)
		term(j.q, y, true)
	case j.kind == kindMulAdd && usable(x) && usable(y):
		term(j.p, x, true)
		base(y)
	case j.kind == kindMul && usable(x):
		term(j.p, x, true)
	case j.kind == kindSign && usable(x):
		s.HasBase = true
		p.signs = append(p.signs, len(p.jobs))
	case j.kind == kindVerify && usable(r) && usable(sigS) && modular.N.Smaller(sigS) == sigS:
		key, hash := j.p, j.y.reduced()
		if j.recurs {
			// The key changes with every commitment, but its basepoint has a table.
			key = j.q
		}
		if j.recurs && j.x != (Scalar{}) {
			hash = modular.N.Add(hash, modular.N.Mul(r, j.x.reduced()))
		}
		term(key, r, true)
		base(hash)
		s.PublicBase, s.Compare, s.WantX = true, !hasTwin(r), r
		p.checks = append(p.checks, len(p.jobs))
	default:
		return
	}
	p.jobs, p.sums = append(p.jobs, j), append(p.sums, s)
}

// hasTwin reports whether r plus the group's order is an x too, as it is for one r in 2^127.
func hasTwin(r modular.Int) bool {
	twin, carry := r.Add(modular.N.Prime())
	return carry == 0 && modular.P.Holds(twin)
}

func xModN(s *lanes.Sum) modular.Int { return (*Scalar)(s.Result[1:]).reduced() }

func (j *job) finishSignature(noncePoint *lanes.Sum, nonceInverse modular.Int) {
	n := modular.N
	r := xModN(noncePoint)
	s := n.Smaller(n.Mul(nonceInverse, n.Add(j.y.reduced(), n.Mul(r, j.x.number()))))
	if !noncePoint.OK || r.Zero()|s.Zero() == 1 {
		// Only a signature that must be deterministic has no nonce, and one in 2^127 needs a second.
		alone := [1]job{*j}
		libsecp{}.run(alone[:])
		*j = alone[0]
		return
	}
	j.ok, *j.sig.r(), *j.sig.s() = true, r.Bytes(), s.Bytes()
}
