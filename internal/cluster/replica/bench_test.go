package replica_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bench times events from Submit until their effects pass the gate. An event replaces one key, adds
// another and deletes a third, in 600 bytes. The CPU time is that of all machines together.
type bench struct {
	*cluster
	leaders   []int
	latencies []time.Duration
	running   sync.WaitGroup
}

var half = make([]byte, 300)

func (b *bench) submit(n int, then func()) {
	began, g := time.Now(), n%b.groups
	b.hosts[b.leaders[g]].Submit(shard(g), func(s *script) {
		s.env.Put([]byte("state"), half)
		s.env.Put(number(n), half)
		s.env.Delete(number(n - b.groups))
		s.env.After(func() {
			b.latencies[n] = time.Since(began)
			then()
			b.running.Done()
		})
	})
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(b *testing.B, machines, groups int, load func(*bench)) {
	c := &bench{cluster: newCluster(b, machines, 0, nil), latencies: make([]time.Duration, b.N)}
	c.groups = groups
	for _, h := range c.hosts {
		for g := range groups {
			h.Add(shard(g), startScript)
		}
	}
	for _, s := range c.settled(0) {
		c.leaders = append(c.leaders, s.Leader)
	}
	c.running.Add(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	cpu := cpuTime(b)
	load(c)
	c.running.Wait()
	b.StopTimer()
	b.ReportMetric(float64(cpuTime(b)-cpu)/1e3/float64(b.N), "cpu-us/op")
	slices.Sort(c.latencies)
	b.ReportMetric(float64(c.latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(c.latencies[b.N*99/100].Microseconds()), "p99-us")
}

// BenchmarkRecord keeps one event under way in each group, so that each makes a record of its own.
func BenchmarkRecord(b *testing.B) {
	for _, machines := range []int{1, 3} {
		for _, groups := range []int{1, 32, 512} {
			b.Run(fmt.Sprintf("machines=%d/groups=%d", machines, groups), func(b *testing.B) {
				measure(b, machines, groups, func(c *bench) {
					var next func(n int)
					next = func(n int) {
						if n < b.N {
							c.submit(n, func() { next(n + groups) })
						}
					}
					for g := range groups {
						next(g)
					}
				})
			})
		}
	}
}

// BenchmarkStream offers three machines 40,000 events a second, which may share records.
func BenchmarkStream(b *testing.B) {
	for _, groups := range []int{3, 6, 12, 48} {
		b.Run(fmt.Sprintf("groups=%d", groups), func(b *testing.B) {
			measure(b, 3, groups, func(c *bench) {
				began := time.Now()
				for n := range b.N {
					time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / 40000)))
					c.submit(n, func() {})
				}
			})
		})
	}
}
