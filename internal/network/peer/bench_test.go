package peer

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// BenchmarkRoundTrip sends HTLCs to a link that echoes them, directly and through a relay.
func BenchmarkRoundTrip(b *testing.B) {
	add := &lnwire.UpdateAddHTLC{Onion: make([]byte, lnwire.OnionSize)}
	echo := func(c *Config) {
		c.Limits.Rate = 1 << 30
		c.Deliver = func(_ ln.NodeID, event any) {
			if r, ok := event.(*Received); ok {
				r.Link.Send(r.Messages...)
				r.Done()
			}
		}
	}
	for _, relayed := range []bool{false, true} {
		for _, size := range []int{1, 16} {
			b.Run(fmt.Sprintf("relayed=%v/batch=%d", relayed, size), func(b *testing.B) {
				front, door := cluster(b, echo)
				if relayed {
					door = front
				}
				c := door.visit(phoneKey)
				batch := make([][]byte, size)
				for i := range batch {
					batch[i] = lnwire.Encode(nil, add)
				}
				for b.Loop() {
					err := c.Write(batch)
					for i := 0; i < size && err == nil; i++ {
						_, err = c.Read()
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// BenchmarkStorm has a crowd of phones reach the leader through a redirect, all at once. Memory is
// for both ends of a link and the phone's Manager.
func BenchmarkStorm(b *testing.B) {
	const crowd = 3000
	inUse := func() float64 {
		var stats runtime.MemStats
		for range 3 { // each collection halves idle stacks, and pools take two to empty
			runtime.GC()
		}
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for b.Loop() {
		front, leader := cluster(b)
		hub, before, began := id(hubKey), inUse(), time.Now()
		phones := make([]*Manager, crowd)
		for i := range phones {
			phones[i] = NewManager(Config{
				Key: secret(phoneKey + i), Chain: testChain,
				Locate:  func(ln.NodeID) (bool, string) { return true, "" },
				Deliver: func(ln.NodeID, any) {},
			})
			phones[i].Keep(hub, []string{front.addr})
		}
		for range phones {
			next[Up](leader).Handled()
		}
		b.ReportMetric(crowd/time.Since(began).Seconds(), "links/s")
		b.ReportMetric((inUse()-before)/crowd, "B/link")
		for _, phone := range phones {
			phone.Close()
		}
	}
}
