package curve

import (
	"slices"
	"testing"
)

// FuzzVectorMatchesLibsecp reads its input as a batch. Random bytes are almost never a good signature
// or a sum with equal terms, so some bits of each job's first byte ask for those.
func FuzzVectorMatchesLibsecp(f *testing.F) {
	needVector(f)
	const (
		ownKey = 8 << iota
		negateKey
		samePoint
		signed
	)
	fields := func(j *job) [][]byte { return [][]byte{j.x[:], j.y[:], j.p[:], j.q[:], j.sig[:]} }
	s := newSource(0)
	var all []byte
	for _, flags := range []byte{0, ownKey, ownKey | negateKey | samePoint, ownKey | signed} {
		for k := range kinds {
			j := s.job(k)
			one := append([]byte{byte(k) | flags}, slices.Concat(fields(&j)...)...)
			f.Add(one)
			all = append(all, one...)
		}
		f.Add(all)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var jobs []job
		for len(data) > 0 && len(jobs) < 40 {
			flags := data[0]
			j := job{kind: kind(flags) % kinds}
			data = data[1:]
			for _, field := range fields(&j) {
				data = data[copy(field, data):]
			}
			copy(j.nonce[:], j.q[1:])
			if flags&ownKey != 0 {
				j.p = oracle([]job{{kind: kindPublic, x: j.x}})[0].p
			}
			if flags&samePoint != 0 {
				j.q, j.y = j.p, j.x
			}
			if flags&negateKey != 0 {
				j.p[0] ^= 1
			}
			if flags&signed != 0 {
				j.sig = oracle([]job{{kind: kindSign, x: j.x, y: j.y}})[0].sig
			}
			jobs = append(jobs, j)
		}
		if len(jobs) > 0 {
			agree(t, jobs)
		}
	})
}
