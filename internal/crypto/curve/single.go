package curve

import (
	"fmt"
	"io"
)

// once runs a lone job.
func once[T any](j job) (out T, ok bool) {
	q := queues.Get().(*queue)
	defer q.release()
	q.jobs = append(q.jobs, j)
	engine.run(q.jobs)
	q.jobs[0].deliver(&out)
	return out, q.jobs[0].ok
}

// Public returns secret's public key, or zero if secret is not a valid key.
func Public(secret Scalar) Point {
	p, _ := once[Point](job{kind: kindPublic, x: secret})
	return p
}

// Verify checks a signature. It refuses a high S.
func Verify(p Point, hash [32]byte, sig Signature) bool {
	_, ok := once[bool](job{kind: kindVerify, p: p, y: hash, sig: sig})
	return ok
}

// NewSecret draws a secret key. It panics if random fails, which crypto/rand's Reader never does.
func NewSecret(random io.Reader) Scalar {
	for {
		var s Scalar
		if _, err := io.ReadFull(random, s[:]); err != nil {
			panic(fmt.Errorf("drawing a secret key: %w", err))
		}
		if usable(s.number()) {
			return s
		}
	}
}
