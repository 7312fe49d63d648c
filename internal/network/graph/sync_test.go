package graph

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/sharedtest"
	"harborlane.example/spliced/internal/network/graph/graphtest"
)

func TestRealGossipIsAcceptedAndPassedOnWhole(t *testing.T) {
	unzipped, err := gzip.NewReader(bytes.NewReader(sharedtest.Read(t, "vectors/network/graph/signed-gossip-2024-02.bin.gz")))
	require.NoError(t, err)
	data, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	inWorld(t, func(w *world) {
		time.Sleep(time.Until(time.Date(2024, 2, 28, 0, 0, 0, 0, time.UTC)))
		today := time.Now()
		w.tip.Height = 2_600_000
		testnet := func(cfg *Config) {
			cfg.Chain, cfg.Date = *chaincfg.TestNet3Params.GenesisHash, func() time.Time { return today }
		}
		theirs := w.start(testnet, as(alice))
		updated := map[ln.ShortID]bool{}
		for len(data) > 0 {
			end := 2 + int(binary.BigEndian.Uint16(data))
			message, err := lnwire.Decode(data[2:end])
			require.NoError(w, err)
			require.Less(w, end, maxMessage/2)
			switch m := message.(type) {
			case *lnwire.ChannelAnnouncement:
				w.fundAt(m.ShortID, bolt3.FundingOutput(m.FundingKeys[0], m.FundingKeys[1]), 1e10)
			case *lnwire.ChannelUpdate:
				if today.Sub(time.Unix(int64(m.Timestamp), 0)) <= 14*24*time.Hour {
					updated[m.ShortID] = true
				}
			}
			theirs.Announce(message)
			data = data[end:]
		}
		w.teach(theirs)
		require.Equal(w, 11_796, theirs.Status().Channels)
		require.Zero(w, theirs.Status().Invalid)

		ours, atBob := w.start(testnet), w.start(testnet, as(bob))
		for at, more := cursor(0), true; more; {
			var records []record
			records, at, more = theirs.store.Records(at, newOrigin())
			atBob.store.PutAll(records, 0)
		}
		toAlice, toBob := join(ours, theirs), join(ours, atBob)
		w.wait(time.Minute)
		require.Less(w, len(asked(toAlice))+len(asked(toBob)), 2*len(updated), "the peers share the work")
		require.True(w, ours.Status().Synced)
		require.Equal(w, len(updated), ours.Status().Channels)
		require.Equal(w, slices.DeleteFunc(all(theirs), func(c Channel) bool { return !updated[c.ID] }), all(ours))
		require.Zero(w, ours.Status().Dropped, "an honest sync stays within the bounds")
		require.Equal(w, maxLookups, w.mostOpen)
	})
}

func asked(c *conn) (ids []ln.ShortID) {
	for _, query := range heard[*lnwire.QueryShortChannelIDs](c) {
		ids = append(ids, query.ShortIDs...)
	}
	return ids
}

func TestTheHourlySyncFetchesOnlyWhatHasChanged(t *testing.T) {
	inWorld(t, func(w *world) {
		g, theirs, channels := w.start(), w.start(as(alice)), w.line(30)
		for _, c := range channels {
			theirs.Announce(c.Gossip(time.Now().Add(-48 * time.Hour))...)
		}
		w.wait(time.Second)
		peer := join(g, theirs)
		w.wait(time.Minute)
		require.Len(w, asked(peer), 30)

		// This one is too old for the timestamp filter.
		theirs.Announce(channels[27].Update(1, time.Now().Add(-24*time.Hour), 9))
		w.wait(syncEvery)
		requireSame(w, theirs, g)
		require.Equal(w, []ln.ShortID{channels[27].ID}, asked(peer))
	})
}

func TestTheGraphIsSyncedAgainOnceAWrongClockIsPutRight(t *testing.T) {
	for _, wrong := range []time.Duration{-30 * time.Hour, 3 * time.Hour, 20 * 24 * time.Hour} {
		inWorld(t, func(w *world) {
			var offset atomic.Int64
			offset.Store(int64(wrong))
			date := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
			g, theirs, channels := w.start(func(cfg *Config) { cfg.Date = date }), w.start(as(alice)), w.line(3)
			w.teach(theirs, channels...)
			join(g, theirs)
			w.wait(10 * time.Second)
			offset.Store(0)
			w.wait(10 * time.Second)
			requireSame(w, theirs, g)
			require.True(w, g.Status().Synced)

			theirs.Announce(channels[1].Update(1, time.Now(), 9))
			w.wait(syncRetry)
			requireSame(w, theirs, g)
		})
	}
}

func TestGossipThatWasMissedIsAskedFor(t *testing.T) {
	inWorld(t, func(w *world) {
		g, theirs, channels := w.start(), w.start(as(alice), func(cfg *Config) { cfg.RelayEvery = time.Hour }), w.line(2)
		peer := join(g, theirs)
		w.wait(5 * time.Second)
		update := channels[0].Update(0, time.Now(), 100)
		w.teach(theirs, channels...)
		peer.say(update)
		w.wait(2 * syncRetry)
		require.Equal(w, []ln.ShortID{channels[0].ID}, idsOf(g), "an update has its channel fetched")

		for g.Status().Dropped == 0 {
			peer.say(&lnwire.Unknown{Kind: lnwire.TypeNodeAnnouncement, Body: make([]byte, 60_000)})
		}
		w.wait(2 * syncRetry)
		requireSame(w, theirs, g)
	})
}

func TestNewsIsBatchedFilteredAndNotEchoed(t *testing.T) {
	inWorld(t, func(w *world) {
		g, channels, ours := w.start(), w.line(3), w.channel(us, alice, 100_000)
		source, silent, listener := connect(g, alice), connect(g, bob), connect(g, carol)
		source.say(wantAll)
		listener.say(&lnwire.GossipTimestampFilter{Chain: graphtest.Chain, First: uint32(time.Now().Unix()), Range: 1000})
		w.wait(2 * time.Second)
		fresh := channels[0].Gossip(time.Now())
		source.say(fresh...)
		source.say(channels[1].Announcement())
		source.say(channels[2].Gossip(time.Now().Add(-time.Hour))...)
		own := append(ours.Gossip(time.Now())[:3], us.Announcement(time.Now(), "hub"))
		g.Announce(own...)
		w.wait(30 * time.Second)
		for _, c := range []*conn{source, silent, listener} {
			require.Equal(w, own, heard[lnwire.Message](c), "our own goes at once, whatever the filter")
		}
		w.wait(30 * time.Second)
		require.Equal(w, fresh, heard[lnwire.Message](listener))
		require.Empty(w, heard[lnwire.Message](source))
		require.Empty(w, heard[lnwire.Message](silent))

		first := channels[1].Update(0, time.Now(), 1)
		source.say(first)
		w.wait(time.Minute)
		require.Equal(w, []lnwire.Message{channels[1].Announcement(), first}, heard[lnwire.Message](listener))
	})
}

func TestRangeRepliesJoinUpAsLNDDemands(t *testing.T) {
	inWorld(t, func(w *world) {
		g, c := w.start(), w.line(1)[0]
		announcement, update := c.Announcement(), c.Update(1, time.Now(), 1)
		var want []ln.ShortID
		for i := range uint32(9000) { // One reply ends with its block, and the next inside one.
			id := ln.NewShortID(100+min(i/500, 8)+i/8000, i, 0)
			announcement.ShortID, update.ShortID = id, id
			w.fundAt(id, nil, 1)
			g.store.PutAll([]record{{Message: lnwire.Encode(nil, announcement), Funding: fundingOf(id)}, {Message: lnwire.Encode(nil, update)}}, 0)
			if id.Height() >= 101 && id.Height() < 110 {
				want = append(want, id)
			}
		}
		peer := connect(g, carol)
		peer.say(&lnwire.QueryChannelRange{Chain: graphtest.Chain, FirstBlock: 101, Blocks: 9, Options: new(uint64(3))})
		w.wait(time.Second)
		replies := heard[*lnwire.ReplyChannelRange](peer)
		var got []ln.ShortID
		end := uint32(101)
		for i, r := range replies {
			require.Contains(w, []uint32{end - 1, end}, r.FirstBlock)
			require.Equal(w, i == len(replies)-1, r.Complete)
			end, got = r.FirstBlock+r.Blocks, append(got, r.ShortIDs...)
			require.GreaterOrEqual(w, uint32(r.ShortIDs[0].Height()), r.FirstBlock)
			require.Less(w, uint32(slices.Max(r.ShortIDs).Height()), end)
		}
		require.EqualValues(w, 110, end)
		require.Equal(w, want, got)

		update.ShortID = want[0]
		covered := bytes.Replace(lnwire.Encode(nil, update)[66:], binary.BigEndian.AppendUint32(nil, update.Timestamp), nil, 1)
		require.Equal(w, [2]uint32{0, update.Timestamp}, replies[0].Timestamps[0])
		require.Equal(w, [2]uint32{0, crc32.Checksum(covered, castagnoli)}, replies[0].Checksums[0])
	})
}

func TestAQueryGetsEachMessageOnceAndOnlyThoseFlagged(t *testing.T) {
	inWorld(t, func(w *world) {
		g, c := w.start(), w.line(1)[0]
		gossip := c.Gossip(time.Now())
		w.teach(g, c)
		peer, end := connect(g, carol), &lnwire.ReplyShortChannelIDsEnd{Chain: graphtest.Chain, FullInformation: true}
		peer.say(&lnwire.QueryShortChannelIDs{Chain: graphtest.Chain, ShortIDs: []ln.ShortID{5, c.ID, c.ID, c.ID}})
		w.wait(time.Second)
		require.Equal(w, append(gossip, end), heard[lnwire.Message](peer))
		peer.say(&lnwire.QueryShortChannelIDs{Chain: graphtest.Chain, ShortIDs: []ln.ShortID{c.ID}, Flags: []uint64{lnwire.WantUpdate<<1 | lnwire.WantNode}})
		w.wait(time.Second)
		require.Equal(w, []lnwire.Message{gossip[2], gossip[3], end}, heard[lnwire.Message](peer))
	})
}

func TestAGraphIsNotSyncedWhileItsChannelsWaitForTheChainServer(t *testing.T) {
	inWorld(t, func(w *world) {
		theirs := w.start(as(alice))
		w.teach(theirs, w.line(5)...)
		w.locked(func() { w.down = true })
		g := w.start()
		join(g, theirs)
		w.wait(time.Minute)
		require.False(w, g.Status().Synced)
		w.locked(func() { w.down = false })
		w.wait(time.Minute)
		require.True(w, g.Status().Synced)
		require.Len(w, all(g), 5)
	})
}
