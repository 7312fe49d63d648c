package curve

import (
	"fmt"
	"testing"
)

// BenchmarkOps reports the time for one operation, alone and in batches. Every point is different.
func BenchmarkOps(b *testing.B) {
	const most = 32
	draw, batch := throwaway(), NewBatch()
	var (
		x, y   [most]Scalar
		p, q   [most]Point
		sigs   [most]Signature
		point  Point
		shared [32]byte
		sig    Signature
		ok     bool
	)
	for i := range most {
		x[i], y[i] = draw(), draw()
		p[i], q[i], sigs[i] = Public(x[i]), Public(y[i]), Sign(x[i], y[i])
	}
	for _, op := range []struct {
		name  string
		queue func(i int)
	}{
		{"Public", func(i int) { batch.Public(x[i], &point) }},
		{"TweakAdd", func(i int) { batch.TweakAdd(p[i], y[i], &point) }},
		{"Combine", func(i int) { batch.Combine(p[i], x[i], q[i], y[i], &point) }},
		{"MulAdd", func(i int) { batch.MulAdd(p[i], x[i], y[i], &point) }},
		{"ECDH", func(i int) { batch.ECDH(p[i], y[i], &shared) }},
		{"Sign", func(i int) { batch.Sign(x[i], y[i], &sig) }},
		{"Verify", func(i int) { batch.Verify(p[i], y[i], sigs[i], &ok) }},
		{"VerifyOneKey", func(int) { batch.Verify(p[0], y[0], sigs[0], &ok) }},
	} {
		for _, size := range []int{1, most} {
			b.Run(fmt.Sprintf("%s/%d", op.name, size), func(b *testing.B) {
				for i := 1; b.Loop(); i++ {
					op.queue(i % most)
					if i%size == 0 {
						batch.Wait()
					}
				}
				batch.Wait()
			})
		}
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
