package channel_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The hub has its own commitment signed at a rate under the market, raises only the phone's, and revokes no more.
func TestAPhoneWithNoCoinTakesNoPaymentWhileItsPeerHoldsACheapCommitment(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	phone := hub.Far
	phone.Features = lnwire.Offered().Without(lnwire.Allowances) // whose answers would be held too
	hub.Wire.Reconnect()
	w.Advance(2 * time.Second)
	phone.SetFeeRate(ln.SatPerVByte(70))
	phone.Out.HoldAt(lnwire.TypeCommitmentSigned)
	payment := hub.Hold(phone, 800_000_000)
	w.Run()
	fee, _ := feeOf(phone)
	w.Must(fee > 70*324, "the phone's own commitment pays the market", fee)
	phone.Out.Release()
	w.Advance(time.Second)
	payment.Fails(op.Busy)
	hub.Pay(phone, 800_000_000).Succeeds()
}

// The hub owned nothing in the first commitment, at 5 sat/vB, so no penalty could be its child.
func TestAPhoneNeedsACoinToGetPastACommitmentWithLittleToPunish(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	nodes := []*rig.Node{w.Node("hub", rig.Options{Hub: true, Shards: 1}), w.Node("phone", rig.Options{})}
	w.Fund(nodes[1:], 2_001_000)
	w.Chain.SetFeeRate(500)
	phone := w.Open(nodes[1], 2_000_000, 0, nodes[0])[0]
	hub, first := phone.Far, phone.Far.Commitments()[0].Tx
	phone.Pay(hub, 1_500_000_000).Succeeds()
	moveMarket(w, 20)
	rig.Equal(w, "what it can receive", phone.View().Receivable, 100_000_000)
	hub.Pay(phone, 100_000_000).Succeeds()
	w.Advance(2 * time.Second)
	hub.Pay(phone, 800_000_000).Fails(op.Busy)
	w.Must(strings.Contains(phone.View().Alarm, "free confirmed coin"), "the alarm asks for a coin", phone.View())

	w.Fund(nodes[1:], 100_000)
	hub.Pay(phone, 800_000_000).Fails(op.Busy)
	paid := holdMany(w, hub, 1, 800_000)[0]
	w.Must(w.Chain.Submit(first) == nil, "it is parked")
	w.Must(!robs(w, hub, paid), "the payment can be enforced", phone.View())
}

func TestAPenaltyThatCanPayTheMarketNeedsNoCoin(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	hub.Pay(hub.Far, hub.View().Spendable).Succeeds()
	hub.Far.Pay(hub, 1_000_000_000).Succeeds()
	moveMarket(w, 120)
	hub.Pay(hub.Far, 800_000_000).Succeeds()
}

// The hub's first commitment pays a little over the market, which does not lift the splice under it.
func TestAParkedCommitmentMustAlsoLiftItsSplice(t *testing.T) {
	t.Parallel()
	w, hub, node := reserved(t, ln.SatPerVByte(5))
	phone := w.Open(node, 2_000_000, 0, hub)[0]
	node.SetFeeRate(ln.SatPerVByte(3))
	spliceNow(w, phone, 100_000)
	node.SetFeeRate(0)
	phone.Pay(phone.Far, 1_500_000_000).Succeeds()
	moveMarket(w, 9)
	w.Must(phone.View().CommitFeeRate >= ln.SatPerVByte(18), "its own commitment would lift it", phone.View())
	phone.Agree(1)
	phone.Far.Pay(phone, 800_000_000).Fails(op.Busy)
}

// With a fee update always pending, no rate is ever settled.
func TestAnOpenerCannotKeepAPhonesFloorDown(t *testing.T) {
	t.Parallel()
	w, node, phone := reserved(t, ln.MinFeeRate)
	hub := w.Open(node, 2_000_000, 0, phone)[0]
	rig.Replace(hub.Out, func(m *lnwire.CommitmentSigned) []lnwire.Message {
		return []lnwire.Message{&lnwire.UpdateFee{On: hub.On, FeeRate: hub.View().CommitFeeRate}, m}
	})
	moveMarket(w, 30)
	for range 3 {
		hub.Pay(hub.Far, 50_000_000).Succeeds()
		w.Advance(2 * time.Second)
	}
	hub.Wire.Civil()
	hub.Out.Inject(&lnwire.UpdateFee{On: hub.On, FeeRate: ln.MinFeeRate})
	w.Run()
	rig.Equal(w, "refusals", len(rig.Sent[*lnwire.Warning](hub.Far.Out)), 1)
}

// leavesUnsigned has a hub pay and go silent, in a market that holds for 12 blocks. It returns the blocks that the payment has left.
func leavesUnsigned(w *rig.World, hub *rig.End) uint32 {
	paid := holdMany(w, hub, 1, 800_000)[0]
	hub.Stop()
	hub.Wire.Cut()
	paid.Settle()
	pass(w, 12)
	rig.Equal(w, "status in a steady market", hub.Far.View().Status, op.ChannelOpen)
	return blocksLeft(w, hub)
}

func closeIsMined(w *rig.World, e *rig.End) bool {
	record, _ := w.Chain.Lookup(e.View().ClosingTx)
	return record.Height != 0
}

func TestAPhoneWithNoCoinClosesBeforeARisingMarketPassesItsCommitment(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	for range leavesUnsigned(w, hub) - 1 {
		w.Chain.SetFeeRate(min(5*w.Chain.FeeRate()/4, ln.SatPerVByte(400)))
		pass(w, 1)
	}
	w.Must(closeIsMined(w, hub.Far), "the payment can be enforced", hub.Far.View())
}

// The first commitment pays 10 sat/vB and has nothing to punish. The latest pays 14.
func TestAPhoneWithNoCoinClosesBeforeARisingMarketPassesOneThatCouldBeParked(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	nodes := []*rig.Node{w.Node("hub", rig.Options{Hub: true, Shards: 1}), w.Node("phone", rig.Options{})}
	w.Fund(nodes[1:], 2_001_000)
	phone := w.Open(nodes[1], 2_000_000, 0, nodes[0])[0]
	phone.Pay(phone.Far, 1_500_000_000).Succeeds()
	moveMarket(w, 7)
	leavesUnsigned(w, phone.Far)
	w.Chain.SetFeeRate(ln.SatPerVByte(9))
	pass(w, 3)
	w.Must(closeIsMined(w, phone), "the channel is closed in time", phone.View())
}

// Its commitment would not be mined, and a hub that comes back can still mend that.
func TestAPhoneWithNoCoinDoesNotCloseEarlyOnceTheMarketHasPassedIt(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	leavesUnsigned(w, hub)
	w.Chain.SetFeeRate(4 * w.Chain.FeeRate())
	pass(w, 12)
	rig.Equal(w, "status", hub.Far.View().Status, op.ChannelOpen)
}

// The commitment of so small a channel runs only an eighth ahead of the market.
func TestASteadyMarketClosesNoChannelOfAPhoneWithNoCoin(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	nodes := []*rig.Node{w.Node("hub", rig.Options{Hub: true, Shards: 1}), w.Node("phone", rig.Options{})}
	w.Fund(nodes[:1], rig.Coin)
	w.Chain.SetFeeRate(ln.SatPerVByte(30))
	hub := w.Open(nodes[0], 300_000, 0, nodes[1])[0]
	w.Advance(2 * time.Second)
	paid := holdMany(w, hub, 1, 120_000)[0]
	vanish(hub)
	paid.Settle()
	pass(w, 12)
	rig.Equal(w, "status", hub.Far.View().Status, op.ChannelOpen)
	w.Chain.SetFeeRate(ln.SatPerVByte(33))
	pass(w, 3)
	w.Must(closeIsMined(w, hub.Far), "a rise closes it in time", hub.Far.View())
}

func TestAPhoneWithNoCoinClosesEarlyIfItsCommitmentHasNoMargin(t *testing.T) {
	for _, margin := range []ln.FeeRate{0, 1, 200, 800} {
		t.Run(fmt.Sprint(margin), func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhone(t)
			paid := holdMany(w, hub, 1, 800_000)[0]
			vanish(hub)
			w.Chain.SetFeeRate(hub.Far.View().CommitFeeRate - margin)
			paid.Settle()
			pass(w, 8)
			w.Must(closeIsMined(w, hub.Far), "it closes before the least rise", hub.Far.View())
		})
	}
}

// Waiting on the UTXO would lose the payments: their claims are prepaid only for a close that comes now.
func TestAPhoneWithAUTXOStillClosesBeforeARisePricesItsSmallPaymentsOut(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	w.Fund([]*rig.Node{hub.Far.Node}, rig.Coin)
	paid := holdMany(w, hub, 10, 60_000)
	vanish(hub)
	for _, p := range paid {
		p.Settle()
	}
	pass(w, 8)
	w.Chain.SetFeeRate(hub.Far.View().CommitFeeRate - 1)
	pass(w, 3)
	w.Must(closeIsMined(w, hub.Far), "it closes while its commitment pays the market", hub.Far.View())
}
