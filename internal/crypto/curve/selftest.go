package curve

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// selfTest compares a back end with libsecp256k1 on every kind of job, on failures among them, and
// on additions of equal and opposite points. The jobs run together and then alone, since a full
// vector and a nearly empty one take different paths.
func selfTest(b backend) error {
	var x Scalar
	draw := func() Scalar { x = sha256.Sum256(x[:]); return x }
	secret, hash := draw(), draw()
	made := []job{{kind: kindPublic, x: secret}, {kind: kindPublic, x: hash}, {kind: kindSign, x: secret, y: hash}}
	libsecp{}.run(made)
	p, q, sig := made[0].p, made[1].p, made[2].sig
	opposite, offCurve := p, Point{0: 2, 32: 5}
	opposite[0] ^= 1

	jobs := []job{
		{kind: kindVerify, p: p, y: hash, sig: sig},
		{kind: kindVerify, p: offCurve, y: hash, sig: sig},
		{kind: kindVerify, recurs: true, p: p, q: q, x: Scalar(modular.N.Sub(secret.number(), hash.number()).Bytes()), y: hash, sig: sig},
		{kind: kindValid, p: offCurve},
		{kind: kindValid, p: opposite},
		{kind: kindTweakAdd, p: p, x: secret},
		{kind: kindTweakAdd, p: opposite, x: secret},
		{kind: kindCombine, p: p, x: hash, q: p, y: hash},
		{kind: kindCombine, p: p, x: hash, q: opposite, y: hash},
		{kind: kindSign, x: hash, y: secret, nonce: draw()},
		{kind: kindSign},
	}
	for k := range kinds {
		jobs = append(jobs, job{kind: k, p: q, q: p, x: draw(), y: draw(), sig: sig, nonce: draw()})
	}
	for range 5 { // enough to fill a vector with public scalars
		jobs = append(jobs, job{kind: kindTweakAdd, p: q, x: draw()})
	}
	want := slices.Clone(jobs)
	libsecp{}.run(want)
	err := differ(b, jobs, want)
	for i := 0; i < len(jobs) && err == nil; i++ {
		err = differ(b, jobs[i:i+1], want[i:i+1])
	}
	const recurring = 9 // enough to fill a vector with a key that has a table
	return cmp.Or(err, differ(b, slices.Repeat(jobs[2:3], recurring), slices.Repeat(want[2:3], recurring)))
}

// differ runs a copy of the jobs, and reports the first result that is not as wanted.
func differ(b backend, jobs, want []job) error {
	got := slices.Clone(jobs)
	b.run(got)
	for i := range got {
		if got[i].ok != want[i].ok || got[i].ok && got[i] != want[i] {
			return fmt.Errorf("job %d of %d, of kind %d, differs from libsecp256k1", i, len(jobs), jobs[i].kind)
		}
	}
	return nil
}
