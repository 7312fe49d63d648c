package graph

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/network/graph/graphtest"
	"harborlane.example/spliced/internal/network/route"
)

func disable(m *lnwire.ChannelUpdate) { m.ChannelFlags |= lnwire.UpdateDisabled }

func TestGossipBecomesRoutesUntilItIsWithdrawn(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.start()
		g.Router().SetRoom(alice.ID, []ln.Msat{1e9})
		peer, first, second := connect(g, alice), w.channel(alice, carol, 100_000), w.channel(carol, dave, 100_000)
		routesAfter := func(messages ...lnwire.Message) bool {
			peer.say(messages...)
			w.wait(time.Second)
			_, err := find(g, dave)
			return err == nil
		}
		_, err := find(g, dave)
		require.ErrorIs(w, err, route.ErrNoGraph)
		require.False(w, routesAfter(first.Gossip(time.Now())...))
		require.True(w, routesAfter(second.Gossip(time.Now())...))

		require.False(w, routesAfter(second.Update(0, time.Now(), 1, disable), second.Update(1, time.Now(), 1, disable)))
		require.True(w, routesAfter(second.Gossip(time.Now())...))
		require.False(w, routesAfter(carol.Announcement(time.Now(), "", 200)), "it requires a feature that we lack")
		require.True(w, routesAfter(carol.Announcement(time.Now(), "")))
	})
}

func TestFalseGossipIsNotBelieved(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.start()
		peer, real := connect(g, alice), w.channel(carol, dave, 100_000)
		for i := range 4 {
			forged := real.Announcement()
			if i < 2 {
				forged.NodeSignatures[i][9]++
			} else {
				forged.FundingSignatures[i-2][9]++
			}
			peer.say(forged)
		}
		unfunded := real
		unfunded.ID++
		peer.say(unfunded.Gossip(time.Now())...)
		connect(g, carol).say(real.Gossip(time.Now())...) // no routing peer
		w.wait(time.Second)
		require.Equal(w, Size{}, g.Status().Size)
		require.EqualValues(w, 4, g.Status().Invalid)

		// An impostor that is first with the channel's id, and has a later update, keeps out neither.
		impostor, now := graphtest.NewChannel(alice, bob, 100_000), time.Now()
		impostor.ID = real.ID
		peer.say(impostor.Announcement(), impostor.Update(0, now.Add(time.Hour), 7), real.Announcement(), real.Update(0, now, 5))
		w.wait(time.Second)
		peer.say(
			real.Update(0, now, 6), real.Update(0, now.Add(-time.Second), 6), real.Update(0, now.Add(25*time.Hour), 6),
			real.Update(0, now.Add(time.Second), 6, func(m *lnwire.ChannelUpdate) { m.MessageFlags |= lnwire.UpdateDontForward }),
			real.Update(0, now.Add(time.Second), 6, func(m *lnwire.ChannelUpdate) { m.Chain[0]++ }),
			real.Update(1, now.Add(-15*24*time.Hour), 6), carol.Announcement(now, "two\nlines"), bob.Announcement(now, "no channel"),
		)
		w.wait(time.Second)
		require.Equal(w, [2]*lnwire.ChannelUpdate{real.Update(0, now, 5), nil}, all(g)[0].Updates)
		require.Equal(w, 2, g.Status().Nodes)
		node, _ := g.Node(carol.ID)
		require.Nil(w, node.Announcement)
	})
}

func TestAnAnnouncementWaitsForItsDepthAndForTheServer(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.start()
		young := graphtest.NewChannel(carol, dave, 100_000)
		young.ID = ln.NewShortID(uint32(w.tip.Height-4), 1, 0)
		w.fundAt(young.ID, young.Script(), young.Capacity)
		connect(g, alice).say(young.Gossip(time.Now())...)
		w.wait(time.Minute)
		require.Empty(w, all(g))
		w.locked(func() { w.down = true })
		w.mine()
		w.wait(time.Minute)
		w.locked(func() { w.down = false })
		w.wait(time.Minute)
		require.EqualValues(w, 5, g.Status().Accepted)
	})
}

func TestASpentChannelStaysFor72BlocksUnlessAReorgRevivesIt(t *testing.T) {
	inWorld(t, func(w *world) {
		g, channels := w.start(), w.line(2)
		w.teach(g, channels...)
		w.wait(time.Second)
		w.mine(channels[0])
		w.mine(channels[1])
		w.locked(func() { w.tip.Height-- })
		for range 71 {
			w.mine()
		}
		require.Len(w, all(g), 2)
		require.Len(w, g.store.List(0, maxHeight, 10), 1, "it is not offered to peers meanwhile")
		w.mine()
		require.Equal(w, []ln.ShortID{channels[1].ID}, idsOf(g))
		require.Equal(w, 2, g.Status().Nodes)
	})
}

func TestAChannelThatIsSpentJustAfterItWasVerifiedHasTheUsualGrace(t *testing.T) {
	inWorld(t, func(w *world) {
		g, channels := w.start(), w.line(1)
		connect(g, alice).say(channels[0].Gossip(time.Now())...)
		for len(idsOf(g)) == 0 {
			w.wait(time.Millisecond)
		}
		w.locked(func() { w.outputs[fundingOf(channels[0].ID)] = chain.Output{} }) // The server has the block before the graph.
		w.wait(time.Minute)
		w.mine(channels[0])
		for range spentDepth - 1 {
			w.mine()
		}
		require.Len(w, idsOf(g), 1)
		w.mine()
		require.Empty(w, idsOf(g))
	})
}

func TestStaleUpdatesArePrunedAndThenTheirChannel(t *testing.T) {
	inWorld(t, func(w *world) {
		g, channels := w.start(), w.line(2)
		old := time.Now().Add(-staleAfter + time.Minute)
		connect(g, alice).say(append(channels[0].Gossip(old), channels[1].Announcement(), channels[1].Update(0, old, 1), channels[1].Update(1, time.Now(), 1))...)
		w.wait(time.Second)
		require.Len(w, all(g), 2)
		w.wait(2 * time.Hour)
		require.Equal(w, []ln.ShortID{channels[1].ID}, idsOf(g))
		require.Nil(w, all(g)[0].Updates[0])
	})
}

func TestOnlyAPeersUpdatesOfItsChannelsWithUsReachItsShard(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.start()
		peer, public, private := connect(g, alice), w.channel(us, alice, 100_000), graphtest.NewChannel(us, alice, 100_000)
		private.ID = ln.ShardAlias(0, 1)
		others := append(w.line(5), w.channel(alice, bob, 100_000))
		for _, c := range others {
			require.Zero(w, peer.say(c.Gossip(time.Now())...))
		}
		require.Equal(w, 1, peer.say(public.Gossip(time.Now())...))
		for _, c := range append(others, public, private) {
			forShard := 0
			for end := range 2 {
				w.wait(time.Second)
				forShard += peer.say(c.Update(end, time.Now(), 2))
			}
			require.Equal(w, c == public || c == private, forShard == 1)
		}
		require.Equal(w, 1, connect(g, carol).say(private.Update(0, time.Now(), 1)), "any other peer's update is for its shard")
	})
}

func FuzzTake(f *testing.F) {
	c := graphtest.NewChannel(carol, dave, 100_000)
	c.ID = ln.NewShortID(1000, 0, 0)
	for _, m := range append(c.Gossip(time.Date(2000, 1, 1, 1, 0, 0, 0, time.UTC)),
		&lnwire.QueryChannelRange{Chain: graphtest.Chain, FirstBlock: 5, Blocks: 1 << 31, Options: new(uint64(3))},
		&lnwire.QueryShortChannelIDs{Chain: graphtest.Chain, ShortIDs: []ln.ShortID{c.ID}, Flags: []uint64{9}},
		&lnwire.ReplyChannelRange{Chain: graphtest.Chain, Blocks: 1<<32 - 1, ShortIDs: []ln.ShortID{7, 8}, Timestamps: [][2]uint32{{1, 2}}},
		&lnwire.GossipTimestampFilter{Chain: graphtest.Chain, Range: 1 << 31},
	) {
		f.Add(lnwire.Encode(nil, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		inWorld(t, func(w *world) {
			g := w.start()
			w.teach(g, w.channel(carol, dave, 100_000))
			peer := &conn{graph: g, peer: alice.ID, features: lnwire.Features(nil).Offer(lnwire.GossipQueries)}
			g.Joined(peer)
			w.wait(time.Second)
			g.Take(peer, data)
			w.wait(2 * time.Second)
			require.Equal(w, []ln.ShortID{c.ID}, idsOf(g))
		})
	})
}
