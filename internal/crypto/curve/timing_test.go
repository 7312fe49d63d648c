package curve

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

var timings = flag.Int("timings", 0, "how many timings to take of each operation on a secret; 0 skips the test")

// leakAt is the usual threshold for Welch's t. Chance exceeds it once in 150,000 comparisons.
const leakAt = 4.5

type timing struct {
	class int
	ns    float64
}

// welch returns t, and the standard error in nanoseconds, for the difference between the classes.
func welch(timings []timing) (t, standardError float64) {
	var count, mean, squares [2]float64
	for _, s := range timings {
		count[s.class]++
		step := s.ns - mean[s.class]
		mean[s.class] += step / count[s.class]
		squares[s.class] += step * (s.ns - mean[s.class])
	}
	standardError = math.Sqrt(squares[0]/(count[0]-1)/count[0] + squares[1]/(count[1]-1)/count[1])
	return (mean[0] - mean[1]) / standardError, standardError
}

// leak times an operation on fixed and on random secrets, in random order, as dudect does. It returns
// the largest |t| over all the timings and over the fastest parts of them, which hold less noise.
func leak(t *testing.T, fixed Scalar, size int, operation func(secrets []Scalar)) (worst float64) {
	const round = 500
	s, secrets := newSource(0), make([]Scalar, round*size)
	all := make([]timing, (*timings+round-1)/round*round)
	for timings := range slices.Chunk(all, round) {
		// Inputs are laid out beforehand, so that both classes reach the clock by the same path.
		for i := range timings {
			timings[i].class = s.IntN(2)
			for j := range size {
				secrets[i*size+j] = [2]Scalar{fixed, s.scalar()}[timings[i].class]
			}
		}
		for i := range timings {
			start := time.Now()
			operation(secrets[i*size : (i+1)*size])
			timings[i].ns = float64(time.Since(start))
		}
	}
	sorted := make([]float64, len(all))
	for i := range all {
		sorted[i] = all[i].ns
	}
	slices.Sort(sorted)
	var standardError float64
	for _, part := range []float64{1, 0.99, 0.9, 0.5} {
		limit := sorted[int(part*float64(len(sorted)-1))]
		all = slices.DeleteFunc(all, func(s timing) bool { return s.ns > limit })
		var statistic float64
		statistic, standardError = welch(all)
		worst = max(worst, math.Abs(statistic))
	}
	t.Logf("|t| = %.2f; median %.0f ns; standard error of the faster half %.2f ns", worst, sorted[len(sorted)/2], standardError)
	return worst
}

func TestTimingIsIndependentOfSecrets(t *testing.T) {
	if *timings == 0 {
		t.Skip("needs -timings and a quiet core")
	}
	eachVector(t, timeSecrets)
}

func timeSecrets(t *testing.T, fast backend) {
	s := newSource(1)
	public, p := s.scalar(), s.points[0]
	run := func(k kind) func([]Scalar) {
		jobs := make([]job, 8)
		return func(secrets []Scalar) {
			for i, secret := range secrets {
				jobs[i] = job{kind: k, p: p, x: secret, y: public, nonce: secret}
				if k == kindMulAdd {
					jobs[i].x, jobs[i].y = public, secret
				}
			}
			fast.run(jobs[:len(secrets)])
		}
	}
	var sink Scalar
	each := func(operation func(a, b Scalar) Scalar) func([]Scalar) {
		return func(secrets []Scalar) {
			for _, secret := range secrets {
				sink = operation(secret, secret)
			}
		}
	}
	for name, fixed := range map[string]Scalar{"one": one, "arbitrary": s.scalar()} {
		steady := func(what string, size int, operation func([]Scalar)) {
			t.Run(fmt.Sprintf("%s/%s/%d", name, what, size), func(t *testing.T) {
				require.Less(t, leak(t, fixed, size, operation), leakAt)
			})
		}
		for _, k := range []kind{kindPublic, kindSign, kindMul, kindMulAdd} {
			steady(kindNames[k], 1, run(k))
			steady(kindNames[k], 8, run(k))
		}
		steady("AddScalars", 8, each(AddScalars))
		steady("MulScalars", 8, each(MulScalars))
		steady("SignSchnorr", 1, func(secrets []Scalar) { SignSchnorr(secrets[0], public) })
		steady("Invert", 1, each(func(a, _ Scalar) Scalar { return modular.N.Invert(a.number()).Bytes() }))
	}
	for _, k := range []kind{kindSign, kindMul} {
		t.Run("control/"+kindNames[k], func(t *testing.T) {
			operation := run(k)
			leaky := func(secrets []Scalar) {
				operation(secrets)
				if secrets[0][31]&1 == 0 { // one bit costs one multiplication
					sink = MulScalars(secrets[0], public)
				}
			}
			require.Greater(t, leak(t, one, 1, leaky), leakAt, "too few timings, or too much noise, to see a leak")
		})
	}
	require.NotZero(t, sink)
}
