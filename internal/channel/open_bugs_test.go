package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// The market rises for real, and the peer's payments cross the opener's fee update.
func TestOpenBugAPeersOutputsPassTheLimitOnFeesInASpike(t *testing.T) {
	t.Parallel()
	const capacity = 1_000_000
	w, hub, phone := reserved(t, ln.MinFeeRate)
	ours := w.Open(hub, capacity, 200_000_000, phone)[0]
	phone.SetFeeRate(ln.MinFeeRate)
	ours.Out.Hold()
	moveMarket(w, 50)
	for range 150 {
		ours.Far.Hold(ours, 600_000)
	}
	w.Run()
	ours.Out.Release()
	ours.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	w.Advance(time.Second)
	fee := int64(capacity)
	for _, out := range ours.Far.Commitments()[0].Tx.TxOut {
		fee -= out.Value
	}
	openbugs.Expect(t, "payments-3", fee <= capacity*15/100, "the peer's commitment pays at most 15% of the channel", fee)
}

func TestOpenBugASpliceThatCannotFitItsPauseIsAccepted(t *testing.T) {
	t.Parallel()
	w, alice, _ := standardPair(t)
	alice.Wire.Delay = 400 * time.Millisecond
	alice.Request(300_000, op.SpliceNow)
	w.Advance(10 * time.Minute)
	splice := alice.Splice()
	w.Must(splice.Status != op.SpliceQueued, "the request has ended one way or the other", splice)
	openbugs.Expect(t, "record-9", splice.Status != op.SpliceFailed, "a splice that was accepted is carried out", splice.Reason)
}

func TestOpenBugAHalfSignedSpliceOutWaitsForItsPeer(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	alice.Request(-300_000, op.SpliceNow)
	w.Run()
	w.Must(len(rig.Sent[*lnwire.TxSignatures](alice.Out)) == 0, "Alice has signed no input")
	alice.Wire.Cut()
	w.Run()
	w.Mine(300)
	splice := alice.Splice()
	openbugs.Expect(t, "splices-1", splice.Status == op.SpliceFailed, "a splice whose peer has vanished ends", splice.Status)
}

func TestOpenBugAPeerKeepsASignedSpliceOpen(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	bob.Mute = true
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	bob.Request(300_000, op.SpliceNow)
	w.Run()
	w.Must(len(rig.Sent[*lnwire.TxSignatures](alice.Out)) == 1, "Alice has signed")
	alice.Wire.Cut()
	w.Run()
	w.Mine(300)
	openbugs.Expect(t, "known-14", len(alice.View().Candidates) == 0, "a splice that the peer withholds ends without a force-close", alice.View().Alarm)
}

// The hub owns 900,000 sat in a calm market. The phone raises the limit on fees with money that it gets back.
func TestOpenBugASpliceInLiftsTheLimitOnWhatAPeerCanBurn(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, 500)
	ours := w.Open(hub, 1_000_000, 100_000_000, phone)[0]
	w.Fund([]*rig.Node{phone}, 6_200_000)
	ours.Far.Request(6_000_000, op.SpliceNow)
	w.Advance(2 * time.Second)
	w.Mine(3)
	w.Must(ours.View().Capacity == 7_000_000, "the splice has locked", ours.View())
	phone.SetFeeRate(ln.SatPerVByte(100))
	ours.Far.Pay(ours, 1000)
	w.Advance(2 * time.Second)
	for range 200 {
		ours.Far.Hold(ours, 400_000)
	}
	w.Advance(2 * time.Second)
	fee := int64(ours.View().Capacity)
	for _, out := range ours.Far.Commitments()[0].Tx.TxOut {
		fee -= out.Value
	}
	openbugs.Expect(t, "money-6", fee <= 250_000, "a peer's own estimate burns no more than it could before its splice-in", fee)
}

func TestOpenBugADoubledMarketGivesUpManySmallPayments(t *testing.T) {
	t.Parallel()
	const payments = 100
	w, hub, phone := reserved(t, ln.SatPerVByte(5))
	theirs := w.Open(phone, 5_000_000, 0, hub)[0]
	held := holdMany(w, theirs, payments, 2850)
	left := rig.Last[*lnwire.UpdateAddHTLC](theirs.Out).Expiry - uint32(w.Chain.Tip().Height)
	phone.Stop()
	theirs.Wire.Cut()
	for _, p := range held {
		p.Settle()
	}
	w.Chain.SetFeeRate(ln.SatPerVByte(10))
	for range left {
		w.Advance(time.Minute)
		w.Mine(1)
	}
	enforced := theirs.Far.View().Status != op.ChannelOpen
	openbugs.Expect(t, "money-5", enforced || len(held)*2850 <= 100_000, "a payer can take back at most 100,000 sat", len(held)*2850)
}
