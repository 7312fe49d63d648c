package graph

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/network/graph/graphtest"
)

// BenchmarkUpdate measures a valid channel_update, from the link to the search's graph.
func BenchmarkUpdate(b *testing.B) {
	g := Start(Config{Self: us.ID, Chain: graphtest.Chain, RoutingPeers: []ln.NodeID{alice.ID}, Blocks: new(world)})
	defer g.Close()
	g.inboxes[alice.ID].rate.SetLimit(rate.Inf)
	peer, c := &conn{graph: g, peer: alice.ID}, graphtest.NewChannel(carol, dave, 100_000)
	g.Joined(peer)
	g.store.PutAll([]record{{Message: lnwire.Encode(nil, c.Announcement()), Capacity: c.Capacity}}, 0)
	var updates [][]byte
	for i := range b.N {
		updates = append(updates, lnwire.Encode(nil, c.Update(0, time.Now().Add(time.Duration(i-b.N)*time.Second), 1)))
	}
	b.ReportAllocs()
	b.ResetTimer()
	for i, update := range updates {
		g.Take(peer, update)
		for (i%verifyBatch == 0 || i == b.N-1) && g.counts.accepted.Load() <= uint64(i) {
			runtime.Gosched()
		}
	}
}
