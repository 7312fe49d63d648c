package curve

import (
	"slices"
	"sync"

	"harborlane.example/spliced/internal/curve/lanes"
	"harborlane.example/spliced/internal/curve/modular"
)

// vector turns every job into a sum of multiples of points, so that jobs of all kinds share lanes.
type vector struct{}

func vectorBackend() (backend, bool) { return vector{}, lanes.Supported() }

func (vector) name() string { return vectorName }

// passSize bounds the working memory. A longer pass would gain nothing.
const passSize = 128

var passes = sync.Pool{New: func() any { return &pass{machine: lanes.NewMachine()} }}

func (vector) run(jobs []job) {
	p := passes.Get().(*pass)
	for jobs := range slices.Chunk(jobs, passSize) {
		p.run(jobs)
	}
	passes.Put(p)
}

// A pass is the working memory for some jobs.
type pass struct {
	machine *lanes.Machine
	jobs    []*job      // those whose scalars are in range
	sums    []lanes.Sum // one for each of those
	// Each signature to make or check has one number to invert, its nonce or its s, in job order.
	inverses, scratch []modular.Int
}

func (p *pass) run(jobs []job) {
	for i := range jobs {
		jobs[i].ok = false
		p.admit(&jobs[i])
	}
	p.scratch = slices.Grow(p.scratch[:0], len(p.inverses))[:len(p.inverses)]
	modular.N.InvertAll(p.inverses, p.scratch)
	inverses := p.inverses
	for i, j := range p.jobs {
		if s := &p.sums[i]; j.kind == kindVerify {
			s.Base = modular.N.Mul(s.Base, inverses[0])
			s.Terms[0].Factor = modular.N.Mul(s.Terms[0].Factor, inverses[0])
		}
		if j.kind == kindVerify || j.kind == kindSign {
			inverses = inverses[1:]
		}
	}
	p.machine.Run(p.sums)
	inverses = p.inverses
	for i, j := range p.jobs {
		switch s := &p.sums[i]; j.kind {
		case kindSign:
			j.finishSignature(s, inverses[0])
			inverses = inverses[1:]
		case kindVerify:
			j.ok = s.OK && xModN(s) == j.sig.r().number()
			inverses = inverses[1:]
		default:
			j.ok, j.p = s.OK, s.Result
		}
	}
	clear(p.jobs)
	clear(p.sums) // they hold secrets
	clear(p.inverses)
	clear(p.scratch)
	p.jobs, p.sums, p.inverses = p.jobs[:0], p.sums[:0], p.inverses[:0]
}

// admit states a job as a sum, unless one of its scalars makes it fail.
func (p *pass) admit(j *job) {
	var s lanes.Sum
	term := func(point Point, factor modular.Int, scaled bool) {
		t := &s.Terms[s.Count]
		t.Point, t.Factor, t.Scaled = point, factor, scaled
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
	case j.kind == kindCombine && usable(x) && usable(y):
		term(j.p, x, true)
		term(j.q, y, true)
	case j.kind == kindMulAdd && usable(x) && usable(y):
		term(j.p, x, true)
		base(y)
	case j.kind == kindMul && usable(x):
		term(j.p, x, true)
	case j.kind == kindSign && usable(x):
		nonce := firstNonce(j.x, j.y.reduced().Bytes())
		if !usable(nonce.number()) {
			j.runAlone()
			return
		}
		base(nonce.number())
		p.inverses = append(p.inverses, nonce.number())
	case j.kind == kindVerify && usable(r) && usable(sigS) && modular.N.Smaller(sigS) == sigS:
		term(j.p, r, true)
		base(j.y.reduced())
		p.inverses = append(p.inverses, sigS)
	default:
		return
	}
	p.jobs, p.sums = append(p.jobs, j), append(p.sums, s)
}

func (s *Signature) r() *Scalar { return (*Scalar)(s[:32]) }
func (s *Signature) s() *Scalar { return (*Scalar)(s[32:]) }

func xModN(s *lanes.Sum) modular.Int { return (*Scalar)(s.Result[1:]).reduced() }

func (j *job) finishSignature(noncePoint *lanes.Sum, nonceInverse modular.Int) {
	n := modular.N
	r := xModN(noncePoint)
	s := n.Smaller(n.Mul(nonceInverse, n.Add(j.y.reduced(), n.Mul(r, j.x.number()))))
	if r.Zero()|s.Zero() == 1 {
		j.runAlone()
		return
	}
	j.ok, *j.sig.r(), *j.sig.s() = true, r.Bytes(), s.Bytes()
}

// runAlone leaves to libsecp256k1 a signature that needs RFC 6979's second nonce: one in 2^127.
func (j *job) runAlone() {
	alone := [1]job{*j}
	libsecp{}.run(alone[:])
	*j = alone[0]
}
