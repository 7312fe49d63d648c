package graph

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/network/graph/graphtest"
)

var wantAll = &lnwire.GossipTimestampFilter{Chain: graphtest.Chain, Range: math.MaxUint32}

func TestARoutingPeersGossipIsDroppedPastItsRate(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.start()
		peer, junk := connect(g, alice), lnwire.Encode(nil, bob.Announcement(time.Now(), ""))
		cost := len(junk) + queueOverhead
		for range 20 {
			for range 1_000_000 / cost {
				g.Take(peer, junk)
			}
			w.wait(100 * time.Millisecond)
		}
		require.InEpsilon(w, maxQueued+1.9*inputRate, int(g.Status().Ignored)*cost, 0.01)
		require.NotZero(w, g.Status().Dropped)

		connect(g, bob).say(w.line(1)[0].Gossip(time.Now())...)
		w.wait(time.Second)
		require.Len(w, all(g), 1, "another peer is heard meanwhile")
	})
}

func TestAHundredForgeriesMuteAPeerForAnHour(t *testing.T) {
	inWorld(t, func(w *world) {
		g, c := w.start(), w.line(1)[0]
		peer, forged := connect(g, alice), c.Announcement()
		forged.NodeSignatures[0][9]++
		peer.say(slices.Repeat([]lnwire.Message{forged}, 99)...)
		w.wait(time.Second)
		require.Empty(w, g.Status().Muted)
		peer.say(forged)
		w.wait(59 * time.Minute)
		require.Equal(w, []ln.NodeID{alice.ID}, g.Status().Muted)

		g.Left(peer)
		peer = connect(g, alice)
		peer.say(c.Announcement())
		ours := w.channel(us, alice, 100_000)
		require.Equal(w, 1, peer.say(ours.Update(0, time.Now(), 1), ours.Update(1, time.Now(), 1)), "its channels go on")
		w.wait(2 * time.Minute)
		require.Empty(w, all(g), "reconnecting does not help it")
		peer.say(c.Announcement())
		w.wait(time.Second)
		require.Len(w, all(g), 1)
	})
}

func TestMalleatedSignaturesAreIgnoredAndMuteNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		g, malleated := w.start(), w.line(1)[0].Announcement()
		var s btcec.ModNScalar
		s.SetByteSlice(malleated.NodeSignatures[0][32:])
		s.Negate().PutBytesUnchecked(malleated.NodeSignatures[0][32:])
		connect(g, alice).say(slices.Repeat([]lnwire.Message{malleated}, 200)...)
		w.wait(time.Second)
		require.Empty(w, all(g))
		require.Empty(w, g.Status().Muted)
	})
}

func TestAClosedChannelIsLookedUpOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		g, c := w.start(), w.line(1)[0]
		w.mine(c)
		peer := connect(g, alice)
		for range 200 {
			peer.say(c.Announcement())
			w.wait(time.Second)
		}
		require.Equal(w, 1, w.lookups)
		require.Empty(w, g.Status().Muted)
	})
	var ids recentIDs
	for id := range ln.ShortID(3 * maxClosed) {
		ids.add(id)
		require.LessOrEqual(t, len(ids.newer)+len(ids.older), maxClosed)
	}
}

func TestFewMessagesWaitForTheChainAndNotForLong(t *testing.T) {
	inWorld(t, func(w *world) {
		peers := []graphtest.Node{alice, bob, carol, dave}
		g := w.start(func(cfg *Config) { cfg.RoutingPeers = []ln.NodeID{alice.ID, bob.ID, carol.ID, dave.ID} })
		future := graphtest.NewChannel(carol, dave, 100_000)
		future.ID = ln.NewShortID(2_000_000, 1, 0)
		flood := append([]lnwire.Message{future.Announcement()}, slices.Repeat([]lnwire.Message{future.Update(0, time.Now(), 1)}, 5000)...)
		for i, peer := range peers {
			connect(g, peer).say(flood...)
			w.wait(time.Second)
			require.Equal(w, min((i+1)*maxHeldForPeer, maxHeld), g.Status().Waiting)
		}
		w.teach(g, w.channel(us, alice, 100_000))
		require.Len(w, all(g), 1, "our own are never crowded out")
		w.wait(holdFor)
		require.Zero(w, g.Status().Waiting)
	})
}

func TestRapidUpdatesAreUsedButOnlyTheNewestIsPassedOn(t *testing.T) {
	inWorld(t, func(w *world) {
		g, c := w.start(func(cfg *Config) { cfg.RelayEvery = time.Second }), w.line(1)[0]
		from, to := connect(g, alice), connect(g, bob)
		from.say(c.Announcement())
		to.say(wantAll)
		for fee := range uint32(30) {
			from.say(c.Update(0, time.Now(), fee))
			w.wait(time.Second)
			require.Equal(w, fee, all(g)[0].Updates[0].Policy.FeePPM)
		}
		require.Len(w, heard[*lnwire.ChannelUpdate](to), changeBurst)
		w.wait(5 * time.Minute)
		require.Equal(w, all(g)[0].Updates[:1], heard[*lnwire.ChannelUpdate](to))
	})
}

func TestAFullGraphLosesItsSmallestChannels(t *testing.T) {
	for name, bound := range map[string]func(*Config){
		"by count": func(cfg *Config) { cfg.MaxChannels = 100 },
		"by size":  func(cfg *Config) { cfg.MaxBytes = 190_000 },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				g, ours, channels := w.start(bound), w.channel(us, alice, 1000), w.line(300)
				w.teach(g, append(channels, ours)...)
				kept := idsOf(g)
				require.InDelta(w, 95, len(kept), 6)
				require.Equal(w, ours.ID, kept[0])
				require.Equal(w, channels[300-85].ID, kept[len(kept)-85], "the largest are all there")
				require.LessOrEqual(w, len(g.store.sequence.entries), 2000)
			})
		})
	}
}

func TestOutputIsPacedForEachPeerAndForTheMachine(t *testing.T) {
	inWorld(t, func(w *world) {
		g, channels := w.start(), w.line(500)
		w.teach(g, channels...)
		query := &lnwire.QueryShortChannelIDs{Chain: graphtest.Chain, ShortIDs: idsOf(g)}
		sentTo := func(peers int) (total int) {
			var conns []*conn
			for i := range peers {
				conns = append(conns, connect(g, graphtest.NewNode(i)))
			}
			for range 20 {
				for _, c := range conns {
					c.say(query)
				}
				w.wait(100 * time.Millisecond)
			}
			require.LessOrEqual(w, len(g.links), maxStrangers)
			for _, c := range conns {
				_, bytes := c.heard()
				total += bytes
				g.Left(c)
			}
			return total
		}
		require.InEpsilon(w, 2*linkOutputRate, sentTo(1), 0.1)
		require.InEpsilon(w, 2*machineOutputRate, sentTo(10), 0.1)
		require.Less(w, sentTo(maxStrangers+10), 2*machineOutputRate+outputBurst)
		require.Zero(w, g.strangers)
	})
}

func TestStrangersThatHaveLeftHoldUpNoGossip(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.start()
		w.teach(g, w.line(5)...)
		query := &lnwire.QueryShortChannelIDs{Chain: graphtest.Chain, ShortIDs: idsOf(g)}
		for range 20 {
			var conns []*conn
			for range 100 {
				c := connect(g, carol)
				c.say(query)
				conns = append(conns, c)
			}
			w.wait(0)
			for _, c := range conns {
				g.Left(c)
				w.wait(0)
			}
		}
		honest := connect(g, dave)
		honest.say(query)
		w.wait(time.Second)
		require.Len(w, heard[*lnwire.ReplyShortChannelIDsEnd](honest), 1)
	})
}

func TestACongestedLinkGetsTheLatestOnceItClears(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.start()
		peer := connect(g, carol)
		peer.congested = true
		peer.say(wantAll)
		w.teach(g, w.line(20)...)
		w.wait(2 * time.Minute)
		peer.mu.Lock()
		peer.congested = false
		peer.mu.Unlock()
		w.wait(2 * time.Minute)
		require.Len(w, heard[lnwire.Message](peer), 3*20+21)
	})
}
