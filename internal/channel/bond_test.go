package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestPaymentsThatFailFreezeNoneOfTheirPayeesBalance(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, market)
	ours := w.Open(hub, 1_000_000, 300_000_000, phone)[0]
	w.Advance(2 * time.Second)
	had := ours.Far.View().Spendable
	held := holdMany(w, ours, 100, 5400)
	w.Must(len(held) > 50, "many are in one commitment", len(held))
	for _, p := range held {
		p.Cancel()
	}
	w.Advance(2 * time.Second)
	rig.Equal(w, "what the payee can spend", ours.Far.View().Spendable, had)
	ours.Far.Pay(ours, had).Succeeds()
}

func TestABondOutlastsTheAbortOfItsCandidate(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, 500)
	theirs := w.Open(phone, 10_000_000, 0, hub)[0]
	w.Chain.SetFeeRate(ln.MinFeeRate)
	spliceNow(w, theirs, 100_000)
	whole := theirs.Far.View().Receivable
	w.Chain.SetFeeRate(500)
	phone.SetFeeRate(ln.SatPerVByte(250))
	w.Mine(1)
	w.Advance(2 * time.Second)
	held := holdMany(w, theirs, 30, 400)

	// The hub signs a dear commitment on the replacement, which is then aborted.
	theirs.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if _, signs := m.(*lnwire.CommitmentSigned); signs {
			return []lnwire.Message{&lnwire.TxAbort{On: theirs.On}}
		}
		return []lnwire.Message{m}
	}
	theirs.Far.Out.HoldAt((&lnwire.CommitmentSigned{}).Type())
	bump := &op.BumpSplice{Channel: theirs.Alias, FeeRate: ln.SatPerVByte(3)}
	phone.Call(bump)
	w.Run()
	theirs.Far.Out.Take()
	hub.Crash()
	theirs.Wire.Reconnect()
	w.Run()
	rig.Equal(w, "candidates", len(theirs.Far.View().Candidates), 1)
	w.Chain.Hold(theirs.View().Funding)
	for _, p := range held {
		p.Cancel()
	}
	phone.SetFeeRate(0)
	w.Mine(1)
	w.Advance(2 * time.Second)
	w.Chain.Release(theirs.View().Funding)

	phone.Call(bump)
	w.Run()
	confirm(w, theirs.Far.View().Candidates[1].Funding.Hash)
	w.Must(len(theirs.Far.View().Candidates) == 0 && theirs.Far.View().Receivable < whole-300_000_000, "the bond is on the repeat", theirs.Far.View())
}

func TestALargeChannelLetsACheapSpliceHoldUpNoMore(t *testing.T) {
	t.Parallel()
	w, alice, bob := small(t, rig.Standard(), ln.MinFeeRate, 3_000_000, 0)
	spliceNow(w, alice, 100_000)
	bob.SetFeeRate(ln.SatPerVByte(500))
	alice.Pay(bob, 400_000_000).Fails(op.Busy)
	w.Mine(1)
	alice.Pay(bob, 400_000_000).Succeeds()
}

func TestASmallRiseInFeesDoesNotGiveUpManyPayments(t *testing.T) {
	t.Parallel()
	for payments, closes := range map[int]bool{30: false, 60: true} {
		w, hub, phone := reserved(t, ln.SatPerVByte(5))
		theirs := w.Open(phone, 5_000_000, 0, hub)[0]
		held := holdMany(w, theirs, payments, 2850)
		rig.Equal(w, "payments", len(held), payments)
		left := rig.Last[*lnwire.UpdateAddHTLC](theirs.Out).Expiry - uint32(w.Chain.Tip().Height)
		phone.Stop()
		theirs.Wire.Cut()
		for _, p := range held {
			p.Settle()
		}
		w.Chain.SetFeeRate(ln.SatPerVByte(6))
		for range left - 1 {
			w.Advance(time.Minute)
			w.Mine(1)
		}
		rig.Equal(w, "whether the hub has closed", theirs.Far.View().Status != op.ChannelOpen, closes)
	}
}
