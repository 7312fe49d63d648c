package channel_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

// The peers of these tests are our own nodes, made to behave as lnd and Core Lightning do.
var (
	likeLND = rig.Standard().Without(lnwire.Splice)
	likeCLN = rig.Standard()
)

// withForeign returns our end of a channel with a peer that shows such features. The peer sees ours as they are, and
// so takes none of the care that is being tested.
func withForeign(t *testing.T, features lnwire.Features, weOpen bool, rate ln.FeeRate, push ln.Sat) (w *rig.World, ours *rig.End) {
	t.Helper()
	w = rig.New(t, 1)
	us, peer := w.Node("us", rig.Options{Features: lowFees, Roomy: true}), w.Node("peer", rig.Options{Features: features, Roomy: true})
	w.Fund([]*rig.Node{us, peer}, rig.Coin, rig.Coin)
	w.Chain.SetFeeRate(rate)
	if weOpen {
		return w, w.Open(us, 1_000_000, push.Msat(), peer)[0]
	}
	return w, w.Open(peer, 1_000_000, push.Msat(), us)[0].Far
}

// openerKeeps checks that the opener has the whole fee for the HTLCs in flight, and some more.
func openerKeeps(w *rig.World, opener *rig.End, more ln.Sat) {
	w.T.Helper()
	v := opener.View()
	w.Must(v.Local.Sat() >= bolt3.Cost(v.CommitFeeRate, v.HTLCs)+more, "the opener can pay for its commitment", v)
}

func TestCrossingPaymentsLeaveTheOpenerWhatOtherNodesDemand(t *testing.T) {
	for _, c := range []struct {
		features lnwire.Features
		weOpen   bool
		reserve  ln.Sat
		least    int
	}{{likeLND, true, 10_000, 51}, {likeLND, false, 10_000, 9}, {likeCLN, true, 10_000, 51}} {
		t.Run(fmt.Sprint(c.weOpen, c.reserve), func(t *testing.T) {
			w, opener := withForeign(t, c.features, c.weOpen, 2500, 500_000)
			if !c.weOpen {
				opener = opener.Far
			}
			payments := cross(w, opener, 60)
			w.Heal()
			openerKeeps(w, opener, c.reserve)
			w.Must(finishes(w, opener, payments) >= c.least, "those that fit are paid")
		})
	}
}

func TestNoPaymentTakesAnLNDIntoItsReserve(t *testing.T) {
	w, ours := withForeign(t, likeLND, false, market, 1_000_000-12_200)
	ours.Pay(ours.Far, 50_000_000).Fails(op.Busy)
	// Dust adds no output, and gives it room.
	ours.Pay(ours.Far, 300_000).Succeeds()
	ours.Hold(ours.Far, 50_000_000)
	w.Run()
	rig.Equal(w, "HTLCs", ours.View().HTLCs, 1)
	openerKeeps(w, ours.Far, 10_000)
}

func TestLNDsInternalErrorClosesNothing(t *testing.T) {
	w, ours := withForeign(t, likeLND, true, market, 500_000)
	held := ours.Hold(ours.Far, some)
	w.Run()
	ours.Far.Out.Inject(&lnwire.Error{On: ours.On, Data: []byte("internal error")})
	w.Run()
	w.Must(!ours.Wire.Up() && ours.View().Status == op.ChannelOpen, "only the connection has ended", ours.View())
	w.Heal()
	held.Settle()
	held.Succeeds()

	ours.Far.Out.Inject(&lnwire.Error{On: ours.On, Data: []byte("invalid update")})
	w.Run()
	rig.Equal(w, "after any other error", ours.View().Status, op.ChannelForceClosing)
}

// pending returns our end of a channel that we have opened to an lnd, before its funding is mined.
func pending(t *testing.T) (w *rig.World, ours *rig.End) {
	t.Helper()
	w = rig.New(t, 1)
	us, peer := w.Node("us", rig.Options{Features: lowFees}), w.Node("peer", rig.Options{Features: likeLND})
	w.Fund([]*rig.Node{us}, rig.Coin)
	w.Connect(us, peer)
	w.Run()
	call := us.Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: peer.ID, Capacity: rig.Capacity, Push: half}}})
	w.Run()
	return w, w.Ends(us, peer, wire.OutPoint{Hash: rig.Answer[op.Opened](w, call).TxID})
}

func TestAnLNDThatReconnectsWhileOpeningIsToldThatWeAreReady(t *testing.T) {
	w, ours := pending(t)
	ours.Wire.Reconnect()
	// It keeps its channel_reestablish back until it has our channel_ready.
	var kept []lnwire.Message
	rig.Replace(ours.Far.Out, func(m *lnwire.ChannelReestablish) []lnwire.Message {
		kept = append(kept, m)
		return nil
	})
	rig.Replace(ours.Far.Out, func(*lnwire.ChannelUpdate) []lnwire.Message { return nil })
	w.Run()
	w.Mine(3)
	rig.Last[*lnwire.ChannelReady](ours.Out)
	ours.Far.Out.Release()
	ours.Far.Out.Inject(kept...)
	w.Run()
	paysBothWays(ours)
}

func TestACloseOfAnOpeningChannelReachesLND(t *testing.T) {
	// It ignores a shutdown until a moment after our channel_ready, or in the second case for the whole connection.
	for deaf, redials := range map[time.Duration]bool{time.Second: false, time.Hour: true} {
		w, ours := pending(t)
		var hearsFrom time.Time
		rig.Edit(ours.Out, func(*lnwire.ChannelReady) { hearsFrom = w.Now().Add(deaf) })
		rig.Replace(ours.Out, func(m *lnwire.Shutdown) []lnwire.Message {
			if hearsFrom.IsZero() || w.Now().Before(hearsFrom) {
				return nil
			}
			return []lnwire.Message{m}
		})
		ours.Call(&op.Close{Channel: ours.Alias})
		w.Mine(3)
		w.Advance(70 * time.Second)
		rig.Equal(w, "whether we have hung up", !ours.Wire.Up(), redials)
		w.Heal()
		closesWith(w, ours, rig.Half, rig.Half)
	}
}

// payout is an output to the script of an end's shutdown.
func payout(e *rig.End, amount ln.Sat) *wire.TxOut {
	return wire.NewTxOut(int64(amount), rig.Last[*lnwire.Shutdown](e.Out).Script)
}

func TestACloseHasNoOutputUnderThePeersDustLimit(t *testing.T) {
	w, a, b := strangers(t)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	rig.Edit(w.Connect(a, b).From(b), func(m *lnwire.AcceptChannel) { m.DustLimit = 546 })
	// The peer does not know of that limit, so the small output must be one that no commitment has.
	const ourBalance = 944
	ours := w.Open(a, rig.Capacity, (rig.Capacity - ourBalance).Msat(), b)[0]
	w.Chain.SetFeeRate(market)
	ours.Out.HoldAt(lnwire.TypeClosingSigned)
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Run()
	offer := rig.Last[*lnwire.ClosingSigned](ours.Out)
	w.Must(ourBalance-offer.Fee >= 354 && ourBalance-offer.Fee < 546, "what is left is between the two limits", offer.Fee)
	key, hash := closeToSign(ours, payout(ours.Far, rig.Capacity-ourBalance))
	batch, valid := curve.NewBatch(), false
	batch.Verify(curve.Public(key), hash, offer.Signature, &valid)
	batch.Wait()
	w.Must(valid, "the offer is for a transaction without it")
}

func TestAClosingChannelDoesNotCostCoreLightningItsConnection(t *testing.T) {
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	other := w.Open(ours.Node, rig.Capacity, half, ours.Far.Node)[0]
	ours.Wire.Cut()
	ours.Mute = true
	ours.Call(&op.Close{Channel: ours.Alias, Force: true})
	w.Heal()
	rig.Equal(w, "a peer that took it for open", ours.Far.View().Status, op.ChannelForceClosing)

	// From now on it is silent about that channel, and hangs up on any word about it.
	ours.Wire.Reconnect()
	about := func(m lnwire.Message) bool {
		c, ok := m.(lnwire.ChannelMessage)
		return ok && c.Channel() == ours.On.ID
	}
	ours.Far.Out.Rewrite = func(m lnwire.Message) []lnwire.Message { return slices.DeleteFunc([]lnwire.Message{m}, about) }
	w.Run()
	w.Must(!slices.ContainsFunc(rig.Sent[lnwire.Message](ours.Out), about), "we say nothing about it either", ours.Out.Names())
	paysBothWays(other)
}

// feeAndShutdown has the peer, as the opener, answer our shutdown with its own and a fee update.
func feeAndShutdown(t *testing.T, features lnwire.Features) (w *rig.World, ours *rig.End) {
	t.Helper()
	w, ours = withForeign(t, features, false, ln.MinFeeRate, 500_000)
	ours.Out.Hold()
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Run()
	ours.Far.SetFeeRate(market)
	w.Mine(1)
	rig.Last[*lnwire.UpdateFee](ours.Far.Out)
	return w, ours
}

func TestCoreLightningMayCloseOverAnUnsettledFee(t *testing.T) {
	for _, signedBefore := range []bool{false, true} {
		w, ours := feeAndShutdown(t, likeCLN)
		if signedBefore { // which ended its negotiation, and it never revokes
			ours.Out.Release()
			ours.Out.HoldAt(lnwire.TypeCommitmentSigned)
			w.Advance(10 * time.Second)
			rig.Last[*lnwire.CommitmentSigned](ours.Out)
			ours.Wire.Reconnect()
		}
		ours.Out.Release()
		w.Run()
		ours.Far.Out.Inject(signedClose(ours.Far, 1000, payout(ours.Far, 499_000), payout(ours, 500_000)))
		ours.Out.Hold()
		w.Advance(time.Minute)
		rig.Equal(w, "our signatures for the fee update", len(rig.Sent[*lnwire.CommitmentSigned](ours.Out)), 0)
		rig.Equal(w, "closing transactions", len(w.Chain.Mempool()), 1)
	}
}

func TestLNDGetsItsSignatureForAFeeBeforeItCloses(t *testing.T) {
	w, ours := feeAndShutdown(t, likeLND)
	w.Heal()
	w.Advance(10 * time.Second)
	closesWith(w, ours.Far, 500_000, 500_000)
}

func TestAChannelToCoreLightningOpensAtTheMarketsRate(t *testing.T) {
	for _, features := range []lnwire.Features{likeCLN, likeCLN.Without(lnwire.Splice)} {
		w := rig.New(t, 1)
		us, peer := w.Node("us", rig.Options{Features: lowFees}), w.Node("peer", rig.Options{Features: features})
		w.Fund([]*rig.Node{us}, rig.Coin)
		w.Chain.SetFeeRate(ln.SatPerVByte(50))
		var proposed ln.FeeRate
		rig.Edit(w.Connect(us, peer).From(us), func(m *lnwire.OpenChannel) { proposed = m.FeeRate })
		ours := w.Open(us, rig.Capacity, half, peer)[0]
		w.Must(proposed >= ln.SatPerVByte(25), "it is at least half of the peer's estimate", proposed)
		for _, step := range []struct{ market, rate float64 }{{50, 50}, {30, 50}, {16, 30}, {60, 30}, {4, 15}, {2, 15}} {
			moveMarket(w, step.market)
			ours.Pay(ours.Far, some).Succeeds()
			rig.Equal(w, "the rate, which no cut takes near a mempool's minimum", ours.View().CommitFeeRate, ln.SatPerVByte(step.rate))
		}
	}
}

func TestAChannelToLNDComesDownFromTheMarketsRateAtOnce(t *testing.T) {
	w, ours := withForeign(t, likeLND.Offer(lnwire.LNDLeases), true, ln.SatPerVByte(300), 400_000)
	rig.Equal(w, "the rate once it is open", ours.View().CommitFeeRate, ln.SatPerVByte(10))
}

func TestARateThatWasSignedInASpikeIsTakenAfterIt(t *testing.T) {
	w := rig.New(t, 1)
	us, peer := w.Node("us", rig.Options{AnchorReserve: 400_000}), w.Node("peer", rig.Options{Features: likeCLN})
	w.Fund([]*rig.Node{peer}, 2*rig.Coin)
	theirs := w.Open(peer, rig.Coin, half, us)[0]
	theirs.Out.Hold()
	moveMarket(w, 70)
	rig.Equal(w, "the rate that it has signed", rig.Last[*lnwire.UpdateFee](theirs.Out).FeeRate, ln.SatPerVByte(140))
	w.Chain.SetFeeRate(market)
	us.Crash()
	w.Heal()
	w.Advance(2 * time.Second)
	theirs.Wire.Civil()
	theirs.Pay(theirs.Far, some).Succeeds()
}

func TestLNDMayCloseToAnOlderKindOfAddress(t *testing.T) {
	hash := make([]byte, 20)
	for _, script := range [][]byte{
		slices.Concat([]byte{txscript.OP_HASH160, 20}, hash, []byte{txscript.OP_EQUAL}),
		slices.Concat([]byte{txscript.OP_DUP, txscript.OP_HASH160, 20}, hash, []byte{txscript.OP_EQUALVERIFY, txscript.OP_CHECKSIG}),
	} {
		w, ours := withForeign(t, likeLND, false, market, 500_000)
		rig.Edit(ours.Far.Out, func(m *lnwire.Shutdown) { m.Script = script })
		ours.Far.Out.HoldAt(lnwire.TypeClosingSigned)
		ours.Far.Call(&op.Close{Channel: ours.Far.Alias})
		w.Run()
		ours.Far.Out.Slip(signedClose(ours.Far, 1000, wire.NewTxOut(499_000, script), payout(ours, 500_000)))
		w.Run()
		rig.Equal(w, "closing transactions", len(w.Chain.Mempool()), 1)
	}
}

func TestACloseThatWouldPayLNDDustIsForced(t *testing.T) {
	p2sh := slices.Concat([]byte{txscript.OP_HASH160, 20}, make([]byte, 20), []byte{txscript.OP_EQUAL})
	for _, weOpen := range []bool{true, false} {
		const left = 450 // over its dust limit, and under that of the address
		push := ln.Sat(left)
		if !weOpen {
			push = 980_000
		}
		w, ours := withForeign(t, likeLND, weOpen, market, push)
		rig.Edit(ours.Far.Out, func(m *lnwire.Shutdown) { m.Script = p2sh })
		ours.Far.Out.HoldAt(lnwire.TypeClosingSigned)
		ours.Far.Call(&op.Close{Channel: ours.Far.Alias})
		w.Run()
		if !weOpen {
			ours.Far.Out.Slip(signedClose(ours.Far, 20_000-left, wire.NewTxOut(left, p2sh), payout(ours, push)))
			w.Run()
		}
		rig.Equal(w, "status", ours.View().Status, op.ChannelForceClosing)
		rig.Equal(w, "signatures", len(rig.Sent[*lnwire.ClosingSigned](ours.Out)), 0)
		w.Mine(800)
		rig.Equal(w, "status after the delay", ours.View().Status, op.ChannelClosed)
	}
}

func TestAnLNDThatHangsUpOnEveryClosingOfferIsLeftAloneWithAnAlarm(t *testing.T) {
	w, ours := withForeign(t, likeLND, true, market, 500_000)
	ours.Call(&op.Close{Channel: ours.Alias})
	ours.Out.HoldAt(lnwire.TypeClosingSigned)
	w.Advance(5 * time.Second)
	for range 4 {
		ours.Wire.Reconnect()
		ours.Out.HoldAt(lnwire.TypeClosingSigned)
		w.Advance(4 * time.Second)
	}
	w.Must(ours.View().Alarm != "" && !ours.View().Online, "the channel sits out, so that the connection can last", ours.View())
	ours.Wire.Reconnect()
	w.Advance(time.Minute)
	rig.Equal(w, "closing transactions", len(w.Chain.Mempool()), 1)
}
