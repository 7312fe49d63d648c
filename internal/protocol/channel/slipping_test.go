package channel_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/money/risk"
)

// pile is how many payments of 2,910 sat are in flight. At 5 sat/vB they are just worth claiming.
const pile = 100

// pass mines blocks a minute apart.
func pass(w *rig.World, blocks uint32) {
	for range blocks {
		w.Advance(time.Minute)
		w.Mine(1)
	}
}

func blocksLeft(w *rig.World, from *rig.End) uint32 {
	return rig.Last[*lnwire.UpdateAddHTLC](from.Out).Expiry - uint32(w.Chain.Tip().Height)
}

// claimed counts the HTLC outputs of an end's close that a block has spent.
func claimed(w *rig.World, e *rig.End) (n int) {
	record, found := w.Chain.Lookup(e.View().ClosingTx)
	if !found {
		return 0
	}
	mined := func(r simchain.Record) bool { return r.Height != 0 }
	for i, out := range record.Tx.TxOut {
		if out.Value == 2910 && slices.ContainsFunc(w.Chain.Spenders(wire.OutPoint{Hash: record.ID, Index: uint32(i)}), mined) {
			n++
		}
	}
	return n
}

// unsignedPile returns a hub that has settled a pile, whose payer has left without signing.
func unsignedPile(t *testing.T) (w *rig.World, hub *rig.End, left uint32) {
	t.Helper()
	w, node, phone := reserved(t, ln.SatPerVByte(5))
	theirs := w.Open(phone, 5_000_000, 0, node)[0]
	held := holdMany(w, theirs, pile, 2910)
	rig.Equal(w, "payments", len(held), pile)
	left = blocksLeft(w, theirs)
	phone.Stop()
	theirs.Wire.Cut()
	for _, p := range held {
		p.Settle()
	}
	return w, theirs.Far, left
}

func TestAMarketThatDoublesAtOnceGivesUpNoPileOfPayments(t *testing.T) {
	t.Parallel()
	w, hub, left := unsignedPile(t)
	w.Chain.SetFeeRate(ln.SatPerVByte(10))
	pass(w, left-1)
	rig.Equal(w, "payments claimed", claimed(w, hub), pile)
}

func TestADoubledMarketGivesUpNoPileOfPayments(t *testing.T) {
	t.Parallel()
	w, hub, left := unsignedPile(t)
	pass(w, left-20)
	w.Chain.SetFeeRate(ln.SatPerVByte(12))
	pass(w, 19)
	rig.Equal(w, "payments claimed", claimed(w, hub), pile)
}

func TestAPileIsClaimedBeforeARisingMarketPassesIt(t *testing.T) {
	t.Parallel()
	w, hub, left := unsignedPile(t)
	for _, rate := range []float64{6, 8, 10, 13, 17, 25} {
		rig.Equal(w, "whether it is still open", hub.View().Status == op.ChannelOpen, rate <= 10)
		w.Chain.SetFeeRate(ln.SatPerVByte(rate))
		pass(w, 4)
	}
	pass(w, left-25)
	rig.Equal(w, "payments claimed", claimed(w, hub), pile)
}

// Each has an expiry of its own, so their timeouts share nothing.
func TestAPileOfForwardsIsTakenBackAfterASmallRise(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{AnchorReserve: 400_000})
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin, rig.Coin, rig.Coin, rig.Coin, rig.Coin)
	moveMarket(w, 5)
	payer, payee := phones[0], phones[1]
	const forwards = 45
	for range forwards {
		payer.Hold(payee, 2_910_000)
		w.Run()
		w.Mine(1)
	}
	rig.Equal(w, "forwards", payee.View().HTLCs, forwards)
	left := blocksLeft(w, payee.Far)
	payee.Stop()
	payee.Wire.Cut()
	w.Chain.SetFeeRate(ln.SatPerVByte(7))
	pass(w, left+bolt3.ClaimWindow-forwards+risk.TimeoutMargin+4) // the first expiry closes the channel
	rig.Equal(w, "timeouts", claimed(w, payee.Far), forwards)
}

// The outputs were within the cheat's allowance when it added them.
func TestABloatedChannelIsClosedBeforeARisingMarketPricesThatOut(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	paid := holdMany(w, cheat, 1, 800_000)[0]
	left := blocksLeft(w, cheat)
	rig.Equal(w, "small payments", len(holdMany(w, cheat, 480, 600)), 480)
	cheat.Stop()
	cheat.Wire.Cut()
	paid.Settle()
	for _, rate := range []float64{5, 9, 15, 25, 40, 60} {
		rig.Equal(w, "whether it is still open", cheat.Far.View().Status == op.ChannelOpen, rate <= 15)
		w.Chain.SetFeeRate(ln.SatPerVByte(rate))
		pass(w, 4)
	}
	pass(w, left-25)
	record, _ := w.Chain.Lookup(cheat.Far.View().ClosingTx)
	w.Must(record.Height != 0, "the close is mined before the payment expires", cheat.Far.View())
}

func TestAChannelIsClosedBeforeARisingMarketLeavesItsSpliceTooFarBehind(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	spliceNow(w, cheat, 100_000)
	paid := holdMany(w, cheat, 1, 800_000)[0]
	cheat.Stop()
	cheat.Wire.Cut()
	paid.Settle()
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	pass(w, 8)
	rig.Equal(w, "status while it lacks little", cheat.Far.View().Status, op.ChannelOpen)
	w.Chain.SetFeeRate(ln.SatPerVByte(300))
	pass(w, 4)
	record, _ := w.Chain.Lookup(cheat.Far.View().ClosingTx)
	w.Must(record.Height != 0, "the close is mined", cheat.Far.View())
}

// The cheat keeps the allowance of a calm day by answering no cut, and uses it when fees have long been high.
func TestAnAllowanceThatTheMarketHasOutgrownLapses(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	hub := cheat.Far
	paid := holdMany(w, cheat, 1, 800_000)[0]
	rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	pass(w, 4)
	for range 480 {
		cheat.Hold(hub, 600_000)
	}
	w.Run()
	w.Must(lackOf(hub, 50) <= 200_000, "the hub's commitment lacks 200,000 sat at most", lackOf(hub, 50))
	w.Must(!robs(w, cheat, paid), "the payment can be enforced", hub.View())
}

// Nothing is settled until the close would be too dear.
func TestHeldPaymentsDoNotKeepABloatedChannelOpenThroughARise(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	hub := cheat.Far
	holdMany(w, hub, 1, 800_000)
	rig.Equal(w, "small payments", len(holdMany(w, cheat, 480, 600)), 480)
	for _, rate := range []float64{5, 9, 12, 14} {
		rig.Equal(w, "status", hub.View().Status, op.ChannelOpen)
		w.Chain.SetFeeRate(ln.SatPerVByte(rate))
		pass(w, 4)
	}
	record, _ := w.Chain.Lookup(hub.View().ClosingTx)
	w.Must(record.Height != 0, "the close is mined while it can be paid for", hub.View())
}

// The cheat revokes a bloated commitment on a calm day, and parks it once the hub wants to close.
func TestARevokedCommitmentDoesNotOutlastASlowRise(t *testing.T) {
	for _, parks := range []bool{false, true} {
		t.Run(fmt.Sprint(parks), func(t *testing.T) {
			t.Parallel()
			w, cheat := cheapPair(t, lnwire.Offered(), true)
			hub := cheat.Far
			cheat.Pay(hub, cheat.View().Spendable-1_300_000_000).Succeeds()
			small := holdMany(w, cheat, 480, 600)
			bloated := cheat.Commitments()[0].Tx
			for _, p := range small {
				p.Cancel()
			}
			w.Run()
			paid := holdMany(w, cheat, 1, 1_100_000)[0]
			expiry := w.Chain.Tip().Height + int32(blocksLeft(w, cheat))
			cheat.Stop()
			cheat.Wire.Cut()
			warned := false
			for rate := 15.0; w.Chain.Tip().Height < expiry-1; rate = min(1.07*rate, 400) {
				w.Chain.SetFeeRate(ln.SatPerVByte(rate))
				if alarm := hub.View().Alarm; !warned && strings.Contains(alarm, "rise in fees") {
					warned = true
					w.Must(hub.View().Status == op.ChannelOpen, "the alarm comes before the close")
					w.Must(!parks || w.Chain.Submit(bloated) == nil, "it is parked")
				}
				if pass(w, 1); hub.View().Status != op.ChannelOpen && paid != nil {
					paid.Settle()
					paid = nil
				}
			}
			w.Must(warned, "there was an alarm", hub.View())
			record, _ := w.Chain.Lookup(hub.View().ClosingTx)
			w.Must(record.Height != 0, "a close is mined before the payment expires", hub.View())
			w.Must(parks || strings.Contains(hub.View().CloseReason, "rise in fees"), "the reason is the true one", hub.View())
		})
	}
}

func TestARiseClosesNoChannelForPaymentsThatACloseWouldNotSave(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, 500)
	ours := w.Open(hub, 1_000_000, 100_000_000, phone)[0]
	rig.Equal(w, "payments", len(holdMany(w, ours, 100, 3000)), 100)
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	pass(w, 10)
	rig.Equal(w, "status", ours.View().Status, op.ChannelOpen)
}

// The cheat is silent, so it never tells a hub of one machine that its disk is current.
func TestRestartsDoNotPutOffTheCloseOfABloatedChannel(t *testing.T) {
	for _, alone := range []bool{false, true} {
		for _, settled := range []bool{false, true} {
			t.Run(fmt.Sprint("alone=", alone, ",settled=", settled), func(t *testing.T) {
				t.Parallel()
				w, cheat := cheapPair(t, lnwire.Offered(), true)
				hub := cheat.Far
				hub.SetAlone(alone)
				paid := holdMany(w, cheat, 1, 800_000)[0]
				rig.Equal(w, "small payments", len(holdMany(w, cheat, 480, 600)), 480)
				cheat.Stop()
				cheat.Wire.Cut()
				if settled {
					paid.Settle()
				}
				w.Chain.SetFeeRate(ln.SatPerVByte(14))
				for range 3 {
					pass(w, 4)
					hub.Crash()
				}
				record, _ := w.Chain.Lookup(hub.View().ClosingTx)
				w.Must(record.Height != 0, "the close is mined while it can be paid for", hub.View())
			})
		}
	}
}
