package peer

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/wan"
)

func cpuUsed(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCrowd has mostly idle phones send to a hub that echoes, at a fixed rate. CPU is what the
// system charged the process for each message, so for one write and one read.
func BenchmarkCrowd(b *testing.B) {
	for _, rtt := range []time.Duration{0, 60 * time.Millisecond} {
		for _, perSecond := range []int{2000, 20_000} {
			b.Run(fmt.Sprintf("rtt=%v/rate=%d", rtt, perSecond), func(b *testing.B) { benchmarkCrowd(b, rtt, perSecond) })
		}
	}
}

func benchmarkCrowd(b *testing.B, rtt time.Duration, perSecond int) {
	const crowd, seconds = 4000, 3
	hub := start(b, hubKey, func(c *Config) {
		c.Deliver = func(_ ln.NodeID, event any) {
			switch e := event.(type) {
			case *Up:
				e.Handled()
			case *Received:
				e.Link.Send(e.Messages...)
				e.Done()
			}
		}
	})
	var echoed atomic.Int64
	up := make(chan Link, crowd)
	cfg := Config{
		Chain:  testChain,
		Locate: func(ln.NodeID) (bool, string) { return true, "" },
		Deliver: func(_ ln.NodeID, event any) {
			switch e := event.(type) {
			case *Up:
				up <- e.Link
			case *Received:
				echoed.Add(int64(len(e.Messages)))
				e.Done()
			}
		},
	}
	links := make([]Link, crowd)
	for i := range links {
		if cfg.Key = secret(phoneKey + i); rtt > 0 {
			own := rtt + time.Duration(i)*10*time.Microsecond
			cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) { return wan.Dial(ctx, addr, own, func() {}) }
		}
		phone := NewManager(cfg)
		defer phone.Close()
		phone.Keep(id(hubKey), []string{hub.addr})
	}
	for i := range links {
		links[i] = <-up
	}
	runtime.GC()
	message := numbered(1, 300)
	for b.Loop() {
		echoed.Store(0)
		total, before := perSecond*seconds, cpuUsed(b)
		atRate(total, perSecond, func(i int) { links[i*7%crowd].Send(message...) })
		require.Eventually(b, func() bool { return echoed.Load() == int64(total) }, patience, 10*time.Millisecond)
		b.ReportMetric(float64((cpuUsed(b)-before).Microseconds())/float64(2*total), "cpu-us/message")
	}
}

// BenchmarkChurn has phones connect at a fixed rate, or all at once. CPU is for both ends of a link.
func BenchmarkChurn(b *testing.B) {
	const crowd = 2000
	for _, perSecond := range []int{500, 1 << 30} {
		b.Run(fmt.Sprintf("rate=%d", perSecond), func(b *testing.B) {
			for b.Loop() {
				hub, phones := start(b, hubKey), make([]*Manager, crowd)
				for i := range phones {
					phones[i] = NewManager(Config{
						Key: secret(phoneKey + i), Chain: testChain,
						Locate:  func(ln.NodeID) (bool, string) { return true, "" },
						Deliver: func(ln.NodeID, any) {},
					})
				}
				peer, before := id(hubKey), cpuUsed(b)
				go atRate(crowd, perSecond, func(i int) { phones[i].Keep(peer, []string{hub.addr}) })
				for range phones {
					next[Up](hub).Handled()
				}
				b.ReportMetric(float64((cpuUsed(b)-before).Microseconds())/crowd, "cpu-us/link")
				for _, phone := range phones {
					phone.Close()
				}
			}
		})
	}
}

func atRate(total, perSecond int, do func(int)) {
	for done, began := 0, time.Now(); done < total; time.Sleep(time.Millisecond) {
		for due := min(total, int(time.Since(began).Seconds()*float64(perSecond))); done < due; done++ {
			do(done)
		}
	}
}
