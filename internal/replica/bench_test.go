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

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCommit times a record from Submit until its effect passes the gate. Each group keeps one
// record under way. A record replaces one key, adds another and deletes a third, in 600 bytes. The
// CPU time is that of all machines together.
func BenchmarkCommit(b *testing.B) {
	for _, machines := range []int{1, 3} {
		for _, groups := range []int{1, 32, 512} {
			b.Run(fmt.Sprintf("machines=%d/groups=%d", machines, groups), func(b *testing.B) { benchmarkCommit(b, machines, groups) })
		}
	}
}

func benchmarkCommit(b *testing.B, machines, groups int) {
	c := newCluster(b, machines, 0, nil)
	c.groups = groups
	for _, h := range c.hosts {
		for g := range groups {
			h.Add(shard(g), startScript)
		}
	}
	status := c.settled(0)
	latencies, half := make([]time.Duration, b.N), make([]byte, 300)
	var running sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	cpu := cpuTime(b)
	for g := range groups {
		var submit func(n int)
		submit = func(n int) {
			if n >= b.N {
				running.Done()
				return
			}
			began := time.Now()
			c.hosts[status[g].Leader].Submit(shard(g), func(s *script) {
				s.env.Put([]byte("state"), half)
				s.env.Put(number(n), half)
				s.env.Delete(number(n - groups))
				s.env.After(func() {
					latencies[n] = time.Since(began)
					submit(n + groups)
				})
			})
		}
		running.Add(1)
		submit(g)
	}
	running.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(cpuTime(b)-cpu)/1e3/float64(b.N), "cpu-us/record")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
}
