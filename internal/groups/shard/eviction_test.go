package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
)

// pagedHub is a hub of one shard, whose phones go offline.
type pagedHub struct {
	idleHub
	// saved has the last state of each channel that the hub has saved since the map was cleared.
	saved map[ln.ShortID]*channel.Channel
}

func newPagedHub(t *testing.T, o rig.Options) pagedHub {
	o.Shards = 1
	w, hub, phones := rig.Star(t, 1, idlers, o)
	h := pagedHub{idleHub{w, hub, phones}, map[ln.ShortID]*channel.Channel{}}
	hub.OnSave = func(c *channel.Channel) { h.saved[c.Alias] = c }
	return h
}

func (h pagedHub) shard() *grouptest.Group { return h.hub.Groups[group.Shard(0)] }
func (h pagedHub) census() *op.Census      { return h.shard().Ask(&op.GetCensus{}).(*op.Census) }

func (h pagedHub) list(r op.ListChannels) []op.Channel {
	return h.shard().Ask(&r).(*op.Channels).Channels
}

// leave takes phones offline, and waits until the hub has had time to evict them.
func (h pagedHub) leave(phones ...*rig.End) { h.leaveFor(time.Minute, phones...) }

func (h pagedHub) leaveFor(away time.Duration, phones ...*rig.End) {
	h.Advance(time.Minute)
	for _, phone := range phones {
		phone.Wire.Cut()
	}
	h.Advance(away)
}

// restart leaves every phone offline.
func (h pagedHub) restart() {
	clear(h.saved)
	h.hub.Crash()
	h.Run()
}

// withEachLeader runs a test under the leader that has evicted its channels, with and without its cache, and under a later one.
func withEachLeader(t *testing.T, o rig.Options, test func(t *testing.T, h pagedHub, evict func())) {
	for _, name := range []string{"same leader", "from the cache", "new leader"} {
		t.Run(name, func(t *testing.T) {
			o, restarts, away := o, name == "new leader", time.Minute
			if name == "from the cache" {
				o.EvictAfter, away = shard.EvictToCache, time.Second
			}
			h := newPagedHub(t, o)
			test(t, h, func() {
				h.leaveFor(away, h.phones...)
				if restarts {
					h.restart()
					require.Empty(t, h.saved, "a new leader loads no evicted channel")
				}
				require.Equal(t, len(h.list(op.ListChannels{})), h.census().Evicted)
			})
		})
	}
}

func TestAPeerIsEvictedOnlyAfterItHasStayedAway(t *testing.T) {
	h := newPagedHub(t, rig.Options{EvictAfter: 30 * time.Second})
	h.phones[0].Wire.Cut()
	h.Advance(20 * time.Second)
	h.Heal()
	h.phones[0].Wire.Cut()
	h.Advance(20 * time.Second)
	require.Zero(t, h.census().Evicted)
	h.Advance(time.Minute)
	require.Equal(t, 1, h.census().Evicted)
}

func TestAShardKeepsOfflinePeersInProportionToThoseThatAreConnected(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 20, rig.Options{Shards: 1, EvictsAsShipped: true})
	h := pagedHub{idleHub: idleHub{w, hub, phones}}
	gone := 0
	for _, want := range []struct{ online, inMemory int }{{9, 20}, {8, 16}, {6, 8}, {4, 4}, {0, 0}} {
		for ; gone < len(phones)-want.online; gone++ {
			phones[gone].Wire.Cut()
		}
		h.Advance(time.Minute)
		require.Equal(t, want.inMemory, len(phones)-h.census().Evicted, "with %d online", want.online)
	}
}

func TestTheCacheKeepsAnEvictedPeerForAWhile(t *testing.T) {
	for away, cached := range map[time.Duration]bool{5 * time.Second: true, time.Minute: false} {
		h := newPagedHub(t, rig.Options{EvictAfter: shard.EvictToCache})
		a, b := h.phones[0], h.phones[1]
		a.Pay(b, some).Succeeds()
		before := h.saved[a.Far.Alias]
		h.leaveFor(away, h.phones...)
		require.Equal(t, len(h.phones), h.census().Evicted)
		h.Heal()
		a.Pay(b, some).Succeeds()
		require.Equal(t, cached, h.saved[a.Far.Alias] == before, "after %v", away)
	}
}

func TestANewLeaderNeedNotDecodeACrowdThatHasJustLeft(t *testing.T) {
	const each = 104
	w, hub, phones := rig.Star(t, 1, 10, rig.Options{Shards: 1, EvictsAsShipped: true})
	h := pagedHub{idleHub: idleHub{w, hub, phones}}
	w.Fund([]*rig.Node{hub}, slices.Repeat([]ln.Sat{each * rig.Capacity}, len(phones))...)
	for _, phone := range phones {
		w.Open(hub, rig.Capacity, 0, slices.Repeat([]*rig.Node{phone.Node}, each-1)...)
	}
	w.Mine(chain.FinalDepth)
	h.leaveFor(3*time.Second, phones[:2]...)
	require.Equal(t, each, h.census().Evicted, "the first to leave brings the 1,040 channels under the limit")
}

func TestAnEvictedPeerComesBackToItsChannelAndItsBackup(t *testing.T) {
	withEachLeader(t, rig.Options{}, func(t *testing.T, h pagedHub, evict func()) {
		a, b := h.phones[0], h.phones[1]
		a.Pay(b, some).Succeeds()
		evict()
		a.Wire.Sent = nil
		h.Heal()
		require.Zero(t, h.census().Evicted)
		require.Len(t, rig.Sent[*lnwire.PeerStorageRetrieval](a.Far.Out), 1)
		b.Pay(a, some).Succeeds()
		a.Agree(0)
	})
}

func TestAPaymentIsHeldForAnEvictedPeer(t *testing.T) {
	withEachLeader(t, rig.Options{HoldFor: time.Minute}, func(t *testing.T, h pagedHub, evict func()) {
		a, b := h.phones[0], h.phones[1]
		evict()
		a.Wire.Connect()
		h.Run()
		p := a.Pay(b, some)
		h.Advance(40 * time.Second)
		require.Len(t, rig.Events[op.Wake](h.hub), 1)
		b.Wire.Connect()
		p.Succeeds()
	})
}

func TestAnEvictedChannelPunishesARevokedCommitment(t *testing.T) {
	withEachLeader(t, rig.Options{}, func(t *testing.T, h pagedHub, evict func()) {
		cheat := h.phones[0]
		revoked := cheat.Commitments()[0].Tx
		cheat.Pay(h.phones[1], some).Succeeds()
		evict()
		before := h.hub.Wallet().Spendable
		require.NoError(t, h.Chain.Force(revoked))
		h.Mine(10)
		require.Greater(t, h.hub.Wallet().Spendable-before, rig.Capacity*9/10)
	})
}

func TestAnEvictedChannelForgetsItsOldFundingOnTime(t *testing.T) {
	withEachLeader(t, rig.Options{}, func(t *testing.T, h pagedHub, evict func()) {
		phone := h.phones[0]
		phone.Request(-100_000, op.SpliceNow)
		h.Run()
		h.Mine(3)
		phone.Agree(0)
		evict()
		clear(h.saved)
		h.Mine(99)
		require.Empty(t, h.saved)
		h.Mine(1)
		require.Len(t, h.saved, 1)
		require.Empty(t, h.saved[phone.Far.Alias].Retired)
		require.Equal(t, idlers, h.census().Evicted)
	})
}

func TestAnEvictedChannelSeesAReorgOfItsFunding(t *testing.T) {
	withEachLeader(t, rig.Options{}, func(t *testing.T, h pagedHub, evict func()) {
		evict()
		rate := h.Chain.FeeRate()
		h.Chain.SetFeeRate(1_000_000) // so that the funding is not mined again
		require.NoError(t, h.Chain.Reorg(h.Now(), 3))
		h.Advance(time.Minute)
		require.Equal(t, idlers, h.census().Alarmed)
		require.Zero(t, h.census().Evicted)

		h.Chain.SetFeeRate(rate)
		h.Mine(3)
		require.Equal(t, idlers, h.census().Evicted)
	})
}

func TestAPeerStaysInMemoryWhileAnyOfItsChannelsHasWork(t *testing.T) {
	h := newPagedHub(t, rig.Options{})
	payer, payee := h.phones[0], h.phones[1]
	h.Open(h.hub, rig.Coin, 0, payee.Node)
	p := payer.Hold(payee, some)
	h.leave(payee)
	require.Zero(t, h.census().Evicted)
	h.Heal()
	p.Settle()
	p.Succeeds()
	h.leave(payee)
	require.Equal(t, 2, h.census().Evicted)
}

func TestAnEvictionIsNotARestart(t *testing.T) {
	h := newPagedHub(t, rig.Options{Alone: true})
	absent, confirmed, revoked := h.phones[0], h.phones[1], h.phones[2]
	h.leave(h.phones...)
	h.hub.RestoreCopy(h.hub.Backup())
	confirmed.Wire.Connect()
	revoked.Wire.Connect()
	h.Run()
	revoked.Pay(revoked.Far, some).Succeeds()
	started := *h.saved[revoked.Far.Alias].Doubts.Started
	h.leave(confirmed, revoked)
	require.Equal(t, idlers, h.census().Evicted)

	loaded := func(phone *rig.End) *channel.Channel {
		phone.Far.Commitments()
		return h.saved[phone.Far.Alias]
	}
	require.Equal(t, recovery.Suspect, loaded(absent).Guard.Freshness())
	require.Equal(t, recovery.Suspect, loaded(absent).Guard.Freshness(), "nor does it clear a doubt")
	require.Equal(t, recovery.Current, loaded(confirmed).Guard.Freshness())
	require.True(t, loaded(confirmed).Guard.MayHaveForked())
	require.False(t, loaded(revoked).Guard.MayHaveForked())
	h.Heal()
	require.Equal(t, started, *loaded(revoked).Doubts.Started)
}

func TestARollbackFreezesEvictedChannelsAtOnce(t *testing.T) {
	for _, alone := range []bool{false, true} {
		h := newPagedHub(t, rig.Options{Alone: alone})
		h.leave(h.phones...)
		h.hub.RollBack(h.hub.Backup())
		h.Advance(time.Minute)
		require.Zero(t, h.census().Evicted)
		require.Equal(t, idlers, h.hub.Recover().Channels)
	}
}

// The commitment leaves the mempool before its peer returns. Revoking it then would forfeit the channel.
func TestARestoredHubFindsItsOwnCloseOfAnEvictedChannel(t *testing.T) {
	h := newPagedHub(t, rig.Options{Alone: true})
	phone := h.phones[0]
	own := phone.Far.Commitments()[0].Tx
	h.leave(h.phones...)
	require.NoError(t, h.Chain.Force(own))
	h.restart()
	h.hub.EmptyMempool = true
	require.Equal(t, idlers-1, h.census().Evicted)
	require.Equal(t, op.ChannelForceClosing, phone.Far.View().Status)
}

func TestAChannelThatIsLoadedBeforeTheMempoolAnswersRevokesNothing(t *testing.T) {
	h := newPagedHub(t, rig.Options{Alone: true})
	phone := h.phones[0]
	h.leave(h.phones...)
	h.hub.NoMempool = true
	h.restart()
	phone.Far.Commitments() // which must not evict it with its question open
	phone.Wire.Sent = nil
	h.Heal()
	phone.Pay(phone.Far, some)
	h.Run()
	require.Empty(t, rig.Sent[*lnwire.RevokeAndAck](phone.Far.Out))
}

// Evicted and loaded channels alternate here, in the order of aliases and in that of peers.
func TestListingsAndTotalsAreTheSameWhateverIsEvicted(t *testing.T) {
	type answers struct {
		Census   *op.Census
		Totals   *op.Totals
		Channels [][]op.Channel
		Peers    []op.Peer
	}
	ask := func(evictAfter time.Duration, evicted int) (a answers) {
		h := newPagedHub(t, rig.Options{EvictAfter: evictAfter})
		h.Open(h.hub, 2*rig.Capacity, 0, h.phones[1].Node)
		for i, phone := range h.phones[1:] {
			h.phones[0].Pay(phone, some/10*ln.Msat(i+1)).Succeeds()
		}
		h.leave(h.phones[:6]...)
		h.phones[0].Wire.Connect() // It could receive the least, and now has the most to send.
		h.Run()
		h.phones[0].Far.Pay(h.phones[0], some).Succeeds()
		h.Advance(time.Minute)

		a.Census, a.Totals = h.census(), h.shard().Ask(&op.GetTotals{}).(*op.Totals)
		require.Equal(t, evicted, a.Census.Evicted)
		a.Census.Evicted = 0
		a.Channels = append(a.Channels, h.list(op.ListChannels{}), h.list(op.ListChannels{Online: true}))
		for _, c := range a.Channels[0] {
			require.Equal(t, []op.Channel{c}, h.list(op.ListChannels{ID: c.ID}))
			require.Equal(t, []op.Channel{c}, h.list(op.ListChannels{Alias: c.Alias}))
			a.Channels = append(a.Channels, h.list(op.ListChannels{Peer: c.Peer}), h.list(op.ListChannels{After: c.Alias, Limit: 3}))
		}
		for page := (&op.Rows{More: true}); page.More; {
			request := &op.ListRows{Table: op.PeerTable, Limit: 1}
			if len(page.Rows) > 0 {
				request.After = page.Last()
			}
			page = h.shard().Ask(request).(*op.Rows)
			a.Peers = append(a.Peers, *codec.Stored[op.Peer](page.Rows[0].Value))
		}
		require.Len(t, a.Peers, idlers)
		require.Equal(t, evicted, h.census().Evicted, "a listing loads nothing")
		return a
	}
	require.Equal(t, ask(time.Hour, 0), ask(30*time.Second, 6))
}

func TestAChannelWithAnAlarmStaysInMemory(t *testing.T) {
	h := newPagedHub(t, rig.Options{})
	phone := h.phones[0]
	for range 2 {
		phone.Out.Inject(&lnwire.RevokeAndAck{On: lnwire.On{ID: phone.View().ID}})
		h.Advance(2 * time.Second)
	}
	phone.Wire.Cut()
	h.Advance(time.Hour)
	h.Mine(1)
	require.Equal(t, 1, h.census().Alarmed)
}

func TestTheOperatorCanForceCloseAnEvictedChannel(t *testing.T) {
	withEachLeader(t, rig.Options{}, func(t *testing.T, h pagedHub, evict func()) {
		end := h.phones[0].Far
		evict()
		rig.Ask[op.Channel](h.hub, &op.Close{Channel: end.Alias, Force: true})
		h.Mine(1)
		spends := func(in *wire.TxIn) bool { return in.PreviousOutPoint == end.View().Funding }
		require.True(t, slices.ContainsFunc(h.Chain.Block(h.Chain.Tip().Height).Tx(end.View().ClosingTx).TxIn, spends))
	})
}

func TestTheLookIntoTheMempoolReachesEveryEvictedChannel(t *testing.T) {
	const phones, each = 3, 200 // more than one question holds
	w, hub, ends := rig.Star(t, 1, phones, rig.Options{Alone: true})
	w.Burst = true
	h := pagedHub{idleHub: idleHub{w, hub, ends}}
	var last []*rig.End
	for _, phone := range ends {
		w.Fund([]*rig.Node{hub}, (each+1)*rig.Capacity)
		last = append(last, w.Open(hub, rig.Capacity, 0, slices.Repeat([]*rig.Node{phone.Node}, each)...)[each-1])
	}
	h.leave(ends...)
	for _, e := range last {
		require.NoError(t, w.Chain.Force(e.Commitments()[0].Tx))
	}
	require.Equal(t, phones*(each+1), h.census().Evicted)
	h.restart()
	require.Equal(t, phones, h.census().Channels[op.ChannelForceClosing])
}

func TestAPaymentIntoTheNetworkStaysRetryableWhileTheHubIsEvicted(t *testing.T) {
	w := rig.New(t, 1)
	hub, shop := w.Node("hub", rig.Options{Hub: true}), w.Node("shop", rig.Options{Shards: 1, AnchorReserve: 200_000})
	w.Fund([]*rig.Node{hub, shop}, rig.Coin, rig.Coin, rig.Coin)
	end := w.Open(hub, rig.Capacity, rig.Half.Msat(), shop)[0].Far
	w.Advance(time.Minute)
	end.Wire.Cut()
	w.Advance(time.Minute)
	require.Equal(t, 1, end.Shard().Ask(&op.GetCensus{}).(*op.Census).Evicted)

	p := rig.Ask[op.Payment](shop, &op.Pay{Key: w.Key(), Payee: rig.IDOf("far"), Hash: ln.Hash{1}, Amount: some, FinalDelta: 200})
	require.Equal(t, op.PeerOffline, p.Failure.Code)
}
