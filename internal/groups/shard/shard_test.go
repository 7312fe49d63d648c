package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const (
	half         = ln.Msat(rig.Half * 1000)
	some ln.Msat = 10_000_000
)

// apart returns two phones whose channels are on different shards of their hub.
func apart(t *testing.T) (w *rig.World, hub *rig.Node, a, b *rig.End) {
	t.Helper()
	return apartOn(t, rig.Options{Shards: 2})
}

func apartOn(t *testing.T, o rig.Options) (w *rig.World, hub *rig.Node, a, b *rig.End) {
	t.Helper()
	w, hub, phones := rig.Star(t, 1, 4, o)
	a = phones[0]
	return w, hub, a, phones[slices.IndexFunc(phones, func(p *rig.End) bool { return p.Far.Shard() != a.Far.Shard() })]
}

// The hub fails at each turn of a forward, and once more a few turns into its recovery.
func TestHazard32And34AForwardIsResolvedExactlyOnce(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(hub *rig.Node, a, b *rig.End){
		"incoming": func(hub *rig.Node, a, _ *rig.End) { hub.Failover(a.Far.Shard()) },
		"outgoing": func(hub *rig.Node, _, b *rig.End) { hub.Failover(b.Far.Shard()) },
		"both":     func(hub *rig.Node, _, _ *rig.End) { hub.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 30, func(t *testing.T, n int) bool {
				w, hub, a, b := apart(t)
				strike := func() {
					fail(hub, a, b)
					a.Wire.Connect()
					b.Wire.Connect()
				}
				struck := w.AtTurn(n, func() {
					strike()
					w.AtTurn(5+n%17, strike)
				})
				p := a.Pay(b, some)
				w.Advance(10 * time.Second)
				w.BeforeTurn = nil
				if err := p.Failure(); err != nil {
					w.Must(err.Code.Retryable(), "the failure is retryable", *err)
					a.Owns(half)
					b.Owns(half)
					p.Call = a.Call(p.Request)
					p.Succeeds()
				}
				a.Agree(0)
				b.Agree(0)
				a.Owns(half - some - rig.Policy.Fee(some))
				b.Owns(half + some)
				return *struck
			})
		})
	}
}

func TestHazard32APreimageOutlivesTheHTLCThatBroughtIt(t *testing.T) {
	w, hub, a, b := apart(t)
	p := a.Hold(b, some)
	w.Run()
	a.Far.Shard().Stalled = true
	p.Settle()
	w.Run()
	b.Agree(0)
	rig.Equal(w, "HTLCs on the outgoing channel", b.Far.View().HTLCs, 0)
	hub.Stop()
	a.Far.Shard().Stalled = false
	w.Heal()
	w.Advance(10 * time.Second)
	p.Succeeds()
	a.Far.Owns(half + some + rig.Policy.Fee(some))
}

func TestHazard34TheOutgoingChannelClosesWhileAForwardIsQueued(t *testing.T) {
	w, hub, a, b := apart(t)
	b.Far.Shard().Stalled = true
	p := a.Pay(b, some)
	w.Advance(time.Millisecond)
	hub.Stop()
	b.Call(&op.Close{Channel: b.Alias, Force: true})
	w.Run()
	w.Mine(1)
	b.Far.Shard().Stalled = false
	w.Heal()
	w.Advance(10 * time.Second)
	w.Must(p.Failure() != nil, "the payment has come back")
	a.Agree(0)
	a.Owns(half)
	rig.Equal(w, "forwards", len(rig.Sent[*lnwire.UpdateAddHTLC](b.Far.Out)), 0)
}

func TestASlowShardHoldsUpNoOther(t *testing.T) {
	w, _, a, b := apart(t)
	a.Far.Shard().Stalled = true
	stuck := a.Pay(a.Far, some)
	w.Run()
	a.Far.Out.Said()
	b.Request(100_000, op.SpliceNow)
	w.Run()
	b.Agree(1)
	a.Far.Shard().Stalled = false
	stuck.Succeeds()
}

func TestHazard30AChannelKeepsItsNameAcrossALock(t *testing.T) {
	w, _, a, b := apart(t)
	held := a.Hold(b, some)
	w.Run()
	hint := b.View().Hint
	a.Request(100_000, op.SpliceNow)
	b.Request(-100_000, op.SpliceNow)
	w.Run()
	w.Mine(3)
	rig.Equal(w, "hint", b.View().Hint, hint)
	const announcementSignatures = 259
	b.Out.Inject(&lnwire.Unknown{Kind: announcementSignatures, Body: make([]byte, 168)})
	a.Pay(b, some).Succeeds()
	held.Settle()
	held.Succeeds()
	b.Agree(0)
}

func TestHazard35WorkDoesNotGrowWithTheChannels(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Burst = true
	w.Fund([]*rig.Node{hub}, 201*rig.Capacity)
	w.Chain.SetFeeRate(300)
	e := w.Open(hub, rig.Capacity, 0, slices.Repeat([]*rig.Node{phone}, 200)...)[0]
	records := func(of func()) int {
		before := e.Shard().Records
		of()
		return e.Shard().Records - before
	}
	w.Must(records(func() { w.Mine(32) }) <= 2, "quiet blocks write next to nothing")
	e.Out.Said()

	updates := func() int { return len(rig.Sent[*lnwire.UpdateFee](e.Out)) }
	w.Chain.SetFeeRate(1000)
	w.Mine(1)
	w.Advance(time.Second)
	w.Must(updates() > 0 && updates() < 100, "a rise that the commitments still cover is followed slowly", updates())
	w.Advance(10 * time.Second)
	rig.Equal(w, "fee updates", updates(), 200)

	w.Chain.SetFeeRate(2500)
	e.Out.Hold()
	steps := records(func() { w.Mine(1) })
	rig.Equal(w, "fee updates once the market has passed the commitments", updates(), 400)
	w.Must(steps >= 200, "each has a Step of its own", steps)
	e.Out.Release()
	w.Run()

	e.Wire.Sent = nil
	w.Must(records(func() { hub.Crash(); w.Heal() }) < 10, "a restart takes a few records")
	rig.Equal(w, "messages after a restart", len(e.Wire.Sent), 2*(200+1)) // each gives back the other's backup
}

func TestABadPeerCostsOthersNothing(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 3, rig.Options{})
	bad, a, b := phones[0], phones[1], phones[2]
	bad.Features = lnwire.Offered().Without(lnwire.Resets)
	bad.Wire.Reconnect()
	w.Run()
	// It names another peer's channel.
	bad.Out.Inject(&lnwire.Error{On: a.On}, &lnwire.Stfu{On: a.On, Initiator: true}, &lnwire.RevokeAndAck{On: bad.On})
	a.Pay(b, some).Succeeds()
	w.Must(!bad.Wire.Up(), "it has lost its connection")
	a.Pay(bad, some).Fails(op.PeerOffline)
	a.Agree(0)
	a.Wire.Civil()
}

func TestUnfundedChannelsAreBounded(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	w.Burst = true
	bob.Out.Hold()
	alice.Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: bob.ID, Capacity: rig.Capacity}}})
	w.Run()
	open := *rig.Last[*lnwire.OpenChannel](alice.Out)
	for i := range 600 {
		open.ID = ln.ChannelID{1, byte(i), byte(i >> 8)}
		alice.Out.Inject(&open)
	}
	w.Run()
	rig.Equal(w, "accepted", len(rig.Sent[*lnwire.AcceptChannel](bob.Out)), 512)
}

func TestConnectWaitsForItsPeer(t *testing.T) {
	w := rig.New(t, 1)
	a, b := w.Node("a", rig.Options{}), w.Node("b", rig.Options{})
	request := &op.Connect{Peer: b.ID, Addrs: []string{"b.example:9735"}, Wait: true}
	call := a.Call(request)
	w.Advance(time.Minute)
	rig.Equal(w, "code", rig.Answer[op.Error](w, call).Code, op.PeerOffline)
	a.Crash()
	rig.Equal(w, "peers after a restart", rig.Ask[op.Peers](a, &op.ListPeers{}).Peers, []op.Peer{{ID: b.ID, Addrs: request.Addrs}})

	call = a.Call(request)
	x := w.Connect(a, b)
	w.Run()
	rig.Answer[op.Done](w, call)
	rig.Ask[op.Done](a, &op.Disconnect{Peer: b.ID})
	w.Must(!x.Up() && len(rig.Ask[op.Peers](a, &op.ListPeers{}).Peers) == 0, "the peer is forgotten")
}

func TestChannelsAreListedInPages(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 7, rig.Options{})
	phones[2].Call(&op.Close{Channel: phones[2].Alias})
	w.Run()
	w.Mine(120)
	var paged []op.Channel
	for after := ln.ShortID(0); ; {
		page := rig.Ask[op.Channels](hub, &op.ListChannels{After: after, Limit: 3}).Channels
		if paged = append(paged, page...); len(page) < 3 {
			break
		}
		after = page[2].Alias
	}
	rig.Equal(w, "channels", len(paged), 7)
	rig.Equal(w, "pages", paged, hub.Channels())
	open := slices.DeleteFunc(paged, func(c op.Channel) bool { return c.Alias == phones[2].Far.Alias })
	rig.Equal(w, "live channels", rig.Ask[op.Channels](hub, &op.ListChannels{Live: true}).Channels, open)
}

// A connection that nobody reads or closes would keep the peer from finding the new leader.
func TestAHangUpOutlivesTheLeaderThatMadeIt(t *testing.T) {
	w, hub, a, _ := apart(t)
	shard := a.Far.Shard()
	hub.Call(&op.Disconnect{Peer: a.ID})
	shard.Step()
	w.Must(a.Wire.Up(), "the hang-up waits at the gate")
	shard.Crash()
	w.Must(!a.Wire.Up(), "the connection is closed")
}

func TestReestablishWaitsForARecordOfThisTerm(t *testing.T) {
	w, alice, _ := rig.Pair(t, rig.Options{})
	alice.Wire.Cut()
	w.Run()
	shard := alice.Shard()
	before := shard.Records
	shard.Stalled = true
	alice.Far.Out.Hold()
	alice.Wire.Connect()
	w.Run()
	alice.Out.Said()
	shard.Stalled = false
	w.Run()
	alice.Out.Said("channel_reestablish")
	rig.Equal(w, "records, with nothing to write but the proof that it still leads", shard.Records, before+1)
}
