package channel_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// No claim could then pay for itself.
func TestOpenBugAMarketThatTriplesAtOnceGivesUpAPileOfPayments(t *testing.T) {
	t.Parallel()
	w, hub, left := unsignedPile(t)
	w.Chain.SetFeeRate(ln.SatPerVByte(15))
	pass(w, 7)
	w.Must(strings.Contains(hub.View().Alarm, "take them back"), "there is an alarm", hub.View())
	pass(w, left-8)
	openbugs.Expect(t, "money-5", (pile-claimed(w, hub))*2850 <= 100_000, "a payer can take back at most 100,000 sat", claimed(w, hub))
}

// On a channel that an earlier release opened, it sends just what a cheat would.
func TestOpenBugAnHonestPeerThatTakesNoAllowanceIsRefusedInASpike(t *testing.T) {
	t.Parallel()
	w, peer := cheapPair(t, rig.Standard(), true)
	moveMarket(w, 50)
	holdMany(w, peer, 1, 800_000)
	for range 100 {
		peer.Hold(peer.Far, 600_000)
	}
	w.Run()
	refusals := len(rig.Sent[*lnwire.Warning](peer.Far.Out))
	openbugs.Expect(t, "edges-2", refusals == 0, "an honest peer is never refused", refusals)
}

// The phone could not lift that settlement, which its hub leaves as it is.
func TestOpenBugAMemberIsRobbedOverASettlementThatTheMarketHasJustLeft(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	moveMarket(w, 14)
	cheapSplices["settlement"](w, hub)
	hub.Agree(1)
	moveMarket(w, 25)
	taken := holdMany(w, hub, 1, 800_000)
	openbugs.Expect(t, "spike-6", len(taken) == 0 || !robs(w, hub, taken[0]), "a payment that is taken can be enforced")
}

// The splice then lacks more than the payment is worth.
func TestOpenBugAJumpInFeesPricesOutACloseOnASplice(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	for range 3 {
		w.Fund([]*rig.Node{cheat.Node}, slices.Repeat([]ln.Sat{15_000}, 16)...)
	}
	moveMarket(w, 5)
	spliceNow(w, cheat, cheat.Wallet().Spendable-20_000)
	paid := holdMany(w, cheat, 1, 300_000)[0]
	vanish(cheat)
	settling(w, cheat.Far, paid)
	rig.Equal(w, "the invoice", invoiceStatus(cheat.Far, paid), op.InvoicePaid)
	w.Chain.SetFeeRate(ln.SatPerVByte(200))
	openbugs.Expect(t, "money-4", !robs(w, cheat, paid), "a payment that is taken can be enforced")
}

// An honest burst that crosses the cut is the same messages at the same time.
func TestOpenBugOutputsThatFollowAJumpAtOncePriceOutAClose(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	cheat.Far.Pay(cheat, cheat.Far.View().Spendable).Succeeds() // or the close would be paid for to free the hub's balance
	paid := holdMany(w, cheat, 1, 300_000)[0]
	rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
	moveMarket(w, 50)
	settling(w, cheat.Far, paid)
	rig.Equal(w, "the invoice", invoiceStatus(cheat.Far, paid), op.InvoicePaid)
	for range 200 {
		cheat.Hold(cheat.Far, 600_000)
	}
	w.Run()
	openbugs.Expect(t, "guile-7", !robs(w, cheat, paid), "a payment that is taken can be enforced")
}

// The channel is as an earlier release opened it, with room for 483 HTLCs.
func TestOpenBugABurstFreezesTheBalanceOfAPeerThatCannotSplice(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeLND, false, ln.SatPerVByte(5), 0)
	w.Burst = true
	had := ours.View().Receivable
	held := holdMany(w, ours.Far, 120, 3000)
	w.Must(len(held) > 80, "many are in one commitment", len(held))
	for _, p := range held {
		p.Cancel()
	}
	w.Mine(10)
	w.Advance(time.Minute)
	openbugs.Expect(t, "lnd-bond", ours.View().Receivable == had, "it can send what it could before", had, ours.View().Receivable)
}
