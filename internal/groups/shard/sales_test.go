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
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTwoPayersOfOneFirstInvoicePayForOneChannel(t *testing.T) {
	m := newMarket(t)
	pay := m.invoice(firstAmount)
	m.wire.Cut()
	first, second := m.payer.Call(pay), m.hub.Call(pay)
	m.Advance(5 * time.Second)
	m.wire.Connect()
	m.Advance(15 * time.Second)
	statuses := []op.PaymentStatus{rig.Answer[op.Payment](m.World, first).Status, rig.Answer[op.Payment](m.World, second).Status}
	require.ElementsMatch(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, statuses)
	m.paidOnce()
}

func TestAWholeFirstPaymentIsNotJoinedToAnotherPayersPart(t *testing.T) {
	m := newMarket(t)
	whole := m.invoice(firstAmount)
	part := *whole
	part.Amount = firstAmount / 2
	waiting := m.hub.Call(&part)
	m.Advance(time.Second)
	m.succeeds(whole)
	rig.Equal(m.World, "the other payment", rig.Answer[op.Payment](m.World, waiting).Status, op.PaymentFailed)
	rig.Equal(m.World, "owed", m.sold()[0].Owed, 0)
	m.paidOnce()
}

// A payer sends two halves, and the phone's invoice takes the first for the whole.
func TestAChannelThatIsHalfPaidForCostsTheOtherHalf(t *testing.T) {
	m := newMarket(t)
	half, preimage := m.invoice(firstAmount), ln.Preimage{7}
	half.Hash, half.Amount = preimage.Hash(), firstAmount/2
	rig.Ask[op.Invoice](m.phone, &op.AddInvoice{Hash: half.Hash, Preimage: &preimage, Secret: half.Secret, Amount: half.Amount, Seller: &m.hub.ID, OpeningFee: openingFee})
	m.agreeToAnyOpening()
	m.payer.Call(half)
	m.hub.Call(half)
	m.Advance(15 * time.Second)
	rig.Equal(m.World, "owed", m.sold()[0].Owed, openingFee/2)
	m.succeeds(m.invoice(firstAmount))
	rig.Equal(m.World, "the phone's balance", m.totals().Local, firstAmount/2+firstAmount-openingFee)
	rig.Equal(m.World, "owed", m.sold()[0].Owed, 0)
}

func TestOverpayingBuysNoLargerChannel(t *testing.T) {
	const ordered ln.Msat = 300_000_000
	exact, over := newMarket(t), newMarket(t)
	exact.succeeds(exact.invoice(ordered))
	pay := over.invoice(ordered)
	pay.Amount += 150_000_000
	over.succeeds(pay)
	require.InEpsilon(t, int(exact.sold()[0].Capacity), int(over.sold()[0].Capacity), 0.01)
}

func TestAHeldFirstPaymentDoesNotBlockTheNext(t *testing.T) {
	m := newMarket(t)
	held := m.invoice(firstAmount)
	held.Hash[0]++
	rig.Ask[op.Invoice](m.phone, &op.AddInvoice{Hash: held.Hash, Secret: held.Secret, Amount: held.Amount, Seller: &m.hub.ID, OpeningFee: openingFee})
	call := m.payer.Call(held)
	m.Advance(3 * time.Second)
	p := m.pay(m.payer.Node, m.invoice(firstAmount/2), 10*time.Second)
	m.Must(p.Status == op.PaymentSucceeded && call.Answer == nil, "the second is paid while the first is held", p.Failure)
}

func TestAPhoneThatIsSuspendedDuringItsOpeningIsWoken(t *testing.T) {
	m := newMarket(t)
	pay := m.invoice(firstAmount)
	m.wire.Suspend()
	m.payer.Call(pay)
	m.Advance(5 * time.Second)
	rig.Equal(m.World, "wakes", len(rig.Events[op.Wake](m.hub)), 1)
}

func TestAFirstChannelCarriesItsPaymentInADearMarket(t *testing.T) {
	for _, c := range []struct {
		spare, amount ln.Sat
		perVByte      ln.FeeRate
	}{{0, 200_000, 100}, {200_000, 100_000, 200}, {200_000, 400_000, 400}, {0, 57_000, 150}} {
		m := newMarket(t, func(terms *lsps.Terms) { terms.Spare = c.spare })
		m.Chain.SetFeeRate(250 * c.perVByte)
		p := m.pay(m.hub, m.invoice(c.amount.Msat()), 5*time.Second)
		m.Must(p.Status == op.PaymentSucceeded, "it is paid", c, p.Failure)
	}
}

func TestNoChannelIsOpenedUnaskedAtAnyPrice(t *testing.T) {
	m := newMarket(t)
	pay := m.invoice(10_000_000)
	m.Chain.SetFeeRate(250 * 2000)
	rig.Equal(m.World, "code", m.pay(m.hub, pay, 5*time.Second).Failure.Code, op.Unavailable)
	require.Empty(t, m.Chain.Mempool())
}

func TestAFirstPaymentIsNotHeldForALeadersFastClock(t *testing.T) {
	m := newMarket(t)
	pay, shard := m.invoice(firstAmount), m.hub.ShardOf(m.phone.ID[:])
	m.wire.Cut()
	call := m.payer.Call(pay)
	m.Advance(time.Second)
	key := shard.Keys("J")[0]
	stored := *codec.Stored[map[int]any](shard.Committed(key))
	const parts, until = 5, uint64(2)
	stored[parts].([]any)[0].(map[any]any)[until] = m.Now().Add(10 * time.Minute)
	shard.Env().Put([]byte(key), codec.Marshal(stored))
	shard.Step()
	shard.Commit()
	m.hub.Failover(shard)
	m.Advance(time.Second)
	m.payer.Wire.Reconnect()
	m.Advance(95 * time.Second)
	rig.Equal(m.World, "code", rig.Answer[op.Payment](m.World, call).Failure.Code, op.PeerOffline)
}

func TestNoCapacityIsSoldOnAnUnpaidChannel(t *testing.T) {
	m := newMarket(t)
	probe := m.invoice(firstAmount)
	m.spoil(probe)
	m.pay(m.payer.Node, probe, 3*time.Second)
	m.Fund([]*rig.Node{m.phone}, rig.Coin)
	end := m.Ends(m.phone, m.hub, m.sold()[0].Funding)
	end.Request(500_000, op.SpliceAuto)
	m.Advance(time.Second)
	m.settle()
	before := end.View().Capacity
	rig.Ask[op.Splice](m.phone, &op.RequestSplice{Key: m.Key(), Channel: end.Alias, Amount: -inboundPrice, Inbound: inbound})
	m.Advance(time.Second)
	m.settle()
	m.Must(end.View().Capacity == before && end.Splice().Status == op.SpliceFailed, "the purchase fails", end.Splice())
	require.Contains(t, end.Splice().Reason, "has not been paid for")
}

func TestCapacityIsSoldOnlyToAPeerThatHasShownTheToken(t *testing.T) {
	m := newMarket(t, func(terms *lsps.Terms) { terms.Token = "old" })
	quote := func(token string) {
		m.payer.Shard().Call(&op.OrderChannel{Peer: m.hub.ID, Amount: inbound.Msat(), Token: token})
		m.Run()
	}
	quote("old")
	m.hub.Sell.Token = "new"
	quote("old")
	m.buy(inbound, inboundPrice)
	m.settle()
	m.soldNothing()
	quote("new")
	m.hub.Crash()
	m.Heal()
	m.buy(inbound, inboundPrice)
	m.settle()
	m.boughtOnce()
}

// doubleSpend has a twin of the hub take the coins of all that the hub has in the mempool.
func (m *market) doubleSpend(birth int32) {
	twin := m.Node("hub", rig.Options{})
	twin.Mute, twin.EmptyMempool = true, true
	twin.RestoreSeed(birth)
	m.Run()
	rig.Ask[op.Withdrawn](twin, &op.Withdraw{Key: "all", Script: chaintest.Anyone, All: true})
	require.NoError(m.T, m.Chain.Force(twin.Broadcast[len(twin.Broadcast)-1]))
	twin.Stop()
	m.Mine(4)
}

func TestAFirstPaymentWhoseFundingIsLostIsPaidBackOnce(t *testing.T) {
	for _, losses := range []int{1, 2} {
		m := newMarket(t)
		m.succeeds(m.invoice(firstAmount))
		for range losses {
			m.doubleSpend(1)
			m.hub.Crash()
			m.Fund([]*rig.Node{m.hub}, 10*rig.Coin)
			m.Heal()
			m.Advance(3 * time.Minute)
			require.NotEmpty(t, m.Chain.Mempool())
		}
		m.Mine(3)
		m.hub.Crash()
		m.Heal()
		m.Advance(3 * time.Minute)
		m.Mine(3)
		open := slices.DeleteFunc(m.phone.Channels(), func(c op.Channel) bool { return c.Status != op.ChannelOpen })
		m.Must(len(open) == 1 && open[0].Local == firstAmount-openingFee, "one channel holds the money", open)
		require.Empty(t, m.hub.ShardOf(m.phone.ID[:]).Keys("Rd"))
	}
}

func TestAPaymentCanBeHeldToNoFee(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 2, rig.Options{})
	paid := phones[0].Pay(phones[1], 1_000_000)
	free := *paid.Request.(*op.Pay)
	free.Key, free.NoFee, free.Keysend = "free", true, &ln.Preimage{7}
	free.Hash = free.Keysend.Hash()
	call := phones[0].Call(&free)
	w.Advance(time.Second)
	paid.Succeeds()
	rig.Equal(w, "field", rig.Answer[op.Payment](w, call).Failure.Field, "fee_limit_msat")
}

func TestABumpThatIsCutShortDoesNotSayThatNothingMoved(t *testing.T) {
	w, alice, _ := rig.Pair(t, rig.Options{})
	alice.Request(-100_000, op.SpliceNow)
	w.Advance(time.Second)
	alice.Far.Out.HoldAt((&lnwire.CommitmentSigned{}).Type())
	bump := &op.BumpSplice{Channel: alice.Alias, FeeRate: 4 * w.Chain.FeeRate()}
	call := alice.Call(bump)
	w.Run()
	alice.Wire.Cut()
	w.Run()
	rig.Equal(w, "code", rig.Answer[op.Error](w, call).Code, op.NoAnswer)
	rig.Equal(w, "a repeat", rig.Ask[op.Error](alice.Node, bump).Code, op.NoAnswer)

	alice.Far.Out.Release()
	alice.Wire.Connect()
	w.Advance(time.Second)
	rig.Equal(w, "candidates once a repeat succeeds", len(rig.Ask[op.Channel](alice.Node, bump).Candidates), 2)
}

func TestABumpThatSaysOfflineIsNotMadeLater(t *testing.T) {
	w, alice, _ := rig.Pair(t, rig.Options{})
	alice.Request(-100_000, op.SpliceNow)
	w.Advance(time.Second)
	first := w.Chain.Mempool()
	alice.Far.Out.HoldAt(lnwire.TypeTxComplete)
	call := alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 4 * w.Chain.FeeRate()})
	w.Run()
	alice.Wire.Cut()
	w.Run()
	rig.Equal(w, "code", rig.Answer[op.Error](w, call).Code, op.PeerOffline)

	alice.Far.Out.Release()
	alice.Wire.Connect()
	w.Advance(time.Minute)
	w.Must(len(first) == 1 && alice.View().Online, "a splice is open, and the peer is back")
	rig.Equal(w, "the mempool", w.Chain.Mempool(), first)
}

func TestAnAbandonedOpeningHasALastEvent(t *testing.T) {
	w := rig.New(t, 1)
	hub, sound, silent := w.Node("hub", rig.Options{Hub: true}), w.Node("sound", rig.Options{}), w.Node("silent", rig.Options{})
	w.Fund([]*rig.Node{hub}, 10*rig.Coin)
	w.Connect(hub, sound)
	w.Connect(hub, silent).From(silent).HoldAt((&lnwire.FundingSigned{}).Type())
	w.Run()
	hub.Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: sound.ID, Capacity: rig.Capacity, Push: 1_000_000}, {Peer: silent.ID, Capacity: rig.Capacity}}})
	w.Advance(time.Minute)
	sound.Crash()
	w.Mine(2100)
	for _, n := range []*rig.Node{hub, sound} {
		last := map[wire.OutPoint]*op.Channel{}
		for _, c := range rig.Events[op.Channel](n) {
			last[c.Funding] = c
		}
		require.NotEmpty(t, last)
		for _, c := range last {
			w.Must(c.Status == op.ChannelClosed && c.Local == 0, "its last event is its end", n.Name, c)
		}
	}
}

func TestAClosedChannelDoesNotHideARefusal(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Advance(time.Second)
	w.Mine(3)
	w.Open(alice.Node, rig.Capacity/10, 0, bob.Node)
	preimage := ln.Preimage{7}
	call := alice.Call(&op.Pay{Key: "k", Payee: bob.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: rig.Half.Msat()})
	w.Advance(time.Second)
	rig.Equal(w, "code", rig.Answer[op.Payment](w, call).Failure.Code, op.InsufficientFunds)
}

func TestAnOrderThatNeedsNoChannelPaysItsChannelsOwnFee(t *testing.T) {
	m := newMarket(t)
	first, second := m.invoice(firstAmount), m.invoice(firstAmount)
	m.succeeds(first)
	policy := rig.Policy
	policy.FeePPM = 10_000
	m.hub.Call(&op.SetPolicy{Channel: m.sold()[0].Alias, FeePPM: &policy.FeePPM})
	m.Run()
	m.succeeds(second)
	rig.Equal(m.World, "balance", m.totals().Local, 2*firstAmount-openingFee-policy.Fee(firstAmount))
}

func TestASwapInPassesOverAChannelThatWasNeverPaidFor(t *testing.T) {
	m := newMarketOf050(t)
	m.succeeds(m.invoice(firstAmount))
	probe := m.invoice(400_000_000)
	m.spoil(probe)
	m.pay(m.payer.Node, probe, 3*time.Second)
	_, err := m.Chain.Fund(wire.NewTxOut(500_000, rig.Ask[op.Address](m.phone, &op.NewAddress{SwapIn: true}).Script))
	require.NoError(t, err)
	m.Mine(4)
	require.Len(t, m.phone.Channels(), 2)
	for _, c := range m.phone.Channels() {
		require.Equal(t, c.Local > 0, c.Queued > 0)
	}
}

func TestAHubSplicesNothingIntoAChannelThatWasNeverPaidFor(t *testing.T) {
	m := newMarket(t)
	m.refuse(m.payer.Node, 1, firstAmount)
	in := &op.QuoteSplice{Request: op.RequestSplice{Key: m.Key(), Channel: m.sold()[0].Alias, Amount: 100_000}}
	for _, in.Admit = range []bool{false, true} {
		rig.Equal(m.World, "code", rig.Ask[op.Error](m.hub, in).Code, op.Conflict)
	}
	m.succeeds(m.invoice(firstAmount))
	rig.Ask[op.PriceSplice](m.hub, in)
}

func TestNoSpliceInIsAdmittedToAChannelThatWasNeverPaidFor(t *testing.T) {
	m := newMarket(t)
	m.refuse(m.payer.Node, 1, firstAmount)
	in := &op.QuoteSplice{Request: op.RequestSplice{Key: m.Key(), Channel: m.phone.Channels()[0].Alias, Amount: 100_000}}
	for _, in.Admit = range []bool{false, true} {
		rig.Equal(m.World, "code", rig.Ask[op.Error](m.phone, in).Code, op.Conflict)
	}
	m.succeeds(m.invoice(firstAmount))
	rig.Ask[op.PriceSplice](m.phone, in)
}
