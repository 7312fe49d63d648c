package curve

import (
	"fmt"
	"slices"
	"testing"
)

// payment is roughly the mix of jobs that a hub runs to forward one payment.
var payment = []kind{
	kindTweakAdd, kindSign, kindMulAdd, kindTweakAdd, kindVerify, kindPublic, kindTweakAdd, kindMul,
	kindTweakAdd, kindSign, kindMulAdd, kindTweakAdd, kindVerify, kindPublic, kindTweakAdd, kindValid,
}

// BenchmarkRun reports the time for one job on the back end in use, by kind and by size of batch. Its
// points recur, so the lanes remember every square root. On a hub they must find some.
func BenchmarkRun(b *testing.B) {
	s := newSource(0)
	for range 20 {
		s.learn(oracle(s.batch()))
	}
	run := func(name string, mix []kind) {
		for _, size := range []int{1, 2, 4, 8, 16, 32, 128} {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				jobs := make([]job, 256)
				for i := range jobs {
					jobs[i] = s.job(mix[i%len(mix)])
				}
				batch := make([]job, size)
				for b.Loop() {
					for next := range slices.Chunk(jobs, size) {
						copy(batch, next)
						engine.run(batch)
					}
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1e3/float64(b.N*len(jobs)), "µs/job")
			})
		}
	}
	for k := range kinds {
		run(kindNames[k], []kind{k})
	}
	run("Mixed", payment)
}

func BenchmarkScalars(b *testing.B) {
	draw := throwaway()
	for name, op := range map[string]func(a, b Scalar) Scalar{"Add": AddScalars, "Mul": MulScalars} {
		b.Run(name, func(b *testing.B) {
			x, y := draw(), draw()
			for b.Loop() {
				x = op(x, y)
			}
		})
	}
}

// BenchmarkEach reports what the coroutines cost, with no arithmetic.
func BenchmarkEach(b *testing.B) {
	const tasks = 64
	for _, waits := range []int{0, 1, 4} {
		b.Run(fmt.Sprintf("waits=%d", waits), func(b *testing.B) {
			batch := NewBatch()
			for b.Loop() {
				batch.Each(tasks, func(int) {
					for range waits {
						batch.Wait()
					}
				})
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tasks), "ns/task")
		})
	}
}

// BenchmarkRecurringKeys checks signatures by more keys than fit in the processor's cache, with and without their tables.
func BenchmarkRecurringKeys(b *testing.B) {
	draw, batch := throwaway(), NewBatch()
	keys, sigs, hash := make([]Point, 16384), make([]Signature, 16384), draw()
	for i := range keys {
		secret := draw()
		batch.Public(secret, &keys[i])
		batch.Sign(secret, hash, &sigs[i])
	}
	batch.Wait()
	for name, verify := range map[string]func(Point, [32]byte, Signature, *bool){"Verify": batch.Verify, "VerifyRecurring": batch.VerifyRecurring} {
		b.Run(name, func(b *testing.B) {
			var ok bool
			for i := range keys {
				verify(keys[i], hash, sigs[i], &ok)
			}
			batch.Wait()
			for i := 0; b.Loop(); i++ {
				verify(keys[i%len(keys)], hash, sigs[i%len(keys)], &ok)
				if i%16 == 15 {
					batch.Wait()
				}
			}
		})
	}
}

// BenchmarkBusyKeys is BenchmarkRecurringKeys for keys that earn large combs.
func BenchmarkBusyKeys(b *testing.B) {
	draw, batch := throwaway(), NewBatch()
	keys, sigs, hashes := make([]Point, 512), make([]Signature, 8192), make([]Scalar, 8192)
	for i := range keys {
		secret := draw()
		batch.Public(secret, &keys[i])
		for n := i; n < len(sigs); n += len(keys) {
			hashes[n] = draw()
			batch.Sign(secret, hashes[n], &sigs[n])
		}
	}
	batch.Wait()
	var ok bool
	check := func(i int) {
		batch.VerifyRecurring(keys[i%len(keys)], hashes[i%len(sigs)], sigs[i%len(sigs)], &ok)
		if i%16 == 15 {
			batch.Wait()
		}
	}
	for i := range 128 * len(keys) {
		check(i)
	}
	b.Run("warm", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			check(i)
		}
	})
}

// BenchmarkRevocationKeys multiplies basepoints, with and without their tables.
func BenchmarkRevocationKeys(b *testing.B) {
	draw, batch := throwaway(), NewBatch()
	points, x, y := make([]Point, 4096), draw(), draw()
	for i := range points {
		batch.Public(draw(), &points[i])
	}
	batch.Wait()
	for name, mulAdd := range map[string]func(Point, Scalar, Scalar, *Point){"MulAdd": batch.MulAdd, "MulAddRecurring": batch.MulAddRecurring} {
		b.Run(name, func(b *testing.B) {
			var out Point
			for i := 0; b.Loop(); i++ {
				mulAdd(points[i%len(points)], x, y, &out)
				if i%8 == 7 {
					batch.Wait()
				}
			}
			batch.Wait()
		})
	}
}
