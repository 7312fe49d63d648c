package curve

import (
	"encoding/binary"
	"flag"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

var operations = flag.Int("operations", 20_000, "how many random operations to compare with libsecp256k1")

// vectors are the vector back ends that this processor supports, whichever one is in use.
var vectors = slices.DeleteFunc(vectorBackends(), func(c candidate) bool { return !c.supported })

func needVector(t testing.TB) {
	if len(vectors) == 0 {
		t.Skip("this processor supports no vector back end")
	}
}

func eachVector(t *testing.T, test func(t *testing.T, fast backend)) {
	needVector(t)
	for _, c := range vectors {
		t.Run(c.name(), func(t *testing.T) { test(t, c.backend) })
	}
}

func oracle(jobs []job) []job {
	want := slices.Clone(jobs)
	libsecp{}.run(want)
	return want
}

// agree returns the results, on which all back ends must agree.
func agree(t testing.TB, jobs []job) []job {
	want := oracle(jobs)
	needVector(t)
	for _, fast := range vectors {
		require.NoError(t, differ(fast, jobs, want), fast.name())
	}
	return want
}

// A source makes jobs. Results feed later jobs, so points and signatures cost nothing to make.
type source struct {
	*rand.Rand
	points []Point
	signed []job // each a valid kindVerify
	keys   []job // each a finished kindPublic
}

func newSource(seed uint64) *source {
	s := &source{Rand: rand.New(rand.NewPCG(seed, 1))}
	for range 8 {
		s.learn(oracle([]job{{kind: kindPublic, x: s.scalar()}}))
		s.learn(oracle([]job{{kind: kindSign, x: s.keys[0].x, y: s.scalar(), p: s.keys[0].p}}))
	}
	return s
}

func (s *source) scalar() (x Scalar) {
	for i := 0; i < len(x); i += 8 {
		binary.BigEndian.PutUint64(x[i:], s.Uint64())
	}
	return x
}

func pick[T any](s *source, from []T) T { return from[s.IntN(len(from))] }

func remember[T any](s *source, in *[]T, v T) {
	if len(*in) < 256 {
		*in = append(*in, v)
	} else {
		(*in)[s.IntN(len(*in))] = v
	}
}

func (s *source) learn(done []job) {
	for _, j := range done {
		switch {
		case !j.ok:
		case j.kind == kindSign:
			remember(s, &s.signed, job{kind: kindVerify, p: j.p, y: j.y, sig: j.sig})
		case j.kind == kindPublic:
			remember(s, &s.keys, j)
			fallthrough
		default:
			remember(s, &s.points, j.p)
		}
	}
}

// job returns a job that succeeds.
func (s *source) job(k kind) job {
	switch k {
	case kindVerify:
		return pick(s, s.signed)
	case kindSign:
		key := pick(s, s.keys)
		return job{kind: k, x: key.x, y: s.scalar(), p: key.p, nonce: s.scalar()}
	}
	return job{kind: k, p: pick(s, s.points), q: pick(s, s.points), x: s.scalar(), y: s.scalar()}
}

// batch returns jobs of a few kinds or of all. One in sixteen has a bit flipped.
func (s *source) batch() []job {
	jobs := make([]job, 1+s.IntN(pick(s, []int{4, 16, 40, 300})))
	mix := make([]kind, pick(s, []int{1, 3, 64}))
	for i := range mix {
		mix[i] = kind(s.IntN(int(kinds)))
	}
	for i := range jobs {
		j := &jobs[i]
		if *j = s.job(pick(s, mix)); s.IntN(16) == 0 {
			field := pick(s, [][]byte{j.p[:], j.q[:], j.y[:], j.sig[:]})
			field[s.IntN(len(field))] ^= 1 << s.IntN(8)
		}
		if j.kind == kindVerify && j.y[0]%2 == 0 { // as VerifyRecurring makes it
			j.recurs, j.q, j.x = j.p != Point{}, j.p, Scalar{}
		}
		j.recurs = j.recurs || j.kind == kindMulAdd && j.y[0]%2 == 0
	}
	return jobs
}

func TestRandomOperationsMatchLibsecp(t *testing.T) { eachVector(t, compareRandomOperations) }

func compareRandomOperations(t *testing.T, fast backend) {
	const share = 5000 // operations from one seed, whatever the number of cores
	var (
		seeds             atomic.Uint64
		succeeded, failed [kinds]atomic.Int64
		workers           sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := seeds.Add(1); int(seed-1)*share < *operations && !t.Failed(); seed = seeds.Add(1) {
				s := newSource(seed)
				for done := 0; done < share; {
					jobs := s.batch()
					want := oracle(jobs)
					if err := differ(fast, jobs, want); err != nil {
						t.Errorf("seed %d, after %d operations: %v", seed, done, err)
						return
					}
					for _, j := range want {
						if j.ok {
							succeeded[j.kind].Add(1)
						} else {
							failed[j.kind].Add(1)
						}
					}
					s.learn(want)
					done += len(jobs)
				}
			}
		})
	}
	workers.Wait()
	var total int64
	for k := range kinds {
		good, bad := succeeded[k].Load(), failed[k].Load()
		t.Logf("%-8s %d succeeded and %d failed", kindNames[k], good, bad)
		require.Greater(t, good, 10*bad)
		total += good + bad
	}
	t.Logf("%d operations compared", total)
	require.GreaterOrEqual(t, total, int64(*operations))
}

var kindNames = [kinds]string{"Public", "TweakAdd", "Combine", "MulAdd", "Mul", "Sign", "Verify", "Valid"}

func toScalar(n *big.Int) (s Scalar) {
	n.FillBytes(s[:])
	return s
}

// edges returns numbers around the moduli and around every boundary of a limb or a word.
func edges() (all []Scalar) {
	n, p := btcec.S256().N, btcec.S256().P
	lambda, _ := new(big.Int).SetString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", 16)
	top := new(big.Int).Lsh(big.NewInt(1), 256)
	centres := []*big.Int{top, n, p, new(big.Int).Rsh(n, 1), new(big.Int).Sub(p, n), lambda, new(big.Int).Sub(n, lambda)}
	for _, bit := range []uint{30, 32, 52, 60, 64, 104, 120, 128, 129, 156, 192, 208, 240, 255} {
		power := new(big.Int).Lsh(big.NewInt(1), bit)
		centres = append(centres, power, new(big.Int).Sub(n, power), new(big.Int).Sub(p, power))
	}
	for _, centre := range centres {
		for offset := range int64(7) {
			near := new(big.Int).Add(centre, big.NewInt(offset-3))
			all = append(all, toScalar(near.Mod(near, top)))
		}
	}
	return all
}

// runs returns long stretches of ones and zeros, along which carries travel far.
func (s *source) runs() (x Scalar) {
	for bit, set := 0, s.IntN(2); bit < 256; set ^= 1 {
		for end := min(256, bit+1+s.IntN(90)); bit < end; bit++ {
			x[bit/8] |= byte(set) << (7 - bit%8)
		}
	}
	return x
}

func withX(prefix byte, x Scalar) Point { return Point(append([]byte{prefix}, x[:]...)) }

func TestCarryStressMatchesLibsecp(t *testing.T) {
	needVector(t)
	s, numbers := newSource(0), edges()
	for range 300 {
		numbers = append(numbers, s.runs())
	}
	var points []Point
	var jobs []job
	field := btcec.S256().P
	for _, x := range numbers {
		points = append(points, withX(2+byte(s.IntN(2)), x))
		// The point with this y, if there is one: as p is 7 modulo 9, a cube root is a power.
		y := new(big.Int).SetBytes(x[:])
		cube := y.Sub(y.Mul(y, y), big.NewInt(7))
		power := new(big.Int).Div(new(big.Int).Add(field, big.NewInt(2)), big.NewInt(9))
		points = append(points, withX(2+x[31]&1, toScalar(cube.Exp(cube.Mod(cube, field), power, field))))
	}
	for _, p := range points {
		jobs = append(jobs, job{kind: kindValid, p: p}, job{kind: kindTweakAdd, p: p}, job{kind: kindMul, p: p, x: one})
	}
	for prefix := range 256 {
		jobs = append(jobs, job{kind: kindValid, p: withX(byte(prefix), Scalar(s.points[0][1:]))})
	}
	points = slices.DeleteFunc(points, func(p Point) bool { return !Valid(p) })
	require.Greater(t, len(points), 400)
	for _, x := range numbers {
		for k := range kinds {
			other := pick(s, numbers)
			j := job{kind: k, p: pick(s, points), q: pick(s, points), x: x, y: other, sig: Signature(append(x[:], other[:]...))}
			jobs = append(jobs, j)
			j.x, j.y, j.sig = other, x, Signature(append(other[:], x[:]...))
			jobs = append(jobs, j)
		}
	}
	s.Shuffle(len(jobs), func(a, b int) { jobs[a], jobs[b] = jobs[b], jobs[a] })
	agree(t, jobs)
}

// failures returns a job for each way to fail.
func (s *source) failures() (all []job) {
	for k := range kinds {
		badPoint, badScalars := s.job(k), s.job(k)
		badPoint.p = offCurve
		badScalars.x, *(*Scalar)(badScalars.sig[32:]) = order, Scalar{}
		if k != kindPublic && k != kindSign {
			all = append(all, badPoint)
		}
		if k != kindValid {
			all = append(all, badScalars)
		}
	}
	key, forged := s.keys[0], s.job(kindVerify)
	forged.y[0] ^= 1
	r := Scalar(forged.sig[:32])
	return append(all, forged,
		// Each of these sums to infinity.
		job{kind: kindTweakAdd, p: key.p, x: negate(key.x)},
		job{kind: kindMulAdd, p: key.p, x: one, y: negate(key.x)},
		job{kind: kindCombine, p: key.p, x: r, q: key.p, y: negate(r)},
		job{kind: kindVerify, p: key.p, y: negate(MulScalars(r, key.x)), sig: forged.sig})
}

func TestOneBadJobFailsAlone(t *testing.T) { eachVector(t, failOneJob) }

func failOneJob(t *testing.T, fast backend) {
	s := newSource(0)
	for _, size := range []int{2, 19} {
		good := make([]job, size)
		for i := range good {
			good[i] = s.job((kindSign + kind(i)) % kinds)
		}
		results := agree(t, good)
		require.False(t, slices.ContainsFunc(results, func(j job) bool { return !j.ok }))
		for _, bad := range s.failures() {
			require.False(t, oracle([]job{bad})[0].ok)
			for at := range size + 1 {
				jobs, want := slices.Insert(slices.Clone(good), at, bad), slices.Insert(slices.Clone(results), at, job{})
				require.NoError(t, differ(fast, jobs, want))
			}
		}
	}
}

// Recover finds the key for any signature, so these can have values that signing never gives.
func TestRareSignaturesMatchLibsecp(t *testing.T) {
	s, n := newSource(0), btcec.S256().N
	var jobs []job
	var wrapped int
	largestS := toScalar(new(big.Int).Rsh(n, 1))
	for r := range byte(12) {
		for _, hash := range []Scalar{{}, order, negate(one), toScalar(btcec.S256().P), s.scalar()} {
			for _, sigS := range []Scalar{one, largestS, AddScalars(largestS, one)} {
				for id := range byte(4) {
					sig := Signature(append(append(make([]byte, 31), r), sigS[:]...))
					p, err := Recover(hash, sig, id)
					if err != nil {
						continue
					}
					j := job{kind: kindVerify, p: p, y: hash, sig: sig}
					require.Equal(t, sigS == one || sigS == largestS, oracle([]job{j})[0].ok)
					wrapped += int(id / 2) // the nonce point's x is r + n
					jobs = append(jobs, j)
					*(*Scalar)(j.sig[:32]) = toScalar(new(big.Int).Add(n, big.NewInt(int64(r))))
					jobs = append(jobs, j)
				}
			}
		}
	}
	require.Positive(t, wrapped)
	agree(t, jobs)
}

func TestDerivedKeysMatchLibsecp(t *testing.T) {
	s := newSource(1)
	var jobs []job
	for i := range 1200 {
		base, tweak, hash := s.keys[i%3], s.scalar(), s.scalar()
		made := oracle([]job{{kind: kindTweakAdd, p: base.p, x: tweak}, {kind: kindSign, x: AddScalars(base.x, tweak), y: hash}})
		j := job{kind: kindVerify, recurs: true, p: made[0].p, q: base.p, x: tweak, y: hash, sig: made[1].sig}
		switch i % 8 {
		case 0:
			j.y[s.IntN(len(j.y))] ^= 1
		case 1:
			j.sig[s.IntN(len(j.sig))] ^= 1
		case 2:
			j.sig = oracle([]job{{kind: kindSign, x: base.x, y: hash}})[0].sig
		}
		jobs = append(jobs, j)
	}
	for i, j := range agree(t, jobs) {
		require.Equal(t, i%8 > 2, j.ok, "job %d", i)
	}
}

// Anyone can make a signature that would suit the point at infinity.
func TestNothingVerifiesForADerivedKeyThatFailed(t *testing.T) {
	s, b := newSource(1), NewBatch()
	base := s.keys[0]
	tweak := Scalar(modular.N.Sub(modular.Int{}, base.x.number()).Bytes())
	var key Point
	b.TweakAdd(base.p, tweak, &key)
	b.Wait()
	sig, ok := Signature{63: 1}, true
	copy(sig[:], base.p[1:])
	b.VerifyDerived(key, base.p, tweak, base.x, sig, &ok)
	b.Wait()
	require.False(t, ok)
}
