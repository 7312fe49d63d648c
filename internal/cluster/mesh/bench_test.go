package mesh

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkSend sends one message at a time. CPU is what the system charged the process for both ends.
func BenchmarkSend(b *testing.B) {
	used := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, size := range []int{100, 30_000, 70_000, 200_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			received := make(chan struct{})
			m := pairWith(b, func(c *Config) { c.Receive = func(int, []byte) { received <- struct{}{} } })
			message, before := [][]byte{make([]byte, size)}, used()
			for b.Loop() {
				m[0].Send(1, message)
				<-received
				time.Sleep(time.Millisecond)
			}
			b.ReportMetric(float64((used()-before).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}
