package channel_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel/announce"
)

// routed is a hub with a phone, and a public channel to a routing peer that is three blocks deep.
type routed struct {
	*rig.World
	hub, phone *rig.End
}

// lndLike cannot splice, and so cannot ask for announcement_signatures in channel_reestablish.
func lndLike() lnwire.Features {
	return rig.Standard().Without(lnwire.Splice).Without(lnwire.ScidAlias)
}

var routingPeers = map[string]lnwire.Features{"spliced": lnwire.Offered(), "standard": rig.Standard(), "no splicing": lndLike()}

func newRouted(t *testing.T, features lnwire.Features, capacity ln.Sat) *routed {
	t.Helper()
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Shards: 5, AnchorReserve: 2_000_000, Named: rig.Routing("peer")})
	peer := w.Node("peer", rig.Options{Hub: true, AnchorReserve: 2_000_000, Named: rig.Routing("hub"), Features: features})
	phone := w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub, peer}, 2*capacity, rig.Coin, rig.Coin, rig.Coin)
	r := &routed{World: w, phone: w.Open(hub, rig.Capacity, rig.Half.Msat(), phone)[0].Far}
	r.hub = w.Open(hub, capacity, capacity.Msat()/2, peer)[0]
	require.NotSame(t, r.hub.Shard(), r.phone.Far.Shard())
	return r
}

func newAnnounced(t *testing.T) *routed {
	r := newRouted(t, rig.Standard(), rig.Capacity)
	r.Mine(5)
	return r
}

// announced requires both ends to have announced the present funding, and returns the hub's update.
func (r *routed) announced() *lnwire.ChannelUpdate {
	r.T.Helper()
	v := r.hub.View()
	id := v.Routing.Announced
	require.NotZero(r.T, id)
	tx := r.Chain.Block(int32(id >> 40)).Tx(v.Funding.Hash)
	require.NotNil(r.T, tx)
	require.Equal(r.T, ln.NewShortID(uint32(id>>40), uint32(tx.Index), uint16(v.Funding.Index)), id)
	for _, e := range []*rig.End{r.hub, r.hub.Far} {
		require.Equal(r.T, id, e.View().Routing.Announced)
		require.NotNil(r.T, e.Gossip.Update(id))
		require.Zero(r.T, e.Gossip.Update(id).ChannelFlags&lnwire.UpdateDisabled)
		require.EqualValues(r.T, v.Capacity.Msat(), e.Gossip.Update(id).HTLCMaximum)
		require.IsType(r.T, &lnwire.NodeAnnouncement{}, e.Gossip[len(e.Gossip)-1])
	}
	return r.hub.Gossip.Update(id)
}

// payPeer has the phone pay through the hub by the channel's public id, as a payer that has the given update would.
func (r *routed) payPeer(u *lnwire.ChannelUpdate) *op.Payment {
	key := r.Key()
	preimage := ln.Preimage(sha256.Sum256([]byte(key)))
	call := r.phone.Call(&op.Pay{
		Key: key, Payee: r.hub.Far.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: 10_000_000, FinalDelta: 200,
		Hints: [][]ln.Hop{{{Node: r.hub.ID, Channel: u.ShortID, Policy: u.Policy}}},
	})
	r.Run()
	return rig.Answer[op.Payment](r.World, call)
}

func TestAChannelToARoutingPeerIsAnnouncedAtSixConfirmations(t *testing.T) {
	for name, features := range routingPeers {
		t.Run(name, func(t *testing.T) {
			r := newRouted(t, features, rig.Capacity)
			r.Mine(2)
			require.Empty(t, r.hub.Gossip)
			r.hub.Out.Said()
			r.hub.Far.Pay(r.phone, 1_000_000).Succeeds()
			require.NotZero(t, r.hub.Far.View().Hint.Policy, "the peer can write hints meanwhile")

			r.Advance(time.Minute)
			r.hub.Wire.Sent = nil
			r.Mine(1)
			now := uint32(r.Now().Unix()) - 5
			require.GreaterOrEqual(t, r.announced().Timestamp, now)
			require.GreaterOrEqual(t, rig.Last[*lnwire.NodeAnnouncement](r.hub.Out).Timestamp, now, "an older one would not pass others' gossip filters")
			require.Contains(t, r.hub.Out.Names(), "announcement_signatures channel_announcement channel_update node_announcement")
			r.Mine(10)
			require.Len(t, rig.Sent[*lnwire.ChannelUpdate](r.hub.Out), 3, "it is repeated at two blocks")
			require.Len(t, rig.Events[op.ChannelAnnounced](r.hub.Node), 1)
			require.Nil(t, r.phone.Far.View().Routing)
			r.hub.Wire.Civil()
		})
	}
}

func TestOnlyARoutingPeerMayOpenAPublicChannel(t *testing.T) {
	w := rig.New(t, 1)
	a, b := w.Node("a", rig.Options{Hub: true, Named: rig.Routing("b")}), w.Node("b", rig.Options{Hub: true})
	w.Fund([]*rig.Node{a}, rig.Coin)
	w.Connect(a, b)
	w.Run()
	call := a.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: b.ID, Capacity: rig.Capacity}}})
	w.Run()
	require.ErrorContains(t, rig.Answer[op.Error](w, call), "only private channels")
}

func TestAnAnnouncementSurvivesAFaultAtEveryMessage(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*routed){
		"cut":           func(r *routed) { r.hub.Wire.Cut() },
		"hub's leader":  func(r *routed) { r.hub.Crash() },
		"peer's leader": func(r *routed) { r.hub.Far.Crash() },
	}
	for peer, features := range routingPeers {
		for name, fault := range faults {
			t.Run(peer+", "+name, func(t *testing.T) {
				t.Parallel()
				rig.Sweep(t, 8, func(t *testing.T, n int) bool {
					r := newRouted(t, features, rig.Capacity)
					r.Mine(2)
					struck := r.AtMessage(n, func() { fault(r) })
					r.Mine(1)
					r.BeforeMessage = nil
					r.Heal()
					r.announced()
					return *struck
				})
			})
		}
	}
}

func TestASpliceIsAnnouncedAnew(t *testing.T) {
	t.Parallel()
	for offlineFrom := range 7 {
		r := newAnnounced(t)
		old := r.announced()
		r.hub.Request(500_000, op.SpliceNow)
		r.Run()
		for block := range 6 {
			if block == offlineFrom {
				r.hub.Wire.Cut()
			} else if block < offlineFrom {
				require.Equal(t, old.ShortID, r.hub.View().Routing.Announced)
			}
			r.Mine(1)
		}
		r.Heal()
		fresh := r.announced()
		require.NotEqual(t, old.ShortID, fresh.ShortID)
		require.Nil(t, r.payPeer(fresh).Failure)
		require.Nil(t, r.payPeer(old).Failure, "the old id goes on working")
	}
}

// Core Lightning sends its signatures at the first confirmation, and not again on that connection.
func TestEarlySignaturesAreKept(t *testing.T) {
	r := newRouted(t, rig.Standard(), rig.Capacity)
	r.hub.Unsync()
	r.Mine(3)
	require.Len(t, rig.Sent[*lnwire.AnnouncementSignatures](r.hub.Far.Out), 1)
	rig.Replace(r.hub.Far.Out, func(*lnwire.AnnouncementSignatures) []lnwire.Message { return nil })
	r.hub.See()
	r.Run()
	r.announced()
}

func TestWrongSignaturesAnnounceNothing(t *testing.T) {
	for _, spoil := range []func(*lnwire.AnnouncementSignatures){
		func(m *lnwire.AnnouncementSignatures) { m.NodeSignature = m.FundingSignature },
		func(m *lnwire.AnnouncementSignatures) { m.FundingSignature = m.NodeSignature },
		func(m *lnwire.AnnouncementSignatures) { m.ShortID++ },
	} {
		r := newRouted(t, rig.Standard(), rig.Capacity)
		rig.Edit(r.hub.Far.Out, spoil)
		r.Mine(5)
		require.Empty(t, r.hub.Gossip)
		r.hub.Far.Pay(r.phone, 1_000_000).Succeeds()
		r.hub.Wire.Reconnect()
		r.Run()
		r.announced()
	}
}

func TestAPublicChannelIsDisabledOnlyAfterALongAbsenceOrAtItsClose(t *testing.T) {
	r := newAnnounced(t)
	first := r.announced()
	disabled := func() bool { return r.hub.Gossip.Update(first.ShortID).ChannelFlags&lnwire.UpdateDisabled != 0 }
	r.hub.Crash()
	r.Advance(announce.DisableAfter - time.Second)
	r.Heal()
	require.Equal(t, first, r.announced())

	r.hub.Wire.Cut()
	r.Advance(announce.DisableAfter / 2)
	r.hub.Crash()
	r.Advance(announce.DisableAfter/2 + time.Second)
	require.True(t, disabled())
	r.Heal()
	enabled := r.announced()

	r.Advance(announce.RefreshAfter + time.Minute)
	require.Greater(t, r.announced().Timestamp, enabled.Timestamp)
	rig.Ask[op.Channel](r.hub.Node, &op.Close{Channel: r.hub.Alias})
	require.True(t, disabled())
}

func TestAPublicChannelChangesItsPolicy(t *testing.T) {
	r := newAnnounced(t)
	set := func(ppm uint32) *op.Routing {
		return rig.Ask[op.Channel](r.hub.Node, &op.SetPolicy{Channel: r.hub.Alias, FeePPM: &ppm}).Routing
	}
	old := r.announced()
	require.Zero(t, set(900).ChangeAt)
	dear := r.announced()
	require.Equal(t, ln.Policy{BaseFee: 1000, FeePPM: 900, ExpiryDelta: 80}, dear.Policy)
	require.EqualValues(t, 2000, r.payPeer(old).Fee, "the old policy is still honoured")

	require.NotZero(t, set(500).ChangeAt)
	r.hub.Crash()
	r.Heal()
	require.Equal(t, dear, r.announced(), "a second change waits")
	r.Advance(htlc.GossipGrace)
	require.EqualValues(t, 500, r.announced().Policy.FeePPM)
	require.EqualValues(t, 6000, r.payPeer(old).Fee, "the failure has told the payer the new fee")

	r.Advance(htlc.GossipGrace)
	rig.Ask[op.Channel](r.hub.Node, &op.SetPolicy{Channel: r.hub.Alias, BaseFee: new(ln.Msat), FeePPM: new(uint32(1)), ExpiryDelta: new(uint16(40))})
	require.EqualValues(t, 10, r.payPeer(r.announced()).Fee, "a channel may ask for less than the node")
	cheap := r.announced()
	r.Advance(htlc.GossipGrace)
	rig.Ask[op.Channel](r.hub.Node, &op.SetPolicy{Channel: r.hub.Alias, Reset: true})
	r.Advance(htlc.GossipGrace)
	require.Equal(t, rig.Policy, r.announced().Policy)
	require.EqualValues(t, 2000, r.payPeer(cheap).Fee)
}

func TestAPrivateChannelChangesItsPolicy(t *testing.T) {
	r := newAnnounced(t)
	fee := func() ln.Msat {
		p := r.hub.Far.Pay(r.phone, 10_000_000) // with the hint of the node's policy
		p.Succeeds()
		return rig.Answer[op.Payment](r.World, p.Call).Fee
	}
	rig.Ask[op.Channel](r.hub.Node, &op.SetPolicy{Channel: r.phone.Far.Alias, FeePPM: new(uint32(300))})
	r.Run()
	require.Equal(t, ln.Policy{BaseFee: 1000, FeePPM: 300, ExpiryDelta: 224}, r.phone.View().Hint.Policy)
	require.EqualValues(t, 2000, fee())
	r.Advance(htlc.HintGrace)
	require.EqualValues(t, 4000, fee())
	require.False(t, slices.ContainsFunc(rig.Events[op.ChannelAnnounced](r.hub.Node), func(e *op.ChannelAnnounced) bool { return e.Peer == r.phone.ID }))
}

// The figures are those of a channel of 1 BTC that the hub has opened, with the market at 50 sat/vB.
func TestAChannelsLimitsFollowTheTrustInItsPeer(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name   string
		in     bool
		amount ln.Sat
		held   int
	}{{"out", false, 50_000, 232}, {"small", false, 5000, 200}, {"in", true, 50_000, 232}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRouted(t, lndLike(), 100_000_000)
			r.Chain.SetFeeRate(ln.SatPerVByte(50))
			r.Mine(1)
			r.Burst = true
			payer := map[bool]*rig.End{false: r.hub, true: r.hub.Far}[c.in]
			for range c.held + 5 {
				payer.Hold(payer.Far, c.amount.Msat())
			}
			r.Run()
			require.Equal(t, c.held, r.hub.View().HTLCs)
		})
	}
}

func TestAFundingThatAReorgMovesIsAnnouncedWhereItEndsUp(t *testing.T) {
	r := newRouted(t, rig.Standard(), rig.Capacity)
	require.NoError(t, r.Chain.Reorg(r.Now(), 3))
	r.Mine(6)
	require.Nil(t, r.payPeer(r.announced()).Failure)
}

// lnd cannot ask in channel_reestablish. It only repeats its own signatures.
func TestRepeatedSignaturesAreAnsweredOnce(t *testing.T) {
	r := newRouted(t, lndLike(), rig.Capacity)
	r.hub.Out.Hold()
	r.Mine(3)
	r.hub.Wire.Reconnect()
	rig.Edit(r.hub.Far.Out, func(m *lnwire.ChannelReestablish) { m.FundingLocked = nil })
	r.Run()
	r.announced()
	r.hub.Far.Out.Inject(rig.Last[*lnwire.AnnouncementSignatures](r.hub.Far.Out))
	r.Run()
	require.Len(t, rig.Sent[*lnwire.AnnouncementSignatures](r.hub.Out), 1)
}

// lnd's signatures can overtake its channel_reestablish.
func TestSignaturesThatAreRepeatedBeforeTheReestablishAreAnswered(t *testing.T) {
	r := newRouted(t, lndLike(), rig.Capacity)
	r.Mine(3)
	r.announced()
	theirs := rig.Last[*lnwire.AnnouncementSignatures](r.hub.Far.Out)
	r.hub.Wire.Reconnect()
	rig.Replace(r.hub.Far.Out, func(m *lnwire.ChannelReestablish) []lnwire.Message {
		m.FundingLocked = nil
		return []lnwire.Message{theirs, m}
	})
	r.Run()
	require.Len(t, rig.Sent[*lnwire.AnnouncementSignatures](r.hub.Out), 1)
}

func TestAMomentWithAFastClockDatesNoLaterUpdate(t *testing.T) {
	r := newAnnounced(t)
	const year = 365 * 24 * time.Hour
	for _, jump := range []time.Duration{year, -year} {
		r.Sim.Skip(jump)
		r.hub.Crash()
		r.Heal()
		require.InDelta(t, r.Now().Unix(), r.announced().Timestamp, 3600)
	}
}

func TestAPeerGetsNoUpdateSignedForThePublicChannelThatItNamesAsItsAlias(t *testing.T) {
	r := newAnnounced(t)
	public, stranger := r.announced().ShortID, r.Node("stranger", rig.Options{})
	x := r.Connect(stranger, r.hub.Node)
	x.From(stranger).Rewrite = func(m lnwire.Message) []lnwire.Message {
		if ready, ok := m.(*lnwire.ChannelReady); ok {
			ready.Alias = &public
		}
		return []lnwire.Message{m}
	}
	r.Run()
	end := r.Open(r.hub.Node, rig.Capacity/2, 0, stranger)[0]
	require.Equal(t, public, end.View().Hint.Channel)
	for _, u := range rig.Sent[*lnwire.ChannelUpdate](x.From(r.hub.Node)) {
		require.NotEqual(t, public, u.ShortID)
	}
}
